//! A read to judge, with the earlier writes of its device.

use super::writes::WriteIndex;
use crate::checker::history::Timestamp;
use crate::checker::{Consistency, ReadReply};
use crate::workload::Key;

/// A write of the reading device to the key that it read.
pub struct OwnWrite {
    pub index: WriteIndex,
    /// Whether the reading store had certainly accepted the write before the read began.
    pub is_certain: bool,
    /// Whether corruption, before or after the read, may have let the write's successors enter the log without it.
    pub may_be_skipped: bool,
}

pub struct Read<'a> {
    pub node: &'a str,
    /// Empty if the node has not written yet.
    pub device: &'a str,
    pub key: &'a Key,
    pub consistency: Consistency,
    pub sent: Timestamp,
    pub received: Timestamp,
    pub reply: &'a ReadReply,
    /// Empty for a confirmed read, which has no overlay.
    pub own_writes: Vec<OwnWrite>,
}
