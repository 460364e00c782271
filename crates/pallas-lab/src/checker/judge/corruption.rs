//! Decides which missing or reordered writes the corruption of a device's store can explain.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use super::log::Log;
use super::writes::{Write, WriteIndex};
use crate::checker::history::{History, Timestamp};
use crate::checker::verdict::Judgement;
use crate::checker::{DeviceStatus, Event, Fault, Outcome};

/// The actions and log entries that concern corruption. Keyed by device name, because a clone may hold the same writes.
#[derive(Default)]
pub struct Corruptions<'a> {
    corruption_times: HashMap<&'a str, Vec<Timestamp>>,
    /// When a clone was made, or a snapshot that may be restored.
    copy_times: HashMap<&'a str, Vec<Timestamp>>,
    lost_positions: HashMap<&'a str, Vec<u64>>,
    /// Each node's last rollback or clone. A later snapshot is never used.
    last_restore_by_node: HashMap<&'a str, Timestamp>,
}

impl<'a> Corruptions<'a> {
    pub fn new(history: &'a History, log: &Log<'a>) -> Self {
        let mut corruptions = Self::default();
        for (time, event) in &history.events {
            if let Event::Fault { node, fault: Fault::Rollback | Fault::Clone { .. } } = event {
                corruptions.last_restore_by_node.insert(node, *time);
            }
        }
        for item in log.items.iter().filter(|item| item.outcome == Outcome::Lost) {
            corruptions.lost_positions.entry(&item.device).or_default().push(item.position);
        }
        corruptions
    }

    pub fn add_fault(&mut self, node: &str, device: &'a str, fault: &Fault, time: Timestamp) {
        let is_restored_later = self.last_restore_by_node.get(node).is_some_and(|restore| !restore.precedes(time));
        let times = match fault {
            Fault::Corrupt => &mut self.corruption_times,
            Fault::Clone { .. } => &mut self.copy_times,
            Fault::Snapshot if is_restored_later => &mut self.copy_times,
            _ => return,
        };
        times.entry(device).or_default().push(time);
    }

    pub fn is_empty(&self) -> bool {
        self.corruption_times.is_empty()
    }

    /// The last corruption of a store of the write's device after the request and before any receipt.
    fn find_last_corruption(&self, write: &Write<'_>) -> Option<Timestamp> {
        self.corruption_times.get(write.request.device.as_str())?.iter().copied().rfind(|&time| {
            !time.precedes(write.sent) && !write.receipts.iter().any(|receipt| receipt.received.precedes(time))
        })
    }

    pub fn may_be_corrupted(&self, write: &Write<'_>) -> bool {
        self.find_last_corruption(write).is_some()
    }

    /// Whether corruption may have removed `write` from one store while an earlier copy could still deliver it.
    pub fn may_be_redelivered(&self, write: &Write<'_>) -> bool {
        let mut copy_times = self.copy_times.get(write.request.device.as_str()).into_iter().flatten();
        self.find_last_corruption(write)
            .is_some_and(|corrupted| copy_times.any(|&time| !time.precedes(write.sent) && !corrupted.precedes(time)))
    }

    /// Whether a `lost` entry within `positions` may stand for the unlogged `write`.
    pub fn has_lost_entry(&self, write: &Write<'_>, positions: RangeInclusive<u64>) -> bool {
        let mut lost_positions = self.lost_positions.get(write.request.device.as_str()).into_iter().flatten();
        self.may_be_corrupted(write) && lost_positions.any(|position| positions.contains(position))
    }
}

/// The never logged writes that a store held when it was corrupted, and what was observed of that store afterwards.
pub struct CorruptedOutbox {
    pub unlogged: Vec<WriteIndex>,
    /// Whether the store still held all of `unlogged`.
    pub retention: Judgement,
    /// The position of a write that the store accepted after the corruption.
    pub successor_position: Option<u64>,
    /// `None` until a status sample shows whether the device repaired its store.
    is_repair_reported: Option<bool>,
    /// Whether the device restarted again, which may reset its `repair_count`.
    pub has_restarted: bool,
}

impl CorruptedOutbox {
    pub fn new(unlogged: Vec<WriteIndex>) -> Self {
        let retention = Judgement::Undecided;
        Self { unlogged, retention, successor_position: None, is_repair_reported: None, has_restarted: false }
    }

    pub fn add_status(&mut self, status: &DeviceStatus, retention: Judgement) {
        match status.storage {
            Some(storage) if storage.repair_count > 0 => self.is_repair_reported = Some(true),
            Some(_) if !self.has_restarted => self.is_repair_reported = self.is_repair_reported.or(Some(false)),
            _ => {}
        }
        if !matches!(self.retention, Judgement::Violated) {
            self.retention = retention;
        }
    }

    pub fn add_logged_successor(&mut self, position: u64) {
        self.successor_position.get_or_insert(position);
        self.retention = Judgement::Violated;
    }

    /// Judges a write of `unlogged` that has no `lost` entry: it is still pending, or the device reported a repair.
    pub fn judge_retention(&self) -> Judgement {
        match (self.retention, self.is_repair_reported) {
            (Judgement::Violated, Some(true)) => Judgement::Passed,
            (Judgement::Violated, None) => Judgement::Undecided,
            (retention, _) => retention,
        }
    }
}
