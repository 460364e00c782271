//! What a site's coordinator and the hosts of its nodes tell each other.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::resources::{HostLoad, ProcessTimes};
use crate::scenario::DEVICE_NAME_PREFIX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// An index into [`crate::scenario::Scenario::list_server_names`].
    Server(usize),
    /// A device number. Clones take the numbers after those of the scenario's groups.
    Device(usize),
}

impl NodeId {
    pub fn format_name(self, server_names: &[String]) -> String {
        match self {
            Self::Server(index) => server_names[index].clone(),
            Self::Device(number) => format!("{DEVICE_NAME_PREFIX}{number}"),
        }
    }
}

/// One part of a scenario action that is due on one node. It holds no command line and no path: a host derives those
/// from its own copy of the scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub sequence: u64,
    pub node: NodeId,
    pub action: NodeAction,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeAction {
    Start {
        launch: Launch,
        credential: Vec<u8>,
    },
    Kill,
    Pause,
    Resume,
    /// The node must have been killed before this action and the next four.
    DiscardUnsynced,
    Erase,
    Rollback,
    Corrupt {
        seed: u64,
    },
    DamageFile {
        seed: u64,
    },
    Snapshot,
    CopyTo(NodeId),
    SetDiskFull(bool),
    ApplyRekey {
        order: Vec<u8>,
    },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Launch {
    /// The index of a device's group.
    pub group: usize,
    /// The number of a device, or of a clone's original.
    pub original: usize,
    pub clock_offset_s: i64,
    /// Whether the live phase has begun. During the preload, servers have no resource limits.
    pub is_live: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeAddresses {
    /// The address of both the QUIC socket and the HTTP listener.
    pub listen: SocketAddr,
    /// Where a device receives beacons.
    pub beacon: Option<SocketAddr>,
    /// Where a device accepts other devices.
    pub peer: Option<SocketAddr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HttpEndpoint {
    pub address: SocketAddr,
    pub token: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostEvent {
    StepFinished {
        sequence: u64,
        error: Option<String>,
    },
    Started {
        node: NodeId,
        addresses: NodeAddresses,
    },
    Listening {
        node: NodeId,
        endpoint: HttpEndpoint,
    },
    /// The process ended without a step that asked for it.
    Crashed {
        node: NodeId,
        reason: String,
    },
    ServerUsage {
        server: usize,
        peak_rss_bytes: u64,
    },
    Times {
        node: NodeId,
        times: ProcessTimes,
    },
    StorageUse {
        device: usize,
        bytes: u64,
    },
    Load(HostLoad),
    /// The shard's process has started, so no node runs on it. It found the data directories `surviving_nodes`.
    ShardStarted {
        surviving_nodes: Vec<String>,
    },
}
