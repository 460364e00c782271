//! Logs the erasures that an administrator orders, and those of abandoned uploads (rule E1). The archive does the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use pallas_server_core::ServerState;
use pallas_server_core::erasure::{AgeContext, ErasurePlan, ErasureSummary, SERVER_AUTHOR};
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::erasure::{ErasureOrder, ErasureTarget};
use pallas_wire::ids::Epoch;

use super::error::{AdminError, Result};
use super::serving::ServingServer;
use crate::copy::CopyWriter;
use crate::store::RecordStore;

const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Lets a device whose link has failed for a few seconds connect again.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60 * 60);
/// Applies to the first sweep of an epoch, after a failure, and while space is short.
const URGENT_SWEEP_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(super) struct Eraser {
    store: Arc<RecordStore>,
    copy: CopyWriter,
    server: ServingServer,
}

impl Eraser {
    pub fn new(store: Arc<RecordStore>, copy: CopyWriter, server: ServingServer) -> Self {
        Self { store, copy, server }
    }

    /// Returns once the markers are saved, so that no read returns the values, and the connected devices know of them.
    /// The names are those of the devices that have not confirmed this within [`CONFIRMATION_TIMEOUT`].
    pub fn begin_erasure(&self, order: ErasureOrder, is_dry_run: bool) -> Result<(ErasureSummary, Vec<String>)> {
        let (epoch, signed_order, access) = (self.server.get_serving_epoch()?, order.clone(), order.get_access());
        if !self.server.call(move |server| server.is_erasure_authorized(&signed_order))? {
            return Err(AdminError::UnauthorizedErasure);
        }
        match &order.target {
            ErasureTarget::Record(key) if is_reserved_collection(&key.collection) => {
                return Err(AdminError::ReservedCollection(key.collection.clone()));
            }
            ErasureTarget::Record(key) if !access.can_write(&key.collection) => {
                return Err(AdminError::ErasureOutsideRole(key.collection.clone()));
            }
            _ => {}
        }
        let mut plan = self.store.plan_erasure(&order.target, &access, self.get_age_context()?)?;
        if let ErasureTarget::Record(key) = &order.target
            && self.server.call(|server| server.has_other_branches())?
        {
            plan.include_record(key);
        }
        let (summary, author) =
            (plan.summary, order.administrator.as_ref().map_or("fleet key", |signer| &signer.subject.name));
        if !is_dry_run {
            self.log_plan(epoch, plan, author)?;
        }
        self.server.require_epoch(epoch)?;
        let affects_writes = !is_dry_run && matches!(order.target, ErasureTarget::Record(_));
        Ok((summary, if affects_writes { self.wait_for_confirmations()? } else { Vec::new() }))
    }

    /// Returns the names of the devices that were connected and have not confirmed the newest marker (rule E4).
    fn wait_for_confirmations(&self) -> Result<Vec<String>> {
        let (position, start_time) = (self.store.get_erasures().find_last_position(), Instant::now());
        let mut unconfirmed = BTreeMap::new();
        loop {
            // A device stays listed if its connection closes, because it may not have noticed that.
            unconfirmed.extend(self.server.call(move |server| server.poll_erasure_confirmations(position))?);
            unconfirmed.retain(|_, is_confirmed| !*is_confirmed);
            if unconfirmed.is_empty() || start_time.elapsed() >= CONFIRMATION_TIMEOUT {
                return Ok(unconfirmed.keys().map(ToString::to_string).collect());
            }
            thread::sleep(CONFIRMATION_POLL_INTERVAL);
        }
    }

    /// Frees abandoned uploads and salvaged states, until the server stops.
    pub fn run_sweeps(&self) {
        let (mut known_epoch, mut swept_at, mut is_urgent) = (None, Instant::now(), false);
        while let Ok(status) = self.server.runtime.block_on(self.server.handle.get_status()) {
            let is_short = status.archive.space.is_some_and(|space| space.shortage.is_some());
            let is_serving = status.state == ServerState::Serving;
            if is_serving && known_epoch.replace(status.epoch) != Some(status.epoch) {
                (swept_at, is_urgent) = (Instant::now(), true);
            } else if is_serving
                && swept_at.elapsed() >= if is_urgent || is_short { URGENT_SWEEP_INTERVAL } else { SWEEP_INTERVAL }
                && (is_short || self.server.call(|server| server.may_start_sweep()).unwrap_or(false))
            {
                let result = self.erase_abandoned_uploads();
                if let Err(error) = &result {
                    tracing::warn!(%error, "cannot erase abandoned uploads; the server tries again in {URGENT_SWEEP_INTERVAL:?}");
                }
                (swept_at, is_urgent) = (Instant::now(), result.is_err());
            }
            if is_serving && let Err(error) = self.delete_salvaged_states() {
                tracing::debug!(%error, "cannot delete the salvaged states");
            }
            thread::sleep(EPOCH_POLL_INTERVAL);
        }
    }

    /// If the log has erasures, deletes each state from before a forced recovery whose writes it has all (rule C2).
    /// Returns the number of states that remain, and that may hold erased values.
    pub fn delete_salvaged_states(&self) -> Result<usize> {
        if self.store.get_erasures().is_empty() {
            return Ok(0);
        }
        // The batches of a seed directory belong to no state of the data directory.
        if !self.copy.has_unrecorded_seed.load(std::sync::atomic::Ordering::Relaxed)
            && self
                .server
                .call(|server| server.get_state() == ServerState::Serving && !server.archive().is_salvaging())?
        {
            self.copy.delete_other_branch_batches()?;
        }
        let mut kept_count = 0;
        for state in self.copy.list_earlier_states() {
            match state.unsealed_writes {
                Some(write_ids) if self.store.find_receipts(&write_ids)?.len() == write_ids.len() => {
                    self.copy.mark_state_salvaged(state.summary);
                    self.server.call_at(|server, now| server.request_commit(now))?;
                }
                _ => kept_count += 1,
            }
        }
        Ok(kept_count)
    }

    fn erase_abandoned_uploads(&self) -> Result<()> {
        self.log_plan(
            self.server.get_serving_epoch()?,
            self.store.plan_abandoned_uploads(self.get_age_context()?)?,
            SERVER_AUTHOR,
        )
    }

    /// Returns once the writes of `plan` are saved.
    fn log_plan(&self, epoch: Epoch, plan: ErasurePlan, author: &str) -> Result<()> {
        let (summary, writes) = (plan.summary, plan.create_writes(&mut rand::rng(), author, get_time_ms()));
        if writes.is_empty() {
            return Ok(());
        }
        self.server.log_writes(&self.store, epoch, writes)?;
        tracing::info!(author, ?summary, "logged an erasure");
        Ok(())
    }

    fn get_age_context(&self) -> Result<AgeContext> {
        self.server.call(|server| server.get_age_context(get_time_ms()))
    }
}

pub(super) fn get_time_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as i64)
}
