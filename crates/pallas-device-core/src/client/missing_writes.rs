//! Keeps answers from missing the writes that the device has released in another branch of the log (rule F6).

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::query::{Query, QueryAnswer};
use pallas_wire::simulation::Mutation;
use pallas_wire::time::Instant;
use pallas_wire::write::Receipt;
use serde::{Deserialize, Serialize};

use super::observation::AnswerScope;
use crate::outbox::{KeyFilter, Outbox, ReleasedWrite};
use crate::rows::{load_row, store_row};
use crate::session::Session;
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"missing writes";
const INQUIRY_COUNT: usize = 64;
const INQUIRY_INTERVAL_SECONDS: u32 = 1;
/// Applies once the salvage has been pending in `MAX_FAST_CHECK_COUNT` checks. It divides `CHECK_INTERVAL_SECONDS`.
const SLOW_INQUIRY_INTERVAL_SECONDS: u32 = 10;
const MAX_FAST_CHECK_COUNT: u32 = 60;

/// The writes are lost after this time with a server that expects no salvage.
const MAX_WAIT_SECONDS: u32 = 3600;
/// At this interval, the device stores its progress and asks whether a salvage is pending.
const CHECK_INTERVAL_SECONDS: u32 = 60;

/// Exists from a change of generation until no write is missing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Progress {
    /// The first outbox index at that change.
    end_index: u64,
    /// The sum of the intervals of the unsuccessful inquiries since a salvage was last pending.
    waited_seconds: u32,
}

/// The released writes of earlier generations that no server of the current one has shown a receipt for.
#[derive(Debug, Default)]
pub(super) struct MissingWrites {
    progress: Progress,
    /// In the order of the next inquiries.
    writes: VecDeque<ReleasedWrite>,
    /// The highest position of those receipts.
    logged_position: WritePosition,
    /// `None` unless an inquiry has been sent, and has found no write so far.
    retry_time: Option<Instant>,
    /// The number of checks that have found a salvage pending.
    pending_check_count: u32,
    /// The writes of the outbox below this index were saved before the load or the last change of generation.
    pub saved_end_index: u64,
}

impl MissingWrites {
    pub fn load(storage: &dyn Storage, outbox: &Outbox) -> Result<Self, StorageError> {
        let saved_end_index = outbox.find_saved_end_index(storage)?;
        let Some(progress) = load_row::<Progress>(storage, Table::ClientState, ROW_KEY)? else {
            return Ok(Self { saved_end_index, ..Self::default() });
        };
        Ok(Self {
            progress,
            saved_end_index,
            writes: outbox.list_released_writes(storage, progress.end_index)?.into(),
            ..Self::default()
        })
    }

    pub fn start_generation(storage: &mut dyn Storage, outbox: &Outbox) -> Result<Self, StorageError> {
        store_row(
            storage,
            Table::ClientState,
            ROW_KEY,
            &Progress { end_index: outbox.indexes().start, waited_seconds: 0 },
        )?;
        Self::load(storage, outbox)
    }

    pub fn clear_writes(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.writes.clear();
        storage.delete(Table::ClientState, ROW_KEY)
    }

    /// Returns whether `answer` may show a record without one of the writes. A change feed gets them when they arrive.
    pub fn affects_answer(&self, query: &Query, answer: &QueryAnswer) -> bool {
        self.affects_records(answer.position, || match AnswerScope::from_result(query, answer.result.as_ref().ok()?)? {
            AnswerScope::Record(key) => Some(KeyFilter::from_key(key)),
            AnswerScope::Collection(collection) => Some(KeyFilter::from_collection(collection)),
        })
    }

    /// Returns whether a record that passes the filter may lack one of the writes at `position`.
    pub fn affects_records(&self, position: WritePosition, create_filter: impl FnOnce() -> Option<KeyFilter>) -> bool {
        let is_outdated = position < self.logged_position;
        (is_outdated || !self.writes.is_empty())
            && !Mutation::IgnoreMissingWrites.is_enabled()
            && create_filter()
                .is_some_and(|filter| is_outdated || self.writes.iter().any(|write| write.may_change(&filter)))
    }

    /// Asks the server of `session` for the next receipts if that is due, and returns the time of the next inquiry.
    pub fn poll_inquiry(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        session: &mut Option<Session>,
    ) -> Result<Option<Instant>, StorageError> {
        // The upload takes any answer for that of its own inquiry.
        let is_ready = |session: &&mut Session| session.is_serving() && !session.upload.is_inquiring();
        let Some(session) = session.as_mut().filter(|session| !self.writes.is_empty() && is_ready(session)) else {
            return Ok(None);
        };
        if self.retry_time.is_some_and(|time| now < time) {
            return Ok(self.retry_time);
        }
        let count = INQUIRY_COUNT.min(self.writes.len());
        session.requests.push(ClientRequest::Inquire(self.writes.range(..count).map(|write| write.id).collect()));
        self.writes.rotate_left(count);
        let is_slow = self.pending_check_count >= MAX_FAST_CHECK_COUNT;
        let interval_seconds = if is_slow { SLOW_INQUIRY_INTERVAL_SECONDS } else { INQUIRY_INTERVAL_SECONDS };
        if self.retry_time.replace(now + Duration::from_secs(interval_seconds.into())).is_some() {
            self.progress.waited_seconds = self.progress.waited_seconds.saturating_add(interval_seconds);
            if self.progress.waited_seconds >= MAX_WAIT_SECONDS {
                self.clear_writes(storage)?;
            } else if self.progress.waited_seconds.is_multiple_of(CHECK_INTERVAL_SECONDS) {
                session.requests.push(ClientRequest::CheckSalvage);
                store_row(storage, Table::ClientState, ROW_KEY, &self.progress)?;
            }
        }
        Ok(self.retry_time)
    }

    pub fn record_pending_salvage(&mut self) {
        self.progress.waited_seconds = 0;
        self.pending_check_count = self.pending_check_count.saturating_add(1);
    }

    pub fn record_receipts(&mut self, storage: &mut dyn Storage, receipts: &[Receipt]) -> Result<(), StorageError> {
        let positions: HashMap<_, _> = receipts.iter().map(|receipt| (receipt.write_id, receipt.position)).collect();
        let previous_count = self.writes.len();
        // Each write needs its own receipt, because an order may have given up a stripe before any other write.
        self.writes.retain(|write| {
            let Some(&position) = positions.get(&write.id) else { return true };
            self.logged_position = self.logged_position.max(position);
            false
        });
        if self.writes.len() == previous_count {
            return Ok(());
        }
        self.retry_time = None;
        if self.writes.is_empty() { self.clear_writes(storage) } else { Ok(()) }
    }
}
