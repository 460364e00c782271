//! Runs the state machine's effects on the record store.
//!
//! One thread applies writes in order. Reads run on thread pools and see the writes that are applied by then, which
//! include all acknowledged ones. Neither waits for the other. A read whose data is only on the devices leaves its pool
//! until that has arrived.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_server_core::archive::{ArchiveEvent, Urgency};
use pallas_server_core::{Event, FrameJob, SavedLog, StoreEffect, StoreEvent, run_store_effect};
use pallas_wire::client_message::ReadRequest;
use pallas_wire::identity::Access;
use pallas_wire::ids::Epoch;
use pallas_wire::query::{Query, QueryAnswer};
use pallas_wire::write::{AdmittedWrite, Receipt, Write};
use parking_lot::Mutex;

use super::CompletionSender;
use super::pending_reads::PendingReads;
use super::read_pool::ReadPool;
use crate::store::{FETCH_TIMEOUT, MissingData, Priority, RecordStore, StoreError};
use crate::timing::run_timed_step;

/// Point reads mostly wait for the disk, so they have more threads than a small server has cores.
const POINT_READ_THREAD_COUNT: usize = 4;
/// Scans have a pool of their own, so that devices which read the whole history delay no point read.
const SCAN_THREAD_COUNT: usize = 2;
/// Totals can take seconds, in which they must delay no page. A large one starts further threads.
const TOTALS_THREAD_COUNT: usize = 2;
const RECEIPT_THREAD_COUNT: usize = 2;
/// Enough to encode bundles as fast as a 50 Mbit/s link delivers their writes.
const BUNDLE_THREAD_COUNT: usize = 3;
/// Enough to read and encode snapshots as fast as that link carries them.
const SNAPSHOT_THREAD_COUNT: usize = 4;
/// They decode the records of offered writes, as fast as the link delivers those.
const RECORD_FETCH_THREAD_COUNT: usize = 2;
/// The records of more writes than this yield to those of reads and of single writes.
const MAX_INTERACTIVE_WRITE_COUNT: usize = 4;
/// The pause before an ordered effect that lacks a whole stripe is run again.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct StoreWorker {
    executor: Arc<Executor>,
    ordered_effects: mpsc::Sender<(Epoch, StoreEffect)>,
}

struct Executor {
    store: Arc<RecordStore>,
    completions: CompletionSender,
    pending_reads: PendingReads,
    /// That of the last effect. Those of earlier epochs stop waiting for their data.
    latest_epoch: Mutex<Epoch>,
    receipt_pool: ReadPool,
    record_fetch_pool: ReadPool,
    point_read_pool: ReadPool,
    scan_pool: ReadPool,
    totals_pool: ReadPool,
    frame_pool: ReadPool,
    bundle_pool: rayon::ThreadPool,
    snapshot_pool: rayon::ThreadPool,
}

impl StoreWorker {
    pub fn start(store: Arc<RecordStore>, completions: CompletionSender) -> Result<Self> {
        let (polled_store, range_requests) = (store.clone(), completions.clone());
        store.set_range_source(move |ranges, urgency| {
            range_requests.send(Event::Archive(ArchiveEvent::RangesNeeded(ranges, urgency)))
        });
        let executor = Arc::new(Executor {
            store,
            completions,
            pending_reads: PendingReads::start(move |missing| polled_store.has_data(missing))?,
            latest_epoch: Mutex::default(),
            receipt_pool: ReadPool::new("receipt", RECEIPT_THREAD_COUNT)?,
            record_fetch_pool: ReadPool::new("record-fetch", RECORD_FETCH_THREAD_COUNT)?,
            point_read_pool: ReadPool::new("point-read", POINT_READ_THREAD_COUNT)?,
            scan_pool: ReadPool::new("scan", SCAN_THREAD_COUNT)?,
            totals_pool: ReadPool::new("totals", TOTALS_THREAD_COUNT)?,
            frame_pool: ReadPool::new("frame", 1)?,
            bundle_pool: Priority::Normal.create_pool("bundle", BUNDLE_THREAD_COUNT)?,
            snapshot_pool: Priority::Background.create_pool("snapshot", SNAPSHOT_THREAD_COUNT)?,
        });
        let (ordered_executor, (ordered_effects, receiver)) = (executor.clone(), mpsc::channel());
        let thread = std::thread::Builder::new().name("apply".into());
        thread.spawn(move || run_ordered_effects(&ordered_executor, receiver))?;
        Ok(Self { executor, ordered_effects })
    }

    pub fn submit(&self, epoch: Epoch, effect: StoreEffect) {
        *self.executor.latest_epoch.lock() = epoch;
        match effect {
            StoreEffect::RestoreTail { .. } | StoreEffect::Apply { .. } | StoreEffect::FindReceipts(_) => {
                self.ordered_effects.send((epoch, effect)).expect("the thread runs until its sender is dropped")
            }
            effect => self.executor.spawn_effect(epoch, effect, Instant::now() + FETCH_TIMEOUT),
        }
    }
}

fn run_ordered_effects(executor: &Arc<Executor>, effects: mpsc::Receiver<(Epoch, StoreEffect)>) {
    // The store lacks saved writes of this epoch, so it must not run that epoch's later effects.
    let mut failed_epoch = None;
    for (epoch, effect) in effects {
        if failed_epoch == Some(epoch) {
            continue;
        }
        if matches!(effect, StoreEffect::FindReceipts(_)) {
            executor.spawn_effect(epoch, effect, Instant::now() + FETCH_TIMEOUT);
        } else if !run_timed_step("record store", || executor.complete_ordered_effect(epoch, effect)) {
            failed_epoch = Some(epoch);
        }
    }
}

impl Executor {
    /// Runs `effect` on its pool. It waits for remote data until `deadline`.
    fn spawn_effect(self: &Arc<Self>, epoch: Epoch, effect: StoreEffect, deadline: Instant) {
        let executor = self.clone();
        let create_task = |effect| move || executor.complete_effect(epoch, effect, deadline);
        match &effect {
            StoreEffect::Answer { request, .. } if matches!(request.query, Query::Get { .. }) => {
                self.point_read_pool.spawn_read(create_task(effect))
            }
            StoreEffect::Answer { request, .. } if matches!(request.query, Query::Totals(_)) => {
                self.totals_pool.spawn_read(create_task(effect))
            }
            StoreEffect::Answer { .. } => self.scan_pool.spawn_read(create_task(effect)),
            StoreEffect::BuildFrames(_) => self.frame_pool.spawn_read(create_task(effect)),
            StoreEffect::FindReceipts(_) => self.receipt_pool.spawn_read(create_task(effect)),
            StoreEffect::FetchRecords(_) => self.record_fetch_pool.spawn_read(create_task(effect)),
            StoreEffect::Snapshot(_) => self.snapshot_pool.spawn_fifo(create_task(effect)),
            StoreEffect::PrepareBundle { .. } | StoreEffect::DecodeBlock { .. } | StoreEffect::DecodeBundle { .. } => {
                self.bundle_pool.spawn_fifo(create_task(effect))
            }
            StoreEffect::RestoreTail { .. } | StoreEffect::Apply { .. } => unreachable!("`submit` runs these in order"),
        }
    }

    fn complete_effect(self: Arc<Self>, epoch: Epoch, effect: StoreEffect, mut deadline: Instant) {
        let (urgency, may_wait) = match &effect {
            StoreEffect::FetchRecords(fetch) if fetch.writes.len() > MAX_INTERACTIVE_WRITE_COUNT => {
                (Urgency::Backlog, true)
            }
            StoreEffect::Snapshot(_) => (Urgency::Backlog, true),
            StoreEffect::Answer { .. } | StoreEffect::FetchRecords(_) => (Urgency::Interactive, true),
            StoreEffect::FindReceipts(_) => (Urgency::Interactive, true),
            _ => (Urgency::Interactive, false),
        };
        let copy = may_wait.then(|| effect.clone());
        let result = RecordStore::run_without_waiting(urgency, || run_store_effect(&mut &*self.store, effect));
        let (Err(StoreError::Pending(missing)), Some(effect)) = (&result, copy) else {
            self.report_result(epoch, result);
            return;
        };
        if !self.request_data(epoch, *missing) {
            return;
        }
        if deadline <= Instant::now() {
            if let Some(deferral) = effect.create_deferral() {
                self.report_result(epoch, Ok(deferral));
                return;
            }
            deadline = Instant::now() + FETCH_TIMEOUT;
        }
        let executor = self.clone();
        self.pending_reads.add_read(*missing, deadline, move || executor.spawn_effect(epoch, effect, deadline));
    }

    /// Returns whether `effect` has succeeded. Saved writes cannot be refused, so it waits as long as its epoch lasts.
    fn complete_ordered_effect(&self, epoch: Epoch, mut effect: StoreEffect) -> bool {
        loop {
            let copy = self.store.has_remote_blocks().then(|| effect.clone());
            match (run_store_effect(&mut &*self.store, effect), copy) {
                (Err(StoreError::Pending(missing)), Some(copy)) if self.request_data(epoch, missing) => effect = copy,
                (Err(StoreError::Pending(_)), Some(_)) => return false,
                (result, _) => return self.report_result(epoch, result),
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Returns false if `epoch` has ended. The store has requested a missing section by itself.
    fn request_data(&self, epoch: Epoch, MissingData { hash, section }: MissingData) -> bool {
        if section.is_none() {
            self.completions.send(Event::Archive(ArchiveEvent::StripeNeeded(hash)));
        }
        *self.latest_epoch.lock() == epoch
    }

    fn report_result(&self, epoch: Epoch, result: Result<StoreEvent, StoreError>) -> bool {
        let is_success = result.is_ok();
        self.completions.send(match result {
            Ok(event) => Event::Store { epoch, event },
            Err(error) => Event::DiskFailed(error.to_string()),
        });
        is_success
    }
}

impl SavedLog for &RecordStore {
    type Error = StoreError;

    /// If the store's sealed position differs, the call of `apply_writes` that follows fails.
    fn discard_tail(&mut self, _sealed_position: WritePosition) -> Result<(), StoreError> {
        RecordStore::discard_tail(self)
    }

    fn apply_writes(
        &mut self,
        first_position: WritePosition,
        writes: &[AdmittedWrite],
    ) -> Result<Vec<Receipt>, StoreError> {
        self.apply(first_position, writes)
    }

    fn append_entries(&mut self, first_position: WritePosition, entries: Vec<LogEntry>) -> Result<(), StoreError> {
        RecordStore::append_entries(self, first_position, entries)
    }

    fn prefetch_records(&self, writes: &[AdmittedWrite]) {
        RecordStore::prefetch_records(self, writes)
    }

    fn is_pending(error: &StoreError) -> bool {
        matches!(error, StoreError::Pending(_))
    }

    fn fetch_versions(&self, writes: &[AdmittedWrite]) -> Result<(), StoreError> {
        RecordStore::fetch_versions(self, writes)
    }

    fn fetch_records(&self, writes: &[AdmittedWrite]) -> Result<usize, StoreError> {
        RecordStore::fetch_records(self, writes)
    }

    fn find_receipt_by_keys(&self, write: &Write) -> Result<Option<Receipt>, StoreError> {
        RecordStore::find_receipt_by_keys(self, write)
    }

    fn get_bundle_dictionary(&self) -> Arc<Dictionary> {
        self.bundle_dictionary.clone()
    }

    fn list_last_writes(&self) -> Vec<WriteId> {
        RecordStore::list_last_writes(self)
    }

    fn get_erasures(&self) -> ErasureIndex {
        RecordStore::get_erasures(self)
    }

    fn find_receipts(&self, write_ids: &[WriteId]) -> Result<Vec<Receipt>, StoreError> {
        RecordStore::find_receipts(self, write_ids)
    }

    fn build_frames(&self, job: &mut FrameJob) {
        RecordStore::build_frames(self, job)
    }

    fn answer_read(&self, request: &ReadRequest, access: &Access) -> Result<QueryAnswer, StoreError> {
        self.run_restricted_query(&request.query, &request.producers, access)
    }
}
