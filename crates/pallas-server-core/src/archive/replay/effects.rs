//! Decides whether two writes to one record commute (rule F5).

use std::collections::BTreeMap;

use pallas_codec::entry::{LogEntry, Operation};

/// What some entries have changed of one record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Effects {
    /// Whether one of them is a `put` or `delete`.
    is_replaced: bool,
    /// The top-level members that they have edited, and whether all of those edits are increments.
    edited_members: BTreeMap<String, bool>,
}

impl Effects {
    pub fn is_empty(&self) -> bool {
        !self.is_replaced && self.edited_members.is_empty()
    }

    pub fn add_entry(&mut self, entry: &LogEntry) {
        match list_edited_members(entry.operation, &entry.value) {
            None => self.is_replaced = true,
            Some(members) => {
                for member in members {
                    *self.edited_members.entry(member).or_insert(true) &= entry.operation == Operation::Increment;
                }
            }
        }
    }

    pub fn conflicts_with(&self, operation: Operation, value: &[u8]) -> bool {
        let is_conflicting = |member: String| {
            let are_increments = self.edited_members.get(&member);
            are_increments.is_some_and(|are_increments| !are_increments || operation != Operation::Increment)
        };
        self.is_replaced
            || !self.is_empty()
                && list_edited_members(operation, value).is_none_or(|members| members.into_iter().any(is_conflicting))
    }
}

pub(super) fn is_edit(operation: Operation) -> bool {
    matches!(operation, Operation::Patch | Operation::Increment)
}

/// Returns `None` for an operation on the whole record.
fn list_edited_members(operation: Operation, value: &[u8]) -> Option<Vec<String>> {
    is_edit(operation).then_some(())?;
    Some(serde_json::from_slice::<BTreeMap<String, serde::de::IgnoredAny>>(value).ok()?.into_keys().collect())
}
