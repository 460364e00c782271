//! Finds the one type that fits every cell of a column.

use anyhow::{Result, bail};

use super::CsvOptions;
use super::cell_type::{CellType, DateOrder, DecimalSeparator};

pub struct TypeInference {
    name: String,
    /// The types that fit all cells so far.
    candidates: Vec<CellType>,
    /// The line and the text of the first cell that two candidates read differently.
    ambiguous_cell: Option<(u64, String)>,
    has_value: bool,
    has_comma: bool,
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
        Self { name, candidates, ambiguous_cell: None, has_value: false, has_comma: false }
    }

    pub fn add_cell(&mut self, line: u64, cell: &str) {
        if self.candidates.is_empty() || cell.trim().is_empty() {
            return;
        }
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

    /// Returns the column's name and type. `cell_separator` is that of the file.
    pub fn choose_type(mut self, cell_separator: u8) -> Result<(String, CellType)> {
        // A spreadsheet that groups thousands with a point separates its cells with semicolons.
        if !self.has_comma && cell_separator != b';' && self.candidates.len() > 1 {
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

/// A column such as `patient_id` or `patientId` refers to records, whose ids are text.
fn is_reference_name(name: &str) -> bool {
    name.ends_with("Id") || name.rsplit([' ', '_', '-']).next().is_some_and(|word| word.eq_ignore_ascii_case("id"))
}
