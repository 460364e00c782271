//! Decides whether a write commutes with the entries of its record that do not precede it in its branch (rule F5).

use std::collections::BTreeMap;

use pallas_codec::entry::Operation;

use super::origins::Rank;

/// What some entries have changed of one record, each with the highest rank that has done so.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Effects {
    last_rank: Rank,
    /// Of the entries that commute with no write.
    replacement_rank: Rank,
    /// By top-level member, and by whether the edits are increments.
    edit_ranks: BTreeMap<(String, bool), Rank>,
}

impl Effects {
    /// `members` is the result of [`list_edited_members`].
    pub fn add_change(&mut self, rank: Rank, members: Option<Vec<(String, bool)>>) {
        self.last_rank = self.last_rank.max(rank);
        let Some(members) = members else {
            self.replacement_rank = self.replacement_rank.max(rank);
            return;
        };
        for member in members {
            let edit_rank = self.edit_ranks.entry(member).or_default();
            *edit_rank = rank.max(*edit_rank);
        }
    }

    /// Returns whether a change of `members` would replace the effect of one that has a higher rank than `rank`.
    pub fn conflicts_with(&self, rank: Rank, members: Option<Vec<(String, bool)>>) -> bool {
        let is_edited = |member| self.edit_ranks.get(&member).is_some_and(|&edit_rank| edit_rank > rank);
        let is_conflicting = |(name, is_increment): (String, bool)| {
            is_edited((name.clone(), false)) || !is_increment && is_edited((name, true))
        };
        match members {
            None => self.last_rank > rank,
            Some(members) => self.replacement_rank > rank || members.into_iter().any(is_conflicting),
        }
    }
}

pub(super) fn is_edit(operation: Operation) -> bool {
    matches!(operation, Operation::Patch | Operation::Increment)
}

/// Returns the top-level members of an edit, each with whether it is incremented. Returns `None` for a change that
/// replaces the whole record, or depends on all of it because it `is_conditional`.
pub(super) fn list_edited_members(
    operation: Operation,
    value: &[u8],
    is_conditional: bool,
) -> Option<Vec<(String, bool)>> {
    (is_edit(operation) && !is_conditional).then_some(())?;
    let members = serde_json::from_slice::<BTreeMap<String, serde::de::IgnoredAny>>(value).ok()?;
    Some(members.into_keys().map(|name| (name, operation == Operation::Increment)).collect())
}
