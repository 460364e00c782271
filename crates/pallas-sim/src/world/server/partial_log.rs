//! The log of a server that has only the outlines of some blocks (rule S12).

use std::cell::RefCell;

use pallas_codec::entry::{LogEntry, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::erasure::ErasureIndex;
use pallas_server_core::archive::memory_workspace::MemoryWorkspace;
use pallas_server_core::archive::{ArchiveEvent, StripeRange, Urgency};
use pallas_server_core::{FrameJob, SavedLog};
use pallas_wire::client_message::ReadRequest;
use pallas_wire::identity::Access;
use pallas_wire::query::{Query, QueryAnswer};
use pallas_wire::write::{AdmittedWrite, Receipt, Write};

#[derive(PartialEq, Eq)]
pub(super) enum LogError {
    UnexpectedPosition,
    /// [`PartialLog::take_requests`] says what is missing.
    Pending,
}

pub(super) struct PartialLog<'a> {
    workspace: &'a mut MemoryWorkspace<LogEntry>,
    ranges: RefCell<Vec<StripeRange>>,
    stripes: RefCell<Vec<Hash>>,
}

impl<'a> PartialLog<'a> {
    pub fn new(workspace: &'a mut MemoryWorkspace<LogEntry>) -> Self {
        Self { workspace, ranges: RefCell::default(), stripes: RefCell::default() }
    }

    pub fn take_requests(self) -> Vec<ArchiveEvent> {
        let ranges = Some(self.ranges.into_inner()).filter(|ranges| !ranges.is_empty());
        let stripes = self.stripes.into_inner().into_iter().map(ArchiveEvent::StripeNeeded);
        stripes.chain(ranges.map(|ranges| ArchiveEvent::RangesNeeded(ranges, Urgency::Interactive))).collect()
    }

    fn fetch_entries(&self, is_needed: impl Fn(&LogEntry) -> bool) -> Result<(), LogError> {
        let ranges = self.workspace.list_missing_ranges(is_needed);
        self.ranges.borrow_mut().extend(&ranges);
        if ranges.is_empty() { Ok(()) } else { Err(LogError::Pending) }
    }

    fn fetch_write(&self, write: &Write) -> Result<(), LogError> {
        self.fetch_entries(|entry| write.changes.iter().any(|change| change.key == entry.key))
    }

    fn fetch_blocks(&self, is_needed: impl Fn(&LogEntry) -> bool) -> Result<(), LogError> {
        let hash = self.workspace.iter_remote_entries().find(|(_, _, entry)| is_needed(entry)).map(|(hash, ..)| hash);
        self.stripes.borrow_mut().extend(hash);
        if hash.is_none() { Ok(()) } else { Err(LogError::Pending) }
    }
}

impl SavedLog for PartialLog<'_> {
    type Error = LogError;

    fn discard_tail(&mut self, sealed_position: WritePosition) -> Result<(), LogError> {
        self.workspace.log.discard_tail(sealed_position).map_err(|_| LogError::UnexpectedPosition)
    }

    fn apply_writes(
        &mut self,
        first_position: WritePosition,
        writes: &[AdmittedWrite],
    ) -> Result<Vec<Receipt>, LogError> {
        self.fetch_versions(writes)?;
        self.workspace.log.apply_writes(first_position, writes).map_err(|_| LogError::UnexpectedPosition)
    }

    fn append_entries(&mut self, first_position: WritePosition, entries: Vec<LogEntry>) -> Result<(), LogError> {
        self.workspace.log.append_entries(first_position, entries).map_err(|_| LogError::UnexpectedPosition)
    }

    fn is_pending(error: &LogError) -> bool {
        *error == LogError::Pending
    }

    fn fetch_versions(&self, writes: &[AdmittedWrite]) -> Result<(), LogError> {
        writes.iter().map(|admitted| self.fetch_write(&admitted.write)).fold(Ok(()), Result::and)
    }

    fn fetch_records(&self, writes: &[AdmittedWrite]) -> Result<usize, LogError> {
        let results = Vec::from_iter(writes.iter().map(|admitted| self.fetch_write(&admitted.write)));
        Some(results.iter().take_while(|result| result.is_ok()).count())
            .filter(|&count| count > 0)
            .ok_or(LogError::Pending)
    }

    fn find_receipt_by_keys(&self, write: &Write) -> Result<Option<Receipt>, LogError> {
        self.fetch_write(write)?;
        let receipts = self.workspace.log.find_receipts(&[write.id]).map_err(|_| LogError::UnexpectedPosition)?;
        Ok(receipts.first().copied().filter(|_| !write.changes.is_empty()))
    }

    fn list_last_writes(&self) -> Vec<WriteId> {
        self.workspace.log.list_last_writes()
    }

    fn get_erasures(&self) -> ErasureIndex {
        SavedLog::get_erasures(&self.workspace.log)
    }

    fn find_receipts(&self, write_ids: &[WriteId]) -> Result<Vec<Receipt>, LogError> {
        let may_precede = |id: &WriteId, other: WriteId| id.producer == other.producer && id.sequence <= other.sequence;
        self.fetch_blocks(|entry| write_ids.iter().any(|id| may_precede(id, entry.write_id)))?;
        self.workspace.log.find_receipts(write_ids).map_err(|_| LogError::UnexpectedPosition)
    }

    fn answer_read(&self, request: &ReadRequest, access: &Access) -> Result<QueryAnswer, LogError> {
        match &request.query {
            Query::Get { key } | Query::History { key, .. } => self.fetch_entries(|entry| entry.key == *key)?,
            Query::List { collection, .. } => self.fetch_entries(|entry| entry.key.collection == *collection)?,
            Query::Changes { filter, after, .. } => {
                self.fetch_blocks(|entry| entry.position > *after && filter.matches_key(&entry.key))?
            }
            _ => self.fetch_entries(|_| true)?,
        }
        self.workspace.log.answer_read(request, access).map_err(|_| LogError::UnexpectedPosition)
    }

    fn build_frames(&self, job: &mut FrameJob) {
        self.workspace.log.build_frames(job)
    }
}
