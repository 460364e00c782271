//! Carries the messages of a device's turn as one burst of datagrams, which needs no acknowledgement while it lasts.
//!
//! The messages form a *block* of equal shards, followed by Reed-Solomon parity for the losses of the last round trip.
//! The server asks once for the earlier losses, so late that they leave directly behind the block. The sender is then
//! silent, and the next turn has the cell to itself. journal/link-bursts.md has the measurements.

mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::receiver::BurstReceiver;
pub use self::sender::BurstSender;

/// Longer messages take streams.
pub const MAX_BLOCK_BYTES: usize = 2_200_000;
/// The shards of a block, with its parity, if they have the least size that a path carries.
const MAX_SHARD_COUNT: usize = 2_560;
/// A sender starts no block while this many are unconfirmed.
const MAX_OPEN_BLOCKS: usize = 8;
/// The encoding of a [`BurstPacket::Shard`], apart from its data.
const MAX_HEADER_BYTES: usize = 18;
/// The variance of the number of lost packets, divided by its mean, if losses come in bursts of three.
const LOSS_DISPERSION: f64 = 5.0;
/// The parity covers the mean loss and this many standard deviations, and so completes about 11 blocks of 12.
const PARITY_DEVIATION_COUNT: f64 = 1.5;
/// Among hidden stations, a late repair and the next turn destroy each other.
const HIDDEN_PARITY_DEVIATION_COUNT: f64 = 2.5;

type BlockNumber = u32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BurstPacket {
    /// With empty `data`, it only marks the end of its round.
    Shard {
        block: BlockNumber,
        /// Round 0 has all shards in order, and each later one those of a [`Self::Repair`].
        round: u16,
        /// The number of packets that follow in this round.
        remaining_count: u16,
        index: u16,
        data_count: u16,
        parity_count: u16,
        data: Bytes,
    },
    /// Answers a [`Self::Repair`] of a block that the sender has discarded.
    Cancelled {
        block: BlockNumber,
    },
    /// Asks for the shards at `indexes`. For a round that it has already sent, the sender only marks the end.
    Repair {
        block: BlockNumber,
        round: u16,
        indexes: Vec<u16>,
        has_shards: bool,
    },
    Completed {
        block: BlockNumber,
    },
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BurstFailure {
    #[error("a packet of a burst contradicts its block")]
    InvalidPacket,
    #[error("the path carries short packets, but no shard")]
    PathTooNarrow,
}

/// What the recent bursts of all devices have shown of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BurstConditions {
    pub loss_per_mille: u8,
    pub packets_per_second: u16,
    pub has_hidden_stations: bool,
}

impl Default for BurstConditions {
    fn default() -> Self {
        Self { loss_per_mille: 20, packets_per_second: 4_000, has_hidden_stations: false }
    }
}

impl BurstConditions {
    /// Returns a number that the lost ones of `packet_count` packets rarely exceed.
    fn compute_loss_margin(self, packet_count: usize) -> usize {
        let mean = packet_count as f64 * f64::from(self.loss_per_mille) / 1000.0;
        let deviation_count =
            if self.has_hidden_stations { HIDDEN_PARITY_DEVIATION_COUNT } else { PARITY_DEVIATION_COUNT };
        (mean + deviation_count * (mean * LOSS_DISPERSION).sqrt()).round() as usize
    }
}
