//! The end of the rewrite that follows a rekey.

use std::time::Duration;

use pallas_codec::keyring::KeyId;
use pallas_server_core::ServerState;

use super::{Scenario, StageResult};
use crate::environment::Situation;
use crate::violation::Check;

/// A rewrite needs space for a second copy of a stripe.
const MIN_CAP_BYTES: u64 = 1 << 20;
/// The operator undoes a fault that has shrunk a cap below that, once the status has reported a shortage for this long,
/// and only if the stores confirm it.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(60);

impl Scenario<'_> {
    /// Requires that the rewrite completes, and that the committed manifest then lists no stripe of an earlier key (rule K5).
    pub(super) fn verify_rewrite(&mut self) -> StageResult {
        let settings = &self.world.environment.settings;
        if !settings.has_rekeys || !settings.has_ample_storage() || settings.storage_cap_bytes.start < MIN_CAP_BYTES {
            return Ok(());
        }
        let mut deadline = self.world.environment.now + SHORTAGE_TIMEOUT;
        self.wait_until("the history has the current key", |scenario| {
            let now = scenario.world.environment.now;
            let serving = scenario.world.servers.iter().filter(|node| node.get_state() == Some(ServerState::Serving));
            let mut statuses = serving.filter_map(|node| node.process.as_ref()?.machine.archive().get_space_status());
            match statuses.find(|status| status.shortage.is_some()) {
                None => deadline = now + SHORTAGE_TIMEOUT,
                Some(status) if now >= deadline && scenario.is_shortage_confirmed(&status) => {
                    for node in &mut scenario.world.devices {
                        node.storage.cap_bytes = node.storage.cap_bytes.max(MIN_CAP_BYTES);
                    }
                }
                Some(_) => {}
            }
            scenario.get_key_id() == KeyId::INITIAL || scenario.is_rewrite_complete() || scenario.has_missing_holder()
        })?;
        if self.is_rewrite_complete() {
            let (monitor, key_id) = (&self.world.monitor, self.get_key_id());
            let values = monitor.register.get_committed_value().into_iter();
            let mut stripes = values.flat_map(|value| monitor.archive.iter_required_stripes(value));
            let outdated = stripes.find(|stripe| monitor.archive.stripe_keys[&stripe.hash()] != key_id);
            let description = format_args!("the rewrite is complete, but {outdated:?} has an earlier key");
            self.world.environment.require(Check::Rule("K5"), outdated.is_none(), description);
            self.world.environment.record_situation(Situation::HistoryRekeyed);
        }
        Ok(())
    }

    fn get_key_id(&self) -> KeyId {
        self.world.monitor.register.get_committed_value().map_or(KeyId::INITIAL, |value| value.membership.get_key_id())
    }

    fn is_rewrite_complete(&self) -> bool {
        let epoch = self.world.monitor.register.get_committed_value().map(|value| value.version().epoch.into());
        self.world.servers.iter().flat_map(|node| &node.process).any(|process| {
            let status = process.machine.get_status(process.clock.get_local_time(self.world.environment.now));
            status.keys.is_rewrite_complete
                && Some(status.epoch) == epoch
                && status.keys.current_key == Some(self.get_key_id().to_string())
        })
    }
}
