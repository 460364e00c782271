//! NDJSON: plain objects, FHIR resources, and the lines of an export or a trace.

use std::borrow::Cow;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indexmap::IndexMap;
use pallas_codec::entry::{Operation, Outcome, RecordKey};
use pallas_wire::record::{
    ENROLMENT_COLLECTION, RESOLVED_CONFLICT_COLLECTION, is_portable_collection, is_reserved_collection,
};
use pallas_wire::write::{Change, MAX_WRITE_BYTES};
use serde_json::value::RawValue;

use super::input::{Input, Text};
use super::{BadRow, DEFAULT_ID_FIELDS, ID_SEPARATOR, NumberedRows, Row, RowOptions, parse_collection};
use crate::export::line::ExportLine;

/// Twice the largest write, so that a file without line breaks is refused quickly.
const MAX_LINE_BYTES: usize = 2 * MAX_WRITE_BYTES;

type Members<'a> = IndexMap<String, &'a RawValue>;

pub fn read_rows<'a>(mut text: Text, input: &'a Input, options: &'a RowOptions) -> NumberedRows<'a> {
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
    ensure!(text.starts_with('{'), "expected one JSON object per line; `jq -c '.[]'` converts a JSON array");
    ensure!(!text.contains("}\r{"), "lines end with a carriage return only; save the file with line feeds");
    let members: Members = serde_json::from_str(text).map_err(describe_json_error)?;
    if options.id_fields.is_empty() && ExportLine::matches_members(members.keys()) {
        return convert_export_line(serde_json::from_str(text).map_err(describe_json_error)?, options);
    }
    let collection = match (&options.collection, members.get("resourceType")) {
        (Some(collection), _) => collection.clone(),
        (None, Some(_)) => parse_collection(&read_text_member(&members, "resourceType")?)?,
        (None, None) => input.derive_collection()?,
    };
    Ok(Some(Row::create_put(RecordKey { collection, id: read_id(&members, options)? }, text.to_owned())))
}

/// The parser sees one line at a time, so its own line number is always 1.
fn describe_json_error(error: serde_json::Error) -> anyhow::Error {
    anyhow!("invalid JSON: {}", error.to_string().replace("at line 1 column", "at column"))
}

fn read_id(members: &Members<'_>, options: &RowOptions) -> Result<String> {
    if options.generate_ids {
        return Ok(String::new());
    }
    if options.id_fields.is_empty() {
        let name = DEFAULT_ID_FIELDS.into_iter().find(|name| members.contains_key(*name));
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

fn convert_export_line(line: ExportLine<'_>, options: &RowOptions) -> Result<Option<Row>> {
    // Resolved conflicts and enrolments name positions and keys of the site that exported them.
    let is_site_state = matches!(&*line.collection, RESOLVED_CONFLICT_COLLECTION | ENROLMENT_COLLECTION);
    if !line.outcome.is_none_or(Outcome::is_effective) || is_site_state {
        return Ok(None);
    }
    ensure!(is_portable_collection(&line.collection), "collection name {:?} is reserved", line.collection);
    let value = line.decode_value()?;
    let renamed = options.collection.as_deref().filter(|_| !is_reserved_collection(&line.collection));
    let key = RecordKey { collection: renamed.map_or(line.collection, Cow::from).into(), id: line.id.into() };
    let device = line.device.map(|device| device.as_str().map_or_else(|| format!("device-{device}"), str::to_owned));
    Ok(Some(Row {
        change: Change::new(key, line.op.unwrap_or(Operation::Put), value),
        exported_version: line.version.unwrap_or_default().0,
        origin: line.op.map(|_| (device.as_deref().unwrap_or(super::loader::AUTHOR).into(), line.time_ms.unwrap_or(0))),
    }))
}
