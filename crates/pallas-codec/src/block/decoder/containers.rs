//! Reads the cells of objects and arrays.

use smallvec::SmallVec;
use strum::EnumCount;

use super::Decoder;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::document::{Children, Document, OpenNode, Style, Subtree};
use crate::block::schema::{
    Addressing, BlockColumn, Change, DYNAMIC_MEMBER, END_OF_EDITS, END_OF_MEMBERS, EditAction, EditCell, PathColumn,
    PathId, Role, ScalarKind, Scope,
};

/// A container that is being appended to a document.
struct Container<'a> {
    output: &'a mut Document,
    node: OpenNode,
    style: Style<'a>,
}

impl Container<'_> {
    /// Appends the punctuation before a child, and returns the offset of the child's key.
    #[inline]
    fn begin_child(&mut self) -> usize {
        self.output.begin_children(&mut self.node, self.style, 1);
        self.output.text.len()
    }

    fn copy_children(&mut self, children: &mut Children, count: usize) {
        self.output.copy_children(&mut self.node, self.style, children, count);
    }
}

impl Decoder<'_> {
    pub(super) fn read_container(
        &mut self,
        scope: Scope,
        change: Change,
        style_index: usize,
        base: Option<Subtree>,
        node: OpenNode,
        output: &mut Document,
    ) -> Option<()> {
        let shared_styles = &self.dictionary.sections.styles;
        if style_index == shared_styles.len() + self.styles.get_item_count() {
            self.cells.observe(BlockColumn::KindCount, (ScalarKind::COUNT + style_index + 1) as i64);
            let text = self.decode_name()?;
            self.styles.bytes.extend(text);
            self.styles.finish_item()?;
        }
        let style_text = SmallVec::<[u8; 16]>::from_slice(match shared_styles.get(style_index) {
            Some(text) => text,
            None => &self.styles.bytes[self.styles.get_range(style_index - shared_styles.len())?],
        });
        let mut container = Container { output, node, style: Style::parse(&style_text)? };
        match change {
            Change::Edit => self.read_edits(scope, base?, &mut container)?,
            _ if container.style.is_object() => self.read_members(scope, base, &mut container)?,
            _ => self.read_items(scope, &mut container)?,
        }
        // A later patch would assume a separator between these children.
        (container.node.child_count <= 1 || !container.style.separator.is_empty()).then_some(())?;
        container.output.close_container(container.node, container.style);
        Some(())
    }

    fn read_items(&mut self, scope: Scope, array: &mut Container) -> Option<()> {
        let item_count = self.read_count(scope.path, PathColumn::ItemCount);
        let path = self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Item);
        (0..item_count).try_for_each(|index| {
            self.cells.observe(self.get_column(scope.path, PathColumn::ItemIndex), index as i64);
            self.decode_value(scope.enter_item(path, index), None, array.begin_child(), array.output)
        })
    }

    fn read_members(&mut self, scope: Scope, base: Option<Subtree>, object: &mut Container) -> Option<()> {
        let (first_column, next_column) = scope.select_member_columns();
        let mut member = self.read_count(scope.path, first_column);
        while member != END_OF_MEMBERS {
            let (index, key_start) = (object.node.child_count, object.begin_child());
            let path = self.read_key(scope, member, index, &mut object.output.text)?;
            let member_base = base.and_then(|base| base.find_member(&object.output.text[key_start..]));
            self.decode_value(
                scope.enter_child(path),
                member_base.map(|(_, member)| member),
                key_start,
                object.output,
            )?;
            member = self.read_count(path, next_column);
        }
        Some(())
    }

    /// Appends the key of the cell `member`, and returns the path of its value.
    #[inline]
    fn read_key(&mut self, scope: Scope, member: usize, index: usize, output: &mut Vec<u8>) -> Option<PathId> {
        if member == DYNAMIC_MEMBER {
            self.read_dynamic_key(scope, index, output)?;
            return Some(self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Item));
        }
        if member == self.schema.get_path_count() {
            let key = self.decode_name()?;
            self.schema.add_member(&mut self.cells, scope.path, &key);
        }
        let path = self.schema.get_member_at(member)?;
        output.extend_from_slice(self.schema.get_key(path));
        Some(path)
    }

    fn read_dynamic_key(&mut self, scope: Scope, index: usize, output: &mut Vec<u8>) -> Option<()> {
        let mut path = self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Key);
        // Version 1 has the name and its suffix in one text.
        if self.version_1.is_none() {
            self.cells.observe(self.get_column(scope.path, PathColumn::ItemIndex), index as i64);
            self.decode_text(scope.enter_child(path), output)?;
            path = self.schema.get_or_add_child(&mut self.cells, path, Role::Key);
        }
        self.decode_text(scope.enter_child(path), output)
    }

    fn read_edits(&mut self, scope: Scope, base: Subtree, container: &mut Container) -> Option<()> {
        let scope = Scope { is_patch: false, ..scope };
        let mut remaining =
            Some(base.iterate_children()).filter(|children| children.is_copyable_to(container.style))?;
        let mut column = self.get_column(scope.path, PathColumn::FirstEdit);
        loop {
            match self.cells.read(column) {
                END_OF_EDITS => break,
                cell => column = self.apply_edit(scope, EditCell::unpack(cell)?, &mut remaining, container)?,
            }
        }
        let kept_count = remaining.len();
        container.copy_children(&mut remaining, kept_count);
        Some(())
    }

    /// Returns the column of the next edit.
    fn apply_edit(
        &mut self,
        scope: Scope,
        edit: EditCell,
        remaining: &mut Children,
        container: &mut Container,
    ) -> Option<ColumnId> {
        let (kept_count, member) = match edit.addressing {
            Addressing::ByPath => {
                let member = self.schema.get_member_at(edit.address)?;
                let key = self.schema.get_key(member);
                (remaining.clone().position(|child| child.get_key() == key)?, Some(member))
            }
            Addressing::FromStart => (edit.address, None),
            Addressing::FromEnd => (remaining.len().checked_sub(edit.address)?, None),
        };
        container.copy_children(remaining, kept_count);

        let old = if edit.action == EditAction::Insert { None } else { Some(remaining.next()?) };
        let key_start = (edit.action != EditAction::Remove).then(|| container.begin_child());
        let path = match old {
            None if container.style.is_object() => {
                let member = self.read_count(scope.path, PathColumn::InsertedMember);
                self.read_key(scope, member, 0, &mut container.output.text)?
            }
            _ => member
                .or_else(|| self.schema.find_member(scope.path, old?.get_key()))
                .unwrap_or_else(|| self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Item)),
        };
        if let Some(key_start) = key_start {
            container.output.text.extend_from_slice(old.map(Subtree::get_key).unwrap_or_default());
            self.decode_value(scope.enter_child(path), old, key_start, container.output)?;
        }
        Some(self.get_column(path, PathColumn::NextEdit))
    }
}
