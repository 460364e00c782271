//! JSON: plain objects, FHIR resources, CouchDB's documents, and the lines of an export or a trace.

mod documents;
mod fhir;
mod layout;

use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indexmap::IndexMap;
use indicatif::ProgressBar;
use pallas_codec::entry::RecordKey;
use pallas_wire::write::MAX_WRITE_BYTES;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use self::documents::{DocumentReader, remove_white_space};
use self::layout::{Layout, RowKind};
use super::exported::convert_export_line;
use super::input::{Input, Text};
use super::{BadRow, ContentHash, DEFAULT_ID_FIELDS, ID_SEPARATOR, NumberedRows, Row, RowOptions};
use crate::export::line::ExportLine;

/// Twice the largest write, so that a file without line breaks is refused quickly.
const MAX_LINE_BYTES: usize = 2 * MAX_WRITE_BYTES;

type Members<'a> = IndexMap<String, &'a RawValue>;

pub fn read_rows<'a>(input: &'a Input, options: &'a RowOptions, progress: &ProgressBar) -> Result<NumberedRows<'a>> {
    let Some(Layout { array_path, row_kind }) = Layout::detect(input, options)? else {
        return Ok(read_lines(input.open_text(progress)?, input, options));
    };
    let mut reader = DocumentReader::new(input.open_text(progress)?, array_path);
    let mut read_row = move || {
        while let Some((line, text)) = reader.read_document()? {
            let result = match row_kind {
                RowKind::Record => parse_object(&text, &DEFAULT_ID_FIELDS, input, options),
                RowKind::CouchRow => parse_couch_row(&text, input, options),
                RowKind::BundleEntry => parse_bundle_entry(&text, input, options),
                RowKind::CouchDocument => parse_couch_document(&text, input, options),
            };
            if let Some(result) = result.transpose() {
                return Ok(Some(result.map(|row| (line, row)).map_err(|error| BadRow::new(line, error))));
            }
        }
        Ok(None)
    };
    Ok(Box::new(std::iter::from_fn(move || read_row().transpose())))
}

fn read_lines<'a>(mut text: Text, input: &'a Input, options: &'a RowOptions) -> NumberedRows<'a> {
    let (mut line, mut bytes) = (0, Vec::new());
    let mut read_row = move || loop {
        line += 1;
        bytes.clear();
        if text.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut bytes)? == 0 {
            return Ok(None);
        }
        ensure!(bytes.len() < MAX_LINE_BYTES, "line {line} is too long; a record may have {MAX_WRITE_BYTES} bytes");
        if let Some(result) = parse_line(bytes.trim_ascii(), input, options).transpose() {
            return Ok(Some(result.map(|row| (line, row)).map_err(|error| BadRow::new(line, error))));
        }
    };
    Box::new(std::iter::from_fn(move || read_row().transpose()))
}

/// Returns `None` for a line that asks for no write.
fn parse_line(bytes: &[u8], input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    let text = std::str::from_utf8(bytes).map_err(|_| anyhow!("the text is not UTF-8; save the file as UTF-8"))?;
    // Files that were concatenated have a byte-order mark at each of their starts.
    let text = text.trim_start_matches('\u{feff}');
    if text.is_empty() {
        return Ok(None);
    }
    ensure!(!text.contains("}\r{"), "lines end with a carriage return only; save the file with line feeds");
    parse_object(text, &DEFAULT_ID_FIELDS, input, options)
}

fn parse_members(text: &str) -> Result<Members<'_>> {
    ensure!(text.starts_with('{'), "expected a JSON object");
    serde_json::from_str(text).map_err(describe_json_error)
}

/// The entry of a deletion has no resource.
fn parse_bundle_entry(text: &str, input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    let resource = parse_members(text)?.get("resource").copied().context("the entry has no member \"resource\"")?;
    parse_object(resource.get(), &DEFAULT_ID_FIELDS, input, options)
}

fn parse_couch_row(text: &str, input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    match parse_members(text)?.get("doc").map(|document| document.get()) {
        None => bail!("the row has no member \"doc\"; request _all_docs with include_docs=true"),
        Some("null") => Ok(None),
        Some(document) => parse_couch_document(document, input, options),
    }
}

/// Skips deleted documents, and design documents, which hold code.
fn parse_couch_document(text: &str, input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    let members = parse_members(text)?;
    let starts_with = |name: &str, prefix| members.get(name).is_some_and(|json| json.get().starts_with(prefix));
    if starts_with("_id", "\"_design/") || starts_with("_deleted", "true") {
        return Ok(None);
    }
    parse_object(text, &["_id", "id"], input, options)
}

fn parse_object(text: &str, default_id_fields: &[&str], input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    let members = parse_members(text)?;
    if options.id_fields.is_empty() && ExportLine::matches_members(&members) {
        return convert_export_line(serde_json::from_str(text).map_err(describe_json_error)?, input, options);
    }
    let collection = options.collection.clone().map_or_else(|| select_collection(&members, input), Ok)?;
    let key = RecordKey { collection, id: read_id(&members, default_id_fields, options)? };
    let content_hash = options.generate_ids.then(|| hash_object(text, &members));
    Ok(Some(Row { content_hash, ..Row::create_put(key, text.to_owned()) }))
}

/// Returns the type of a FHIR resource, or else the name of `input`. Fails if `input` has both kinds of row.
fn select_collection(members: &Members<'_>, input: &Input) -> Result<String> {
    let name = members.get("resourceType").and_then(|json| serde_json::from_str::<String>(json.get()).ok());
    let resource_type = name.filter(|name| fhir::is_resource_type(name));
    ensure!(
        *input.is_fhir.get_or_init(|| resource_type.is_some()) == resource_type.is_some(),
        "only some rows of the file have a FHIR type in member \"resourceType\"; split it, or pass --collection NAME"
    );
    resource_type.map_or_else(|| input.derive_collection(), Ok)
}

/// The current hash depends neither on the order of `members` nor on the escapes in their strings.
fn hash_object(text: &str, members: &Members<'_>) -> ContentHash {
    let hash_member = |(name, json): (&String, &&RawValue)| {
        let string = json.get().starts_with('"').then(|| serde_json::from_str::<String>(json.get()).ok()).flatten();
        let content = string.map_or_else(|| remove_white_space(json.get()), |string| format!("\"{string}"));
        xxh3_128_with_seed(content.as_bytes(), xxh3_64(name.as_bytes()))
    };
    let current = members.iter().map(hash_member).fold(0, u128::wrapping_add);
    ContentHash { current, unconverted: current, former: xxh3_128(remove_white_space(text).as_bytes()) }
}

/// The parser sees one line at a time, so its own line number is always 1.
fn describe_json_error(error: serde_json::Error) -> anyhow::Error {
    anyhow!("invalid JSON: {}", error.to_string().replace("at line 1 column", "at column"))
}

fn read_id(members: &Members<'_>, default_id_fields: &[&str], options: &RowOptions) -> Result<String> {
    if options.generate_ids {
        return Ok(String::new());
    }
    if options.id_fields.is_empty() {
        let name = default_id_fields.iter().copied().find(|name| members.contains_key(*name));
        let name = name.context("member \"id\" is missing; name another with --id NAME, or pass --generate-ids")?;
        return read_text_member(members, name);
    }
    let parts = options.id_fields.iter().map(|name| read_text_member(members, name));
    Ok(parts.collect::<Result<Vec<_>>>()?.join(ID_SEPARATOR))
}

/// Returns a string, or the digits of a number as they were written.
fn read_text_member(members: &Members<'_>, name: &str) -> Result<String> {
    let json = members.get(name).with_context(|| format!("member {name:?} is missing"))?.get();
    match json.as_bytes()[0] {
        b'"' => serde_json::from_str(json).map_err(describe_json_error),
        b'-' | b'0'..=b'9' => Ok(json.to_owned()),
        _ => bail!("member {name:?} is neither a string nor a number"),
    }
}
