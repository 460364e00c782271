//! Runs the state machine's effects on the record store.
//!
//! One thread applies writes in order. Reads run on thread pools and see the writes that are applied by then, which
//! include all acknowledged ones. Neither waits for the other.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_server_core::archive::ArchiveEvent;
use pallas_server_core::{Event, FrameJob, SavedLog, StoreEffect, StoreEvent, run_store_effect};
use pallas_wire::client_message::ReadRequest;
use pallas_wire::identity::Access;
use pallas_wire::ids::Epoch;
use pallas_wire::query::{Query, QueryAnswer};
use pallas_wire::write::{AdmittedWrite, Receipt};

use super::CompletionSender;
use super::pending_reads::PendingReads;
use super::read_pool::ReadPool;
use crate::store::{Priority, RecordStore, StoreError};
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

pub(super) struct StoreWorker {
    executor: Executor,
    ordered_effects: mpsc::Sender<(Epoch, StoreEffect)>,
    point_read_pool: ReadPool,
    scan_pool: ReadPool,
    totals_pool: ReadPool,
    frame_pool: ReadPool,
    bundle_pool: rayon::ThreadPool,
    snapshot_pool: rayon::ThreadPool,
}

impl StoreWorker {
    pub fn start(store: Arc<RecordStore>, completions: CompletionSender) -> Result<Self> {
        let polled_store = store.clone();
        let pending_reads = PendingReads::start(move |hash| polled_store.has_stripe(hash))?;
        let executor = Executor { store, completions, pending_reads };
        let (ordered_executor, receipt_pool) = (executor.clone(), ReadPool::new("receipt", RECEIPT_THREAD_COUNT)?);
        let (ordered_effects, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("apply".into());
        thread.spawn(move || run_ordered_effects(&ordered_executor, &receipt_pool, receiver))?;
        Ok(Self {
            executor,
            ordered_effects,
            point_read_pool: ReadPool::new("point-read", POINT_READ_THREAD_COUNT)?,
            scan_pool: ReadPool::new("scan", SCAN_THREAD_COUNT)?,
            totals_pool: ReadPool::new("totals", TOTALS_THREAD_COUNT)?,
            frame_pool: ReadPool::new("frame", 1)?,
            bundle_pool: Priority::Normal.create_pool("bundle", BUNDLE_THREAD_COUNT)?,
            snapshot_pool: Priority::Background.create_pool("snapshot", SNAPSHOT_THREAD_COUNT)?,
        })
    }

    pub fn submit(&self, epoch: Epoch, effect: StoreEffect) {
        let pool = match &effect {
            StoreEffect::Answer { request, .. } if matches!(request.query, Query::Get { .. }) => &self.point_read_pool,
            StoreEffect::Answer { request, .. } if matches!(request.query, Query::Totals(_)) => &self.totals_pool,
            StoreEffect::Answer { .. } => &self.scan_pool,
            StoreEffect::BuildFrames(_) => &self.frame_pool,
            StoreEffect::PrepareBundle { .. } | StoreEffect::DecodeBlock { .. } | StoreEffect::DecodeBundle { .. } => {
                let executor = self.executor.clone();
                return self.bundle_pool.spawn_fifo(move || _ = executor.complete_effect(epoch, effect));
            }
            StoreEffect::Snapshot(_) => {
                let executor = self.executor.clone();
                return self.snapshot_pool.spawn_fifo(move || _ = executor.complete_effect(epoch, effect));
            }
            _ => {
                return self
                    .ordered_effects
                    .send((epoch, effect))
                    .expect("the thread runs until its sender is dropped");
            }
        };
        self.executor.spawn_effect(pool, epoch, effect);
    }
}

fn run_ordered_effects(executor: &Executor, receipt_pool: &ReadPool, effects: mpsc::Receiver<(Epoch, StoreEffect)>) {
    // The store lacks saved writes of this epoch, so it must not run that epoch's later effects.
    let mut failed_epoch = None;
    for (epoch, effect) in effects {
        if failed_epoch == Some(epoch) {
            continue;
        }
        if matches!(effect, StoreEffect::FindReceipts(_)) {
            executor.spawn_effect(receipt_pool, epoch, effect);
        } else if !run_timed_step("record store", || executor.complete_effect(epoch, effect)) {
            failed_epoch = Some(epoch);
        }
    }
}

#[derive(Clone)]
struct Executor {
    store: Arc<RecordStore>,
    completions: CompletionSender,
    pending_reads: PendingReads,
}

impl Executor {
    fn spawn_effect(&self, pool: &ReadPool, epoch: Epoch, effect: StoreEffect) {
        let executor = self.clone();
        pool.spawn_read(move || _ = executor.complete_effect(epoch, effect));
    }

    /// Runs `effect`, reports its result to the state machine, and returns whether it succeeded.
    fn complete_effect(&self, epoch: Epoch, effect: StoreEffect) -> bool {
        let read = matches!(&effect, StoreEffect::Answer { .. } | StoreEffect::Snapshot(_)).then(|| effect.clone());
        match (run_store_effect(&mut &*self.store, effect), read) {
            (Err(StoreError::StripePending { hash }), Some(read)) => {
                self.completions.send(Event::Archive(ArchiveEvent::StripeNeeded(hash)));
                let executor = self.clone();
                self.pending_reads.add_read(hash, move || executor.repeat_read(epoch, read));
                true
            }
            (result, _) => self.report_result(epoch, result),
        }
    }

    /// Runs `read` again, and has it refused if it still lacks a stripe.
    fn repeat_read(&self, epoch: Epoch, read: StoreEffect) {
        let deferral = match &read {
            StoreEffect::Answer { connection, request, .. } => {
                StoreEvent::ReadDeferred { connection: *connection, read_id: request.read_id }
            }
            StoreEffect::Snapshot(job) => StoreEvent::Snapshot(job.create_deferral()),
            _ => return,
        };
        let result = match run_store_effect(&mut &*self.store, read) {
            Err(StoreError::StripePending { hash }) => {
                self.completions.send(Event::Archive(ArchiveEvent::StripeNeeded(hash)));
                Ok(deferral)
            }
            result => result,
        };
        self.report_result(epoch, result);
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
