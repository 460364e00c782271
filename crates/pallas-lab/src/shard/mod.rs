//! Runs one scenario on several machines. The user starts each shard; no shard starts another.
//!
//! The first shard of a site is its coordinator: it holds the medium, the clients and the run record. The other shards
//! are followers, which hold nodes and poll the coordinator for the scenario's progress.

pub mod coordinator;
pub mod follower;
mod layout;
mod protocol;

use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use layout::{SiteLayout, assign_site_shards};
pub use protocol::compute_fingerprint;

const MAX_SHARD_COUNT: usize = 10_000;
/// Unless the host list gives a port, shard I coordinates on this port plus I, so that shards can share a machine.
const BASE_PORT: usize = 7400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Counts from 0.
    pub index: usize,
    pub count: usize,
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected I/N, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "I counts from 0 and must be below N");
        ensure!(count <= MAX_SHARD_COUNT, "N exceeds {MAX_SHARD_COUNT}");
        Ok(Self { index, count })
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

/// One `HOST` or `HOST:PORT` per shard.
pub struct HostList(Vec<String>);

impl HostList {
    pub fn load(path: &Path, shard_count: usize) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let list = Self::parse(&text);
        let host_count = list.0.len();
        ensure!(host_count == shard_count, "{} lists {host_count} hosts for {shard_count} shards", path.display());
        Ok(list)
    }

    fn parse(text: &str) -> Self {
        let lines = text.trim_start_matches('\u{feff}').lines().filter_map(|line| line.split('#').next());
        let hosts = lines.flat_map(|line| line.split([',', ' ', '\t'])).filter(|host| !host.is_empty());
        Self(hosts.map(str::to_owned).collect())
    }

    pub fn resolve_address(&self, shard_index: usize) -> Result<SocketAddr> {
        let host = &self.0[shard_index];
        let address = if host.contains(':') { host.clone() } else { format!("{host}:{}", BASE_PORT + shard_index) };
        let mut addresses = address.to_socket_addrs().with_context(|| format!("cannot resolve host {host:?}"))?;
        addresses.find(SocketAddr::is_ipv4).with_context(|| format!("host {host:?} has no IPv4 address"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_list_allows_comments_commas_and_ports() {
        let hosts = HostList::parse("\u{feff}# rack 1\r\n127.0.0.1:9000, 127.0.0.2 # spare\r\n\r\n127.0.0.3");
        let addresses: Vec<_> = (0..3).map(|index| hosts.resolve_address(index).unwrap().to_string()).collect();
        assert_eq!(addresses, ["127.0.0.1:9000", "127.0.0.2:7401", "127.0.0.3:7402"]);
    }

    #[test]
    fn shard_index_must_be_below_the_count() {
        assert_eq!("3/4".parse::<Shard>().unwrap(), Shard { index: 3, count: 4 });
        assert!("4/4".parse::<Shard>().is_err());
    }
}
