//! The entries of the simulator's event queue.

use std::time::Duration;

use bytes::Bytes;
use pallas_server_core::{Effect, Event};
use pallas_wire::ids::ConnectionId;

pub(crate) enum Action {
    /// A task is dropped if the process with `process_id` has ended.
    Server {
        index: usize,
        process_id: u64,
        task: Box<ServerTask>,
    },
    Device {
        index: usize,
        process_id: u64,
        task: DeviceTask,
    },
    Network(NetworkAction),
    /// A message between two devices arrives at this end of its connection.
    PeerMessage(ConnectionId, usize),
    /// The device with this index learns that its connection to another has closed.
    PeerClosure(ConnectionId, usize),
    ClientRequest,
    Tick,
}

pub(crate) enum ServerTask {
    Timer,
    /// Runs an effect on the disk or the record store.
    Execute(Effect),
    Complete(Event),
}

pub(crate) enum DeviceTask {
    Timer,
    FinishFsync,
    RunBlockJob(pallas_device_core::BlockJob),
}

pub(crate) enum NetworkAction {
    Connect {
        server: usize,
        device: usize,
        address_index: u64,
    },
    /// A transmission on the link ends.
    Depart,
    Deliver(Packet),
    Close(ConnectionId, Side),
}

#[derive(Clone)]
pub(crate) struct Packet {
    pub connection: ConnectionId,
    pub receiver: Side,
    pub payload: Bytes,
    pub sent_at: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Server,
    Device,
}

impl Side {
    pub fn opposite(self) -> Self {
        if self == Self::Server { Self::Device } else { Self::Server }
    }
}
