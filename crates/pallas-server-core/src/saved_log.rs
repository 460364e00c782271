//! The one interpreter of [`StoreEffect`], for the record store and for simulated logs alike.

use std::sync::Arc;

use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, Outcome, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_model::record::create_entries;
use pallas_wire::client_message::{ReadAnswer, ReadRequest};
use pallas_wire::collection::{ENROLMENT_COLLECTION, SCHEMA_COLLECTION};
use pallas_wire::identity::Access;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query, QueryAnswer, QueryResult, SortOrder};
use pallas_wire::system_record::Enrolment;
use pallas_wire::write::{AdmittedWrite, Receipt, Write};

use crate::bundle::{decode_bundle, encode_bundle};
use crate::effect::{LookupPurpose, ReceiptLookup, StoreEffect, StoreEvent};
use crate::service::FrameJob;

/// A server's log of saved writes.
pub trait SavedLog {
    type Error;

    /// Forgets every entry after `sealed_position`, the end of the installed segments.
    fn discard_tail(&mut self, sealed_position: WritePosition) -> Result<(), Self::Error>;

    /// Appends `writes` and decides their outcomes. Fails unless `first_position` follows the last entry.
    fn apply_writes(
        &mut self,
        first_position: WritePosition,
        writes: &[AdmittedWrite],
    ) -> Result<Vec<Receipt>, Self::Error>;

    /// Appends `entries`, whose outcomes are decided. Fails unless `first_position` follows the last entry.
    fn append_entries(&mut self, first_position: WritePosition, entries: Vec<LogEntry>) -> Result<(), Self::Error>;

    /// Caches the records that applying `writes` will read.
    fn prefetch_records(&self, _writes: &[AdmittedWrite]) {}

    /// Returns whether `error` says that a read needs data which is only on the devices so far (rule S12).
    fn is_pending(_error: &Self::Error) -> bool {
        false
    }

    /// Requests every version of the records of `writes` that is only on the devices. Succeeds once none is.
    fn fetch_versions(&self, _writes: &[AdmittedWrite]) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Requests all that applying `writes` may read. Returns how many of the first lack nothing, unless that is none.
    fn fetch_records(&self, writes: &[AdmittedWrite]) -> Result<usize, Self::Error> {
        Ok(writes.len())
    }

    /// Returns the receipt of `write`, if the entries of its own records show it.
    fn find_receipt_by_keys(&self, _write: &Write) -> Result<Option<Receipt>, Self::Error> {
        Ok(None)
    }

    /// Returns an empty dictionary. One that bundles share encodes them faster.
    fn get_bundle_dictionary(&self) -> Arc<Dictionary> {
        Arc::default()
    }

    /// Returns the last write of every producer (rule W2).
    fn list_last_writes(&self) -> Vec<WriteId>;

    fn get_erasures(&self) -> ErasureIndex;

    /// Returns the receipts of those of `write_ids` that are in the log.
    fn find_receipts(&self, write_ids: &[WriteId]) -> Result<Vec<Receipt>, Self::Error>;

    fn answer_read(&self, request: &ReadRequest, access: &Access) -> Result<QueryAnswer, Self::Error>;

    /// Calls [`FrameJob::build_frames`] with the current state.
    fn build_frames(&self, job: &mut FrameJob);
}

/// Runs `effect` on `log`, and returns the event that completes it.
pub fn run_store_effect<Log: SavedLog>(log: &mut Log, effect: StoreEffect) -> Result<StoreEvent, Log::Error> {
    Ok(match effect {
        StoreEffect::RestoreTail { sealed, writes, outcomes } => {
            log.discard_tail(sealed)?;
            // Stated outcomes need no record, but a seal of these writes may.
            log.fetch_versions(&writes)?;
            replay_writes(log, WritePosition(sealed.0 + 1), &writes, &outcomes)?;
            let (last_writes, erasures) = (log.list_last_writes(), log.get_erasures());
            let (enrolments, schema_position) = (list_enrolments(log)?, find_schema_position(log)?);
            StoreEvent::TailRestored { last_writes, erasures, enrolments, schema_position }
        }
        StoreEffect::Apply { first_position, writes } => {
            StoreEvent::Applied(log.apply_writes(first_position, &writes)?)
        }
        StoreEffect::PrepareBundle { number, writes, blocks } => {
            log.prefetch_records(&writes);
            StoreEvent::BundlePrepared {
                number,
                encoded: encode_bundle(&writes, &blocks, &log.get_bundle_dictionary()),
            }
        }
        StoreEffect::DecodeBundle { position, chunk_data } => {
            StoreEvent::BundleDecoded { position, writes: decode_bundle(&chunk_data) }
        }
        StoreEffect::DecodeBlock { connection, block } => {
            StoreEvent::BlockDecoded { connection, decoded: block.decode() }
        }
        StoreEffect::BuildFrames(mut job) => {
            log.build_frames(&mut job);
            StoreEvent::FramesBuilt(job)
        }
        StoreEffect::Snapshot(job) => StoreEvent::Snapshot(Box::new(job.run(log)?)),
        StoreEffect::FindReceipts(lookup) => {
            StoreEvent::ReceiptsFound { receipts: look_up_receipts(log, &lookup)?, lookup }
        }
        StoreEffect::FetchRecords(mut fetch) => {
            fetch.writes.truncate(log.fetch_records(&fetch.writes)?);
            StoreEvent::RecordsFetched(fetch)
        }
        StoreEffect::Answer { connection, request, is_confirmed, access } => {
            let answer = ReadAnswer { answer: log.answer_read(&request, &access)?, is_confirmed };
            StoreEvent::Answered { connection, read_id: request.read_id, answer }
        }
    })
}

/// No outline names the section of a write id. So an inquiry ends before the first write that a remote block may have, and
/// its device offers that. The keys of that duplicate then lead to its entries. A duplicate is never taken for absent.
fn look_up_receipts<Log: SavedLog>(log: &Log, lookup: &ReceiptLookup) -> Result<Vec<Receipt>, Log::Error> {
    match log.find_receipts(&lookup.write_ids) {
        Err(error) if Log::is_pending(&error) => {}
        result => return result,
    }
    let mut receipts = Vec::new();
    for (index, &write_id) in lookup.write_ids.iter().enumerate() {
        match (log.find_receipts(&[write_id]), &lookup.purpose) {
            (Err(error), LookupPurpose::Inquiry { may_have_gaps: false, .. }) if Log::is_pending(&error) => break,
            (Err(error), LookupPurpose::Duplicates { writes, .. }) if Log::is_pending(&error) => {
                receipts.push(log.find_receipt_by_keys(&writes[index].admitted.write)?.ok_or(error)?)
            }
            (result, _) => receipts.extend(result?),
        }
    }
    Ok(receipts)
}

/// Appends `writes` at `position`, and evaluates only those that have none of `outcomes`.
fn replay_writes<Log: SavedLog>(
    log: &mut Log,
    mut position: WritePosition,
    mut writes: &[AdmittedWrite],
    outcomes: &[Option<Outcome>],
) -> Result<(), Log::Error> {
    log.apply_writes(position, &[])?;
    for outcomes in outcomes.chunk_by(|left, right| left.is_some() == right.is_some()) {
        let (first_position, run) = (position, writes.split_off(..outcomes.len()).expect("each write has an item"));
        let mut entries = Vec::new();
        for (admitted, outcome) in run.iter().zip(outcomes) {
            entries.extend(outcome.iter().flat_map(|&outcome| create_entries(admitted, position, outcome)));
            position.0 += admitted.write.position_count();
        }
        match entries.is_empty() {
            true => drop(log.apply_writes(first_position, run)?),
            false => log.append_entries(first_position, entries)?,
        }
    }
    Ok(())
}

fn list_enrolments<Log: SavedLog>(log: &Log) -> Result<Vec<Enrolment>, Log::Error> {
    let (mut enrolments, mut after) = (Vec::new(), None);
    loop {
        let (collection, prefix, order) = (ENROLMENT_COLLECTION.into(), String::new(), SortOrder::Ascending);
        let query = Query::List { collection, prefix, after, limit: MAX_PAGE_ITEMS, order, as_of: None };
        let request = ReadRequest { read_id: 0, query, producers: Vec::new(), allow_stale: true };
        let Ok(QueryResult::Records(page)) = log.answer_read(&request, &Access::default())?.result else {
            unreachable!("a list of the current records has a page as its result");
        };
        enrolments.extend(page.items.iter().filter_map(|record| Enrolment::parse(&record.id, &record.value)));
        after = page.next;
        if after.is_none() {
            return Ok(enrolments);
        }
    }
}

fn find_schema_position<Log: SavedLog>(log: &Log) -> Result<WritePosition, Log::Error> {
    let (mut last_position, mut after) = Default::default();
    loop {
        let filter = ChangeFilter { collection: Some(SCHEMA_COLLECTION.into()), ..ChangeFilter::default() };
        let query = Query::Changes { filter, after, limit: MAX_PAGE_ITEMS };
        let request = ReadRequest { read_id: 0, query, producers: Vec::new(), allow_stale: true };
        let Ok(QueryResult::Entries(page)) = log.answer_read(&request, &Access::default())?.result else {
            unreachable!("a query of changes has a page as its result");
        };
        last_position = page.items.last().map_or(last_position, |entry| entry.position);
        let Some(next) = page.next else { return Ok(last_position) };
        after = next;
    }
}

/// A log in memory, which every read replays.
#[cfg(any(test, feature = "simulation"))]
mod memory {
    use std::collections::BTreeMap;

    use pallas_model::execution::{QuerySource, answer_from_log};
    use pallas_model::record::append_writes;

    use super::*;

    #[derive(Debug, thiserror::Error)]
    #[error("position {} does not follow the log's {entry_count} entries", .first_position.0)]
    pub struct UnexpectedPosition {
        first_position: WritePosition,
        entry_count: usize,
    }

    impl SavedLog for Vec<LogEntry> {
        type Error = UnexpectedPosition;

        fn discard_tail(&mut self, sealed_position: WritePosition) -> Result<(), Self::Error> {
            self.truncate(sealed_position.0 as usize);
            Ok(())
        }

        fn apply_writes(
            &mut self,
            first_position: WritePosition,
            writes: &[AdmittedWrite],
        ) -> Result<Vec<Receipt>, Self::Error> {
            match self.len() {
                entry_count if first_position.0 == entry_count as u64 + 1 => Ok(append_writes(self, writes)),
                entry_count => Err(UnexpectedPosition { first_position, entry_count }),
            }
        }

        fn append_entries(&mut self, first_position: WritePosition, entries: Vec<LogEntry>) -> Result<(), Self::Error> {
            self.apply_writes(first_position, &[])?;
            self.extend(entries);
            Ok(())
        }

        fn list_last_writes(&self) -> Vec<WriteId> {
            let mut last_writes = BTreeMap::new();
            for id in self.iter().map(|entry| entry.write_id) {
                last_writes.entry(id.producer).and_modify(|last| *last = id.max(*last)).or_insert(id);
            }
            last_writes.into_values().collect()
        }

        fn get_erasures(&self) -> ErasureIndex {
            self.iter().collect()
        }

        fn find_receipts(&self, write_ids: &[WriteId]) -> Result<Vec<Receipt>, Self::Error> {
            Ok(write_ids.iter().filter_map(|&write_id| self.find_receipt(write_id).ok()?).collect())
        }

        fn answer_read(&self, request: &ReadRequest, access: &Access) -> Result<QueryAnswer, Self::Error> {
            Ok(answer_from_log(self, &request.query, &request.producers, access))
        }

        fn build_frames(&self, job: &mut FrameJob) {
            job.build_frames(&self[..]);
        }
    }
}
