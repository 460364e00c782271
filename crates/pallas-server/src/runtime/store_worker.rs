//! Runs the state machine's effects on the record store.
//!
//! One thread takes the effects in order. It applies writes itself and hands reads to thread pools, so every read
//! observes all earlier writes, and no read delays a write.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use pallas_codec::entry::WritePosition;
use pallas_server_core::{Event, StoreEffect, StoreEvent};
use pallas_wire::client_message::ReadAnswer;
use pallas_wire::ids::Epoch;
use pallas_wire::query::Query;
use rayon::ThreadPool;

use super::CompletionSender;
use crate::store::{Priority, RecordStore, StoreError};
use crate::timing::run_timed_step;

/// Point reads mostly wait for the disk, so they have more threads than a small server has cores.
const POINT_READ_THREAD_COUNT: usize = 4;
/// Scans have a pool of their own, so that devices which read the whole history delay no point read.
const SCAN_THREAD_COUNT: usize = 2;

pub(super) struct StoreWorker(mpsc::Sender<(Epoch, StoreEffect)>);

impl StoreWorker {
    pub fn start(store: Arc<RecordStore>, completions: CompletionSender) -> Result<Self> {
        let mut dispatcher = Dispatcher {
            executor: Executor { store, completions },
            point_read_pool: Priority::Normal.create_pool("point-read", POINT_READ_THREAD_COUNT)?,
            scan_pool: Priority::Normal.create_pool("scan", SCAN_THREAD_COUNT)?,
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
    point_read_pool: ThreadPool,
    scan_pool: ThreadPool,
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
            StoreEffect::Answer { .. } | StoreEffect::FindReceipts(_) => &self.point_read_pool,
        };
        let executor = self.executor.clone();
        pool.spawn_fifo(move || {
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
        let result = self.run_effect(effect);
        let is_success = result.is_ok();
        self.completions.send(match result {
            Ok(event) => Event::Store { epoch, event },
            Err(error) => Event::DiskFailed(error.to_string()),
        });
        is_success
    }

    fn run_effect(&self, effect: StoreEffect) -> Result<StoreEvent, StoreError> {
        let store = &self.store;
        Ok(match effect {
            StoreEffect::RestoreTail { sealed, writes } => {
                store.discard_tail()?;
                store.apply(WritePosition(sealed.0 + 1), &writes)?;
                StoreEvent::TailRestored { last_writes: store.list_last_writes() }
            }
            StoreEffect::Apply { first_position, writes } => StoreEvent::Applied(store.apply(first_position, &writes)?),
            StoreEffect::FindReceipts(lookup) => {
                StoreEvent::ReceiptsFound { receipts: store.find_receipts(&lookup.write_ids)?, lookup }
            }
            StoreEffect::Answer { connection, request, is_confirmed, access } => {
                let answer = store.run_restricted_query(&request.query, &request.producers, &access)?;
                StoreEvent::Answered {
                    connection,
                    read_id: request.read_id,
                    answer: ReadAnswer { answer, is_confirmed },
                }
            }
        })
    }
}
