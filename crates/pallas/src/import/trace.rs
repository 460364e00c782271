//! Turns the lines of a trace into writes.

use std::collections::HashMap;
use std::io::BufRead;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_trace::{TraceLine, TraceReader};
use pallas_wire::write::{AdmittedWrite, Change, Write};

struct Author {
    name: Arc<str>,
    last_write_id: WriteId,
}

/// Gives each device number of the trace a new producer, as a restart of that device would.
pub struct TraceSource {
    reader: TraceReader,
    authors: HashMap<u32, Author>,
    pub consumed_bytes: u64,
}

impl TraceSource {
    pub fn new(input: impl BufRead + Send + 'static) -> Self {
        Self { reader: TraceReader::new(input, u64::MAX), authors: HashMap::new(), consumed_bytes: 0 }
    }

    /// Returns the writes of the next few megabytes, or `None` at the end of the trace.
    pub fn read_writes(&mut self) -> Result<Option<Vec<AdmittedWrite>>> {
        let Some(chunk) = self.reader.read_history_chunk()? else { return Ok(None) };
        self.consumed_bytes += chunk.as_bytes().len() as u64;
        Ok(Some(chunk.parse_lines()?.into_iter().map(|line| self.convert_line(line)).collect()))
    }

    fn convert_line(&mut self, line: TraceLine) -> AdmittedWrite {
        let author = self.authors.entry(line.device).or_insert_with(|| Author {
            name: format!("device-{}", line.device).into(),
            last_write_id: WriteId { producer: ProducerId(rand::random()), sequence: 0 },
        });
        author.last_write_id.sequence += 1;
        let change = Change {
            operation: match line.op {
                pallas_trace::Operation::Put => Operation::Put,
                pallas_trace::Operation::Patch => Operation::Patch,
                pallas_trace::Operation::Increment => Operation::Increment,
                pallas_trace::Operation::Delete => Operation::Delete,
            },
            value: Bytes::copy_from_slice(line.get_value_text().unwrap_or_default().as_bytes()),
            key: RecordKey { collection: line.collection.into_owned(), id: line.id.into_owned() },
            if_version: None,
            read_version: None,
        };
        let id = author.last_write_id;
        let write = Write { id, previous_producer_write: None, time_ms: line.time_ms, changes: vec![change] };
        AdmittedWrite::new(write, author.name.clone())
    }
}
