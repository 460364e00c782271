//! Writes the cells of objects and arrays.

use super::Encoder;
use crate::block::columns::CellCoder;
use crate::block::document::diff::Edit;
use crate::block::document::{Children, Style, Subtree};
use crate::block::schema::{
    Addressing, BlockColumn, END_OF_EDITS, END_OF_MEMBERS, EditAction, EditCell, PathColumn, PathId, Role, Scope,
};

/// A container with one child reuses the path's last separator up to this length. A longer one could make the styles
/// far larger than the values, which the decoder rejects.
const MAX_REUSED_SEPARATOR_LENGTH: usize = 16;

impl Encoder<'_> {
    pub(super) fn write_style(&mut self, path: PathId, style: Style) {
        let mut text = std::mem::take(&mut self.style_text);
        let separator = &mut self.get_hints(path).separator;
        if !style.separator.is_empty() || separator.len() > MAX_REUSED_SEPARATOR_LENGTH {
            style.separator.clone_into(separator);
        }
        // Until the path has shown one, assume the commonest, so that a style does not depend on where a block starts.
        let separator = if separator.is_empty() { b"," } else { &separator[..] };
        text.clear();
        Style { separator, ..style }.render(&mut text);
        if self.styles.write_index(&mut self.cells, self.schema.get_column(path, PathColumn::Kind), &text[..]).1 {
            self.encode_name(&text);
        }
        self.style_text = text;
    }

    pub(super) fn write_items(&mut self, scope: Scope, array: Subtree) {
        self.write_count(scope.path, PathColumn::ItemCount, array.iterate_children().len());
        let path = self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Item);
        self.inherit_irregularity(scope.path, path);
        for (index, item) in array.iterate_children().enumerate() {
            self.cells.observe(self.schema.get_column(scope.path, PathColumn::ItemIndex), index as i64);
            self.encode_value(scope.enter_item(path, index), None, item);
        }
    }

    pub(super) fn write_members(&mut self, scope: Scope, base: Option<Subtree>, object: Subtree) {
        let (first_column, next_column) = scope.select_member_columns();
        let mut column = self.schema.get_column(scope.path, first_column);
        self.get_hints(scope.path).keys.count_object(object.iterate_children().len());
        for (index, member) in object.iterate_children().enumerate() {
            let path = self.write_key(scope, column, index, member.get_key());
            let member_base = base.and_then(|base| base.find_member(member.get_key()));
            self.encode_value(scope.enter_child(path), member_base.map(|(_, member)| member), member);
            column = self.schema.get_column(path, next_column);
        }
        self.cells.write_index(column, BlockColumn::PathCount, END_OF_MEMBERS);
    }

    pub(super) fn write_edits(&mut self, scope: Scope, base: Subtree, edits: &[(usize, Edit)]) {
        let scope = Scope { is_patch: false, ..scope };
        let mut column = self.schema.get_column(scope.path, PathColumn::FirstEdit);
        let mut remaining = base.iterate_children();
        let child_count = remaining.len();
        for &(index, edit) in edits {
            let (action, target) = match edit {
                Edit::Change { old, .. } => (EditAction::Change, Some(old)),
                Edit::Remove { old } => (EditAction::Remove, Some(old)),
                Edit::Insert { before, .. } => (EditAction::Insert, before),
            };
            let kept_count = remaining.len() - (child_count - index);
            let member = target.and_then(|target| self.schema.find_member(scope.path, target.get_key()));
            let (addressing, address) = self.skip_to_target(&mut remaining, kept_count, member);
            self.cells.write(column, EditCell { action, addressing, address }.pack());

            let path = match (edit, member) {
                (Edit::Insert { new, .. }, _) if base.has_members() => self.write_key(
                    scope,
                    self.schema.get_column(scope.path, PathColumn::InsertedMember),
                    0,
                    new.get_key(),
                ),
                (_, Some(member)) => member,
                (_, None) => self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Item),
            };
            let old = if action == EditAction::Insert { None } else { remaining.next() };
            if let Edit::Change { new, .. } | Edit::Insert { new, .. } = edit {
                self.encode_value(scope.enter_child(path), old, new);
            }
            column = self.schema.get_column(path, PathColumn::NextEdit);
        }
        self.cells.write(column, END_OF_EDITS);
    }

    /// Skips `kept_count` children, and returns the address of the next one that is most likely to recur.
    fn skip_to_target(
        &self,
        remaining: &mut Children,
        kept_count: usize,
        member: Option<PathId>,
    ) -> (Addressing, usize) {
        let key = member.map(|member| self.schema.get_key(member));
        let duplicate_count = remaining.take(kept_count).filter(|kept| Some(kept.get_key()) == key).count();
        match member {
            Some(member) if duplicate_count == 0 => (Addressing::ByPath, member.to_index()),
            _ if remaining.len() <= kept_count.min(1) => (Addressing::FromEnd, remaining.len()),
            _ => (Addressing::FromStart, kept_count),
        }
    }
}
