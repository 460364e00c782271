//! Turns a trace into the log entries that a bulk load would.

use std::collections::HashMap;
use std::io::BufRead;
use std::sync::Arc;

use anyhow::{Context, Result};
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use serde_json::value::RawValue;

#[derive(serde::Deserialize)]
struct TraceLine<'a> {
    device: u32,
    time_ms: i64,
    collection: String,
    id: String,
    op: Operation,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
}

/// Returns the entries in trace order, and the size of the trace.
pub fn read_entries(input: impl BufRead) -> Result<(Vec<LogEntry>, usize)> {
    let mut authors: HashMap<u32, (WriteId, Arc<str>)> = HashMap::new();
    let (mut entries, mut trace_size) = (Vec::new(), 0);
    for (text, position) in input.lines().zip(1..) {
        let text = text?;
        trace_size += text.len() + 1;
        let line: TraceLine =
            serde_json::from_str(&text).with_context(|| format!("trace line {position} is invalid"))?;
        let (write_id, device) = authors.entry(line.device).or_insert_with(|| create_author(line.device));
        write_id.sequence += 1;
        entries.push(LogEntry {
            position: WritePosition(position),
            write_id: *write_id,
            device: device.clone(),
            time_ms: line.time_ms,
            key: RecordKey { collection: line.collection, id: line.id },
            operation: line.op,
            value: line.value.map_or("", RawValue::get).to_owned().into(),
            outcome: Outcome::Applied,
        });
    }
    Ok((entries, trace_size))
}

fn create_author(device: u32) -> (WriteId, Arc<str>) {
    let hash = Hash::compute(&device.to_le_bytes());
    let producer = ProducerId(std::array::from_fn(|index| hash.0[index]));
    (WriteId { producer, sequence: 0 }, format!("device-{device}").into())
}
