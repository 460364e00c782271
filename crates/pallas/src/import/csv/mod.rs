//! CSV: each row becomes a record, with one member for each cell that is not empty.

mod cell_type;
mod footer;
mod inference;
pub mod parts;
pub mod respelling;
mod serial_dates;

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::ProgressBar;
use pallas_codec::entry::RecordKey;
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use self::cell_type::{CellType, DateOrder, DecimalSeparator, is_scientific_notation, normalize_cell, normalize_text};
use self::footer::FooterDetector;
use self::inference::TypeInference;
use self::respelling::{has_lost_pattern, has_spreadsheet_spelling};
use self::serial_dates::{DateSystem, refuse_year};
use super::exported::convert_export_line;
use super::input::{Input, Text};
use super::{BadRow, ContentHash, DEFAULT_ID_FIELDS, ID_SEPARATOR, NumberedRows, Row, RowOptions};
use crate::export::table::{
    HISTORY_COLUMNS, KEY_COLUMNS, format_spelling_entry, is_export_header, is_json, is_spreadsheet_boolean,
    join_members, may_be_rounded, parse_column_name, parse_export_row, parse_history_row, parse_pattern_entry,
    parse_text_members,
};
use crate::spreadsheet::{SpreadsheetError, SpreadsheetReader, normalize_name};

const UNNAMED_COLUMN_PREFIX: &str = "column_";

#[derive(Args, Debug, Default)]
pub struct CsvOptions {
    /// Keep the cells of this column as text, even if all are numbers, dates or booleans. Repeatable; '*' is all
    #[arg(long = "text", value_name = "COLUMN", help_heading = "CSV")]
    text_columns: Vec<String>,
    /// Settles whether 1,234 is a fraction
    #[arg(long, value_name = "SEPARATOR", help_heading = "CSV")]
    decimal_separator: Option<DecimalSeparator>,
    /// Settles whether 01/02/2026 is in February
    #[arg(long, value_name = "ORDER", help_heading = "CSV")]
    date_order: Option<DateOrder>,
    /// Read the numbers of this column as a spreadsheet's serial dates, such as 46053 for 2026-01-31. Repeatable
    #[arg(long = "serial-dates", value_name = "COLUMN", help_heading = "CSV")]
    serial_date_columns: Vec<String>,
    /// Settles that the numbers of this column are not serial dates. Repeatable
    #[arg(long = "no-serial-dates", value_name = "COLUMN", help_heading = "CSV")]
    plain_number_columns: Vec<String>,
    /// The year from which serial dates count
    #[arg(long, value_name = "YEAR", default_value = "1900", help_heading = "CSV")]
    date_system: DateSystem,
    /// Settles which line is the header. The first line is 1
    #[arg(long, value_name = "NUMBER", help_heading = "CSV")]
    header_line: Option<u64>,
    /// Settles that every row is data, even if it is labelled like a total
    #[arg(long, help_heading = "CSV")]
    no_totals: bool,
}

/// How the rows of one file become records.
pub enum Table {
    /// A file that `pallas export` wrote. It states its keys and types.
    Export {
        /// Whether its separator or line ends show that another program has saved it.
        is_resaved: bool,
        may_have_decimal_commas: bool,
    },
    /// A file that `pallas export --history` wrote.
    History,
    Spreadsheet {
        collection: String,
        id_indexes: Vec<usize>,
        serial_date_indexes: Vec<usize>,
        columns: Vec<(String, CellType)>,
        /// The normalized names that no cell of their column repeats, as the checked box of a form would.
        header_only_names: Vec<String>,
    },
}

fn open_reader(text: Text, options: &RowOptions) -> Result<SpreadsheetReader<'static>> {
    let key_names = match options.id_fields.first() {
        Some(name) => vec![name.as_str()],
        None if options.generate_ids => Vec::new(),
        None => DEFAULT_ID_FIELDS.to_vec(),
    };
    let mut reader = SpreadsheetReader::with_optional_key(text, &key_names, options.csv.header_line)?;
    reader.is_single_table = is_export_header(reader.columns()) || reader.columns() == HISTORY_COLUMNS;
    Ok(reader)
}

impl Table {
    pub fn analyze(input: &Input, options: &RowOptions) -> Result<Self> {
        let reader = open_reader(input.open_text(&ProgressBar::hidden())?, options)?;
        // A spreadsheet with decimal commas rarely separates its cells with commas.
        let may_have_decimal_commas = reader.separator() != b',';
        if is_export_header(reader.columns()) {
            let is_resaved = may_have_decimal_commas || reader.has_crlf_header();
            return Ok(Self::Export { is_resaved, may_have_decimal_commas });
        }
        if reader.columns() == HISTORY_COLUMNS && options.id_fields.is_empty() && !options.generate_ids {
            return Ok(Self::History);
        }
        let has_column = |name: &&str| reader.columns().iter().any(|column| column.eq_ignore_ascii_case(name));
        ensure!(
            !KEY_COLUMNS.iter().all(has_column) || !options.id_fields.is_empty() || options.generate_ids,
            "the file may be an export whose columns were moved or renamed; make {KEY_COLUMNS:?} its first columns, or \
             pass --id NAME if it is another table"
        );
        let collection = options.collection.clone().map_or_else(|| input.derive_collection(), Ok)?;
        let id_indexes = find_id_columns(&reader, options)?;
        let text_indexes = if options.csv.text_columns.iter().any(|name| name == "*") {
            (0..reader.columns().len()).collect()
        } else {
            [find_columns(&reader, &options.csv.text_columns)?, id_indexes.clone()].concat()
        };
        let create_inference = |(index, name): (usize, &String)| {
            let name = if name.is_empty() { format!("{UNNAMED_COLUMN_PREFIX}{}", index + 1) } else { name.clone() };
            TypeInference::new(name, text_indexes.contains(&index), &options.csv)
        };
        let mut inferences: Vec<_> = reader.columns().iter().enumerate().map(create_inference).collect();
        let serial_date_indexes = find_columns(&reader, &options.csv.serial_date_columns)?;
        for index in find_columns(&reader, &options.csv.plain_number_columns)? {
            inferences[index].serial_dates = None;
        }
        let mut names = reader.columns().to_vec();
        // The next pass reports the bad rows.
        for row in reader.take_while(|row| !matches!(row, Err(SpreadsheetError::Io(_)))).flatten() {
            names
                .iter_mut()
                .zip(&row.cells)
                .filter(|(name, cell)| *name == cell.trim())
                .for_each(|(name, _)| name.clear());
            let cells = convert_serial_dates(&row.cells, &serial_date_indexes, options);
            inferences.iter_mut().zip(&*cells).for_each(|(inference, cell)| inference.add_cell(row.line, cell));
        }
        let may_have_decimal_commas =
            may_have_decimal_commas || inferences.iter().any(|inference| inference.suggests_decimal_comma);
        let columns = inferences
            .into_iter()
            .map(|inference| inference.choose_type(may_have_decimal_commas))
            .collect::<Result<_>>()?;
        let header_only_names = names.iter().filter(|name| !name.is_empty()).map(|name| normalize_name(name)).collect();
        Ok(Self::Spreadsheet { collection, id_indexes, serial_date_indexes, columns, header_only_names })
    }

    /// Describes each column whose cells do not stay text.
    pub fn describe_conversions(&self) -> Vec<String> {
        let Self::Spreadsheet { columns, .. } = self else { return Vec::new() };
        let converted = columns.iter().filter(|(_, cell_type)| *cell_type != CellType::Text);
        converted.map(|(name, cell_type)| format!("{name:?} as {cell_type}")).collect()
    }

    pub(super) fn read_rows<'a>(
        &'a self,
        text: Text,
        input: &'a Input,
        options: &'a RowOptions,
    ) -> Result<NumberedRows<'a>> {
        let reader = open_reader(text, options)?;
        let header = reader.columns().to_vec();
        let mut rows = reader.peekable();
        let mut footers = match self {
            Self::Spreadsheet { columns, .. } if !options.csv.no_totals => {
                Some(FooterDetector::new(columns.iter().map(|(_, cell_type)| *cell_type).collect()))
            }
            _ => None,
        };
        let malformed_cells = csv::StringRecord::new();
        let rows = std::iter::from_fn(move || {
            let row = rows.next()?;
            let next_cells = rows.peek().map(|next| next.as_ref().map_or(&malformed_cells, |next| &next.cells));
            let is_footer = footers
                .as_mut()
                .zip(row.as_ref().ok())
                .is_some_and(|(footers, row)| footers.check_row(&row.cells, next_cells));
            Some((row, is_footer, next_cells.is_none()))
        });
        let convert_cells = move |cells: &csv::StringRecord, is_footer: bool, is_last: bool| match self {
            _ if is_footer => {
                let subject = if is_last { "the last row" } else { "the row" };
                bail!("{subject} looks like a total or a footer; delete it, or pass --no-totals if it is data")
            }
            Self::History => match parse_history_row(cells)? {
                // The table lacks the chunks that the descriptor names.
                line if line.collection == ATTACHMENT_COLLECTION => Ok(None),
                line => convert_export_line(line, input, options),
            },
            _ => self.convert_row(&header, cells, options).map(Some),
        };
        Ok(Box::new(rows.filter_map(move |(row, is_footer, is_last)| match row {
            Ok(row) => {
                let result = convert_cells(&row.cells, is_footer, is_last).transpose()?;
                Some(Ok(result.map(|converted| (row.line, converted)).map_err(|error| BadRow::new(row.line, error))))
            }
            // An unclosed quotation mark swallows all later rows, so skipping its row would lose them too.
            // Another header changes the meaning of all later rows.
            // An ambiguous title has already been yielded as a row.
            Err(
                error @ (SpreadsheetError::Io(_)
                | SpreadsheetError::UnclosedQuote { .. }
                | SpreadsheetError::DifferentHeader { .. }
                | SpreadsheetError::PossibleHeader { .. }
                | SpreadsheetError::AmbiguousTitle { .. }),
            ) => Some(Err(error.into())),
            Err(error) => Some(Ok(Err(BadRow(error.to_string())))),
        })))
    }

    fn convert_row(&self, header: &[String], cells: &csv::StringRecord, options: &RowOptions) -> Result<Row> {
        let Self::Spreadsheet { collection, id_indexes, serial_date_indexes, columns, .. } = self else {
            if let Self::Export { is_resaved, may_have_decimal_commas } = *self {
                check_export_row(header, cells, is_resaved, may_have_decimal_commas, options)?;
            }
            let (key, value) = parse_export_row(header, cells)?;
            let collection = super::parse_collection(options.collection.as_ref().unwrap_or(&key.collection))?;
            let row = Row::create_put(RecordKey { collection, ..key }, value);
            let is_resaved = matches!(self, Self::Export { is_resaved: true, .. });
            return Ok(Row { is_from_csv_export: true, is_resaved, ..row });
        };
        serial_date_indexes.iter().try_for_each(|&index| refuse_year(&columns[index].0, &cells[index]))?;
        let (unconverted_cells, cells) = (cells, convert_serial_dates(cells, serial_date_indexes, options));
        let read_id_part = |&index: &usize| {
            let (name, part) = (&columns[index].0, cells[index].trim());
            ensure!(!part.is_empty(), "the id in column {name:?} is empty");
            ensure!(
                !is_scientific_notation(part),
                "a spreadsheet has rounded id {part:?}; format column {name:?} as text and save the file again"
            );
            Ok(part)
        };
        let id = id_indexes.iter().map(read_id_part).collect::<Result<Vec<_>>>()?.join(ID_SEPARATOR);
        let filled_cells = columns.iter().zip(cells.iter().map(str::trim)).filter(|(_, cell)| !cell.is_empty());
        let content_hash = options.generate_ids.then(|| {
            let unconverted = hash_cells(columns, unconverted_cells);
            let converted = if serial_date_indexes.is_empty() { unconverted } else { hash_cells(columns, &cells) };
            ContentHash { current: converted.current, ..unconverted }
        });
        let members = filled_cells.map(|((name, cell_type), cell)| Some((&**name, cell_type.convert_cell(cell)?)));
        let members: Vec<_> = members.collect::<Option<_>>().context("the file changed while it was read")?;
        let key = RecordKey { collection: collection.clone(), id };
        Ok(Row { content_hash, ..Row::create_put(key, join_members(members)) })
    }
}

/// The sums depend neither on the order of the `columns` nor on their types, which other rows decide.
fn hash_cells(columns: &[(String, CellType)], cells: &csv::StringRecord) -> ContentHash {
    let hash_cell = |name: &str, cell: &str| {
        xxh3_128_with_seed(normalize_cell(cell).as_bytes(), xxh3_64(name.to_lowercase().as_bytes()))
    };
    let (mut current, mut former) = (0u128, 0u128);
    for ((name, _), cell) in columns.iter().zip(cells.iter().map(str::trim)).filter(|(_, cell)| !cell.is_empty()) {
        let (hash, is_ascii) = (hash_cell(name, cell), name.is_ascii() && cell.is_ascii());
        current =
            current.wrapping_add(if is_ascii { hash } else { hash_cell(&normalize_text(name), &normalize_text(cell)) });
        former = former.wrapping_add(hash);
    }
    ContentHash { current, former, unconverted: current }
}

/// Replaces the serial numbers in the columns at `indexes` with their dates.
fn convert_serial_dates<'a>(
    cells: &'a csv::StringRecord,
    indexes: &[usize],
    options: &RowOptions,
) -> Cow<'a, csv::StringRecord> {
    let convert_cell = |(index, cell): (usize, &str)| {
        let date = indexes.contains(&index).then(|| options.csv.date_system.convert_serial(cell));
        date.flatten().unwrap_or_else(|| cell.to_owned())
    };
    if indexes.is_empty() {
        Cow::Borrowed(cells)
    } else {
        Cow::Owned(cells.iter().enumerate().map(convert_cell).collect())
    }
}

/// Fails if a cell of an export may be a spreadsheet's spelling of another value. The export's own statement that it
/// wrote such a cell counts unless the file `is_resaved`.
fn check_export_row(
    header: &[String],
    cells: &csv::StringRecord,
    is_resaved: bool,
    may_have_decimal_commas: bool,
    options: &RowOptions,
) -> Result<()> {
    let text_members = parse_text_members(header, cells)?;
    let [patterns, number_patterns] = ['=', '>'].map(|separator| {
        HashMap::<_, _>::from_iter(text_members.iter().filter_map(|entry| parse_pattern_entry(entry, separator)))
    });
    for (index, (name, cell)) in
        header.iter().zip(cells).enumerate().filter(|(_, (name, _))| !is_text_column(name, options))
    {
        let is_exported_text = || {
            let is_listed_boolean = is_spreadsheet_boolean(cell) && text_members.contains(&*parse_column_name(name));
            is_listed_boolean || text_members.contains(&format_spelling_entry(name, cell))
        };
        let number_pattern = number_patterns.get(&**name).copied();
        let is_respelled =
            if patterns.get(&**name).is_some_and(|pattern| has_lost_pattern(cell, pattern, number_pattern)) {
                true
            } else if may_be_rounded(cell) {
                !text_members.contains(cell)
            } else if index < KEY_COLUMNS.len() {
                is_scientific_notation(cell)
            } else if is_json(cell) && !may_have_decimal_commas {
                is_resaved && is_scientific_notation(cell)
            } else {
                has_spreadsheet_spelling(cell) && (is_resaved || !is_exported_text())
            };
        ensure!(
            !is_respelled,
            "a spreadsheet may have changed {cell:?} in column {name:?}; have it read the export's columns as text, or \
             pass --text {name:?} to import the cell as it is"
        );
    }
    Ok(())
}

fn is_text_column(name: &str, options: &RowOptions) -> bool {
    options.csv.text_columns.iter().any(|text| text == name || text == "*")
}

fn find_id_columns(reader: &SpreadsheetReader<'_>, options: &RowOptions) -> Result<Vec<usize>> {
    if options.generate_ids || !options.id_fields.is_empty() {
        return find_columns(reader, &options.id_fields);
    }
    let index = reader.find_column(&DEFAULT_ID_FIELDS).with_context(|| {
        let columns = reader.columns();
        format!("none of the columns {columns:?} is \"id\"; name the id column with --id NAME, or pass --generate-ids")
    })?;
    Ok(vec![index])
}

fn find_columns(reader: &SpreadsheetReader<'_>, names: &[String]) -> Result<Vec<usize>> {
    let describe_missing = |name| format!("none of the columns {:?} is {name:?}", reader.columns());
    names.iter().map(|name| reader.find_column(&[name]).with_context(|| describe_missing(name))).collect()
}
