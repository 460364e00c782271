//! Runs the state machine's effects on the record store.
//!
//! One thread takes the effects in order. It applies writes itself and hands reads to thread pools, so every read
//! observes all earlier writes, and no read delays a write.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use pallas_codec::entry::{WriteId, WritePosition};
use pallas_server_core::{Event, SavedLog, StoreEffect, run_store_effect};
use pallas_wire::client_message::ReadRequest;
use pallas_wire::identity::Access;
use pallas_wire::ids::Epoch;
use pallas_wire::query::{Query, QueryAnswer};
use pallas_wire::write::{AdmittedWrite, Receipt};

use super::CompletionSender;
use super::read_pool::ReadPool;
use crate::store::{RecordStore, StoreError};
use crate::timing::run_timed_step;

/// Point reads mostly wait for the disk, so they have more threads than a small server has cores.
const POINT_READ_THREAD_COUNT: usize = 4;
/// Scans have a pool of their own, so that devices which read the whole history delay no point read.
const SCAN_THREAD_COUNT: usize = 2;
const RECEIPT_THREAD_COUNT: usize = 2;

pub(super) struct StoreWorker(mpsc::Sender<(Epoch, StoreEffect)>);

impl StoreWorker {
    pub fn start(store: Arc<RecordStore>, completions: CompletionSender) -> Result<Self> {
        let mut dispatcher = Dispatcher {
            executor: Executor { store, completions },
            point_read_pool: ReadPool::new("point-read", POINT_READ_THREAD_COUNT)?,
            scan_pool: ReadPool::new("scan", SCAN_THREAD_COUNT)?,
            receipt_pool: ReadPool::new("receipt", RECEIPT_THREAD_COUNT)?,
            failed_epoch: None,
        };
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new()
            .name("apply".into())
            .spawn(move || receiver.iter().for_each(|(epoch, effect)| dispatcher.dispatch_effect(epoch, effect)))?;
        Ok(Self(sender))
    }

    pub fn submit(&self, epoch: Epoch, effect: StoreEffect) {
        self.0.send((epoch, effect)).expect("the store worker's thread runs until its sender is dropped");
    }
}

struct Dispatcher {
    executor: Executor,
    point_read_pool: ReadPool,
    scan_pool: ReadPool,
    /// Writes wait for these lookups, so no read may delay them.
    receipt_pool: ReadPool,
    /// The store lacks saved writes of this epoch, so it must not answer that epoch's later effects.
    failed_epoch: Option<Epoch>,
}

impl Dispatcher {
    fn dispatch_effect(&mut self, epoch: Epoch, effect: StoreEffect) {
        if self.failed_epoch == Some(epoch) {
            return;
        }
        let pool = match &effect {
            StoreEffect::RestoreTail { .. } | StoreEffect::Apply { .. } => {
                if !run_timed_step("record store", || self.executor.complete_effect(epoch, effect)) {
                    self.failed_epoch = Some(epoch);
                }
                return;
            }
            StoreEffect::Answer { request, .. } if !matches!(request.query, Query::Get { .. }) => &self.scan_pool,
            StoreEffect::Answer { .. } => &self.point_read_pool,
            StoreEffect::FindReceipts(_) => &self.receipt_pool,
        };
        let executor = self.executor.clone();
        pool.spawn_read(move || {
            executor.complete_effect(epoch, effect);
        });
    }
}

#[derive(Clone)]
struct Executor {
    store: Arc<RecordStore>,
    completions: CompletionSender,
}

impl Executor {
    /// Runs `effect`, reports its result to the state machine, and returns whether it succeeded.
    fn complete_effect(&self, epoch: Epoch, effect: StoreEffect) -> bool {
        let result = run_store_effect(&mut &*self.store, effect);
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

    fn list_last_writes(&self) -> Vec<WriteId> {
        RecordStore::list_last_writes(self)
    }

    fn find_receipts(&self, write_ids: &[WriteId]) -> Result<Vec<Receipt>, StoreError> {
        RecordStore::find_receipts(self, write_ids)
    }

    fn answer_read(&self, request: &ReadRequest, access: &Access) -> Result<QueryAnswer, StoreError> {
        self.run_restricted_query(&request.query, &request.producers, access)
    }
}
