//! Reads CSV as spreadsheets save it and people type it.
//!
//! The reader accepts any common separator and line ending, UTF-8 or UTF-16 with a byte-order mark, title rows above
//! the header, an HXL tag row below it, repeated headers and empty rows. It streams, and never changes a cell's text.

use std::collections::HashSet;
use std::io::{self, Cursor, Read};

use csv::{ByteRecord, ReaderBuilder, StringRecord, Terminator};
use encoding_rs_io::DecodeReaderBytesBuilder;

/// The first occurs in no text. It wins for a file of one column, whose cells may contain unquoted commas.
const SEPARATORS: &[u8] = b"\x1f,;\t|";
const HEADER_SEARCH_BYTES: u64 = 1 << 20;
const HEADER_SEARCH_ROWS: usize = 50;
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
}

/// A data row, with one cell for each column.
#[derive(Debug)]
pub struct Row {
    /// The line on which the row starts, from 1.
    pub line: u64,
    pub cells: StringRecord,
}

/// An iterator over the data rows of a CSV file.
pub struct SpreadsheetReader<'a> {
    reader: csv::Reader<Box<dyn Read + Send + 'a>>,
    separator: u8,
    columns: Vec<String>,
    is_first_row: bool,
}

impl<'a> SpreadsheetReader<'a> {
    /// Reads `input` up to its header, which is recognized by containing one of `key_column_names`.
    pub fn new(input: impl Read + Send + 'a, key_column_names: &[&str]) -> Result<Self, SpreadsheetError> {
        Self::open(input, key_column_names[0], |text| find_header(text, key_column_names))
    }

    /// As [`Self::new`], but the header is recognized by the shape of the table, so it need not contain a key column.
    pub fn with_optional_key(
        input: impl Read + Send + 'a,
        key_column_names: &[&str],
    ) -> Result<Self, SpreadsheetError> {
        Self::open(input, key_column_names[0], |text| {
            let headers =
                list_dialects(text).filter_map(|dialect| Some((dialect, dialect.find_table(text, key_column_names)?)));
            let (dialect, (_, header)) = headers.min_by_key(|(_, (score, _))| std::cmp::Reverse(*score))?;
            Some((dialect, header))
        })
    }

    fn open(
        input: impl Read + Send + 'a,
        key_column_name: &str,
        find_header: impl FnOnce(&[u8]) -> Option<(Dialect, Vec<String>)>,
    ) -> Result<Self, SpreadsheetError> {
        let mut text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut prefix = Vec::new();
        text.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
        if prefix.trim_ascii().is_empty() {
            return Err(SpreadsheetError::Empty);
        }
        let report_missing_column = || SpreadsheetError::MissingColumn(key_column_name.to_owned());
        let (dialect, header) = find_header(&prefix).ok_or_else(report_missing_column)?;

        let suffix = format!("{0}{END_MARKER}{0}", dialect.terminator as char);
        let text: Box<dyn Read + Send> = Box::new(Cursor::new(prefix).chain(text).chain(Cursor::new(suffix)));
        let mut reader = Self {
            reader: dialect.create_reader(text),
            separator: dialect.separator,
            columns: header,
            is_first_row: true,
        };
        loop {
            let row = reader.read_any_row()?.ok_or_else(report_missing_column)?;
            if reader.is_header(&row) {
                reader.check_unique_columns(row.line)?;
                return Ok(reader);
            }
        }
    }

    /// The names in the header, without surrounding white space. A name may be empty.
    pub fn columns(&self) -> &[String] {
        &self.columns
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

    fn read_any_row(&mut self) -> Result<Option<Row>, SpreadsheetError> {
        let mut record = ByteRecord::new();
        if !self.reader.read_byte_record(&mut record).map_err(io::Error::from)? || record == [END_MARKER][..] {
            return Ok(None);
        }
        // The record's own position is that of the empty lines before it, so count back from its end.
        let end = self.reader.position();
        let line_count = record.as_slice().split(|&byte| byte == b'\n').count() as u64;
        let line = end.line().saturating_sub(line_count).max(end.record());
        if record.as_slice().trim_ascii_end().ends_with(END_MARKER.as_bytes()) {
            return Err(SpreadsheetError::UnclosedQuote { line: end.line() + 1 - line_count });
        }
        if let Some(last_cell) = record.iter().next_back().and_then(|cell| cell.strip_suffix(b"\r")).map(Vec::from) {
            record.truncate(record.len() - 1);
            record.push_field(&last_cell);
        }
        let cells = StringRecord::from_byte_record(record).map_err(|_| SpreadsheetError::NotUtf8 { line })?;
        Ok(Some(Row { line, cells }))
    }

    fn read_data_row(&mut self) -> Result<Option<Row>, SpreadsheetError> {
        while let Some(mut row) = self.read_any_row()? {
            if row.cells.iter().all(is_blank) || self.is_header(&row) {
                continue;
            }
            if std::mem::take(&mut self.is_first_row) && row.cells.iter().all(|cell| is_blank(cell) || is_hxl_tag(cell))
            {
                continue;
            }
            if !row.cells.iter().skip(self.columns.len()).all(is_blank) {
                return Err(SpreadsheetError::ExtraCell { line: row.line });
            }
            row.cells.truncate(self.columns.len());
            row.cells.extend(std::iter::repeat_n("", self.columns.len() - row.cells.len()));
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

#[derive(Clone, Copy)]
struct Dialect {
    separator: u8,
    terminator: u8,
}

impl Dialect {
    fn create_reader<Input: Read>(self, input: Input) -> csv::Reader<Input> {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(self.separator).terminator(Terminator::Any(self.terminator));
        builder.has_headers(false).flexible(true).from_reader(input)
    }

    /// Returns the first rows of `text` that are not empty.
    fn read_first_rows(self, text: &[u8]) -> impl Iterator<Item = Vec<String>> {
        let records = self.create_reader(text).into_byte_records().flatten();
        let rows =
            records.map(|record| record.iter().map(|cell| String::from_utf8_lossy(cell).trim().to_owned()).collect());
        rows.filter(|cells: &Vec<_>| count_filled_cells(cells) > 0).take(HEADER_SEARCH_ROWS)
    }

    /// Returns the first row of `text` that contains one of `key_column_names`.
    fn find_header(self, text: &[u8], key_column_names: &[&str]) -> Option<Vec<String>> {
        self.read_first_rows(text).find(|cells| find_column(cells, key_column_names).is_some())
    }

    /// Returns how well `text` forms a table, and its header: the first row that contains one of `key_column_names`, or
    /// has more than half as many filled cells as the fullest row.
    fn find_table(self, text: &[u8], key_column_names: &[&str]) -> Option<((bool, usize, usize), Vec<String>)> {
        let rows: Vec<_> = self.read_first_rows(text).collect();
        let max_filled_count = rows.iter().map(|cells| count_filled_cells(cells)).max()?;
        let has_key = |cells: &[String]| find_column(cells, key_column_names).is_some();
        let wide_index = rows.iter().position(|cells| 2 * count_filled_cells(cells) > max_filled_count)?;
        // A later row with a key column is data, such as the country code ID, unless the wide row is only a title.
        let is_header = |&index: &usize| {
            index <= wide_index || count_filled_cells(&rows[index]) > count_filled_cells(&rows[wide_index])
        };
        let index = rows.iter().position(|cells| has_key(cells)).filter(is_header).unwrap_or(wide_index);
        let header = &rows[index];
        let regular_row_count =
            rows[index..].iter().filter(|cells| cells.len() == header.len() && cells.len() > 1).count();
        Some(((has_key(header), regular_row_count, header.len()), header.clone()))
    }
}

fn count_filled_cells(cells: &[String]) -> usize {
    cells.iter().filter(|cell| !cell.is_empty()).count()
}

fn list_dialects(text: &[u8]) -> impl Iterator<Item = Dialect> {
    let terminator = if text.contains(&b'\n') { b'\n' } else { b'\r' };
    SEPARATORS.iter().map(move |&separator| Dialect { separator, terminator })
}

/// Returns the dialect that gives the header with the most columns.
fn find_header(text: &[u8], key_column_names: &[&str]) -> Option<(Dialect, Vec<String>)> {
    list_dialects(text)
        .filter_map(|dialect| Some((dialect, dialect.find_header(text, key_column_names)?)))
        .min_by_key(|(_, header)| std::cmp::Reverse(header.len()))
}

fn find_column(columns: &[String], names: &[&str]) -> Option<usize> {
    let normalize_name = |name: &str| name.to_lowercase().replace([' ', '\u{a0}', '-', '_'], "");
    names.iter().find_map(|name| {
        let exact_index = columns.iter().position(|column| column == name);
        exact_index.or_else(|| columns.iter().position(|column| normalize_name(column) == normalize_name(name)))
    })
}

fn is_blank(cell: &str) -> bool {
    cell.trim().is_empty()
}

/// Recognizes a tag of the Humanitarian Exchange Language, such as `#adm1+name`.
fn is_hxl_tag(cell: &str) -> bool {
    cell.trim().strip_prefix('#').is_some_and(|tag| {
        tag.split('+').map(str::trim).all(|part| {
            part.starts_with(|character: char| character.is_ascii_alphabetic())
                && part.chars().all(|character| character.is_ascii_alphanumeric() || character == '_')
        })
    })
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
