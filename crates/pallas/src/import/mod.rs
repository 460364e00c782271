//! Reads the files that `pallas import` accepts, and loads their rows. docs/operations.md describes the rules.

pub mod csv;
pub mod input;
pub mod loader;
mod ndjson;
pub mod trace;

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use anyhow::{Result, bail};
use clap::Args;
use indicatif::ProgressBar;
use pallas_codec::entry::{Operation, RecordKey};
use pallas_wire::record::{is_reserved_collection, validate_change, validate_collection};
use pallas_wire::write::Change;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use self::csv::{CsvOptions, Table};
use self::input::Input;
use crate::export::Format;

/// How rows become records.
#[derive(Args, Debug, Default)]
pub struct RowOptions {
    /// Collection of the records [default: that of an export, a FHIR resource's type, or the file's name]
    #[arg(long, value_name = "NAME", value_parser = parse_collection)]
    pub collection: Option<String>,
    /// Column or member that holds the record id. Repeat it to join several with ":" [default: id or _id]
    #[arg(long = "id", value_name = "NAME", aliases = ["id-column", "id-field"])]
    pub id_fields: Vec<String>,
    /// Derive each id from the content of its row
    #[arg(long, conflicts_with = "id_fields")]
    pub generate_ids: bool,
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
#[derive(Debug, PartialEq, serde::Serialize)]
pub struct Row {
    pub change: Change,
    /// The record's version in the site that exported it, or 0.
    pub exported_version: u64,
    /// The device and time of a write from an exported history.
    pub origin: Option<(Arc<str>, i64)>,
}

impl Row {
    fn create_put(key: RecordKey, value: impl Into<bytes::Bytes>) -> Self {
        Self { change: Change::new(key, Operation::Put, value), exported_version: 0, origin: None }
    }

    fn hash_key(&self) -> u128 {
        xxh3_128_with_seed(self.change.key.id.as_bytes(), xxh3_64(self.change.key.collection.as_bytes()))
    }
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
    /// `None` for NDJSON.
    pub table: Option<Table>,
}

impl<'a> Source<'a> {
    /// Reads a CSV file once, to find the types of its columns.
    pub fn open(input: Input, format: Option<Format>, options: &'a RowOptions) -> Result<Self> {
        let format = format.map_or_else(|| input.detect_format(), Ok)?;
        let table = (format == Format::Csv).then(|| Table::analyze(&input, options)).transpose()?;
        Ok(Self { input, options, table })
    }

    pub fn read_rows(&self, progress: &ProgressBar) -> Result<impl Iterator<Item = Result<Result<Row, BadRow>>>> {
        let text = self.input.open_text(progress)?;
        let rows = match &self.table {
            Some(table) => table.read_rows(text, self.options)?,
            None => ndjson::read_rows(text, &self.input, self.options),
        };
        let mut checker = RowChecker { options: self.options, earlier_rows: HashMap::new(), counts: HashMap::new() };
        Ok(rows.map(move |row| {
            Ok(row?.and_then(|(line, row)| checker.complete_row(line, row).map_err(|error| BadRow::new(line, error))))
        }))
    }
}

/// The checks that all formats share.
struct RowChecker<'a> {
    options: &'a RowOptions,
    /// The line and the value hash of the first row of each key hash.
    earlier_rows: HashMap<u128, (u64, u64)>,
    /// The number of rows with each value hash, if ids are generated.
    counts: HashMap<u128, u64>,
}

impl RowChecker<'_> {
    fn complete_row(&mut self, line: u64, mut row: Row) -> Result<Row> {
        if self.options.generate_ids && row.change.key.id.is_empty() {
            row.change.key.id = self.generate_id(&row.change.value);
        }
        validate_change(&row.change.key, row.change.operation, &row.change.value)?;
        if row.origin.is_none() && !self.options.allow_repeated_ids && !self.options.generate_ids {
            self.check_repetition(line, &row)?;
        }
        Ok(row)
    }

    /// A row keeps its id when other rows are added or removed. Equal rows stay distinct records.
    fn generate_id(&mut self, value: &[u8]) -> String {
        const ID_BITS: u32 = 80;
        let hash = xxh3_128(value) >> (u128::BITS - ID_BITS);
        match self.counts.entry(hash).and_modify(|count| *count += 1).or_insert(1) {
            1 => format!("{hash:020x}"),
            count => format!("{hash:020x}-{count}"),
        }
    }

    fn check_repetition(&mut self, line: u64, row: &Row) -> Result<()> {
        let value_hash = xxh3_64(&row.change.value);
        match self.earlier_rows.entry(row.hash_key()) {
            Entry::Vacant(entry) => _ = entry.insert((line, value_hash)),
            Entry::Occupied(entry) if entry.get().1 == value_hash => {}
            Entry::Occupied(entry) => bail!(
                "id {:?} is also that of line {}; choose a unique --id, or pass --allow-repeated-ids",
                row.change.key.id,
                entry.get().0
            ),
        }
        Ok(())
    }
}
