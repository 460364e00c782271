//! Chooses how a value is coded against its base.

use std::hash::BuildHasher;

use super::Encoder;
use crate::block::document::diff::diff_children;
use crate::block::document::{Document, Style, Subtree};
use crate::block::schema::{Change, PathColumn, Role, ScalarKind, Scope};

/// Bounds the encoder's memory within one large value: after this many cells and observations,
/// the rest goes to the raw stream.
const MAX_EVENT_COUNT: usize = 9 << 20;
/// A splice must keep this many bytes of a value, or of a record id, whose base is the id before it in sort order.
const MIN_KEPT_VALUE_LENGTH: usize = 20;
const MIN_KEPT_ID_LENGTH: usize = 2;
/// A splice starts and ends at a word boundary if there is one within this many bytes.
const MAX_WORD_LENGTH: usize = 72;

impl Encoder<'_> {
    pub(super) fn encode_document(&mut self, scope: Scope, base: Option<Subtree>, document: &Document) {
        self.encode_value(scope, base, document.get_root().expect("a parsed document has a root"));
    }

    pub(super) fn encode_value(&mut self, scope: Scope, base: Option<Subtree>, value: Subtree) {
        let text = value.get_value();
        if self.cells.get_event_count() > MAX_EVENT_COUNT {
            self.write_replacement(scope, base);
            self.write_scalar(scope, None, ScalarKind::Raw, text);
        } else if base.is_some_and(|base| base.get_value() == text) {
            self.write_change(scope, Change::Keep);
        } else if value.has_children() {
            self.encode_container(scope, base, value);
        } else {
            self.encode_scalar(scope, base, text);
        }
    }

    fn encode_container(&mut self, scope: Scope, base: Option<Subtree>, value: Subtree) {
        let is_partial = scope.is_patch && value.has_members();
        if let Some(base) = base.filter(|base| !is_partial && base.has_children() && base.is_comparable_to(value))
            && let Some(style) = unify_styles(base.get_style(), value.get_style())
            && let Some(edits) = diff_children(base, value)
        {
            self.write_change(scope, Change::Edit);
            self.write_style(scope.path, style);
            return self.write_edits(scope, base, &edits);
        }
        self.write_replacement(scope, base);
        self.write_style(scope.path, value.get_style());
        if value.has_members() { self.write_members(scope, base, value) } else { self.write_items(scope, value) }
    }

    fn encode_scalar(&mut self, scope: Scope, base: Option<Subtree>, text: &[u8]) {
        let kind = self.classify_scalar(scope.path, text);
        let base_text = base.map(Subtree::get_value);
        let splice = base_text.filter(|_| self.needs_spelling(kind)).and_then(|base_text| {
            let is_record_id = scope.depth == 0 && kind == ScalarKind::Bare;
            find_splice(base_text, text, is_record_id).map(|splice| (base_text.len(), splice))
        });
        let template_hash = || foldhash::fast::FixedState::default().hash_one(&self.split.template);
        match splice {
            Some((base_length, splice))
                if kind == ScalarKind::Raw || self.spliced_templates.insert(template_hash()) =>
            {
                self.write_splice(scope, base_length, splice, text);
            }
            _ => {
                self.write_replacement(scope, base);
                self.write_scalar(scope, base_text, kind, text);
            }
        }
    }

    fn write_splice(&mut self, scope: Scope, base_length: usize, splice: Splice, text: &[u8]) {
        let Splice { prefix_length, suffix_length } = splice;
        let (change, inserted) = match &text[prefix_length..text.len() - suffix_length] {
            [b' ', inserted @ ..] => (Change::SpliceAfterSpace, inserted),
            inserted => (Change::Splice, inserted),
        };
        self.write_change(scope, change);
        self.write_count(scope.path, PathColumn::SpliceSuffixLength, suffix_length);
        self.write_count(scope.path, PathColumn::SpliceRemovedLength, base_length - prefix_length - suffix_length);
        let path = self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Splice);
        self.encode_text(scope.enter_child(path), inserted);
    }

    fn write_replacement(&mut self, scope: Scope, base: Option<Subtree>) {
        if base.is_some() {
            self.write_change(scope, Change::Replace);
        }
    }

    fn write_change(&mut self, scope: Scope, change: Change) {
        self.write_count(scope.path, PathColumn::Change, change as usize);
    }
}

/// Returns a style that fits both containers.
fn unify_styles<'a>(old: Style<'a>, new: Style<'a>) -> Option<Style<'a>> {
    let complete = |style: Style<'a>, other: Style<'a>| match style.separator {
        [] => Style { separator: other.separator, ..style },
        _ => style,
    };
    Some(complete(new, old)).filter(|&style| style == complete(old, new))
}

#[derive(Clone, Copy)]
struct Splice {
    prefix_length: usize,
    suffix_length: usize,
}

fn find_splice(old: &[u8], new: &[u8], is_record_id: bool) -> Option<Splice> {
    let is_equal = |(old, new): &(&u8, &u8)| old == new;
    let prefix_length = old.iter().zip(new).take_while(is_equal).count();
    if is_record_id {
        let prefix_length =
            (0..=prefix_length).rfind(|&offset| new.get(offset).is_none_or(|byte| byte & 0xC0 != 0x80))?;
        return (prefix_length >= MIN_KEPT_ID_LENGTH).then_some(Splice { prefix_length, suffix_length: 0 });
    }
    let suffix_length =
        old[prefix_length..].iter().rev().zip(new[prefix_length..].iter().rev()).take_while(is_equal).count();
    let is_boundary = |offset: &usize| matches!(new.get(*offset), None | Some(b' ' | b'"'));
    let start = (0..=prefix_length).rev().take(MAX_WORD_LENGTH).find(is_boundary).unwrap_or(prefix_length);
    let exact_end = new.len() - suffix_length;
    let end = (exact_end..).take(MAX_WORD_LENGTH).find(is_boundary).unwrap_or(exact_end);
    // Text that is appended starts at a word, whatever precedes it.
    let prefix_length = if prefix_length + 1 >= old.len() { prefix_length } else { start.max(prefix_length.min(1)) };
    let splice = Splice { prefix_length, suffix_length: new.len() - end };
    (splice.prefix_length + splice.suffix_length >= MIN_KEPT_VALUE_LENGTH.max(old.len().min(new.len()) / 3))
        .then_some(splice)
}
