//! Decodes a value against its base.

use strum::EnumCount;

use super::Decoder;
use crate::block::document::{Document, MAX_DEPTH, MAX_NODE_COUNT, Subtree};
use crate::block::schema::{Change, PathColumn, Role, ScalarKind, Scope};

impl Decoder<'_> {
    pub(super) fn decode_document(&mut self, scope: Scope, base: Option<Subtree>, output: &mut Document) -> Option<()> {
        output.clear();
        self.decode_value(scope, base, 0, output)
    }

    /// Appends a node whose key, if any, is the text of `output` from `key_start`.
    pub(super) fn decode_value(
        &mut self,
        scope: Scope,
        base: Option<Subtree>,
        key_start: usize,
        output: &mut Document,
    ) -> Option<()> {
        self.check_size(output.text.len())?;
        // Each earlier node has at least one byte of text.
        let max_node_count = MAX_NODE_COUNT.min(output.text.len() + 1);
        (usize::from(scope.depth) < MAX_DEPTH && output.nodes.len() < max_node_count).then_some(())?;
        let change = match base {
            Some(_) => Change::from_repr(self.read_count(scope.path, PathColumn::Change))?,
            None => Change::Replace,
        };
        if let Change::Keep = change {
            output.copy_value(key_start, base?);
            return Some(());
        }
        let node = output.open_node(key_start);
        if let Change::Splice | Change::SpliceAfterSpace = change {
            self.read_splice(scope, change, base?.get_value(), &mut output.text)?;
        } else {
            let kind = self.read_count(scope.path, PathColumn::Kind);
            let Some(kind) = ScalarKind::from_repr(kind) else {
                return self.read_container(scope, change, kind - ScalarKind::COUNT, base, node, output);
            };
            self.read_scalar(scope, base.map(Subtree::get_value), kind, &mut output.text)?;
        }
        output.close_node(node);
        Some(())
    }

    fn read_splice(&mut self, scope: Scope, change: Change, base: &[u8], output: &mut Vec<u8>) -> Option<()> {
        let suffix_start = base.len().checked_sub(self.read_count(scope.path, PathColumn::SpliceSuffixLength))?;
        let prefix_length = suffix_start.checked_sub(self.read_count(scope.path, PathColumn::SpliceRemovedLength))?;
        output.extend_from_slice(&base[..prefix_length]);
        output.extend(matches!(change, Change::SpliceAfterSpace).then_some(b' '));
        let path = self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Splice);
        self.decode_text(scope.enter_child(path), output)?;
        output.extend_from_slice(&base[suffix_start..]);
        Some(())
    }
}
