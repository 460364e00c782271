//! The version of a record against which its next write is coded.

use super::{Document, Style, Subtree};
use crate::entry::Operation;

/// A patch is applied only if the base has at most this many bytes, plus `MAX_BASE_RATIO` per byte of the patch.
/// Applying a patch copies the base, so a run of small patches to a large record would take quadratic time.
const MAX_BASE_SIZE: usize = 8 << 10;
const MAX_BASE_RATIO: usize = 16;
/// A patch searches the base's members linearly, so this bounds the time per member of the patch.
const MAX_SEARCHED_MEMBERS: usize = 256;

/// Approximates the record's current value. Only the size of a block depends on how well, never its content.
#[derive(Clone, Default)]
pub struct RecordState {
    base: Document,
    scratch: Document,
}

impl RecordState {
    pub fn clear(&mut self) {
        self.base.clear();
    }

    pub fn get_base(&self, operation: Operation) -> Option<Subtree<'_>> {
        self.base.get_root().filter(|_| matches!(operation, Operation::Put | Operation::Patch))
    }

    /// Applies a write. `value` is left with unspecified content.
    pub fn apply_write(&mut self, operation: Operation, value: &mut Document) {
        match (operation, self.base.get_root(), value.get_root()) {
            (Operation::Patch, Some(base), Some(patch)) => {
                if base.is_comparable_to(patch) {
                    self.scratch.clear();
                    merge_patch(&mut self.scratch, base, patch);
                    std::mem::swap(&mut self.base, &mut self.scratch);
                }
            }
            (Operation::Put | Operation::Patch, ..) => std::mem::swap(&mut self.base, value),
            (Operation::Increment | Operation::Delete, ..) => {}
        }
    }
}

impl<'a> Subtree<'a> {
    /// Returns whether `value` is large enough to justify a pass over this base.
    pub fn is_comparable_to(self, value: Subtree) -> bool {
        self.text.len() <= MAX_BASE_SIZE + MAX_BASE_RATIO * value.text.len()
    }

    /// Returns the index and subtree of the member with `key`, if it is among the first members.
    pub fn find_member(self, key: &[u8]) -> Option<(usize, Subtree<'a>)> {
        self.iterate_children().take(MAX_SEARCHED_MEMBERS).enumerate().find(|(_, member)| member.get_key() == key)
    }
}

/// Appends `base` with the members of `patch` replaced or added. Unlike in RFC 7396, null is an ordinary value.
fn merge_patch(output: &mut Document, base: Subtree, patch: Subtree) {
    let key_start = output.text.len();
    output.text.extend_from_slice(patch.get_key());
    if !base.has_members() || !patch.has_members() {
        return output.copy_value(key_start, patch);
    }
    let mut members = base.iterate_children();
    let member_count = members.len();
    let locate_change =
        |change| (base.find_member(Subtree::get_key(change)).map_or(member_count, |(index, _)| index), change);
    let mut changes: smallvec::SmallVec<[_; 8]> = patch.iterate_children().map(locate_change).collect();
    changes.sort_by_key(|&(index, _)| index);

    let style = base.get_style();
    let style = Style { separator: if style.separator.is_empty() { b"," } else { style.separator }, ..style };
    let mut node = output.open_node(key_start);
    for (index, change) in changes {
        // A repeated key of the patch is ignored.
        let Some(kept_count) = index.checked_sub(member_count - members.len()) else { continue };
        output.copy_children(&mut node, style, &mut members, kept_count);
        output.begin_children(&mut node, style, 1);
        merge_patch(output, members.next().unwrap_or(change), change);
    }
    let kept_count = members.len();
    output.copy_children(&mut node, style, &mut members, kept_count);
    output.close_container(node, style);
}
