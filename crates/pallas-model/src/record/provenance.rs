//! Who wrote each member of a record, which decides whether a write replaces something that its author had not seen.

use std::sync::Arc;

use bytes::Bytes;
use indexmap::IndexMap;
use pallas_codec::entry::{LogEntry, ProducerId, WritePosition};
use pallas_wire::write::{AdmittedWrite, Rules};
use serde::{Deserialize, Serialize};

use super::document::{Depth, Diff, Document, MemberDiff};
use super::untagged_producers::{InheritedWrites, UntaggedWrites};

/// An object remembers at least this many removed members by name. It merges further removals into one, so that its
/// provenance does not grow with its history.
const MIN_RETAINED_REMOVALS: usize = 256;

/// What the author of a change has seen: the record up to `read_version`, and all of its own writes (rule W4).
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub device: &'a str,
    pub producer: ProducerId,
    pub is_tag_shared: bool,
    pub rules: Rules,
    pub read_version: WritePosition,
    /// See [`pallas_wire::envelope::WriteContext::has_unknown_read_versions`].
    pub has_unknown_versions: bool,
    /// The author has read a version that is later than `read_version`, and unknown.
    pub has_unknown_read: bool,
    pub inherited: &'a InheritedWrites,
}

impl<'a> Reader<'a> {
    /// Returns the author of `admitted` as a reader that has read no version.
    pub fn new(admitted: &'a AdmittedWrite, inherited: &'a InheritedWrites) -> Self {
        Self {
            device: &admitted.device,
            producer: admitted.write.id.producer,
            is_tag_shared: admitted.authorization.is_tag_shared,
            rules: admitted.authorization.rules,
            read_version: WritePosition(0),
            has_unknown_versions: admitted.authorization.rules >= Rules::V0_5
                && admitted.context.as_ref().is_some_and(|context| context.has_unknown_read_versions),
            has_unknown_read: false,
            inherited,
        }
    }

    /// Returns this author as the reader of a change that has `read_version`.
    pub fn with_read_version(self, read_version: WritePosition) -> Self {
        let has_unknown_read = self.has_unknown_versions && read_version == WritePosition(1);
        Self { read_version: if has_unknown_read { WritePosition(0) } else { read_version }, has_unknown_read, ..self }
    }

    /// "Not found" has no version, so an author who read nothing else has missed no removal.
    pub fn may_have_missed_removal(self) -> bool {
        self.read_version > WritePosition(0) || self.has_unknown_read
    }
}

/// Some writes, reduced to what identifies the newest one that a given author did not write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Authorship {
    names: NewestNames,
    /// The writes whose ids have a store tag, and the others.
    tagged: NewestTags,
    pub untagged: UntaggedWrites,
    /// All writes, by [`ProducerId::get_opening_tag`].
    openings: NewestTags,
}

/// Some writes, reduced to the newest ones of two different device names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct NewestNames {
    last_device: Arc<str>,
    pub last_position: WritePosition,
    /// The newest write under a name other than `last_device`, or 0.
    pub other_device_position: WritePosition,
}

impl NewestNames {
    pub fn get_other_device_position(&self, device: &str) -> WritePosition {
        if *self.last_device == *device { self.other_device_position } else { self.last_position }
    }

    pub fn add_writes(&mut self, other: &Self) {
        let last = if other.last_position > self.last_position { other } else { &*self };
        let device = &last.last_device;
        let other_device_position = self.get_other_device_position(device).max(other.get_other_device_position(device));
        *self = Self { other_device_position, ..last.clone() };
    }
}

/// Some writes, reduced to the newest ones of two different results of [`ProducerId::get_store_tag`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct NewestTags {
    last_position: WritePosition,
    last_tag: [u8; 3],
    /// The newest write with another tag, or 0.
    other_tag_position: WritePosition,
}

impl NewestTags {
    fn get_other_tag_position(self, store_tag: [u8; 3]) -> WritePosition {
        if self.last_tag == store_tag { self.other_tag_position } else { self.last_position }
    }

    fn merge_writes(self, other: Self) -> Self {
        let last = if other.last_position > self.last_position { other } else { self };
        let other_tag_position =
            self.get_other_tag_position(last.last_tag).max(other.get_other_tag_position(last.last_tag));
        Self { other_tag_position, ..last }
    }
}

impl Authorship {
    pub fn new(&LogEntry { ref device, position, write_id, .. }: &LogEntry) -> Self {
        let names = NewestNames { last_device: device.clone(), last_position: position, ..NewestNames::default() };
        let tags = NewestTags {
            last_position: position,
            last_tag: write_id.producer.get_store_tag(),
            ..NewestTags::default()
        };
        let openings = NewestTags { last_tag: write_id.producer.get_opening_tag(), ..tags };
        let (tagged, untagged) = match write_id.producer.has_store_tag() {
            true => (tags, UntaggedWrites::default()),
            false => (NewestTags::default(), UntaggedWrites::new(names.clone(), tags.last_tag)),
        };
        Self { names, tagged, untagged, openings }
    }

    pub fn get_last_position(&self) -> WritePosition {
        self.names.last_position
    }

    pub fn get_last_device(&self) -> &str {
        &self.names.last_device
    }

    pub fn has_unseen_write(&self, reader: Reader<'_>) -> bool {
        let Reader { device, producer, is_tag_shared, rules, read_version, .. } = reader;
        let other_device_position = self.names.get_other_device_position(device);
        match rules {
            Rules::V0_1 | Rules::V0_2 | Rules::V0_3 => other_device_position > read_version,
            _ if is_tag_shared => {
                other_device_position.max(self.openings.get_other_tag_position(producer.get_opening_tag()))
                    > read_version
            }
            // A tag outlasts a change of the device name. The server marks one that two stores have as shared.
            _ if producer.has_store_tag() => {
                self.tagged.get_other_tag_position(producer.get_store_tag()) > read_version
                    || self.untagged.has_foreign_write(reader)
            }
            // A store's untagged writes precede its tagged ones, so a tagged write belongs to another store.
            _ => other_device_position.max(self.tagged.last_position) > read_version,
        }
    }

    pub fn add_writes(&mut self, other: &Self) {
        self.names.add_writes(&other.names);
        self.tagged = self.tagged.merge_writes(other.tagged);
        self.untagged.add_writes(&other.untagged);
        self.openings = self.openings.merge_writes(other.openings);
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
    /// For a member that is incremented since `origin`: the number before that, or `None` if it was missing.
    original_number: Option<Option<Box<[u8]>>>,
    /// The write that last removed or replaced an object in this member, and with it all of that object's members.
    object_removal: Option<Box<Authorship>>,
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
        Self { origin: origin.clone(), writes: origin.clone(), ..Self::default() }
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
                MemberDiff::Incremented { previous } => {
                    member.writes.add_writes(write);
                    member.original_number.get_or_insert_with(|| previous.as_deref().map(Box::from));
                }
                &MemberDiff::Replaced { is_removed, ref previous } => {
                    let was_object = previous.as_ref().is_some_and(Document::is_object);
                    let object_removal = was_object.then(|| Box::new(write.clone())).or(member.object_removal.take());
                    *member = Self { is_removed, object_removal, ..Self::new(write) };
                }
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
        let edit_reader = Reader { read_version: reader.read_version.max(self.origin.get_last_position()), ..reader };
        self.has_unseen_member(diff, edit_reader, reader.may_have_missed_removal())
    }

    /// Removes from `diff` the members whose values do not come from the origin. From 0.4.0, it also undoes their
    /// increments, so that `diff` has the values that the origin wrote, and keeps the members that a new object lacks.
    pub fn retain_inherited_members(&self, diff: &mut Diff, rules: Rules) {
        let Some(edits) = &self.edits else { return };
        diff.retain_mut(|(name, member_diff)| match (edits.members.get(name), member_diff) {
            (Some(member), MemberDiff::Nested(diff))
                if member.origin == self.origin || rules >= Rules::V0_4 && member.object_removal.is_none() =>
            {
                if member.origin != self.origin {
                    retain_added_members(diff);
                }
                member.retain_inherited_members(diff, rules);
                !diff.is_empty()
            }
            (Some(member), _) if member.origin != self.origin => false,
            (Some(Self { original_number: Some(number), .. }), MemberDiff::Replaced { previous, .. })
                if rules >= Rules::V0_4 =>
            {
                *previous = number.clone().map(|number| Document::Text(Bytes::from(number)));
                true
            }
            _ => true,
        });
    }

    /// Returns whether `diff` adds a member to this object, whose predecessor was removed without `reader` seeing it.
    fn adds_to_replaced_object(&self, diff: &Diff, reader: Reader<'_>) -> bool {
        reader.rules >= Rules::V0_4
            && self.object_removal.as_ref().is_some_and(|removal| removal.has_unseen_write(reader))
            && self.origin.has_unseen_write(reader)
            && has_added_member(diff)
    }

    fn has_unseen_member(&self, diff: &Diff, reader: Reader<'_>, counts_removals: bool) -> bool {
        if !self.writes.has_unseen_write(reader) {
            return false;
        }
        let (edits, unedited) = (self.edits.as_deref(), Self::new(&self.origin));
        diff.iter().any(|(name, member_diff)| {
            let member = edits.and_then(|edits| edits.members.get(name));
            match member_diff {
                MemberDiff::Incremented { .. } => false,
                MemberDiff::Nested(diff) => {
                    member.unwrap_or(&unedited).has_unseen_member(diff, reader, counts_removals)
                        || counts_removals && member.is_some_and(|member| member.adds_to_replaced_object(diff, reader))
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

fn has_added_member(diff: &Diff) -> bool {
    diff.iter().any(|(_, member_diff)| match member_diff {
        MemberDiff::Nested(diff) => has_added_member(diff),
        _ => matches!(member_diff, MemberDiff::Replaced { previous: None, .. }),
    })
}

fn retain_added_members(diff: &mut Diff) {
    diff.retain_mut(|(_, member_diff)| match member_diff {
        MemberDiff::Nested(diff) => {
            retain_added_members(diff);
            !diff.is_empty()
        }
        _ => matches!(member_diff, MemberDiff::Replaced { previous: None, .. }),
    });
}

/// Returns whether a value that `diff` replaced differs from the same member of `earlier`.
pub(super) fn has_changed_since(diff: &mut Diff, earlier: Option<&mut Document>, reader: Reader<'_>) -> bool {
    let mut earlier = earlier.and_then(|earlier| earlier.expand_object(Depth::All).ok());
    diff.iter_mut().any(|(name, member_diff)| {
        match (member_diff, earlier.as_mut().and_then(|object| object.get_mut(name))) {
            (MemberDiff::Incremented { .. }, _) => false,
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
