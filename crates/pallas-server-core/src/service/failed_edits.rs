//! Finds the edits that a salvage may apply after all, once it has supplied the creation of their record (rule F8).
//!
//! An entry does not show whether its write had a precondition. An edit that this server misses stays a conflict.

use std::collections::HashSet;

use pallas_codec::entry::{Operation, Outcome, WriteId};
use pallas_wire::write::{AdmittedWrite, Change, Receipt, Write};

use crate::archive::{UnconditionalEdit, create_annotation_write};

/// A list of this many edits needs no more space than a typical record.
const MAX_EDITS_PER_WRITE: usize = 10;

/// The admitted edits without a precondition that have no receipt yet.
#[derive(Debug, Default)]
pub struct FailedEdits(HashSet<WriteId>);

impl FailedEdits {
    pub fn record_write(&mut self, write: &Write) {
        if let [Change { operation: Operation::Patch | Operation::Increment, if_version: None, .. }] = write.changes[..]
        {
            self.0.insert(write.id);
        }
    }

    /// Returns the writes that list those edits among `receipts` which have failed.
    pub fn create_annotations(&mut self, receipts: &[Receipt]) -> Vec<AdmittedWrite> {
        let failed =
            receipts.iter().filter(|receipt| self.0.remove(&receipt.write_id) && receipt.outcome == Outcome::Conflict);
        let edits = Vec::from_iter(failed.map(|receipt| UnconditionalEdit(receipt.write_id)));
        edits.chunks(MAX_EDITS_PER_WRITE).filter_map(create_annotation_write).collect()
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{RecordKey, WritePosition};

    use super::*;

    #[test]
    fn only_a_failed_single_edit_without_a_precondition_is_listed() {
        let edit = Change::new(RecordKey { collection: "beds".into(), id: "1".into() }, Operation::Patch, "{}");
        let conditional = Change { if_version: Some(WritePosition(1)), ..edit.clone() };
        let cases = [
            (vec![edit.clone()], Outcome::Conflict),
            (vec![edit.clone()], Outcome::Applied),
            (vec![conditional], Outcome::Conflict),
            (vec![edit.clone(), edit], Outcome::Conflict),
        ];
        let (mut edits, mut receipts) = (FailedEdits::default(), Vec::new());
        for ((changes, outcome), sequence) in cases.into_iter().zip(1..) {
            let id = WriteId { producer: Default::default(), sequence };
            edits.record_write(&Write { id, previous_producer_write: None, time_ms: 0, changes });
            receipts.push(Receipt { write_id: id, position: WritePosition(sequence), outcome });
        }

        let expected = create_annotation_write(&[UnconditionalEdit(receipts[0].write_id)]);
        assert_eq!(edits.create_annotations(&receipts), expected.as_slice());
    }
}
