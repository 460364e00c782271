//! Reads the cells of scalars: a template, its words if it is new, and its fields.

use super::Decoder;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::schema::{
    BaseText, BlockColumn, ColumnGroup, MAX_TEMPLATE_LENGTH, PathColumn, PathId, ScalarKind, Scope, UuidColumn,
};
use crate::block::text::field::{FieldKind, PLACEHOLDER_MARKER, PLACEHOLDER_SIZE};
use crate::block::text::words::{END_OF_WORD, render_character};

impl<'a> Decoder<'a> {
    pub(super) fn decode_name(&mut self) -> Option<Vec<u8>> {
        let mut name = Vec::new();
        self.decode_text(Scope::NAMES, &mut name)?;
        Some(name)
    }

    /// Decodes a scalar that has no base.
    pub(super) fn decode_text(&mut self, scope: Scope, output: &mut Vec<u8>) -> Option<()> {
        let kind = ScalarKind::from_repr(self.read_count(scope.path, PathColumn::Kind))?;
        self.read_scalar(scope, None, kind, output)
    }

    #[inline]
    pub(super) fn read_scalar(
        &mut self,
        scope: Scope,
        base: BaseText,
        kind: ScalarKind,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        match kind {
            ScalarKind::String => {
                output.push(b'"');
                self.read_template(scope, PathColumn::StringTemplate, base.and_then(|base| base.get(1..)), output)?;
                output.push(b'"');
            }
            ScalarKind::Bare => self.read_template(scope, PathColumn::BareTemplate, base, output)?,
            ScalarKind::Raw => output.extend_from_slice(self.read_raw(scope.path)?),
            ScalarKind::RecordId => [b"\"", &self.record_id[..], b"\""].iter().for_each(|part| output.extend(*part)),
        }
        Some(())
    }

    fn read_template(
        &mut self,
        scope: Scope,
        column: PathColumn,
        mut base: BaseText,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let index = self.read_count(scope.path, column);
        if index == self.templates.get_item_count() {
            self.cells.observe(BlockColumn::TemplateCount, index as i64 + 1);
            self.read_words(scope.path)?;
        }
        let mut remaining = self.templates.get_range(index)?;
        // Skips the space that precedes every template.
        remaining.next()?;
        let mut field_index = 0;
        loop {
            let template = &self.templates.bytes[remaining.clone()];
            let Some(literal_length) = memchr::memchr(PLACEHOLDER_MARKER, template) else {
                output.extend_from_slice(template);
                return Some(());
            };
            output.extend_from_slice(&template[..literal_length]);
            let kind = FieldKind::from_placeholder(*template[literal_length..].first_chunk()?)?;
            let base = base.take().and_then(|base| base.get(literal_length..));
            let columns = self.schema.get_or_add_field(scope.path, field_index, kind);
            match kind {
                FieldKind::Number(format) => {
                    format.render(columns.code_number(&mut self.cells, scope, format, base, 0), output)?
                }
                FieldKind::Uuid(format) => format.render(self.read_uuid(columns)?, output),
                FieldKind::Bytes(format) => output.extend(format.render(self.read_raw(scope.path)?).as_bytes()),
            }
            remaining.start += literal_length + PLACEHOLDER_SIZE;
            field_index += 1;
        }
    }

    fn read_uuid(&mut self, columns: ColumnGroup) -> Option<u128> {
        let index = self.cells.read_usize(columns.get_column(UuidColumn::Index as u32));
        if index == self.uuids.len() {
            self.cells.observe(BlockColumn::UuidCount, index as i64 + 1);
            self.uuids.push(columns.code_new_uuid(&mut self.cells, 0));
        }
        self.uuids.get(index).copied()
    }

    fn read_words(&mut self, path: PathId) -> Option<()> {
        let word_count = self.read_count(path, PathColumn::WordCount);
        let (word_column, character_column) = self.schema.select_word_columns(&mut self.cells, path, word_count);
        for _ in 0..word_count {
            let index = self.cells.read_usize(word_column);
            if index == self.words.get_item_count() {
                self.cells.observe(BlockColumn::WordCount, index as i64 + 1);
                self.read_characters(character_column)?;
            }
            (self.templates.get_pending_length() <= MAX_TEMPLATE_LENGTH).then_some(())?;
            self.templates.bytes.extend_from_slice(&self.words.bytes[self.words.get_range(index)?]);
        }
        self.templates.finish_item()
    }

    fn read_characters(&mut self, column: ColumnId) -> Option<()> {
        while self.words.get_pending_length() <= MAX_TEMPLATE_LENGTH {
            match self.cells.read(column) {
                END_OF_WORD => return self.words.finish_item(),
                symbol => render_character(symbol, &mut self.words.bytes)?,
            }
        }
        None
    }

    fn read_raw(&mut self, path: PathId) -> Option<&'a [u8]> {
        let length = self.read_count(path, PathColumn::RawLength);
        self.raw_stream.split_off(..length)
    }
}
