//! Turns a trace into the log entries that a bulk load would.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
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

/// Runs `command`, and passes each entry of the first `max_size` bytes of its output to `visit_entry`. Returns the
/// number of bytes read.
pub fn read_entries(command: &[String], max_size: usize, visit_entry: impl FnMut(LogEntry)) -> Result<usize> {
    let mut child = Command::new(&command[0]).args(&command[1..]).stdout(Stdio::piped()).spawn()?;
    let output = BufReader::with_capacity(1 << 20, child.stdout.as_mut().expect("stdout is piped"));
    let trace_size = parse_entries(output, max_size, visit_entry);
    child.kill()?;
    child.wait()?;
    trace_size
}

fn parse_entries(input: impl BufRead, max_size: usize, mut visit_entry: impl FnMut(LogEntry)) -> Result<usize> {
    let mut authors: HashMap<u32, (WriteId, Arc<str>)> = HashMap::new();
    let mut trace_size = 0;
    for (text, position) in input.lines().zip(1..) {
        let text = text?;
        trace_size += text.len() + 1;
        let line: TraceLine =
            serde_json::from_str(&text).with_context(|| format!("trace line {position} is invalid"))?;
        let (write_id, device) = authors.entry(line.device).or_insert_with(|| create_author(line.device));
        write_id.sequence += 1;
        visit_entry(LogEntry {
            position: WritePosition(position),
            write_id: *write_id,
            device: device.clone(),
            time_ms: line.time_ms,
            key: RecordKey { collection: line.collection, id: line.id },
            operation: line.op,
            value: line.value.map_or("", RawValue::get).to_owned().into(),
            outcome: Outcome::Applied,
        });
        if trace_size >= max_size {
            break;
        }
    }
    Ok(trace_size)
}

fn create_author(device: u32) -> (WriteId, Arc<str>) {
    let hash = Hash::compute(&device.to_le_bytes());
    let producer = ProducerId(std::array::from_fn(|index| hash.0[index]));
    (WriteId { producer, sequence: 0 }, format!("device-{device}").into())
}
