//! `pallas lab plan`.

use std::fmt::{self, Display, Formatter};
use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use super::OutputFormat;
use crate::host::NodeId;
use crate::scenario::Fleet;
use crate::shard::{SiteLayout, assign_site_shards};

#[derive(Args)]
pub struct PlanArguments {
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    /// Number of shards
    #[arg(long, value_name = "N")]
    shards: NonZeroU16,
    /// Seed of the run, which determines the servers of a random scenario
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(Serialize)]
struct Plan(Vec<Share>);

/// What one shard runs of one site.
#[derive(Serialize)]
struct Share {
    shard: usize,
    site: String,
    is_coordinator: bool,
    servers: Vec<String>,
    device_count: usize,
}

impl PlanArguments {
    pub(super) fn print_plan(self) -> Result<()> {
        self.format.print_report(&Plan::new(&Fleet::load(&self.scenario, self.seed, &[])?, self.shards.get().into()))
    }
}

impl Plan {
    fn new(fleet: &Fleet, shard_count: usize) -> Self {
        let mut shares = Vec::new();
        for (site_index, spec) in fleet.sites.iter().enumerate() {
            let shards = assign_site_shards(site_index, fleet.sites.len(), shard_count);
            let server_names = spec.scenario.list_server_names();
            let (layout, first_share) = (SiteLayout::new(shards.len(), server_names.len()), shares.len());
            shares.extend(shards.enumerate().map(|(host, shard)| {
                let is_coordinator = host == SiteLayout::COORDINATOR;
                Share { shard, site: spec.name.clone(), is_coordinator, servers: Vec::new(), device_count: 0 }
            }));
            for (index, name) in server_names.into_iter().enumerate() {
                shares[first_share + layout.find_host(NodeId::Server(index))].servers.push(name);
            }
            for number in 0..spec.scenario.count_devices() {
                shares[first_share + layout.find_host(NodeId::Device(number))].device_count += 1;
            }
        }
        Self(shares)
    }
}

impl Display for Plan {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|share| {
            let coordinator = share.is_coordinator.then(|| "coordinator".to_owned());
            let devices = (share.device_count > 0).then(|| format!("{} devices", share.device_count));
            let roles: Vec<_> = coordinator.into_iter().chain(share.servers.clone()).chain(devices).collect();
            writeln!(formatter, "shard {:<4} {:16} {}", share.shard, share.site, roles.join(", "))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn each_of_1000_shards_gets_one_role_in_one_site_of_the_fleet() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/fleet.toml");
        let Plan(shares) = Plan::new(&Fleet::load(&path, 1, &[]).unwrap(), 1000);
        assert!(shares.iter().map(|share| share.shard).eq(0..1000));
        assert_eq!(shares.iter().filter(|share| share.is_coordinator).count(), 40);
        assert_eq!(shares.iter().map(|share| share.device_count).sum::<usize>(), 12_000);
        for share in shares {
            let roles = [share.is_coordinator, !share.servers.is_empty(), share.device_count > 0];
            assert_eq!(roles.iter().filter(|has_role| **has_role).count(), 1);
        }
    }
}
