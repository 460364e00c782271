//! The copy that follows a rebuild which has left attachments on the devices.

use std::time::Duration;

use rand::Rng;

use super::{Scenario, StageResult};
use crate::settings::SERVER_COUNT;
use crate::world::ServerNode;

impl Scenario<'_> {
    /// Requires that a server with all devices in reach ends up with every stripe.
    pub(super) fn complete_copy(&mut self) -> StageResult {
        self.wait_until("the copy is complete", |scenario| {
            !scenario.world.servers.iter().any(ServerNode::has_partial_copy)
        })
    }

    /// Often replaces the server with an empty spare, so that the next stage strikes during its copy.
    pub(super) fn start_partial_copy(&mut self) -> StageResult {
        if self.world.environment.settings.max_copy_latency.is_zero() || self.world.environment.rng.random_bool(0.3) {
            return Ok(());
        }
        self.world.environment.print_trace(format_args!("stage: starting a partial copy"));
        // An earlier spare would be a standby first, and prefetch the attachments (rules S2 and S9).
        (0..SERVER_COUNT).for_each(|index| self.world.crash_server(index));
        self.world.run_for(Duration::from_secs(7))?;
        self.replace_all_servers();
        self.wait_until("a spare is serving", |scenario| scenario.world.count_serving_servers() > 0)
    }
}
