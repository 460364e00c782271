//! Writes the cells of scalars: a template, its words if it is new, and its fields.

use xxhash_rust::xxh3::xxh3_64;

use super::Encoder;
use crate::block::schema::{
    BaseText, BlockColumn, IdentifierColumn, MAX_TEMPLATE_LENGTH, PathColumn, PathId, ScalarKind, Scope,
};
use crate::block::text::field::find_placeholder;
use crate::block::text::recognizer::{Field, SplitText};
use crate::block::text::words::split_words;

/// A longer word is encoded data, for which the raw stream is as good and far faster.
const MAX_WORD_LENGTH: usize = 256;
/// The template of prose has at least this many bytes and words, and this many words for each number.
const MIN_PROSE_LENGTH: usize = 64;
const MIN_PROSE_WORDS: usize = 12;
const MIN_WORDS_PER_NUMBER: usize = 5;
const MAX_PROSE_TEMPLATE_COUNT: usize = 1 << 20;
/// Spelling a word of the language model costs about as much as its index among the templates of a static section.
const MAX_RESPELLED_BITS: f32 = 14.0;
const MAX_RESPELLED_LENGTH: usize = 32;

impl Encoder<'_> {
    pub(super) fn encode_name(&mut self, name: &[u8]) {
        self.encode_text(Scope::NAMES, name);
    }

    /// Encodes a scalar that has no base.
    pub(super) fn encode_text(&mut self, scope: Scope, text: &[u8]) {
        let kind = self.classify_scalar(scope.path, text);
        self.write_scalar(scope, None, kind, text);
    }

    /// Returns the kind of `text`. For the kinds with a template, it leaves the template and fields in `self.split`.
    pub(super) fn classify_scalar(&mut self, path: PathId, text: &[u8]) -> ScalarKind {
        let (kind, content) = match text {
            [b'"', content @ .., b'"'] if content == self.record_id && !content.is_empty() => {
                return ScalarKind::RecordId;
            }
            [b'"', content @ .., b'"'] => (ScalarKind::String, content),
            _ => (ScalarKind::Bare, text),
        };
        if !content.is_ascii() && str::from_utf8(content).is_err() {
            return ScalarKind::Raw;
        }
        let mut split = std::mem::take(&mut self.split);
        self.get_hints(path).recognizer.split_text(content, MAX_TEMPLATE_LENGTH, &mut split);
        if self.is_unique_prose(content, &split) {
            split.fields.clear();
            content.clone_into(&mut split.template);
        }
        let has_long_word = || split_words(&split.template).any(|word| word.len() > MAX_WORD_LENGTH);
        let is_raw =
            split.template.len() > MAX_TEMPLATE_LENGTH || split.template.len() > MAX_WORD_LENGTH && has_long_word();
        self.split = split;
        if is_raw { ScalarKind::Raw } else { kind }
    }

    /// Returns whether `text` is prose with a few numbers, which are cheaper as words because a copy then includes them.
    /// A template that has occurred with other numbers is a form, and keeps its fields.
    fn is_unique_prose(&mut self, text: &[u8], split: &SplitText) -> bool {
        let min_word_count = MIN_PROSE_WORDS.max(MIN_WORDS_PER_NUMBER * split.fields.len());
        if split.fields.is_empty()
            || split.template.len() < MIN_PROSE_LENGTH
            || !split.fields.iter().all(|field| matches!(field, Field::Number(..)))
            || split_words(&split.template).nth(min_word_count).is_none()
        {
            return false;
        }
        if self.hints.prose_templates.len() >= MAX_PROSE_TEMPLATE_COUNT {
            self.hints.prose_templates.clear();
        }
        let text_hash = Some(xxh3_64(text));
        let first_hash = self.hints.prose_templates.entry(xxh3_64(&split.template)).or_insert(text_hash);
        first_hash.take_if(|first_hash| Some(*first_hash) != text_hash);
        first_hash.is_some() && self.templates.find_index(&split.template).is_none()
    }

    /// Returns whether the scalar that was last classified has text that the block does not hold yet.
    pub(super) fn needs_spelling(&self, kind: ScalarKind) -> bool {
        match kind {
            ScalarKind::String | ScalarKind::Bare => self.templates.find_index(&self.split.template).is_none(),
            ScalarKind::Raw => true,
            ScalarKind::RecordId => false,
        }
    }

    pub(super) fn write_scalar(&mut self, scope: Scope, base: BaseText, kind: ScalarKind, text: &[u8]) {
        self.cells.write_index(
            self.schema.get_column(scope.path, PathColumn::Kind),
            BlockColumn::KindCount,
            kind as usize,
        );
        let split = std::mem::take(&mut self.split);
        match kind {
            ScalarKind::String => {
                self.write_template(scope, PathColumn::StringTemplate, base.and_then(|base| base.get(1..)), &split)
            }
            ScalarKind::Bare => self.write_template(scope, PathColumn::BareTemplate, base, &split),
            ScalarKind::Raw => self.write_raw(scope.path, text),
            ScalarKind::RecordId => {}
        }
        self.split = split;
    }

    fn write_template(&mut self, scope: Scope, column: PathColumn, base: BaseText, split: &SplitText) {
        let column = self.schema.get_column(scope.path, column);
        if self.templates.write_index(&mut self.cells, column, &split.template[..]).1 {
            self.write_words(scope.path, &split.template);
            if self.dictionary.sections.is_static()
                && split.template.len() <= MAX_RESPELLED_LENGTH
                && self.dictionary.language.estimate_template_bits(&split.template) <= MAX_RESPELLED_BITS
            {
                self.templates.forget_item(&split.template);
            }
        }
        // Only the first field's offset is the same in the template and in the base.
        let mut base = base.and_then(|base| base.get(find_placeholder(&split.template)?..));
        for (field_index, field) in split.fields.iter().enumerate() {
            let (columns, base) =
                (self.schema.get_or_add_field(scope.path, field_index, field.get_kind()), base.take());
            match field {
                Field::Number(format, value) => _ = columns.code_number(&mut self.cells, scope, *format, base, *value),
                Field::Identifier(_, identifier) => {
                    let index_column = columns.get_column(IdentifierColumn::Index as u32);
                    if self.identifiers.write_index(&mut self.cells, index_column, identifier).1 {
                        let (table, context) = (&self.dictionary.identifiers, self.identifier_context);
                        columns.code_new_identifier(&mut self.cells, table, context, Some(*identifier));
                    }
                }
                Field::Bytes(_, bytes) => self.write_raw(scope.path, bytes),
            }
        }
    }

    fn write_raw(&mut self, path: PathId, bytes: &[u8]) {
        self.write_count(path, PathColumn::RawLength, bytes.len());
        self.raw_stream.extend_from_slice(bytes);
    }

    pub(super) fn write_count(&mut self, path: PathId, column: PathColumn, count: usize) {
        self.cells.write(self.schema.get_column(path, column), count as i64);
    }
}
