//! Turns the records and writes of an export back into rows.

use anyhow::{Result, ensure};
use indexmap::IndexMap;
use pallas_codec::entry::{Operation, Outcome, RecordKey};
use pallas_server::admin::record_history::IMPORT_DEVICE_NAME;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, CHUNK_COLLECTION, ENROLMENT_COLLECTION, ERASURE_COLLECTION, ORIGIN_COLLECTION,
    RESOLVED_CONFLICT_COLLECTION, get_owning_collection, is_portable_collection, is_reserved_collection,
};
use pallas_wire::write::Change;
use serde_json::Value;

use super::input::Input;
use super::{Row, RowKind, RowOptions};
use crate::export::line::{CONTEXT_COLLECTION, DEPENDENCY_ID, ExportLine, HEADER_ID};
use crate::export::part::PartHeader;

/// Returns `None` for a line that asks for no write.
pub fn convert_export_line(line: ExportLine<'_>, input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    match (&*line.collection, &*line.id) {
        (CONTEXT_COLLECTION, HEADER_ID) => {
            Ok(Some(convert_header(serde_json::from_slice(&line.decode_value()?)?, options)))
        }
        (CONTEXT_COLLECTION, DEPENDENCY_ID) => {
            let row = convert_write(serde_json::from_slice(&line.decode_value()?)?, input, options)?;
            Ok(row.map(|row| Row { kind: RowKind::Dependency, ..row }))
        }
        _ => convert_write(line, input, options),
    }
}

fn convert_header(mut header: PartHeader, options: &RowOptions) -> Row {
    if let Some(collection) = &options.collection {
        for predecessor in &mut header.predecessors {
            predecessor.collection.iter_mut().for_each(|name| name.clone_from(collection));
            predecessor.deletions.values_mut().for_each(|key| rename_key(key, collection));
        }
        header.digests = [(collection.clone(), header.digests.into_values().fold(0, u32::wrapping_add))].into();
        header.erased_keys.iter_mut().for_each(|key| rename_key(key, collection));
    }
    let key = RecordKey { collection: CONTEXT_COLLECTION.into(), id: HEADER_ID.into() };
    Row { kind: RowKind::PartHeader(header.into()), ..Row::create_put(key, "") }
}

fn convert_write(line: ExportLine<'_>, input: &Input, options: &RowOptions) -> Result<Option<Row>> {
    let key = RecordKey { collection: line.collection.to_string(), id: line.id.to_string() };
    // Resolved conflicts, enrolments, erasures and origins name positions and keys of the site that exported them.
    let is_site_state = matches!(
        get_owning_collection(&key),
        RESOLVED_CONFLICT_COLLECTION | ENROLMENT_COLLECTION | ERASURE_COLLECTION | ORIGIN_COLLECTION
    );
    if !line.outcome.is_none_or(Outcome::is_effective) || is_site_state {
        return Ok(None);
    }
    ensure!(is_portable_collection(&line.collection), "collection name {:?} is reserved", line.collection);
    let (value, previous_position) = (line.decode_value()?, line.position.and(line.version));
    let mut change = Change::new(key, line.op.unwrap_or(Operation::Put), value);
    if let Some(collection) = &options.collection {
        rename_collection(&mut change, collection)?;
    }
    let device = line.device.map(|device| device.as_str().map_or_else(|| format!("device-{device}"), str::to_owned));
    let device = device.as_deref().unwrap_or(IMPORT_DEVICE_NAME);
    let origin = line.op.map(|_| match line.time_ms {
        Some(time_ms) => (device.into(), time_ms),
        // Without a time, only the file's name distinguishes the write from an equal one of another file.
        None => (format!("{device} ({})", input.get_stem().unwrap_or("-")).into(), 0),
    });
    let (exported_position, exported_write_id) = (line.position.or(line.version), line.write_id);
    Ok(Some(Row { exported_position, exported_write_id, previous_position, origin, ..Row::new(change) }))
}

/// Moves a record, or a part of one of its attachments, to `collection`.
fn rename_collection(Change { key, operation, value, .. }: &mut Change, collection: &str) -> Result<()> {
    rename_key(key, collection);
    if *operation == Operation::Put && Attachment::parse(key, value).is_some() {
        let mut descriptor: IndexMap<String, Value> = serde_json::from_slice(value)?;
        descriptor.insert("collection".to_owned(), collection.into());
        *value = serde_json::to_vec(&descriptor)?.into();
    }
    Ok(())
}

fn rename_key(key: &mut RecordKey, collection: &str) {
    if !is_reserved_collection(&key.collection) {
        key.collection = collection.to_owned();
    } else if let (ATTACHMENT_COLLECTION | CHUNK_COLLECTION, Some((_, suffix))) =
        (&*key.collection, key.id.split_once('\0'))
    {
        key.id = format!("{collection}\0{suffix}");
    }
}
