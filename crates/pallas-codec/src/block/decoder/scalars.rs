//! Reads the cells of scalars: a template, its words if it is new, and its fields.

use super::Decoder;
use crate::block::columns::CellCoder;
use crate::block::dictionary::get_shared_or_local;
use crate::block::schema::{
    BaseText, BlockColumn, ColumnGroup, IdentifierColumn, PathColumn, PathId, ScalarKind, Scope,
};
use crate::block::text::append_range;
use crate::block::text::field::{FieldKind, PLACEHOLDER_SIZE, find_placeholder};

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
        let shared_templates = &self.dictionary.sections.templates;
        if index == shared_templates.len() + self.templates.get_item_count() {
            self.cells.observe(BlockColumn::TemplateCount, index as i64 + 1);
            self.read_words(scope.path)?;
        }
        let shared = shared_templates.get(index);
        let mut remaining = match shared {
            Some(template) => 0..template.len(),
            // A space precedes each of the section's templates.
            None => self.templates.get_range(index - shared_templates.len()).map(|range| range.start + 1..range.end)?,
        };
        let mut field_index = 0;
        loop {
            let source = shared.unwrap_or(&self.templates.bytes);
            let template = &source[remaining.clone()];
            let literal_length = find_placeholder(template).unwrap_or(template.len());
            append_range(output, source, remaining.start..remaining.start + literal_length);
            if literal_length == template.len() {
                return Some(());
            }
            let kind = FieldKind::from_placeholder(*template[literal_length..].first_chunk()?)?;
            let base = base.take().and_then(|base| base.get(literal_length..));
            let columns = self.schema.get_or_add_field(scope.path, field_index, kind);
            let field_start = output.len();
            match kind {
                FieldKind::Number(format) => {
                    format.render(columns.code_number(&mut self.cells, scope, format, base, 0), output)?
                }
                FieldKind::Identifier(format) => format.render(self.read_identifier(columns)?, output)?,
                FieldKind::Bytes(format) => output.extend(format.render(self.read_raw(scope.path)?).as_bytes()),
            }
            (output.len() > field_start).then_some(())?;
            remaining.start += literal_length + PLACEHOLDER_SIZE;
            field_index += 1;
        }
    }

    fn read_identifier(&mut self, columns: ColumnGroup) -> Option<u128> {
        let index = self.cells.read_usize(columns.get_column(IdentifierColumn::Index as u32));
        let (shared_identifiers, table) = (&self.dictionary.sections.identifiers, &self.dictionary.identifiers);
        if index == shared_identifiers.len() + self.identifiers.len() {
            self.cells.observe(BlockColumn::IdentifierCount, index as i64 + 1);
            self.identifiers.push(columns.code_new_identifier(
                &mut self.cells,
                table,
                self.identifier_context,
                None,
            )?);
        }
        get_shared_or_local(shared_identifiers, &self.identifiers, index).copied()
    }

    fn read_raw(&mut self, path: PathId) -> Option<&'a [u8]> {
        let length = self.read_count(path, PathColumn::RawLength);
        self.raw_stream.split_off(..length)
    }
}
