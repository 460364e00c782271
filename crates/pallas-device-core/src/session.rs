//! The client's state on one connection to one certified server.

use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{ClientRequest, SiteNotice, SiteState};
use pallas_wire::time::Instant;

use super::request_gate::RequestGate;
use super::upload::Upload;

/// While a device waits for a turn, a watch of the sealed position waits this long for a request to share its packet.
const MAX_WATCH_DELAY: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Session {
    pub upload: Upload,
    /// Not yet handed to the acceptor. They end with the session, so none reaches a later server.
    pub requests: Vec<ClientRequest>,
    pub gate: RequestGate,
    pub notice: Option<SiteNotice>,
    /// The highest position in any notice, receipt or answer.
    pub saved_position: WritePosition,
    pub is_revoked: bool,
    /// The highest in any notice. Even an overtaken notice ends a watch, which must not be renewed for ever.
    pub sealed_position: WritePosition,
    is_watching_saved: bool,
    is_watching_sealed: bool,
}

impl Session {
    pub fn new(upload: Upload) -> Self {
        Self {
            upload,
            requests: Vec::new(),
            gate: RequestGate::default(),
            notice: None,
            saved_position: WritePosition::default(),
            is_revoked: false,
            sealed_position: WritePosition::default(),
            is_watching_saved: false,
            is_watching_sealed: false,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.notice.is_some_and(|notice| notice.state == SiteState::Serving)
    }

    /// Returns the requests to send `now`, and when the others or the held writes are due.
    pub fn take_due_requests(&mut self, now: Instant, has_held_writes: bool) -> (Vec<ClientRequest>, Option<Instant>) {
        let watch_time = self.gate.last_exchange_time + MAX_WATCH_DELAY;
        if self.upload.is_awaiting_turn()
            && matches!(self.requests[..], [ClientRequest::WatchSealed(_)])
            && now < watch_time
        {
            return (Vec::new(), Some(watch_time));
        }
        let requests = self.gate.take_due_requests(now, &mut self.requests);
        (requests, (has_held_writes || !self.requests.is_empty()).then(|| self.gate.get_next_exchange_time()))
    }

    pub fn handle_notice(&mut self, notice: SiteNotice) {
        // A notice does not say which watch it ends, so both are renewed.
        (self.is_watching_saved, self.is_watching_sealed) = (false, false);
        if self.notice.is_none() {
            self.upload.credit_bytes = notice.credit_bytes;
        }
        if self.notice.is_none_or(|current| current.number < notice.number) {
            self.notice = Some(notice);
        }
        self.sealed_position = self.sealed_position.max(notice.sealed_position);
        self.raise_saved_position(notice.saved_position);
    }

    pub fn raise_saved_position(&mut self, position: WritePosition) {
        self.saved_position = self.saved_position.max(position);
    }

    pub fn watch_next_saved_write(&mut self) {
        if !std::mem::replace(&mut self.is_watching_saved, true) {
            self.requests.push(ClientRequest::WatchSaved(WritePosition(self.saved_position.0.saturating_add(1))));
        }
    }

    pub fn watch_sealed_position(&mut self, position: WritePosition) {
        if !std::mem::replace(&mut self.is_watching_sealed, true) {
            self.requests.push(ClientRequest::WatchSealed(position));
        }
    }
}
