//! Notices a row that may be the header of another table, whatever its words are, by the kinds of the cells around it.

use csv::StringRecord;
use itertools::Itertools;

use super::Row;
use super::header::{is_name, is_value};

#[derive(Clone, Copy, Default)]
struct ColumnShape {
    has_values: bool,
    has_names: bool,
}

/// What the data rows so far have in common.
#[derive(Default)]
pub(super) struct TableShape {
    columns: Vec<ColumnShape>,
    last_cells: StringRecord,
    /// The line after the last row.
    next_line: u64,
}

impl TableShape {
    pub fn add_row(&mut self, row: &Row) {
        self.columns.resize(row.cells.len(), ColumnShape::default());
        for (column, cell) in self.columns.iter_mut().zip(row.cells.iter().map(str::trim)) {
            column.has_values = column.has_values || is_value(cell);
            column.has_names = column.has_names || is_name(cell);
        }
        self.last_cells.clone_from(&row.cells);
        self.next_line = row.line + 1 + row.cells.as_slice().matches('\n').count() as u64;
    }

    /// Returns whether `row` consists of new names, at which a column changes between text and numbers or dates, or
    /// of a new name and consecutive years after an empty line.
    pub fn is_interrupted_by(&self, row: &Row, next_row: &Row) -> bool {
        let cells = || row.cells.iter().map(str::trim);
        let name_count = cells().take_while(|cell| is_name(cell)).count();
        let follows_empty_line = row.line > self.next_line;
        let other_cells = Vec::from_iter(cells().skip(name_count).filter(|cell| !cell.is_empty()));
        let has_year_columns = name_count > 0 && follows_empty_line && are_consecutive_years(&other_cells);
        if !has_year_columns && (name_count < 2 || !other_cells.is_empty()) {
            return false;
        }
        let changes_kind = |(index, column): (usize, &ColumnShape)| match (column.has_values, column.has_names) {
            (true, false) => true,
            (false, true) => follows_empty_line && next_row.cells.get(index).is_some_and(is_value),
            _ => false,
        };
        (has_year_columns && !self.columns.is_empty()
            || self.columns.iter().enumerate().take(name_count).any(changes_kind))
            && !cells().zip(&self.last_cells).take(name_count).any(|(cell, above)| is_same_code(cell, above.trim()))
    }
}

fn are_consecutive_years(cells: &[&str]) -> bool {
    let Some(first_year @ 1900..2200) = cells.first().and_then(|cell| cell.parse::<u32>().ok()) else { return false };
    cells.len() >= 2 && cells.iter().zip(first_year..).all(|(cell, year)| cell.parse() == Ok(year))
}

/// Returns whether two cells differ only in their numbers, as `P-9` and `P-10` do.
fn is_same_code(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|cell| {
        let characters = cell.chars().map(|character| if character.is_numeric() { '0' } else { character });
        characters.dedup_by(|&previous, &next| previous == '0' && next == '0')
    });
    left.eq(right)
}
