//! A precondition cannot tell that a missing record was deleted again. So admission itself fails a salvaged write whose
//! record was deleted after its plan had read the history (rule F5).

use std::collections::BTreeMap;

use pallas_codec::entry::{Operation, RecordKey, WriteId};
use pallas_wire::write::{UNMATCHED_VERSION, Write};

/// The last deletion of each record that the current plan may have missed.
#[derive(Debug, Default)]
pub struct RecentDeletions(BTreeMap<RecordKey, WriteId>);

impl RecentDeletions {
    pub fn record_write(&mut self, write: &Write) {
        let deletions = write.changes.iter().filter(|change| change.operation == Operation::Delete);
        self.0.extend(deletions.map(|change| (change.key.clone(), write.id)));
    }

    /// Returns whether it has turned `write` into a conflict.
    pub fn guard_salvaged_write(&self, write: &mut Write) -> bool {
        let change = write.changes.iter_mut().find(|change| self.0.contains_key(&change.key));
        change.map(|change| change.if_version = Some(UNMATCHED_VERSION)).is_some()
    }

    pub fn retain_writes(&mut self, is_unapplied: impl Fn(&WriteId) -> bool) {
        self.0.retain(|_, write_id| is_unapplied(write_id));
    }
}
