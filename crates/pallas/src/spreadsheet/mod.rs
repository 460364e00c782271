//! Reads CSV as spreadsheets save it and people type it.
//!
//! The reader accepts any common separator and line ending, UTF-8 or UTF-16 with a byte-order mark, title rows above
//! the header, an HXL tag row below it, repeated headers and empty rows. It streams, and never changes a cell's text.

mod header;
mod hxl;
mod syntax;
mod table_shape;

use std::collections::{HashSet, VecDeque};
use std::io::{self, BufReader, Cursor, Read};

use csv::{ByteRecord, StringRecord};
use encoding_rs_io::DecodeReaderBytesBuilder;

use self::header::{
    Dialect, HEADER_SEARCH_ROWS, find_header_by_key, find_header_by_shape, has_mostly_common_names,
    has_name_above_value,
};
pub use self::header::{find_column, is_common_name, is_reference_name, normalize_name};
use self::hxl::is_tag_row;
use self::syntax::SyntaxFilter;
use self::table_shape::TableShape;

const HEADER_SEARCH_BYTES: u64 = 1 << 20;
/// Follows the last byte of the input, so it ends the last cell unless a line break does.
const LAST_CELL_MARKER: &str = "\0end of text";
/// A row that is appended to the input. If it ends up inside a cell, that cell's quotation mark was never closed.
const END_MARKER: &str = "\0end of input";

#[derive(Debug, thiserror::Error)]
pub enum SpreadsheetError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file is empty")]
    Empty,
    #[error("none of the first {HEADER_SEARCH_ROWS} rows is a header with the column {0:?}; add or rename the column")]
    MissingColumn(String),
    #[error("line {line}: the header has two columns named {name:?}; rename one")]
    DuplicateColumn { line: u64, name: String },
    #[error("line {line} is not UTF-8 text; save the file as \"CSV UTF-8\"")]
    NotUtf8 { line: u64 },
    #[error("line {line}: a quotation mark is never closed")]
    UnclosedQuote { line: u64 },
    #[error(
        "line {line} has more cells than the header; put quotation marks around a cell that contains the separator"
    )]
    ExtraCell { line: u64 },
    #[error(
        "line {line} has fewer cells than the header and no line break, so the file looks truncated; copy it again, or \
         add the line break"
    )]
    TruncatedRow { line: u64 },
    #[error("line {line} could be the header, a title or data; name the header's line with --header-line NUMBER")]
    AmbiguousHeader { line: u64 },
    #[error("line {line} has a carriage return that may end a row; save the file with one kind of line end")]
    MixedLineEnds { line: u64 },
    #[error("line {line} could be data or the title of another table; delete it, or the header below it")]
    AmbiguousTitle { line: u64 },
    #[error("line {line} looks like a header with other columns; save each table as a file of its own")]
    DifferentHeader { line: u64 },
    #[error(
        "line {line} could be the header of another table; save each table as a file of its own, or pass --header-line \
         {header_line} if it is data"
    )]
    PossibleHeader { line: u64, header_line: u64 },
}

/// A data row, with one cell for each column.
#[derive(Debug)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    pub cells: StringRecord,
    /// Whether the row ends without a line break.
    is_unterminated: bool,
}

/// An iterator over the data rows of a CSV file.
pub struct SpreadsheetReader<'a> {
    reader: csv::Reader<Box<dyn Read + Send + 'a>>,
    separator: u8,
    columns: Vec<String>,
    normalized_names: HashSet<String>,
    header_line: u64,
    /// The column whose name the header of another table is likely to share, and its cell in the last data row.
    id_index: Option<usize>,
    previous_id: Option<String>,
    shape: TableShape,
    /// Whether the columns show that a program has written the file as one table.
    pub is_single_table: bool,
    /// Whether the user has named the line of the header.
    has_stated_header: bool,
    /// The rows above the header, which a concatenated file repeats.
    titles: Vec<StringRecord>,
    lookahead: VecDeque<Result<Row, SpreadsheetError>>,
    /// The line of the last data row, if it has the shape of a title.
    possible_title_line: Option<u64>,
    /// Whether the last row was a header.
    is_first_row: bool,
    /// Whether the last row ended with a carriage return, and whether the header did.
    has_carriage_return: bool,
    header_has_carriage_return: bool,
}

impl<'a> SpreadsheetReader<'a> {
    /// Reads `input` up to its header, which is recognized by containing one of `key_column_names`.
    pub fn new(input: impl Read + Send + 'a, key_column_names: &[&str]) -> Result<Self, SpreadsheetError> {
        Self::open(input, key_column_names[0], |text| Ok(find_header_by_key(text, key_column_names)))
    }

    /// As [`Self::new`], but the header is at `header_line` or recognized by the shape of the table, so it needs no key column.
    pub fn with_optional_key(
        input: impl Read + Send + 'a,
        key_column_names: &[&str],
        header_line: Option<u64>,
    ) -> Result<Self, SpreadsheetError> {
        let key_column_name = key_column_names.first().unwrap_or(&"");
        let reader =
            Self::open(input, key_column_name, |text| find_header_by_shape(text, key_column_names, header_line))?;
        Ok(Self { has_stated_header: header_line.is_some(), ..reader })
    }

    fn open(
        input: impl Read + Send + 'a,
        key_column_name: &str,
        find_header: impl FnOnce(&[u8]) -> Result<Option<(Dialect, Vec<String>)>, SpreadsheetError>,
    ) -> Result<Self, SpreadsheetError> {
        let mut text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut prefix = Vec::new();
        text.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
        if prefix.trim_ascii().is_empty() {
            return Err(SpreadsheetError::Empty);
        }
        let report_missing_column = || SpreadsheetError::MissingColumn(key_column_name.to_owned());
        let (dialect, header) = find_header(&prefix)?.ok_or_else(report_missing_column)?;

        let suffix = format!("{LAST_CELL_MARKER}\n{END_MARKER}\n");
        let text =
            SyntaxFilter::new(BufReader::new(Cursor::new(prefix).chain(text)), dialect.separator, dialect.terminator);
        let text: Box<dyn Read + Send> = Box::new(text.chain(Cursor::new(suffix)));
        let mut reader = Self {
            reader: Dialect { terminator: b'\n', ..dialect }.create_reader(text),
            separator: dialect.separator,
            normalized_names: header.iter().map(|name| normalize_name(name)).collect(),
            header_line: 0,
            id_index: is_reference_name(&header[0]).then_some(0).or_else(|| find_column(&header, &["id"])),
            previous_id: None,
            shape: TableShape::default(),
            is_single_table: false,
            has_stated_header: false,
            columns: header,
            titles: Vec::new(),
            lookahead: VecDeque::new(),
            possible_title_line: None,
            is_first_row: true,
            has_carriage_return: false,
            header_has_carriage_return: true,
        };
        loop {
            let row = reader.read_any_row()?.ok_or_else(report_missing_column)?;
            if reader.is_header(&row) {
                reader.check_unique_columns(row.line)?;
                reader.header_line = row.line;
                reader.header_has_carriage_return = reader.has_carriage_return;
                return Ok(reader);
            }
            reader.titles.extend((!row.cells.iter().all(is_blank)).then_some(row.cells));
        }
    }

    /// The names in the header, without surrounding white space. A name may be empty.
    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    pub fn has_crlf_header(&self) -> bool {
        self.header_has_carriage_return
    }

    pub fn separator(&self) -> u8 {
        self.separator
    }

    /// Returns the index of the first of `names` that is a column, ignoring case, spaces, hyphens and underscores.
    pub fn find_column(&self, names: &[&str]) -> Option<usize> {
        find_column(self.columns(), names)
    }

    fn check_unique_columns(&self, line: u64) -> Result<(), SpreadsheetError> {
        let mut names = HashSet::new();
        match self.columns.iter().find(|name| !name.is_empty() && !names.insert(*name)) {
            Some(name) => Err(SpreadsheetError::DuplicateColumn { line, name: name.clone() }),
            None => Ok(()),
        }
    }

    fn is_header(&self, row: &Row) -> bool {
        row.cells.iter().map(str::trim).eq(&self.columns)
    }

    /// Returns the column that each filled cell of `row` names, if the row resembles a header.
    ///
    /// A cell that equals its column's name proves little, because forms save a checked box that way.
    fn match_header(&self, row: &Row) -> Option<Vec<(usize, Option<usize>)>> {
        let filled_cells = || row.cells.iter().map(str::trim).enumerate().filter(|(_, cell)| !cell.is_empty());
        filled_cells().find(|(_, cell)| self.normalized_names.contains(&normalize_name(cell)))?;
        let matches = Vec::from_iter(filled_cells().map(|(index, cell)| (index, self.find_column(&[cell]))));
        let named_columns = HashSet::<usize>::from_iter(matches.iter().filter_map(|(_, column)| *column));
        let first_column = self.columns.iter().position(|name| !name.is_empty())?;
        let is_aligned = |&(index, column): &(usize, Option<usize>)| column == Some(index);
        let has_most_names = named_columns.contains(&first_column) && 2 * named_columns.len() > matches.len();
        let has_only_moved_names = named_columns.len() == matches.len() && !matches.iter().all(is_aligned);
        let is_id_column = |index: usize| {
            normalize_name(&self.columns[index]) == "id"
                || index == first_column && is_reference_name(&self.columns[index])
        };
        let has_id_name = matches.iter().any(|cell| is_aligned(cell) && is_id_column(cell.0));
        let may_be_checked_boxes = matches.iter().all(is_aligned) && !has_id_name && !self.has_all_names(&matches);
        (named_columns.len() > 1 && !may_be_checked_boxes && (has_most_names || has_only_moved_names || has_id_name))
            .then_some(matches)
    }

    fn has_all_names(&self, matches: &[(usize, Option<usize>)]) -> bool {
        let named_indexes = (0..self.columns.len()).filter(|&index| !self.columns[index].is_empty());
        named_indexes.map(|index| (index, Some(index))).eq(matches.iter().copied())
    }

    fn read_any_row(&mut self) -> Result<Option<Row>, SpreadsheetError> {
        let mut record = ByteRecord::new();
        if !self.reader.read_byte_record(&mut record).map_err(io::Error::from)? || record == [END_MARKER][..] {
            return Ok(None);
        }
        let line = compute_start_line(&record, self.reader.position());
        if record.as_slice().trim_ascii_end().ends_with(END_MARKER.as_bytes()) {
            return Err(SpreadsheetError::UnclosedQuote {
                line: self.reader.position().line() + 1 - count_lines(&record),
            });
        }
        let is_unterminated = strip_suffix(&mut record, LAST_CELL_MARKER.as_bytes());
        // In a file with plain line feeds, a carriage return at the end of a quoted cell is data.
        self.has_carriage_return = self.header_has_carriage_return && strip_suffix(&mut record, b"\r");
        let cells = StringRecord::from_byte_record(record).map_err(|_| SpreadsheetError::NotUtf8 { line })?;
        Ok(Some(Row { line, cells, is_unterminated }))
    }

    /// Returns whether a repeated header follows within as many rows as the first one has titles.
    fn is_header_ahead(&mut self) -> bool {
        self.fill_lookahead(self.titles.len());
        self.lookahead.iter().flatten().any(|row| self.is_header(row))
    }

    fn fill_lookahead(&mut self, row_count: usize) {
        while self.lookahead.len() < row_count
            && let Some(row) = self.read_any_row().transpose()
        {
            if !row.as_ref().is_ok_and(|row| row.cells.iter().all(is_blank)) {
                self.lookahead.push_back(row);
            }
        }
    }

    /// Returns whether `row`, which shares at most the name of the id with the header, may be that of another table.
    fn may_be_header(&mut self, row: &Row) -> bool {
        let get_id = |index| row.cells.get(index).unwrap_or_default().trim();
        let has_id_name = |&index: &usize| normalize_name(get_id(index)) == normalize_name(&self.columns[index]);
        let Some(index) = self.id_index.filter(has_id_name) else {
            return has_mostly_common_names(row) && self.is_above_value(row) || self.interrupts_table(row);
        };
        // `ID` is also the code of a country. A table has at least one row before the next one starts.
        let is_like_ids = self
            .previous_id
            .as_ref()
            .is_none_or(|previous| is_similar_code(get_id(index), previous, &self.columns[index]));
        let is_capitalized = |cell: &str| cell.trim().starts_with(char::is_uppercase);
        let is_like_header = normalize_name(get_id(index)) != "id"
            || get_id(index) == self.columns[index]
                && self.columns.iter().zip(&row.cells).all(|(name, cell)| is_capitalized(name) == is_capitalized(cell));
        !is_like_ids || is_like_header || row.cells.iter().any(is_common_name) || self.is_above_value(row)
    }

    fn interrupts_table(&mut self, row: &Row) -> bool {
        self.fill_lookahead(1);
        matches!(self.lookahead.front(), Some(Ok(next_row)) if self.shape.is_interrupted_by(&self.columns, row, next_row))
    }

    fn is_above_value(&mut self, row: &Row) -> bool {
        self.fill_lookahead(1);
        matches!(self.lookahead.front(), Some(Ok(next_row)) if has_name_above_value(row, next_row))
    }

    fn read_data_row(&mut self) -> Result<Option<Row>, SpreadsheetError> {
        while let Some(mut row) = self.lookahead.pop_front().or_else(|| self.read_any_row().transpose()).transpose()? {
            if row.cells.iter().all(is_blank) {
                continue;
            }
            let previous_title_line = self.possible_title_line.take();
            let header_matches = self.match_header(&row);
            if header_matches.as_ref().is_some_and(|matches| !self.has_all_names(matches)) {
                return Err(SpreadsheetError::DifferentHeader { line: row.line });
            }
            if header_matches.is_some() || self.is_header(&row) {
                self.is_first_row = true;
                previous_title_line.map_or(Ok(()), |line| Err(SpreadsheetError::AmbiguousTitle { line }))?;
                continue;
            }
            if self.titles.contains(&row.cells) && self.is_header_ahead() {
                continue;
            }
            if std::mem::take(&mut self.is_first_row) && is_tag_row(&self.columns, &row.cells) {
                continue;
            }
            if !self.has_stated_header && !self.is_single_table && self.may_be_header(&row) {
                return Err(SpreadsheetError::PossibleHeader { line: row.line, header_line: self.header_line });
            }
            self.previous_id = self.id_index.map(|index| row.cells.get(index).unwrap_or_default().trim().to_owned());
            let has_same_shape = |title: &StringRecord| title.iter().map(is_blank).eq(row.cells.iter().map(is_blank));
            let has_one_cell = self.columns.len() > 1 && row.cells.iter().skip(1).all(is_blank);
            self.possible_title_line =
                (has_one_cell || self.titles.last().is_some_and(has_same_shape)).then_some(row.line);
            if !row.cells.iter().skip(self.columns.len()).all(is_blank) {
                return Err(SpreadsheetError::ExtraCell { line: row.line });
            }
            if row.is_unterminated && !self.columns.iter().skip(row.cells.len()).all(String::is_empty) {
                return Err(SpreadsheetError::TruncatedRow { line: row.line });
            }
            row.cells.truncate(self.columns.len());
            row.cells.extend(std::iter::repeat_n("", self.columns.len() - row.cells.len()));
            self.shape.add_row(&row);
            return Ok(Some(row));
        }
        Ok(None)
    }
}

impl Iterator for SpreadsheetReader<'_> {
    type Item = Result<Row, SpreadsheetError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_data_row().transpose()
    }
}

/// The record's own position is that of the empty lines before it, so this counts back from its `end`.
fn compute_start_line(record: &ByteRecord, end: &csv::Position) -> u64 {
    end.line().saturating_sub(count_lines(record)).max(end.record())
}

fn count_lines(record: &ByteRecord) -> u64 {
    record.as_slice().split(|&byte| byte == b'\n').count() as u64
}

/// Removes `suffix` from the last cell of `record`, and returns whether it was there.
fn strip_suffix(record: &mut ByteRecord, suffix: &[u8]) -> bool {
    let last_cell = record.iter().next_back().and_then(|cell| cell.strip_suffix(suffix)).map(Vec::from);
    let Some(last_cell) = last_cell else { return false };
    record.truncate(record.len() - 1);
    record.push_field(&last_cell);
    true
}

/// Returns whether `id` has the length and letter case of `previous_id`, or both are in capitals and `column_name` is not.
fn is_similar_code(id: &str, previous_id: &str, column_name: &str) -> bool {
    let get_case = |character: char| (character.is_uppercase(), character.is_lowercase());
    id.chars().map(get_case).eq(previous_id.chars().map(get_case))
        || [id, previous_id, column_name].map(|text| text.chars().all(char::is_uppercase)) == [true, true, false]
}

fn is_blank(cell: &str) -> bool {
    cell.trim().is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_names(input: &[u8]) -> Result<Vec<String>, SpreadsheetError> {
        let reader = SpreadsheetReader::new(input, &["name"])?;
        let index = reader.find_column(&["name"]).unwrap();
        reader.map(|row| Ok(row?.cells[index].to_owned())).collect()
    }

    #[test]
    fn saved_forms_give_the_same_cells() {
        let files = [
            "id,name\n1,007\n2,\"Ñu, B\"\n",
            "\u{feff}id,name\r\n1,007\r\n2,\"Ñu, B\"",
            "id,name\r1,007\r2,\"Ñu, B\"\r",
            "sep=;\nDevices, north;;\n\nID; NAME ;\n1;007;\n;;\nID;NAME;\n2;Ñu, B\n",
            "name\tid\n#item+name\t\n007\nÑu, B\t2\t\t\n",
            "Name\n007\nÑu, B\n",
        ];
        for file in files {
            assert_eq!(read_names(file.as_bytes()).unwrap(), ["007", "Ñu, B"], "{file:?}");
        }
        let utf16: Vec<_> = files[1].encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_names(&utf16).unwrap(), ["007", "Ñu, B"]);
    }

    #[test]
    fn errors_name_the_cause_and_the_line() {
        let cases: [(&[u8], &str); 6] = [
            (b"id,label\n", "with the column \"name\""),
            (b"title\nname,name\n", "line 2: the header has two columns"),
            (b"id,name\r\n\r\n1,\xd1u\r\n", "line 3 is not UTF-8"),
            (b"id,name\n1,\"a\nb\"\n\n\n2,c,d", "line 6 has more cells"),
            (b"id,name\n1,\"a\n2,b\n", "line 2: a quotation mark"),
            (b"id,name\n\n\n1,\"a", "line 4: a quotation mark"),
        ];
        for (file, expected) in cases {
            let message = read_names(file).unwrap_err().to_string();
            assert!(message.contains(expected), "expected {expected:?} in {message:?}");
        }
    }
}
