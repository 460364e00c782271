//! Divides a run among shards. Every shard computes the same layout from the scenario and the shard count.

use std::ops::Range;

use crate::host::NodeId;

/// Returns the shards of site `site_index`. With fewer shards than sites, several sites share one shard.
pub fn assign_site_shards(site_index: usize, site_count: usize, shard_count: usize) -> Range<usize> {
    if shard_count < site_count {
        let shard = site_index % shard_count;
        return shard..shard + 1;
    }
    // The first sites get the shards that remain after an even division.
    let get_first_shard = |index: usize| index * (shard_count / site_count) + index.min(shard_count % site_count);
    get_first_shard(site_index)..get_first_shard(site_index + 1)
}

/// Places one site's nodes on its hosts. A host index counts from the site's first shard, the coordinator.
///
/// A coordinator that has other hosts runs no node, so that any machine with nodes may fail. From three hosts on,
/// servers and devices are on different machines.
#[derive(Clone, Debug)]
pub struct SiteLayout {
    pub host_count: usize,
    server_hosts: Range<usize>,
    device_hosts: Range<usize>,
}

impl SiteLayout {
    pub const COORDINATOR: usize = 0;

    pub fn new(host_count: usize, server_count: usize) -> Self {
        if host_count <= 2 {
            let last_host = host_count - 1..host_count;
            return Self { host_count, server_hosts: last_host.clone(), device_hosts: last_host };
        }
        let first_device_host = 1 + server_count.min((host_count - 1) / 2);
        Self { host_count, server_hosts: 1..first_device_host, device_hosts: first_device_host..host_count }
    }

    pub fn find_host(&self, node: NodeId) -> usize {
        let (hosts, index) = match node {
            NodeId::Server(index) => (&self.server_hosts, index),
            NodeId::Device(number) => (&self.device_hosts, number),
        };
        hosts.start + index % hosts.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_up_to_1000_shards_belongs_to_exactly_one_of_40_sites() {
        for shard_count in 40..=1000 {
            assert!((0..40).flat_map(|site| assign_site_shards(site, 40, shard_count)).eq(0..shard_count));
        }
    }

    #[test]
    fn few_shards_take_whole_sites_in_turn() {
        let shards: Vec<_> = (0..5).flat_map(|site| assign_site_shards(site, 5, 2)).collect();
        assert_eq!(shards, [0, 1, 0, 1, 0]);
    }

    #[test]
    fn servers_and_devices_are_apart_from_each_other_and_the_coordinator() {
        let list_hosts = |host_count| {
            let nodes = (0..2).map(NodeId::Server).chain((0..4).map(NodeId::Device));
            nodes.map(|node| SiteLayout::new(host_count, 2).find_host(node)).collect::<Vec<_>>()
        };
        assert_eq!(list_hosts(1), [0, 0, 0, 0, 0, 0]);
        assert_eq!(list_hosts(2), [1, 1, 1, 1, 1, 1]);
        assert_eq!(list_hosts(3), [1, 1, 2, 2, 2, 2]);
        assert_eq!(list_hosts(6), [1, 2, 3, 4, 5, 3]);
    }
}
