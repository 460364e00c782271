//! Which nodes can reach each other.

use std::collections::{HashMap, HashSet};

use crate::host::NodeId;

#[derive(Clone, Debug, Default)]
pub struct Topology {
    /// Devices that are out of radio range.
    pub disconnected: HashSet<NodeId>,
    /// The segment of each node during a partition. The nodes without an entry form one more segment.
    pub segments: HashMap<NodeId, String>,
    /// If set, only the packets that leave this segment are dropped.
    pub one_way: Option<String>,
}

impl Topology {
    pub fn is_reachable(&self, source: NodeId, destination: NodeId) -> bool {
        if self.disconnected.contains(&source) || self.disconnected.contains(&destination) {
            return false;
        }
        let source_segment = self.segments.get(&source);
        source_segment == self.segments.get(&destination)
            || self.one_way.as_ref().is_some_and(|segment| source_segment != Some(segment))
    }

    pub fn heal_partition(&mut self) {
        self.segments.clear();
        self.one_way = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_way_partition_drops_only_packets_that_leave_the_segment() {
        let (server, inside, outside) = (NodeId::Server(0), NodeId::Device(0), NodeId::Device(1));
        let mut topology = Topology::default();
        topology.segments.extend([(server, "old".to_owned()), (inside, "old".to_owned())]);
        assert!(topology.is_reachable(server, inside));
        assert!(!topology.is_reachable(server, outside) && !topology.is_reachable(outside, server));
        topology.one_way = Some("old".to_owned());
        assert!(!topology.is_reachable(server, outside) && topology.is_reachable(outside, server));
    }
}
