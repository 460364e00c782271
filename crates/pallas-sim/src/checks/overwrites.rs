//! Requires that the version which a `put` has read includes no unseen write, in whichever branch it is logged (rule F7).
//!
//! Positions repeat across branches, so this knows the entries that an app has seen only by their write ids.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_codec::signing::PublicKey;
use pallas_wire::ids::BranchId;
use pallas_wire::write::{AdmittedWrite, Change, Receipt};

use super::History;
use crate::environment::Environment;
use crate::violation::Check;

/// The version that a device sends for a record whose read mark it has lost.
const UNKNOWN_VERSION: WritePosition = WritePosition(1);

/// A device and its clones have one key, and count as one author.
#[derive(Default)]
pub(crate) struct OverwriteMonitor {
    /// The index and the key of the device of each write. A store that has not joined yet takes the key of a new credential.
    authors: BTreeMap<WriteId, (usize, PublicKey)>,
    /// The writes to each record that an author has read, or that precede its own saved write.
    seen_writes: BTreeMap<(PublicKey, RecordKey), BTreeSet<WriteId>>,
    /// For each single `put` without a precondition: the index of its device, and what that had seen of the record.
    puts: BTreeMap<WriteId, (usize, BTreeSet<WriteId>)>,
}

impl OverwriteMonitor {
    pub fn record_write(&mut self, device: usize, author: PublicKey, write_id: WriteId, changes: &[Change]) {
        self.authors.insert(write_id, (device, author));
        if let [Change { key, operation: Operation::Put, if_version: None, .. }] = changes {
            let seen_writes = self.seen_writes.get(&(author, key.clone())).cloned().unwrap_or_default();
            self.puts.insert(write_id, (device, seen_writes));
        }
    }

    /// Records that `author` has seen the record under `key` at `position` of `log`.
    pub fn record_read(&mut self, author: PublicKey, log: &[LogEntry], key: &RecordKey, position: WritePosition) {
        let entries = log.iter().take(position.0 as usize).filter(|entry| entry.key == *key);
        self.seen_writes.entry((author, key.clone())).or_default().extend(entries.map(|entry| entry.write_id));
    }

    pub fn record_receipt(&mut self, log: &[LogEntry], receipt: Receipt) {
        let Some(&(_, author)) = self.authors.get(&receipt.write_id) else { return };
        for entry in
            log.iter().take(receipt.position.0 as usize).rev().take_while(|entry| entry.write_id == receipt.write_id)
        {
            self.record_read(author, log, &entry.key, entry.position);
        }
    }

    /// Checks a write that its device has delivered, and that enters the log of `branch`. A damaged store may have forgotten
    /// its branch.
    pub fn check_write(
        &self,
        environment: &mut Environment,
        history: &History,
        branch: BranchId,
        admitted: &AdmittedWrite,
    ) {
        let id = admitted.write.id;
        let Some((device, seen_writes)) = self.puts.get(&id) else { return };
        if history.salvaged_writes.contains(&(branch, id)) || history.erasures.damaged_devices.contains(device) {
            return;
        }
        let [Change { key, read_version: Some(version), .. }] = &admitted.write.changes[..] else { return };
        let entries = history.get_entries(branch).iter().take(version.0 as usize);
        let mut replaced = entries.filter(|entry| entry.key == *key && entry.outcome.is_effective());
        let unseen = replaced.next_back().map(|entry| entry.write_id).filter(|other| {
            *version > UNKNOWN_VERSION
                && !seen_writes.contains(other)
                && self.authors.get(other).is_none_or(|&(index, key)| index != *device && key != self.authors[&id].1)
        });
        let description = format_args!("the version {} of {id:?} includes the unseen {unseen:?}", version.0);
        environment.require(Check::Rule("F7"), unseen.is_none(), description);
    }
}
