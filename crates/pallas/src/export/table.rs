//! Records as CSV rows, and back.
//!
//! A cell holds a string as it is, and any other value as JSON. The last column lists the strings of its row that would
//! otherwise be read back as JSON or as a missing member, the cells that would be taken for rounded numbers, and the
//! patterns of the dates and codes that a spreadsheet would respell, and of the texts that look respelled already.

use std::borrow::Cow;

use anyhow::{Context, Result};
use csv::StringRecord;
use indexmap::{IndexMap, IndexSet};
use jiff::civil::Date;
use pallas_codec::entry::{LogEntry, RecordKey};
use pallas_wire::query::Record;
use serde::de::IgnoredAny;
use serde_json::from_value;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::line::ExportLine;
use crate::import::csv::respelling::has_spreadsheet_spelling;

pub const KEY_COLUMNS: [&str; 2] = ["_collection", "_id"];
const TEXT_COLUMN: &str = "_text";

pub const HISTORY_COLUMNS: [&str; 9] =
    ["position", "write_id", "device", "time_ms", "collection", "id", "op", "outcome", "value"];

/// The limit of common spreadsheets.
pub const MAX_COLUMN_COUNT: usize = 16_384;

/// A spreadsheet writes a number of up to this many characters without rounding it.
const MAX_EXACT_NUMBER_LENGTH: usize = 10;

/// A spreadsheet evaluates a cell that starts with one of these.
const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// The columns that a set of records needs.
#[derive(Default)]
pub struct Columns {
    pub member_names: IndexSet<String>,
    has_text_column: bool,
}

/// The cell of each member, and the names and cells that belong in [`TEXT_COLUMN`].
struct Cells {
    by_member: IndexMap<String, String>,
    text_members: Vec<String>,
}

impl Cells {
    fn from_record(record: &Record) -> Result<Self> {
        let mut cells = Self { by_member: IndexMap::new(), text_members: Vec::new() };
        for (name, json) in serde_json::from_slice::<IndexMap<String, &RawValue>>(&record.value)? {
            let text = json.get().starts_with('"').then(|| serde_json::from_str::<String>(json.get()).ok()).flatten();
            if text.as_ref().is_some_and(|text| text.is_empty() || is_json(text) || is_spreadsheet_boolean(text)) {
                cells.text_members.push(name.clone());
            }
            let column = format_column_name(&name);
            cells.text_members.extend(text.iter().flat_map(|text| list_pattern_entries(&column, text)));
            let cell = text.map_or_else(|| json.get().to_owned(), |text| guard_text(&text));
            if !is_json(&cell) && !is_spreadsheet_boolean(&cell) && has_spreadsheet_spelling(&cell) {
                cells.text_members.push(format_spelling_entry(&column, &cell));
            }
            cells.by_member.insert(name, cell);
        }
        let all_cells = cells.by_member.values().chain([&record.id]);
        cells.text_members.extend(all_cells.filter(|cell| may_be_rounded(cell)).cloned());
        cells.text_members.extend(list_pattern_entries(KEY_COLUMNS[1], &record.id));
        Ok(cells)
    }
}

impl Columns {
    pub fn add_record(&mut self, record: &Record) -> Result<()> {
        let cells = Cells::from_record(record)?;
        self.has_text_column |= !cells.text_members.is_empty();
        self.member_names.extend(cells.by_member.into_keys());
        Ok(())
    }

    pub fn format_header(&self) -> Vec<String> {
        let names = KEY_COLUMNS
            .map(String::from)
            .into_iter()
            .chain(self.member_names.iter().map(|name| format_column_name(name)));
        names.chain(self.has_text_column.then(|| TEXT_COLUMN.to_owned())).collect()
    }

    /// `record` must have been added.
    pub fn format_row(&self, collection: &str, record: &Record) -> Result<Vec<String>> {
        let Cells { mut by_member, text_members } = Cells::from_record(record)?;
        let mut row = vec![guard_text(collection), guard_text(&record.id)];
        row.extend(self.member_names.iter().map(|name| by_member.swap_remove(name).unwrap_or_default()));
        if self.has_text_column {
            row.push(if text_members.is_empty() { String::new() } else { serde_json::to_string(&text_members)? });
        }
        Ok(row)
    }
}

/// Returns the cells of [`HISTORY_COLUMNS`].
pub fn format_history_row(entry: &LogEntry) -> [String; 9] {
    [
        entry.position.0.to_string(),
        entry.write_id.to_string(),
        guard_text(&entry.device),
        entry.time_ms.to_string(),
        guard_text(&entry.key.collection),
        guard_text(&entry.key.id),
        format!("{:?}", entry.operation).to_lowercase(),
        format!("{:?}", entry.outcome).to_lowercase(),
        guard_text(&String::from_utf8_lossy(&entry.value)),
    ]
}

/// The inverse of [`format_history_row`].
pub fn parse_history_row(cells: &StringRecord) -> Result<ExportLine<'_>> {
    let [position, write_id, device, time_ms, collection, id, operation, outcome, value] =
        std::array::from_fn(|index| unguard_text(&cells[index]));
    let mut line = ExportLine::from_value(collection, id, value.as_bytes());
    line.position = position.parse().ok().map(pallas_codec::entry::WritePosition);
    line.write_id = Some(write_id.to_owned()).filter(|write_id| !write_id.is_empty());
    line.device = Some(device.into());
    line.time_ms = Some(time_ms.parse().with_context(|| format!("time_ms {time_ms:?} is not an integer"))?);
    (line.op, line.outcome) = (from_value(operation.into())?, from_value(outcome.into())?);
    Ok(line)
}

pub fn is_export_header(header: &[String]) -> bool {
    header.first_chunk::<2>().is_some_and(|names| *names == KEY_COLUMNS)
}

/// The inverse of [`Columns::format_row`]. Returns the key and the JSON text.
pub fn parse_export_row(header: &[String], cells: &StringRecord) -> Result<(RecordKey, String)> {
    let text_members = parse_text_members(header, cells)?;
    let member_cells = header.iter().zip(cells).skip(KEY_COLUMNS.len()).filter(|(name, _)| *name != TEXT_COLUMN);
    let member_cells = Vec::from_iter(member_cells.map(|(name, cell)| (parse_column_name(name), cell)));
    let members = member_cells.iter().filter_map(|(name, cell)| {
        let (name, cell) = (&**name, *cell);
        match cell {
            "" if !text_members.contains(name) => None,
            _ if !text_members.contains(name) && is_json(cell) => Some((name, Cow::from(cell))),
            _ => Some((name, quote_string(unguard_text(cell)).into())),
        }
    });
    let key = RecordKey { collection: unguard_text(&cells[0]).to_owned(), id: unguard_text(&cells[1]).to_owned() };
    Ok((key, join_members(members)))
}

/// Returns the names and cells in the [`TEXT_COLUMN`] of `cells`.
pub fn parse_text_members(header: &[String], cells: &StringRecord) -> Result<IndexSet<String>> {
    match header.iter().zip(cells).find(|(name, _)| *name == TEXT_COLUMN) {
        None | Some((_, "")) => Ok(IndexSet::new()),
        Some((_, cell)) => serde_json::from_str(cell).context("column \"_text\" is not a JSON array of names"),
    }
}

pub fn is_spreadsheet_boolean(text: &str) -> bool {
    matches!(text, "TRUE" | "FALSE")
}

/// A spreadsheet rounds a number of 12 or more digits, and saves it as in `1.23457E+17`.
pub fn may_be_rounded(cell: &str) -> bool {
    const MIN_EXPONENT: u32 = 11;
    let exponent = cell.split_once('+').and_then(|(_, exponent)| exponent.parse::<u32>().ok());
    exponent >= Some(MIN_EXPONENT) && is_json(cell)
}

pub fn starts_with_date(text: &str) -> bool {
    text.get(..10).is_some_and(|start| start.as_bytes()[4] == b'-' && start.parse::<Date>().is_ok())
}

/// Replaces each digit of `text`, so that the [`TEXT_COLUMN`] keeps no value of a column that a user deletes.
pub fn create_pattern(text: &str) -> String {
    text.replace(|character: char| character.is_ascii_digit(), "#")
}

fn is_pattern(text: &str) -> bool {
    text.starts_with('#') && text.chars().all(|character| "#-:.T ".contains(character))
}

/// Returns `COLUMN=PATTERN` if `text` is a date or has zeros that a number would lose. `COLUMN>PATTERN` follows with the
/// pattern of that number, unless a spreadsheet may round it.
fn list_pattern_entries(column: &str, text: &str) -> Vec<String> {
    let number = text.parse::<f64>().ok().map(|number| number.to_string()).filter(|number| number.len() < text.len());
    let pattern = (starts_with_date(text) || number.is_some()).then(|| create_pattern(text));
    let Some(pattern) = pattern.filter(|pattern| is_pattern(pattern)) else { return Vec::new() };
    let exact_number = number.filter(|number| number.len() <= MAX_EXACT_NUMBER_LENGTH);
    let number_entry = exact_number.map(|number| format!("{column}>{}", create_pattern(&number)));
    [format!("{column}={pattern}")].into_iter().chain(number_entry).collect()
}

/// Returns `COLUMN~PATTERN`, which states that the site itself has text in the form of `cell`, such as `1,234.50`.
pub fn format_spelling_entry(column: &str, cell: &str) -> String {
    format!("{column}~{}", cell.replace(char::is_alphanumeric, "#"))
}

/// Returns the column and the pattern of a result of [`list_pattern_entries`] that has `separator`.
pub fn parse_pattern_entry(entry: &str, separator: char) -> Option<(&str, &str)> {
    entry.rsplit_once(separator).filter(|(_, pattern)| is_pattern(pattern))
}

/// Returns a hash of a record that depends neither on the order of its members nor on the spelling of their strings
/// and numbers. The digest of several records is the wrapping sum of theirs.
pub fn compute_record_digest(id: &str, value: &[u8]) -> u32 {
    let hash_member = |(name, json): (String, &RawValue)| {
        let text = serde_json::from_str::<String>(json.get()).map(|text| quote_string(&text));
        let text = text.or_else(|_| json.get().parse::<f64>().map(|number| number.to_string()));
        xxh3_64_with_seed(text.as_deref().unwrap_or(json.get()).as_bytes(), xxh3_64(name.as_bytes()))
    };
    let members = serde_json::from_slice::<IndexMap<String, &RawValue>>(value).unwrap_or_default();
    xxh3_64_with_seed(id.as_bytes(), members.into_iter().map(hash_member).fold(0, u64::wrapping_add)) as u32
}

/// A reader trims the header, so a name that is empty or has white space around it is written as JSON.
fn format_column_name(name: &str) -> String {
    match name {
        _ if is_own_column(name) => format!("_{name}"),
        _ if name.is_empty() || name != name.trim() || name.starts_with('"') => quote_string(name),
        _ => guard_text(name),
    }
}

pub fn parse_column_name(cell: &str) -> Cow<'_, str> {
    match cell {
        _ if is_own_column(cell) => cell[1..].into(),
        _ if cell.starts_with('"') => serde_json::from_str::<String>(cell).map_or(cell.into(), Cow::from),
        _ => unguard_text(cell).into(),
    }
}

/// A member with such a name gets one more underscore in the header.
fn is_own_column(name: &str) -> bool {
    let mut prefixes = KEY_COLUMNS.iter().chain([&TEXT_COLUMN]).filter_map(|column| name.strip_suffix(column));
    prefixes.any(|prefix| prefix.bytes().all(|byte| byte == b'_'))
}

fn needs_guard(text: &str) -> bool {
    text.trim_start_matches(['\'', ' ']).starts_with(FORMULA_STARTS)
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate.
fn guard_text(text: &str) -> String {
    if needs_guard(text) { format!("'{text}") } else { text.to_owned() }
}

fn unguard_text(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_guard(text)).unwrap_or(cell)
}

pub fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

pub fn quote_string(text: &str) -> String {
    serde_json::to_string(text).expect("a string is serializable")
}

/// Returns the object of `members`, whose values are JSON text.
pub fn join_members<'a>(members: impl IntoIterator<Item = (&'a str, Cow<'a, str>)>) -> String {
    let members: Vec<_> = members.into_iter().map(|(name, json)| quote_string(name) + ":" + &json).collect();
    format!("{{{}}}", members.join(","))
}
