//! Finds the separator and the header among the first rows of a CSV file.

use std::collections::HashSet;
use std::io::Read;

use csv::{ByteRecord, ReaderBuilder, Terminator};

use super::syntax::detect_terminator;
use super::{Row, SpreadsheetError, compute_start_line};

/// The first occurs in no text. It wins for a file of one column, whose cells may contain unquoted commas.
const SEPARATORS: &[u8] = b"\x1f,;\t|";
pub const HEADER_SEARCH_ROWS: usize = 50;
/// What people type into a column of numbers or dates that has no value.
const PLACEHOLDERS: [&str; 10] = ["n/a", "#n/a", "na", "n.a.", "nan", "nil", "none", "null", "tbd", "unknown"];
/// Common names of columns, which tell a header from a title where no column has numbers or dates.
const COLUMN_NAMES: &str = "address age allergies allergy amount batch bed category city code comment comments country \
    date description diagnosis district drug email firstname fullname gender item language lastname location lot name \
    note notes patient patientname phone price product quantity region role sex status supplier surname type unit \
    village ward adresse nom prénom produit sexe apellido dirección nombre producto sexo";

#[derive(Clone, Copy)]
pub struct Dialect {
    pub separator: u8,
    pub terminator: u8,
}

impl Dialect {
    pub fn create_reader<Input: Read>(self, input: Input) -> csv::Reader<Input> {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(self.separator).terminator(Terminator::Any(self.terminator));
        builder.has_headers(false).flexible(true).from_reader(input)
    }

    /// Returns the first rows of `text` that are not empty.
    fn read_first_rows(self, text: &[u8]) -> Vec<SampleRow> {
        let terminator = [self.terminator];
        let mut reader = self.create_reader(text.chain(&terminator[..]));
        let (mut record, mut rows) = (ByteRecord::new(), Vec::new());
        while rows.len() < HEADER_SEARCH_ROWS && reader.read_byte_record(&mut record).unwrap_or(false) {
            let cells = record.iter().map(|cell| String::from_utf8_lossy(cell).trim().to_owned()).collect();
            let row = SampleRow { line: compute_start_line(&record, reader.position()), cells };
            rows.extend((row.count_filled_cells() > 0).then_some(row));
        }
        rows
    }
}

struct SampleRow {
    line: u64,
    cells: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowKind {
    Title,
    Header,
    Ambiguous,
}

impl SampleRow {
    fn from_row(row: &Row) -> Self {
        Self { line: row.line, cells: row.cells.iter().map(|cell| cell.trim().to_owned()).collect() }
    }

    fn get_filled_cell(&self, index: usize) -> Option<&str> {
        self.cells.get(index).map(String::as_str).filter(|cell| !cell.is_empty())
    }

    fn iter_filled_cells(&self) -> impl Iterator<Item = &str> {
        (0..self.cells.len()).filter_map(|index| self.get_filled_cell(index))
    }

    fn count_filled_cells(&self) -> usize {
        self.iter_filled_cells().count()
    }

    /// Recognizes `Site:,North` and `Site: North,Month: March`, but not the header `Name:,Age:`.
    fn has_labels(&self) -> bool {
        let cells = Vec::from_iter(self.iter_filled_cells());
        let is_pair = |pair: &[&str]| pair[0].ends_with(':') && !pair[1].ends_with(':');
        cells.windows(2).take(2).any(is_pair) || cells.iter().all(|cell| cell.contains(": "))
    }

    /// Returns whether the row has a number or a date. A year may be the name of a column.
    fn has_values(&self) -> bool {
        self.iter_filled_cells()
            .any(|cell| is_value(cell) && !cell.parse().is_ok_and(|year| (1900..2100).contains(&year)))
    }

    /// Returns whether the row has only names, one of them above a column that has only values in `later_rows`.
    fn has_name_above_values(&self, later_rows: &[&Self]) -> bool {
        let names_values = |index: usize| {
            let mut cells = later_rows.iter().filter_map(|row| row.get_filled_cell(index)).peekable();
            self.get_filled_cell(index).is_some_and(is_name) && cells.peek().is_some() && cells.all(is_value)
        };
        !self.has_values() && (0..self.cells.len()).any(names_values)
    }

    fn count_common_names(&self) -> usize {
        self.iter_filled_cells().filter(|cell| is_common_name(cell)).count()
    }

    /// Returns whether nothing shows that this row is the header, and not a title of the same width above `next`.
    fn may_be_title_above(&self, next: &Self, later_rows: &[&Self]) -> bool {
        let recurs_below = |index: usize| {
            let cell = next.get_filled_cell(index);
            cell.is_some() && later_rows.iter().any(|row| row.get_filled_cell(index) == cell && row.cells != next.cells)
        };
        let is_next_data = later_rows.is_empty()
            || next.has_values()
            || next.count_filled_cells() < self.count_filled_cells()
            || next.iter_filled_cells().any(|cell| cell.starts_with('#'))
            || (0..next.cells.len()).any(recurs_below);
        let is_identifier = |cell: &str| cell.starts_with(char::is_lowercase) && !cell.contains(' ');
        let (own_count, next_count) = (self.count_common_names(), next.count_common_names());
        let has_names = own_count > next_count || (next_count == 0 && self.iter_filled_cells().all(is_identifier));
        !(is_next_data || has_names)
    }

    /// Classifies a row that only titles precede.
    fn classify(&self, later_rows: &[Self], key_column_names: &[&str]) -> RowKind {
        let is_tabular = |row: &&Self| row.count_filled_cells() > 1 && !row.has_labels() && row.cells != self.cells;
        let table = Vec::from_iter(later_rows.iter().filter(is_tabular));
        let width = table.iter().map(|row| row.cells.len()).max().unwrap_or(0);
        // The first column may be an index without a name.
        let is_usually_filled =
            |&index: &usize| 2 * table.iter().filter_map(|row| row.get_filled_cell(index)).count() > table.len();
        let usual_columns = Vec::from_iter((1..width).filter(is_usually_filled));
        let is_full = |row: &Self| usual_columns.iter().all(|&index| row.get_filled_cell(index).is_some());
        let rest = &table[table.iter().position(|row| is_full(row)).unwrap_or(0)..];
        let Some((next, rest)) = rest.split_first() else { return RowKind::Header };

        // In a row of equal width, another spelling of the key is data, such as the country code ID.
        let next_has_key = key_column_names.iter().any(|name| next.iter_filled_cells().any(|cell| cell == *name))
            || (!is_full(self) && find_column(&next.cells, key_column_names).is_some());
        if find_column(&self.cells, key_column_names).is_some() && (is_full(self) || !next_has_key) {
            return RowKind::Header;
        }
        let is_next_header = next_has_key || next.has_name_above_values(rest);
        let is_plausible = !self.has_values() && !self.has_labels();
        match (is_full(self), is_plausible) {
            _ if self.count_filled_cells() == 1 && (!is_full(self) || usual_columns.is_empty() || is_next_header) => {
                RowKind::Title
            }
            (true, true) if is_next_header && !next_has_key => RowKind::Ambiguous,
            // The columns of a header may be dates, and the first row may have words in place of numbers.
            (true, false)
                if !next_has_key && !self.has_labels() && self.count_common_names() >= next.count_common_names() =>
            {
                RowKind::Ambiguous
            }
            _ if is_next_header => RowKind::Title,
            (true, true) if self.may_be_title_above(next, rest) => RowKind::Ambiguous,
            (true, true) => RowKind::Header,
            (false, true) if next.has_values() => RowKind::Header,
            _ if self.has_labels() && !next.has_values() => RowKind::Title,
            (false, false) if !next.has_values() => RowKind::Title,
            _ => RowKind::Ambiguous,
        }
    }
}

pub fn is_common_name(cell: &str) -> bool {
    let name = normalize_name(cell);
    COLUMN_NAMES.split(' ').any(|common| common == name)
}

/// Returns whether `row` has only names, one of them above a number or a date of `next_row`.
pub(super) fn has_name_above_value(row: &Row, next_row: &Row) -> bool {
    SampleRow::from_row(row).has_name_above_values(&[&SampleRow::from_row(next_row)])
}

/// Returns whether several, and most, of the filled cells of `row` are distinct common names of columns.
pub(super) fn has_mostly_common_names(row: &Row) -> bool {
    let cells = row.cells.iter().map(str::trim).filter(|cell| !cell.is_empty());
    !cells.clone().any(is_value) && {
        let name_count = HashSet::<&str>::from_iter(cells.clone().filter(|cell| is_common_name(cell))).len();
        name_count > 1 && 2 * name_count > cells.count()
    }
}

/// Returns whether `cell` may be the name of a column.
pub(super) fn is_name(cell: &str) -> bool {
    cell.contains(char::is_alphabetic) && !cell.starts_with('#') && !PLACEHOLDERS.contains(&&*cell.to_lowercase())
}

/// Returns whether `cell` is a number or a date.
pub(super) fn is_value(cell: &str) -> bool {
    cell.contains(|character: char| character.is_ascii_digit()) && !cell.contains(char::is_alphabetic)
}

fn list_dialects(text: &[u8]) -> impl Iterator<Item = Dialect> {
    SEPARATORS.iter().map(|&separator| Dialect { separator, terminator: detect_terminator(text, separator) })
}

/// Returns the first row with one of `key_column_names`, in the dialect that gives it the most columns.
pub fn find_header_by_key(text: &[u8], key_column_names: &[&str]) -> Option<(Dialect, Vec<String>)> {
    let has_key = |row: &SampleRow| find_column(&row.cells, key_column_names).is_some();
    list_dialects(text)
        .filter_map(|dialect| Some((dialect, dialect.read_first_rows(text).into_iter().find(has_key)?.cells)))
        .min_by_key(|(_, header)| std::cmp::Reverse(header.len()))
}

/// Returns the row at `header_line`, or else the first that is no title, in the dialect that forms the best table.
pub fn find_header_by_shape(
    text: &[u8],
    key_column_names: &[&str],
    header_line: Option<u64>,
) -> Result<Option<(Dialect, Vec<String>)>, SpreadsheetError> {
    let find_table = |dialect: Dialect| {
        let mut rows = dialect.read_first_rows(text);
        let classify_row = |index: usize| match header_line {
            Some(line) if rows[index].line < line => RowKind::Title,
            Some(_) => RowKind::Header,
            None => rows[index].classify(&rows[index + 1..], key_column_names),
        };
        let index = (0..rows.len()).find(|&index| classify_row(index) != RowKind::Title)?;
        let (header, data) = (&rows[index], &rows[index + 1..]);
        let (has_key, width) = (find_column(&header.cells, key_column_names).is_some(), header.cells.len());
        // The supposed title may be the header of one column, and this row one with notes beside it.
        let is_only_wide_row = header.count_filled_cells() > 1 && data.iter().all(|row| row.count_filled_cells() == 1);
        let is_doubtful = (index > 0 && is_only_wide_row) || (width > 1 && header.has_values());
        let is_ambiguous =
            classify_row(index) == RowKind::Ambiguous || (is_doubtful && !has_key && header_line.is_none());
        let regular_row_count = rows[index..].iter().filter(|row| row.cells.len() == width && width > 1).count();
        Some(((has_key, regular_row_count, width), dialect, rows.swap_remove(index), is_ambiguous))
    };
    match list_dialects(text).filter_map(find_table).min_by_key(|(score, ..)| std::cmp::Reverse(*score)) {
        Some((_, _, header, true)) => Err(SpreadsheetError::AmbiguousHeader { line: header.line }),
        table => Ok(table.map(|(_, dialect, header, _)| (dialect, header.cells))),
    }
}

pub fn normalize_name(name: &str) -> String {
    name.to_lowercase().replace([' ', '\u{a0}', '-', '_'], "")
}

pub fn find_column(columns: &[String], names: &[&str]) -> Option<usize> {
    names.iter().find_map(|name| {
        let exact_index = columns.iter().position(|column| column == name);
        exact_index.or_else(|| columns.iter().position(|column| normalize_name(column) == normalize_name(name)))
    })
}

/// A column such as `patient_id` or `patientId` refers to records, whose ids are text.
pub fn is_reference_name(name: &str) -> bool {
    name.ends_with("Id") || name.rsplit([' ', '_', '-']).next().is_some_and(|word| word.eq_ignore_ascii_case("id"))
}
