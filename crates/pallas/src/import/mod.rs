//! Reads the files that `pallas import` accepts, and loads their rows. docs/import-export.md has the rules.

pub mod checker;
mod column_update;
pub mod comparison;
mod coverage;
pub mod csv;
mod exported;
pub mod generated_ids;
pub mod input;
mod json;
pub mod loader;
mod lookup;
pub mod plan;
pub mod resumption;
pub mod summary;
pub mod trace;

#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use clap::Args;
use indicatif::ProgressBar;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_model::record::validate_collection;
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::write::Change;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use self::checker::RowChecker;
use self::csv::{CsvOptions, Table};
use self::generated_ids::IdAssignment;
use self::input::Input;
use crate::export::Format;
use crate::export::part::PartHeader;

/// How rows become records.
#[derive(Args, Debug, Default)]
pub struct RowOptions {
    /// Collection of the records [default: that of an export, a FHIR resource's type, or the file's name]
    #[arg(long, value_name = "NAME", value_parser = parse_collection)]
    pub collection: Option<String>,
    /// Column or member that holds the record id. Repeat it to join several with ":" [default: id or _id]
    #[arg(long = "id", value_name = "NAME", aliases = ["id-column", "id-field"])]
    pub id_fields: Vec<String>,
    /// Derive each id from the content of its row, after a prefix that identifies the file
    #[arg(long, conflicts_with = "id_fields")]
    pub generate_ids: bool,
    /// Prefix of the generated ids [default: that of an imported edition of the file, or a hash of its name]
    #[arg(long, value_name = "TEXT", requires = "generate_ids", value_parser = generated_ids::parse_prefix)]
    pub id_prefix: Option<String>,
    /// Member of a JSON document that holds the array of rows. Join nested members with "."; "." alone is the document
    #[arg(long, value_name = "PATH")]
    pub rows_member: Option<String>,
    /// Let a later row replace an earlier one with the same id
    #[arg(long)]
    pub allow_repeated_ids: bool,
    #[command(flatten)]
    pub csv: CsvOptions,
}

const DEFAULT_ID_FIELDS: [&str; 2] = ["id", "_id"];
const ID_SEPARATOR: &str = ":";

fn parse_collection(name: &str) -> Result<String> {
    validate_collection(name)?;
    if is_reserved_collection(name) {
        bail!(
            "collection name {name:?} starts with an underscore, which is reserved; choose another with --collection"
        );
    }
    Ok(name.to_owned())
}

/// One write that a file asks for.
#[derive(Debug)]
pub struct Row {
    pub change: Change,
    /// The position of the write, or the version of the record, in the site that exported it.
    exported_position: Option<WritePosition>,
    exported_write_id: Option<String>,
    /// The exported position of the record's last write before this part of a history.
    previous_position: Option<WritePosition>,
    kind: RowKind,
    /// The device and time of a write from an exported history.
    pub origin: Option<(Arc<str>, i64)>,
    /// Present with --generate-ids.
    content_hash: Option<ContentHash>,
    is_from_csv_export: bool,
    /// Whether another program has saved that export.
    is_resaved: bool,
}

#[derive(Debug)]
enum RowKind {
    Write,
    /// A write from before a part of a history. It counts only if neither an earlier row nor the site has its record.
    Dependency,
    /// Only the [`RowChecker`] sees it.
    PartHeader(Box<PartHeader>),
}

/// A hash of a row that depends on no other row.
#[derive(Clone, Copy, Debug)]
struct ContentHash {
    current: u128,
    /// As release 0.2.0 computed it.
    former: u128,
    /// As `current`, but without the conversion of serial dates.
    unconverted: u128,
}

impl Row {
    fn new(change: Change) -> Self {
        Self {
            change,
            exported_position: None,
            exported_write_id: None,
            previous_position: None,
            kind: RowKind::Write,
            origin: None,
            content_hash: None,
            is_from_csv_export: false,
            is_resaved: false,
        }
    }

    fn create_put(key: RecordKey, value: impl Into<bytes::Bytes>) -> Self {
        Self::new(Change::new(key, Operation::Put, value))
    }

    /// Returns whether the row's result depends on the previous state of its record.
    fn is_edit(&self) -> bool {
        matches!(self.change.operation, Operation::Patch | Operation::Increment)
    }

    fn is_from_export(&self) -> bool {
        self.exported_position.is_some() || self.is_from_csv_export
    }

    /// Returns the approximate memory of the row.
    fn measure_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 256;
        OVERHEAD_BYTES + self.change.key.collection.len() + self.change.key.id.len() + self.change.value.len()
    }
}

fn hash_key(key: &RecordKey) -> u128 {
    xxh3_128_with_seed(key.id.as_bytes(), xxh3_64(key.collection.as_bytes()))
}

/// A row that cannot be imported. The rows after it can still be read. The message names the line.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadRow(String);

impl BadRow {
    fn new(line: u64, reason: impl std::fmt::Display) -> Self {
        Self(format!("line {line}: {reason:#}"))
    }
}

/// Rows with their line numbers. An outer error ends the file.
type NumberedRows<'a> = Box<dyn Iterator<Item = Result<Result<(u64, Row), BadRow>>> + 'a>;

/// An input whose rows can be read any number of times.
pub struct Source<'a> {
    pub input: Input,
    options: &'a RowOptions,
    /// `None` for JSON.
    pub table: Option<Table>,
    ids: Arc<IdAssignment>,
}

impl<'a> Source<'a> {
    /// Reads a CSV file once, to find the types of its columns.
    pub fn open(input: Input, format: Option<Format>, options: &'a RowOptions) -> Result<Self> {
        let format = format.map_or_else(|| input.detect_format(), Ok)?;
        let table = (format == Format::Csv).then(|| Table::analyze(&input, options)).transpose()?;
        Ok(Self { ids: IdAssignment::new(&input, options).into(), input, options, table })
    }

    /// Returns the first good row of each file name among `sources`.
    pub fn read_first_rows(sources: &[Self]) -> Result<Vec<Row>> {
        let (mut name_hashes, mut first_rows) = (HashSet::new(), Vec::new());
        for source in sources.iter().filter(|source| name_hashes.insert(source.ids.name_hash)) {
            let mut checker = RowChecker::default();
            let progress = ProgressBar::hidden();
            let mut rows = source.read_rows(&mut checker, &progress)?;
            first_rows.extend(rows.find_map(|row| row.map(Result::ok).transpose()).transpose()?);
        }
        Ok(first_rows)
    }

    pub fn read_rows(
        &self,
        checker: &mut RowChecker,
        progress: &ProgressBar,
    ) -> Result<impl Iterator<Item = Result<Result<Row, BadRow>>>> {
        let rows = match &self.table {
            Some(table) => table.read_rows(self.input.open_text(progress)?, &self.input, self.options)?,
            None => json::read_rows(&self.input, self.options, progress)?,
        };
        checker.start_file(&self.input, self.ids.clone());
        let mut complete_row =
            move |(line, row)| checker.complete_row(line, row, self.options).map_err(|error| BadRow::new(line, error));
        Ok(rows.filter_map(move |row| row.map(|row| row.and_then(&mut complete_row).transpose()).transpose()))
    }
}
