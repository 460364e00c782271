//! Converts envelopes into the offers that a server of release 0.4 takes.
//!
//! Such a server leaves rule F7 to the device, and logs which writes knew of a marker of another branch only if the device
//! lists them. So an upload with a write of another branch waits here for [`ClientRequest::FindSharedPosition`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pallas_codec::entry::WritePosition;
use pallas_wire::backlog::CompressedWrites;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::envelope::Envelope;
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::ids::BranchId;
use pallas_wire::write::Write;

/// The state of one session.
#[derive(Debug, Default)]
pub(super) struct LegacyServer {
    /// The offers and turns that are not sent yet, in order, each with its envelopes.
    uploads: VecDeque<(ClientRequest, Vec<Envelope>)>,
    /// For the first of `uploads`: the position up to which the log equals each other branch, once the server has answered.
    shared_positions: BTreeMap<BranchId, Option<WritePosition>>,
}

impl LegacyServer {
    pub fn record_shared_position(&mut self, BranchPosition { branch, position }: BranchPosition) {
        self.shared_positions.entry(branch).and_modify(|shared| *shared = Some(position));
    }

    /// Returns what to send in place of `requests` to a server of `branch`, with the uploads that have waited.
    pub fn convert_requests(&mut self, requests: Vec<ClientRequest>, branch: BranchId) -> Vec<ClientRequest> {
        let mut converted = self.take_ready_requests(branch);
        for request in requests {
            match request.list_envelopes() {
                Some(envelopes) => self.uploads.push_back((request, envelopes)),
                None => converted.push(request),
            }
            converted.extend(self.take_ready_requests(branch));
        }
        converted
    }

    fn take_ready_requests(&mut self, current_branch: BranchId) -> Vec<ClientRequest> {
        let mut requests = Vec::new();
        while let Some((_, envelopes)) = self.uploads.front() {
            if self.shared_positions.is_empty() {
                let branches = envelopes.iter().flat_map(|envelope| envelope.context.list_branches());
                for branch in BTreeSet::from_iter(branches.filter(|&branch| branch != current_branch)) {
                    let informed_writes = InformedWrites::collect_ranges(envelopes.iter().filter_map(|envelope| {
                        let marker = envelope.context.known_marker?;
                        (marker.branch == branch && marker.position.0 > 0).then_some((envelope.write.id, marker))
                    }));
                    self.shared_positions.insert(branch, None);
                    requests.push(ClientRequest::FindSharedPosition { branch, informed_writes });
                }
            }
            let is_answered = self.shared_positions.values().all(Option::is_some);
            let Some((request, envelopes)) = self.uploads.pop_front_if(|_| is_answered) else { break };
            let shared_positions = std::mem::take(&mut self.shared_positions);
            let writes = envelopes.into_iter().map(|Envelope { mut write, context, .. }| {
                if let Some(&Some(shared_position)) = shared_positions.get(&context.branch) {
                    write.lower_versions(shared_position);
                }
                write
            });
            requests.push(convert_upload(request, writes.collect()));
        }
        requests
    }
}

fn convert_upload(request: ClientRequest, writes: Vec<Write>) -> ClientRequest {
    match request {
        ClientRequest::Offer { is_outbox_start, has_backlog, .. } => {
            ClientRequest::LegacyOffer { writes, is_outbox_start, has_backlog }
        }
        ClientRequest::Turn { is_outbox_start, remaining_write_count, .. } => ClientRequest::LegacyTurn {
            writes: CompressedWrites::encode(&writes),
            is_outbox_start,
            remaining_write_count,
        },
        other => other,
    }
}
