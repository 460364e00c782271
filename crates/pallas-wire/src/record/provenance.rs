//! Who wrote each member of a record, which decides whether a write replaces something that its author had not seen.

use std::sync::Arc;

use indexmap::IndexMap;
use pallas_codec::entry::{LogEntry, WritePosition};
use serde::{Deserialize, Serialize};

use super::document::{Depth, Diff, Document, MemberDiff};

/// An object remembers at least this many removed members by name. It merges further removals into one, so that its
/// provenance does not grow with its history.
const MIN_RETAINED_REMOVALS: usize = 256;

/// What the author of a change has seen: the record up to `read_version`, and all of its own writes (rule W4).
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub device: &'a str,
    pub read_version: WritePosition,
}

impl Reader<'_> {
    /// "Not found" has no version, so an author who read nothing else has missed no removal.
    pub fn may_have_missed_removal(self) -> bool {
        self.read_version > WritePosition(0)
    }
}

/// The writes that made up a value, reduced to what identifies the newest one that a given device did not write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Authorship {
    last_author: Arc<str>,
    pub last_position: WritePosition,
    /// The newest write of a device other than `last_author`, or 0.
    other_author_position: WritePosition,
}

impl Authorship {
    pub fn new(entry: &LogEntry) -> Self {
        Self { last_author: entry.device.clone(), last_position: entry.position, ..Self::default() }
    }

    pub fn has_unseen_write(&self, reader: Reader<'_>) -> bool {
        reader.read_version < self.get_foreign_position(reader.device)
    }

    /// Returns the position of the newest write of a device other than `device`.
    fn get_foreign_position(&self, device: &str) -> WritePosition {
        if *self.last_author == *device { self.other_author_position } else { self.last_position }
    }

    fn add_writes(&mut self, other: &Self) {
        let last = if other.last_position > self.last_position { other } else { &*self };
        let positions = [&*self, other].map(|writes| writes.get_foreign_position(&last.last_author));
        *self = Self { other_author_position: positions[0].max(positions[1]), ..last.clone() };
    }
}

/// The provenance of one JSON value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Provenance {
    /// The write that last set or removed the whole value.
    pub origin: Authorship,
    /// `origin` and every edit since.
    pub writes: Authorship,
    is_removed: bool,
    edits: Option<Arc<MemberEdits>>,
}

/// The members of an object that changed after its origin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct MemberEdits {
    members: IndexMap<String, Provenance>,
    removed_count: usize,
    /// The removals that `members` no longer names.
    merged_removals: Authorship,
}

impl Provenance {
    pub fn new(origin: &Authorship) -> Self {
        Self { origin: origin.clone(), writes: origin.clone(), is_removed: false, edits: None }
    }

    pub fn record_edit(&mut self, diff: &Diff, write: &Authorship) {
        self.writes.add_writes(write);
        let edits = Arc::make_mut(self.edits.get_or_insert_default());
        for (name, member_diff) in diff {
            let member = match edits.members.get_mut(name) {
                Some(member) => member,
                None => edits.members.entry(name.clone()).or_insert(Self::new(&self.origin)),
            };
            edits.removed_count -= usize::from(std::mem::take(&mut member.is_removed));
            match member_diff {
                MemberDiff::Nested(diff) => member.record_edit(diff, write),
                MemberDiff::Incremented => member.writes.add_writes(write),
                &MemberDiff::Replaced { is_removed, .. } => *member = Self { is_removed, ..Self::new(write) },
            }
            edits.removed_count += usize::from(member.is_removed);
        }
        if edits.removed_count > MIN_RETAINED_REMOVALS.max(edits.members.len() / 2) {
            let removals = edits.members.extract_if(.., |_, member| member.is_removed);
            removals.for_each(|(_, member)| edits.merged_removals.add_writes(&member.writes));
            edits.members.shrink_to_fit();
            edits.removed_count = 0;
        }
    }

    /// Returns whether `diff` replaces the result of a `patch` or `increment` that `reader` has not seen.
    pub fn has_unseen_edit(&self, diff: &Diff, reader: Reader<'_>) -> bool {
        let edit_reader = Reader { read_version: reader.read_version.max(self.origin.last_position), ..reader };
        self.has_unseen_member(diff, edit_reader, reader.may_have_missed_removal())
    }

    /// Removes from `diff` the members whose values do not come from the origin.
    pub fn retain_inherited_members(&self, diff: &mut Diff) {
        let Some(edits) = &self.edits else { return };
        diff.retain_mut(|(name, member_diff)| match (edits.members.get(name), member_diff) {
            (Some(member), _) if member.origin != self.origin => false,
            (Some(member), MemberDiff::Nested(diff)) => {
                member.retain_inherited_members(diff);
                !diff.is_empty()
            }
            _ => true,
        });
    }

    fn has_unseen_member(&self, diff: &Diff, reader: Reader<'_>, counts_removals: bool) -> bool {
        if !self.writes.has_unseen_write(reader) {
            return false;
        }
        let (edits, unedited) = (self.edits.as_deref(), Self::new(&self.origin));
        diff.iter().any(|(name, member_diff)| {
            let member = edits.and_then(|edits| edits.members.get(name));
            match member_diff {
                MemberDiff::Incremented => false,
                MemberDiff::Nested(diff) => {
                    member.unwrap_or(&unedited).has_unseen_member(diff, reader, counts_removals)
                }
                MemberDiff::Replaced { previous: Some(_), .. } => {
                    member.unwrap_or(&unedited).writes.has_unseen_write(reader)
                }
                MemberDiff::Replaced { previous: None, .. } => {
                    let removal = member.map(|member| &member.writes).or(edits.map(|edits| &edits.merged_removals));
                    counts_removals && removal.is_some_and(|removal| removal.has_unseen_write(reader))
                }
            }
        })
    }
}

/// Returns whether a value that `diff` replaced differs from the same member of `earlier`.
pub(super) fn has_changed_since(diff: &mut Diff, earlier: Option<&mut Document>, reader: Reader<'_>) -> bool {
    let mut earlier = earlier.and_then(|earlier| earlier.expand_object(Depth::All).ok());
    diff.iter_mut().any(|(name, member_diff)| {
        match (member_diff, earlier.as_mut().and_then(|object| object.get_mut(name))) {
            (MemberDiff::Incremented, _) => false,
            (MemberDiff::Nested(diff), earlier) => has_changed_since(diff, earlier, reader),
            (MemberDiff::Replaced { previous: Some(previous), .. }, earlier) => {
                earlier.is_none_or(|earlier| !previous.equals(earlier))
            }
            (MemberDiff::Replaced { previous: None, .. }, earlier) => {
                earlier.is_some() && reader.may_have_missed_removal()
            }
        }
    })
}
