//! Erasure of records and attachments: it logs their deletion, then has the history rewritten (rules E1 to E3).
//!
//! All progress is in the log, so any later server completes what this one began.

mod plan;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_server_core::{Server, ServerState};
use pallas_wire::erasure::{ErasureMarker, ErasureOrder, ErasureTarget, compute_key_digest};
use pallas_wire::ids::Epoch;
use pallas_wire::record::{ERASURE_COLLECTION, is_reserved_collection};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use parking_lot::Mutex;

pub use self::plan::ErasureSummary;
use self::plan::{Plan, Planner};
use super::error::{AdminError, Result};
use crate::archive::ArchiveExecutor;
use crate::handle::ServerHandle;
use crate::store::RecordStore;

/// With keys of the largest size, an erasing write still fits into one batch.
const MAX_KEYS_PER_WRITE: usize = 90;

/// The author of the writes that no administrator has ordered.
const SERVER_AUTHOR: &str = "server";

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60 * 60);
/// Applies to the first sweep of an epoch, after a failure, and while space is short.
const URGENT_SWEEP_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(super) struct Eraser {
    store: Arc<RecordStore>,
    archive: ArchiveExecutor,
    server: ServerHandle,
    runtime: tokio::runtime::Handle,
    /// Held while the history is rewritten.
    rewrite_lock: Arc<Mutex<()>>,
}

impl Eraser {
    /// Must be called within the server's runtime.
    pub fn new(store: Arc<RecordStore>, archive: ArchiveExecutor, server: ServerHandle) -> Self {
        Self { store, archive, server, runtime: tokio::runtime::Handle::current(), rewrite_lock: Arc::default() }
    }

    /// Returns once the deletions are saved. [`Self::complete_erasures`] then removes the values.
    pub fn begin_erasure(&self, order: ErasureOrder, is_dry_run: bool) -> Result<ErasureSummary> {
        let (epoch, signed_order) = (self.get_serving_epoch()?, order.clone());
        if !self.call_server(move |server| server.is_erasure_authorized(&signed_order))? {
            return Err(AdminError::UnauthorizedErasure);
        }
        if let ErasureTarget::Record(key) = &order.target
            && is_reserved_collection(&key.collection)
        {
            return Err(AdminError::ReservedCollection(key.collection.clone()));
        }
        let plan = self.create_planner().plan_order(&order.target)?;
        if !is_dry_run {
            self.log_plan(
                epoch,
                &plan,
                order.administrator.as_ref().map_or("fleet key", |signer| &signer.subject.name),
            )?;
        }
        self.require_epoch(epoch)?;
        Ok(plan.summary)
    }

    /// Rewrites every segment that holds a value of an incomplete erasure, and marks those erasures complete.
    pub fn complete_erasures(&self) -> Result<()> {
        let _rewrite = self.rewrite_lock.lock();
        let epoch = self.get_serving_epoch()?;
        let erasures = self.store.list_erasures()?;
        let marker_position = erasures.iter().map(|erasure| erasure.version).max().unwrap_or_default();
        self.call_server(move |server| server.announce_erasure(epoch, marker_position))?;
        let mut positions = BTreeSet::new();
        for (key, deletion_position) in self.store.find_erased_keys(&erasures)? {
            let history = self.store.map_history(&key, |entry| (!entry.value.is_empty()).then_some(entry.position))?;
            positions.extend(history.into_iter().flatten().filter(|&position| position < deletion_position));
        }
        // Newest first, so that no edit is ever left without the version that it applies to.
        while let Some(&position) = positions.last() {
            self.require_epoch(epoch)?;
            let previous_end = self.archive.rewrite_segment(position, marker_position)?;
            positions.retain(|&position| position <= previous_end);
            self.store.clear_checkpoints();
        }
        for erasure in erasures.into_iter().filter(|erasure| !erasure.marker.is_complete) {
            self.log_write(
                epoch,
                SERVER_AUTHOR,
                vec![Change::new(erasure.key, Operation::Patch, r#"{"is_complete":true}"#)],
            )?;
        }
        Ok(())
    }

    /// Completes interrupted erasures and frees abandoned uploads, until the server stops.
    pub fn run_sweeps(&self) {
        let (mut known_epoch, mut swept_at, mut is_urgent) = (None, Instant::now(), false);
        while let Ok(status) = self.runtime.block_on(self.server.get_status()) {
            let is_short = status.archive.space.is_some_and(|space| space.shortage.is_some());
            let is_due =
                swept_at.elapsed() >= if is_urgent || is_short { URGENT_SWEEP_INTERVAL } else { SWEEP_INTERVAL };
            let is_new_epoch = known_epoch != Some(status.epoch);
            if status.state == ServerState::Serving && (is_new_epoch || is_due) {
                let result = if is_new_epoch { self.complete_erasures() } else { self.erase_abandoned_uploads() };
                if let Err(error) = &result {
                    tracing::warn!(%error, "an erasure is incomplete; the server tries again in {URGENT_SWEEP_INTERVAL:?}");
                }
                (known_epoch, swept_at, is_urgent) =
                    (Some(status.epoch), Instant::now(), is_new_epoch || result.is_err());
            }
            thread::sleep(EPOCH_POLL_INTERVAL);
        }
    }

    fn erase_abandoned_uploads(&self) -> Result<()> {
        let epoch = self.get_serving_epoch()?;
        self.log_plan(epoch, &self.create_planner().plan_abandoned_uploads()?, SERVER_AUTHOR)?;
        self.complete_erasures()
    }

    fn create_planner(&self) -> Planner<'_> {
        Planner { store: &self.store, now_ms: get_time_ms() }
    }

    fn log_plan(&self, epoch: Epoch, plan: &Plan, author: &str) -> Result<()> {
        let mut last_position = None;
        for keys in plan.keys.chunks(MAX_KEYS_PER_WRITE) {
            let marker = ErasureMarker {
                reason: plan.reason,
                key_digests: keys.iter().map(compute_key_digest).collect(),
                is_complete: false,
            };
            let marker_key =
                RecordKey { collection: ERASURE_COLLECTION.into(), id: format!("{:032x}", rand::random::<u128>()) };
            let marker_value = serde_json::to_vec(&marker).expect("a marker has only strings and a flag");
            let deletions = keys.iter().map(|key| Change::new(key.clone(), Operation::Delete, ""));
            let changes = deletions.chain([Change::new(marker_key, Operation::Put, marker_value)]).collect();
            last_position = Some(self.log_write(epoch, author, changes)?);
        }
        let Some(position) = last_position else { return Ok(()) };
        tracing::info!(author, reason = ?plan.reason, position = position.0, summary = ?plan.summary, "logged an erasure");
        self.call_server(move |server| server.announce_erasure(epoch, position))
    }

    /// Returns the position of the write's last entry, once it is saved.
    fn log_write(&self, epoch: Epoch, author: &str, changes: Vec<Change>) -> Result<WritePosition> {
        let id = WriteId { producer: ProducerId(rand::random()), sequence: 1 };
        let write = AdmittedWrite::new(
            Write { id, previous_producer_write: None, time_ms: get_time_ms(), changes },
            author.into(),
        );
        self.call_server(move |server| server.log_erasure(epoch, write))?;
        loop {
            let receipt = self.store.find_receipts(&[id])?.pop();
            self.require_epoch(epoch)?;
            match receipt {
                Some(receipt) => return Ok(receipt.position),
                None => thread::sleep(RECEIPT_POLL_INTERVAL),
            }
        }
    }

    fn require_epoch(&self, epoch: Epoch) -> Result<()> {
        if self.get_serving_epoch()? == epoch { Ok(()) } else { Err(AdminError::EpochChanged) }
    }

    fn get_serving_epoch(&self) -> Result<Epoch> {
        match self.call_server(|server| (server.get_state(), server.get_restored_epoch()))? {
            (ServerState::Serving, Some(epoch)) => Ok(epoch),
            (state, _) => Err(AdminError::NotServing(state)),
        }
    }

    fn call_server<T: Send + 'static>(&self, function: impl FnOnce(&mut Server) -> T + Send + 'static) -> Result<T> {
        Ok(self.runtime.block_on(self.server.call(|server, _| function(server)))?)
    }
}

fn get_time_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as i64)
}
