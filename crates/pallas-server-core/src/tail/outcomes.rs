//! The outcomes that a batch states for earlier writes, so that a successor need not evaluate those (rule T7).
//!
//! An evaluation reads each record from the restored history, which takes ten times as long as listing its entry.

use std::collections::BTreeMap;

use pallas_codec::entry::{Outcome, WritePosition};
use pallas_wire::write::{AdmittedWrite, Receipt};
use serde::{Deserialize, Serialize};

/// A list takes about 10 bytes, which is little beside this many writes.
const MIN_STATED_POSITIONS: u64 = 8;

/// A list with more exceptions is left out, which bounds it at [`MAX_STATED_BYTES`].
const MAX_EXCEPTION_COUNT: usize = 4096;
pub const MAX_STATED_BYTES: u64 = 48 << 10;

/// The outcomes of the writes above `after` and up to `end`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatedOutcomes {
    after: WritePosition,
    end: WritePosition,
    /// The writes that are not `applied`, by their last position.
    exceptions: BTreeMap<WritePosition, Outcome>,
}

impl StatedOutcomes {
    /// Returns the empty list that follows `after`.
    pub fn new(after: WritePosition) -> Self {
        Self { after, end: after, exceptions: BTreeMap::new() }
    }

    /// Appends the outcomes of the next writes.
    pub fn record_receipts(&mut self, receipts: &[Receipt]) {
        let exceptions = receipts.iter().filter(|receipt| receipt.outcome != Outcome::Applied);
        self.exceptions.extend(exceptions.map(|receipt| (receipt.position, receipt.outcome)));
        self.end = receipts.last().map_or(self.end, |receipt| receipt.position);
    }

    /// Starts the next list if this one is long enough, and returns this one unless it is too large.
    pub fn take_if_due(&mut self) -> Option<Self> {
        let is_due = self.end.0 - self.after.0 >= MIN_STATED_POSITIONS;
        let due = is_due.then(|| std::mem::replace(self, Self::new(self.end)));
        due.filter(|due| due.exceptions.len() <= MAX_EXCEPTION_COUNT)
    }

    fn find_outcome(&self, last_position: WritePosition) -> Option<Outcome> {
        let is_included = self.after < last_position && last_position <= self.end;
        is_included.then(|| self.exceptions.get(&last_position).copied().unwrap_or(Outcome::Applied))
    }
}

/// Returns for each of `writes`, which follow `sealed`, the outcome of all its entries if the ascending `lists` imply it.
pub fn list_entry_outcomes<'a>(
    sealed: WritePosition,
    writes: &[AdmittedWrite],
    lists: impl Iterator<Item = &'a StatedOutcomes>,
) -> Vec<Option<Outcome>> {
    let (mut position, mut lists) = (sealed, lists.peekable());
    Vec::from_iter(writes.iter().map(|AdmittedWrite { write, content, .. }| {
        position.0 += write.position_count();
        while lists.next_if(|list| list.end < position).is_some() {}
        let outcome = lists.peek()?.find_outcome(position)?;
        // A receipt does not say which changes have overwritten a value, and only an evaluation registers content.
        (content.is_none() && (outcome != Outcome::Overwrote || write.position_count() == 1)).then_some(outcome)
    }))
}
