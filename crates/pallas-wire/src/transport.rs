//! What the state machines tell their transport.
//!
//! The transport delivers each message whole and at most once. It may reorder messages, and loses one only together
//! with its connection, or when its receiver cancels it.

/// The limit on the size of one encoded message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The most bytes of granted messages that one connection queues for the link: 96 ms of a 50 Mbit/s link.
pub const MAX_BURST_BYTES: u64 = 600_000;

/// The order in which a connection transmits its queued messages, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Control,
    Write,
    /// Part of a turn that the server has granted. It is sent in one burst, beyond the congestion window.
    Granted,
    /// Like [`Self::Granted`], but the server may cancel it.
    Cancellable,
    Bulk,
}

impl Priority {
    pub fn is_burst(self) -> bool {
        matches!(self, Self::Granted | Self::Cancellable)
    }
}

/// How actively a device probes for servers (rule S1). It connects to a server that announces itself in every mode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiscoveryMode {
    /// The device lacks a server, and probes often.
    #[default]
    Searching,
    /// The device has a server, and probes now and then because a rival candidate needs its vote.
    Voter,
    /// The device has a server, and does not probe.
    Settled,
}
