//! Finds the one type that fits every cell of a column.

use anyhow::{Result, bail};

use super::CsvOptions;
use super::cell_type::{CellType, DateOrder, DecimalSeparator};
use super::serial_dates::SerialDateEvidence;
use crate::spreadsheet::is_reference_name;

pub struct TypeInference {
    name: String,
    /// The types that fit all cells so far.
    candidates: Vec<CellType>,
    /// The line and the text of the first cell that two candidates read differently.
    ambiguous_cell: Option<(u64, String)>,
    has_value: bool,
    has_comma: bool,
    /// Whether a cell, such as `2,5` or `31.01.2026`, is from a locale that groups thousands with a point.
    pub suggests_decimal_comma: bool,
    /// `None` once a cell or an option has ruled out serial dates.
    pub serial_dates: Option<SerialDateEvidence>,
}

impl TypeInference {
    pub fn new(name: String, is_text: bool, options: &CsvOptions) -> Self {
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        let numbers = separators.map(|separator| CellType::Number(options.decimal_separator.unwrap_or(separator)));
        let dates = [DateOrder::Dmy, DateOrder::Mdy].map(|order| CellType::Date(options.date_order.unwrap_or(order)));
        let mut candidates = [&numbers[..], &dates, &[CellType::Boolean]].concat();
        candidates.dedup();
        if is_text || is_reference_name(&name) {
            candidates.clear();
        }
        Self {
            name,
            serial_dates: (!candidates.is_empty()).then(SerialDateEvidence::default),
            candidates,
            ambiguous_cell: None,
            has_value: false,
            has_comma: false,
            suggests_decimal_comma: false,
        }
    }

    pub fn add_cell(&mut self, line: u64, cell: &str) {
        self.suggests_decimal_comma = self.suggests_decimal_comma || suggests_decimal_comma(cell);
        if cell.trim().is_empty() {
            return;
        }
        self.serial_dates = self.serial_dates.take().and_then(|evidence| evidence.with_cell(line, cell));
        self.has_value = true;
        self.has_comma |= cell.contains(',');
        let mut previous_value = None;
        self.candidates.retain(|candidate| {
            let Some(value) = candidate.convert_cell(cell) else { return false };
            if previous_value.as_ref().is_some_and(|previous| *previous != value) {
                self.ambiguous_cell.get_or_insert_with(|| (line, cell.to_owned()));
            }
            previous_value = Some(value);
            true
        });
    }

    /// Returns the column's name and type. Unless the file `may_have_decimal_commas`, `1.500` is a fraction.
    pub fn choose_type(mut self, may_have_decimal_commas: bool) -> Result<(String, CellType)> {
        self.serial_dates.map_or(Ok(()), |evidence| evidence.check_column(&self.name))?;
        if !self.has_comma && !may_have_decimal_commas && self.candidates.len() > 1 {
            self.candidates.retain(|candidate| *candidate != CellType::Number(DecimalSeparator::Comma));
        }
        if let ([candidate, _, ..], Some((line, cell))) = (&self.candidates[..], self.ambiguous_cell) {
            let option = match candidate {
                CellType::Date(_) => "--date-order dmy or mdy",
                _ => "--decimal-separator point or comma",
            };
            bail!("line {line}: {cell:?} in column {0:?} is ambiguous; pass {option}, or --text {0:?}", self.name);
        }
        Ok((self.name, self.candidates.first().copied().filter(|_| self.has_value).unwrap_or(CellType::Text)))
    }
}

fn suggests_decimal_comma(cell: &str) -> bool {
    let value = cell.trim_matches(|character: char| !character.is_ascii_digit());
    let has_type = |cell_type: CellType| cell_type.convert_cell(value).is_some();
    (value.contains(',') || value.matches('.').nth(1).is_some())
        && !value.contains(char::is_alphabetic)
        && !has_type(CellType::Number(DecimalSeparator::Point))
        && (has_type(CellType::Number(DecimalSeparator::Comma)) || has_type(CellType::Date(DateOrder::Dmy)))
}
