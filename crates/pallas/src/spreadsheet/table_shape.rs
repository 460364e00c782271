//! Notices a row that may be the header of another table, whatever its words are, by the kinds of the cells around it.

use std::collections::HashSet;

use csv::StringRecord;
use itertools::Itertools;

use super::Row;
use super::header::{is_name, is_value};

/// A column with fewer different texts is likely to repeat one.
const MAX_REMEMBERED_TEXT_COUNT: usize = 1000;

#[derive(Clone, Default)]
struct ColumnShape {
    has_values: bool,
    has_names: bool,
    texts: HashSet<String>,
}

/// What the data rows so far have in common.
#[derive(Default)]
pub(super) struct TableShape {
    columns: Vec<ColumnShape>,
    last_cells: StringRecord,
    /// The line after the last row.
    next_line: u64,
    /// Whether the last row followed an empty line, as all do in a file with doubled line ends.
    is_spaced: bool,
}

impl TableShape {
    pub fn add_row(&mut self, row: &Row) {
        self.columns.resize(row.cells.len(), ColumnShape::default());
        for (column, cell) in self.columns.iter_mut().zip(row.cells.iter().map(str::trim)) {
            column.has_values = column.has_values || is_value(cell);
            column.has_names = column.has_names || is_name(cell);
            if column.texts.len() < MAX_REMEMBERED_TEXT_COUNT && is_name(cell) && !column.texts.contains(cell) {
                column.texts.insert(cell.to_owned());
            }
        }
        self.is_spaced = self.next_line == 0 || row.line > self.next_line;
        self.last_cells.clone_from(&row.cells);
        self.next_line = row.line + 1 + row.cells.as_slice().matches('\n').count() as u64;
    }

    /// Returns whether `row` consists of new names, at which a column changes between text and numbers or dates, or
    /// after an empty line, of a new name and consecutive years or of words that resemble `header`.
    pub fn is_interrupted_by(&self, header: &[String], row: &Row, next_row: &Row) -> bool {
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
            || follows_empty_line && self.may_start_table_of_texts(header, row, next_row)
            || self.columns.iter().enumerate().take(name_count).any(changes_kind))
            && !cells().zip(&self.last_cells).take(name_count).any(|(cell, above)| is_same_code(cell, above.trim()))
    }

    /// Returns whether nothing shows that `row`, which has only names, and `next_row` continue the table.
    fn may_start_table_of_texts(&self, header: &[String], row: &Row, next_row: &Row) -> bool {
        let repeats_text =
            |row: &Row| self.columns.iter().zip(&row.cells).any(|(column, cell)| column.texts.contains(cell.trim()));
        let get_style = |cell: &str| (cell.trim().starts_with(char::is_uppercase), cell.contains(char::is_numeric));
        let has_style_of_data = header
            .iter()
            .zip(&self.last_cells)
            .zip(&row.cells)
            .any(|((name, above), cell)| get_style(cell) == get_style(above) && get_style(cell) != get_style(name));
        let has_doubled_line_ends = self.is_spaced && next_row.line > row.line + 1;
        !self.columns.is_empty()
            && !has_doubled_line_ends
            && !has_style_of_data
            && !repeats_text(row)
            && !repeats_text(next_row)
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
