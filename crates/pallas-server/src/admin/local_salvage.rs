//! Has the server salvage the states of other branches that its disk and its seed directory hold (rule C4).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use pallas_net::files;
use pallas_server_core::local_state::LocalState;
use pallas_server_core::{Server, ServerState};
use pallas_wire::ids::BatchPosition;
use pallas_wire::register::{RegisterValue, Version};

use crate::copy::{CopyWriter, ValueName};
use crate::handle::{ServerHandle, ServerStopped};

/// In the data directory: the [`StateId`] of each state that this server has salvaged, in JSON.
const SALVAGED_STATES_FILE: &str = "salvaged-states";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
/// Applies if the serving server knows the states, and may find their writes on the devices or in its own seed.
const KNOWN_STATE_TAKEOVER_DELAY: Duration = Duration::from_secs(300);
const MAX_TAKEOVER_COUNT: u32 = 3;
/// The register does not show the end of a salvage of batches, which starts 30 s after the server has recorded them.
const BATCH_SALVAGE_DURATION: Duration = Duration::from_secs(300);

type StateId = (Version, BatchPosition);

pub(super) struct LocalSalvage {
    copy: CopyWriter,
    server: ServerHandle,
    runtime: tokio::runtime::Handle,
    /// The value files that `states` describes.
    names: BTreeSet<ValueName>,
    states: Arc<[LocalState]>,
    salvaged_ids: BTreeSet<StateId>,
    server_state: ServerState,
    /// The last change of `states` or `server_state`, or the last takeover.
    changed_at: Instant,
    takeover_count: u32,
    /// Whether this process has served with `states`.
    has_served: bool,
}

impl LocalSalvage {
    /// Must be called within the server's runtime.
    pub fn new(copy: CopyWriter, server: ServerHandle) -> Self {
        let contents = std::fs::read(copy.data_directory.join(SALVAGED_STATES_FILE)).unwrap_or_default();
        Self {
            copy,
            server,
            runtime: tokio::runtime::Handle::current(),
            names: BTreeSet::new(),
            states: Arc::default(),
            salvaged_ids: serde_json::from_slice(&contents).unwrap_or_default(),
            server_state: ServerState::Electing,
            changed_at: Instant::now(),
            takeover_count: 0,
            has_served: false,
        }
    }

    /// Returns when the server stops.
    pub fn run_checks(mut self) {
        while self.check_states().is_ok() {
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn check_states(&mut self) -> Result<(), ServerStopped> {
        let (server_state, value) = self.call_server(|server| (server.get_state(), server.get_followed_value()))?;
        if std::mem::replace(&mut self.server_state, server_state) != server_state {
            self.changed_at = Instant::now();
        }
        let (ServerState::Serving | ServerState::Standby, Some(value)) = (server_state, value) else { return Ok(()) };
        let names = self.copy.list_other_branch_names(&value);
        if names != self.names {
            self.set_seed_unrecorded(true);
            self.states = self.copy.verify_states(|name| names.contains(&name)).into();
            (self.names, self.changed_at, self.takeover_count) = (names, Instant::now(), 0);
            self.has_served = false;
        }
        let is_pending =
            |state: &&LocalState| state.may_add_writes(&value) && !self.salvaged_ids.contains(&get_state_id(state));
        // The register records no state of a later branch.
        let (pending, later): (Vec<_>, Vec<_>) = (self.states.iter().filter(is_pending).map(get_state_id))
            .partition(|(version, _)| *version < value.version());
        if server_state == ServerState::Serving {
            self.has_served = true;
            let states = self.states.clone();
            self.call_server(move |server| server.salvage_local_states(&states))?;
            self.copy.set_unsalvaged_state_count(later.len());
            let is_recorded =
                |version| value.branches.iter().any(|state| state.version == version || state.succeeds(version));
            self.set_seed_unrecorded(pending.iter().any(|&(version, _)| !is_recorded(version)));
            self.record_salvaged_states(&value, pending);
        } else {
            self.copy.set_unsalvaged_state_count(pending.len() + later.len());
            let are_known = pending.iter().all(|(version, _)| value.covers_version(*version));
            let has_missing_ranges = value.branches.iter().any(|branch| !branch.missing_ranges.is_empty());
            let has_seed = self.copy.seed_directory.is_some();
            let delay = select_takeover_delay(are_known, has_seed, has_missing_ranges, self.has_served);
            let is_due = self.changed_at.elapsed() >= delay * (1 << self.takeover_count)
                && self.takeover_count < MAX_TAKEOVER_COUNT;
            if !pending.is_empty() && is_due && self.call_server(Server::take_over_epoch)? {
                tracing::warn!("taking over from the serving server, to salvage a state of another branch");
                (self.changed_at, self.takeover_count) = (Instant::now(), self.takeover_count + 1);
            }
        }
        Ok(())
    }

    fn set_seed_unrecorded(&self, is_unrecorded: bool) {
        self.copy.has_unrecorded_seed.store(is_unrecorded && self.copy.seed_directory.is_some(), Ordering::Relaxed);
    }

    /// A failure is only logged, because it costs at most one more takeover.
    fn record_salvaged_states(&mut self, value: &RegisterValue, mut ids: Vec<StateId>) {
        let unfinished = || value.branches.iter().filter(|branch| !branch.missing_ranges.is_empty());
        ids.retain(|(version, _)| unfinished().all(|branch| branch.version != *version));
        if ids.is_empty() || self.changed_at.elapsed() < BATCH_SALVAGE_DURATION {
            return;
        }
        self.salvaged_ids.extend(ids);
        let contents = serde_json::to_vec(&self.salvaged_ids).expect("state ids are serializable");
        if let Err(error) = files::replace_file(&self.copy.data_directory.join(SALVAGED_STATES_FILE), &contents) {
            tracing::warn!(%error, "cannot record the salvaged states");
        }
    }

    fn call_server<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Server) -> T + Send + 'static,
    ) -> Result<T, ServerStopped> {
        self.runtime.block_on(self.server.call(|server, _| function(server)))
    }
}

fn get_state_id(state: &LocalState) -> StateId {
    (state.value.version(), state.end.batch)
}

/// For known states, only a seed that may fill missing ranges justifies the short delay. A deposed server never uses
/// it, because its successor may have the same seed.
fn select_takeover_delay(are_known: bool, has_seed: bool, has_missing_ranges: bool, has_served: bool) -> Duration {
    if are_known && (!has_seed || !has_missing_ranges || has_served) {
        KNOWN_STATE_TAKEOVER_DELAY
    } else {
        TAKEOVER_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seeded_standby_uses_the_short_delay_for_known_states_only_once_and_for_missing_ranges() {
        for (has_missing_ranges, has_served, expected) in [
            (false, false, KNOWN_STATE_TAKEOVER_DELAY),
            (true, false, TAKEOVER_DELAY),
            (true, true, KNOWN_STATE_TAKEOVER_DELAY),
        ] {
            let select_delay = |are_known| select_takeover_delay(are_known, true, has_missing_ranges, has_served);
            assert_eq!([true, false].map(select_delay), [expected, TAKEOVER_DELAY]);
        }
    }
}
