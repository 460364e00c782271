//! Answers the queries of subscriptions from [snapshots](pallas_wire::snapshot) (rule W9).
//!
//! A subscription asks for one slice at a time, as it would ask for a page. A [`Download`] has usually read ahead, and
//! each of its slices passes the same checks as any other answer (rules W4 and W5).

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::client_message::{ClientRequest, ReadAnswer};
use pallas_wire::query::Query;
use pallas_wire::simulation::RareState;
use pallas_wire::snapshot::{SnapshotPage, SnapshotQuery, SnapshotReceipt, SnapshotReply};
use pallas_wire::time::Instant;

use super::Client;
use super::reads::{Purpose, SentRead};
use crate::block_jobs::BlockJob;
use crate::cache::{Slot, Subscription};
use crate::storage::{Storage, StorageError};
use crate::subscriptions::Download;
use crate::work_budget::WorkBudget;
use crate::{ClientError, ReadId};

/// The next page is decoded once at most this many slices wait to be stored, which bounds the memory of all downloads.
const MAX_WAITING_SLICES: usize = 6;

/// A page whose job has no result after this time gets another.
const DECODING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Snapshots {
    downloads: BTreeMap<ReadId, Download>,
    /// The download that has last stored a slice. The others go first.
    last_read_id: ReadId,
    decoding_deadline: Option<Instant>,
    pub job: Option<BlockJob>,
}

impl Client {
    /// Returns the read that delivers the first slice of `query` for the subscription in `slot`.
    pub(super) fn request_slice(&mut self, slot: Slot, query: SnapshotQuery) -> ReadId {
        self.end_obsolete_downloads();
        if let Some((&read_id, _)) =
            self.snapshots.downloads.iter().find(|(_, download)| download.get_slot() == Some(slot))
        {
            return read_id;
        }
        self.start_download(Some(slot), query)
    }

    /// Without the `slot` of a subscription, the records are only stored.
    pub(super) fn start_download(&mut self, slot: Option<Slot>, query: SnapshotQuery) -> ReadId {
        let read_id = self.send_read(Query::Snapshot(query.clone().into()), Purpose::Subscription);
        let load = slot.map(|slot| (slot, self.cache.subscriptions[&slot].load_id));
        self.snapshots.downloads.insert(read_id, Download::new(read_id, load, query, self.get_saved_position()));
        read_id
    }

    pub(super) fn is_downloading(&self, read_id: ReadId) -> bool {
        self.snapshots.downloads.contains_key(&read_id)
    }

    pub(super) fn cancel_download(&mut self, read_id: ReadId) {
        self.snapshots.downloads.entry(read_id).and_modify(Download::finish);
        self.end_obsolete_downloads();
    }

    pub(super) fn handle_snapshot_reply(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        reply: SnapshotReply,
    ) -> Result<(), StorageError> {
        let Some(session) = &mut self.session else { return Ok(()) };
        let Some(download) = self.snapshots.downloads.get_mut(&read_id) else {
            // The final receipt may have overtaken the request.
            let receipt = SnapshotReceipt { read_id: read_id.0, is_final: true, ..SnapshotReceipt::default() };
            session.requests.push(ClientRequest::SnapshotReceipt(receipt));
            return Ok(());
        };
        match reply {
            SnapshotReply::Size(size) => {
                let Some(limits) = download.query.size_limits.filter(|limits| size > limits.max_bytes) else {
                    return Ok(());
                };
                download.finish();
                let (subscriptions, mut context) = self.borrow_subscriptions(now, storage);
                subscriptions.refuse_load(&mut context, read_id, (size <= limits.max_measured_bytes).then_some(size))
            }
            SnapshotReply::Part(part) => {
                session.raise_saved_position(part.position);
                download.add_part(part);
                // A small snapshot then takes no more transactions than an answer.
                let is_small = download.get_encoded_page().is_some_and(|page| !SnapshotPage::is_decoding_slow(page));
                if is_small { self.continue_downloads(now, storage).map(drop) } else { Ok(()) }
            }
        }
    }

    /// Takes the result of a [`BlockJob`]. It may be that of an earlier download with the same page.
    pub(super) fn handle_decoded_page(&mut self, encoded: &[u8], page: Option<SnapshotPage>) {
        self.snapshots.decoding_deadline = None;
        let mut downloads = self.snapshots.downloads.values_mut();
        if let Some(download) =
            downloads.find(|download| download.get_encoded_page().is_some_and(|page| page == encoded))
        {
            download.add_page(page);
        }
    }

    /// Stores one slice if there is one, and returns when to call this again.
    pub(super) fn continue_downloads(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        self.end_obsolete_downloads();
        self.decode_pages(now);
        let Snapshots { downloads, last_read_id, .. } = &self.snapshots;
        let due_ids = downloads.iter().filter(|&(&read_id, download)| {
            download.count_slices() > 0 && self.subscriptions.is_awaiting(download, read_id)
        });
        let due_id = due_ids.map(|(&read_id, _)| read_id).min_by_key(|read_id| read_id <= last_read_id);
        if let Some(read_id) = due_id {
            self.snapshots.last_read_id = read_id;
            self.store_slice(now, storage, read_id)?;
            self.end_obsolete_downloads();
        }
        Ok(due_id.map(|_| now).or(self.snapshots.decoding_deadline))
    }

    /// Adds the receipts that have changed to the session's requests.
    pub(super) fn send_snapshot_receipts(&mut self) {
        let receipts = self.snapshots.downloads.values_mut().filter_map(Download::take_receipt);
        if let Some(session) = &mut self.session {
            session.requests.extend(receipts.map(ClientRequest::SnapshotReceipt));
        }
    }

    fn decode_pages(&mut self, now: Instant) {
        let Snapshots { downloads, decoding_deadline, job, .. } = &mut self.snapshots;
        decoding_deadline.take_if(|deadline| *deadline <= now);
        // A download that waits for fetches or for space must not stop the others.
        let awaited = downloads.iter().filter(|&(&id, download)| self.subscriptions.is_awaiting(download, id));
        let waiting_count: usize = awaited.map(|(_, download)| download.count_slices()).sum();
        for download in downloads.values_mut().filter(|download| download.count_slices() <= MAX_WAITING_SLICES) {
            let Some(encoded) = download.get_encoded_page() else { continue };
            if !SnapshotPage::is_decoding_slow(encoded) {
                download.add_page(SnapshotPage::decode(encoded));
            } else if decoding_deadline.is_none() && waiting_count <= MAX_WAITING_SLICES {
                (*job, *decoding_deadline) =
                    (Some(BlockJob::decode_page(encoded.clone())), Some(now + DECODING_TIMEOUT));
            }
        }
    }

    fn store_slice(&mut self, now: Instant, storage: &mut dyn Storage, read_id: ReadId) -> Result<(), StorageError> {
        let download = self.snapshots.downloads.get_mut(&read_id).expect("the caller has found the download");
        let (Some(slice), Some(sent)) = (download.attempt_slice(), self.reads.find_sent_read(read_id)) else {
            return Ok(());
        };
        let sent = SentRead { query: download.query.to_plain_query(), ..*sent };
        if let Ok(answer) = &slice {
            self.provisional.record_answer(Some(read_id), answer.position, &answer.included_writes);
        }
        let observation = slice
            .map_err(ClientError::from)
            .and_then(|answer| self.observe_answer(storage, &sent, ReadAnswer { answer, is_confirmed: true }));
        let observation = ClientError::split_storage_error(observation)?;
        let is_usable = matches!(observation, Ok(Some(_)));
        let is_stored = match (self.snapshots.downloads[&read_id].get_slot(), observation) {
            (Some(_), observation) => {
                self.handle_subscription_answer(now, storage, read_id, &sent.query, observation)?
            }
            (None, Ok(Some(observation))) => self.store_states(storage, &observation).map(|()| true)?,
            (None, _) => false,
        };
        let downloads = &mut self.snapshots.downloads;
        let download = downloads.get_mut(&read_id).expect("storing a slice ends no download");
        match (is_usable, is_stored) {
            (_, true) => download.finish_slice(),
            (true, false) => RareState::SliceRetried.record(),
            (false, false) => download.finish(),
        }
        self.reads.remove_needless_evidence(
            |read_id| Some(downloads.get(&read_id)?.min_position),
            self.app_reads.keys().next().copied(),
        );
        // The rows of the slice then never reach the flash.
        let mut budget = WorkBudget::create_slice(storage);
        self.cache.continue_packing(storage, &mut budget)
    }

    /// Ends the downloads whose next slice no subscription can ask for.
    fn end_obsolete_downloads(&mut self) {
        let Self { snapshots, cache, reads, session, .. } = self;
        snapshots.downloads.retain(|&read_id, download| {
            // The server has refused the read, or the session has ended.
            if reads.find_sent_read(read_id).is_none() {
                return false;
            }
            let is_needed = download.load.is_none_or(|(slot, load_id)| {
                let subscription =
                    cache.subscriptions.get(&slot).filter(|subscription| subscription.load_id == load_id);
                subscription.map(Subscription::get_cursor) == Some((download.query.since, download.query.after.clone()))
            });
            if is_needed && !download.is_finished() {
                return true;
            }
            download.finish();
            reads.remove_sent_read(read_id);
            self.subscriptions.cancel_read(read_id);
            session.iter_mut().for_each(|session| {
                session.requests.extend(download.take_receipt().map(ClientRequest::SnapshotReceipt))
            });
            false
        });
    }
}
