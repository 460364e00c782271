//! A read or a page to judge, with the earlier writes of its device.

use std::collections::BTreeMap;

use super::writes::WriteIndex;
use crate::checker::history::Timestamp;
use crate::checker::{Consistency, ListQuery, ReadReply, RecordPage};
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

pub struct Listing<'a> {
    pub node: &'a str,
    pub sent: Timestamp,
    pub received: Timestamp,
    pub query: &'a ListQuery,
    pub page: &'a RecordPage,
    /// Empty for a search, which is confirmed.
    pub own_writes: BTreeMap<&'a Key, Vec<OwnWrite>>,
}
