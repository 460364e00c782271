//! Turns the lines of a trace into writes.

use std::collections::{HashMap, VecDeque};
use std::io::BufRead;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_trace::{TraceLine, TraceReader};
use pallas_wire::write::{AdmittedWrite, Change, Write};

const MAX_BATCH_BYTES: usize = 8 << 20;

struct Author {
    name: Arc<str>,
    last_write_id: WriteId,
}

/// Gives each device number of the trace a new producer, as a restart of that device would.
pub struct TraceSource {
    reader: TraceReader,
    authors: HashMap<u32, Author>,
    unsent: VecDeque<AdmittedWrite>,
    pub consumed_bytes: u64,
}

impl TraceSource {
    pub fn new(input: impl BufRead + Send + 'static) -> Self {
        Self {
            reader: TraceReader::new(input, u64::MAX),
            authors: HashMap::new(),
            unsent: VecDeque::new(),
            consumed_bytes: 0,
        }
    }

    /// Returns the writes of the next few megabytes, or `None` at the end of the trace.
    pub fn read_writes(&mut self) -> Result<Option<Vec<AdmittedWrite>>> {
        if self.unsent.is_empty() {
            let Some(chunk) = self.reader.read_history_chunk()? else { return Ok(None) };
            self.consumed_bytes += chunk.as_bytes().len() as u64;
            chunk.parse_lines()?.into_iter().try_for_each(|line| self.add_line(line))?;
        }
        // One attachment can exceed the size of a message to the server.
        let mut byte_count = 0;
        let mut fits = |admitted: &mut AdmittedWrite| {
            let fits = byte_count < MAX_BATCH_BYTES;
            byte_count += admitted.write.size_bytes();
            fits
        };
        Ok(Some(std::iter::from_fn(|| self.unsent.pop_front_if(&mut fits)).collect()))
    }

    fn add_line(&mut self, line: TraceLine) -> Result<()> {
        let (device, time_ms) = (line.device, line.time_ms);
        match line.expand_attachment()? {
            Some(changes) => changes.into_iter().for_each(|change| self.add_write(device, time_ms, change)),
            None => self.add_write(device, time_ms, convert_line(line)),
        }
        Ok(())
    }

    fn add_write(&mut self, device: u32, time_ms: i64, change: Change) {
        let author = self.authors.entry(device).or_insert_with(|| Author {
            name: format!("device-{device}").into(),
            last_write_id: WriteId { producer: ProducerId(rand::random()), sequence: 0 },
        });
        author.last_write_id.sequence += 1;
        let write = Write { id: author.last_write_id, previous_producer_write: None, time_ms, changes: vec![change] };
        self.unsent.push_back(AdmittedWrite::new(write, author.name.clone()));
    }
}

fn convert_line(line: TraceLine) -> Change {
    let operation = match line.op {
        pallas_trace::Operation::Put => Operation::Put,
        pallas_trace::Operation::Patch => Operation::Patch,
        pallas_trace::Operation::Increment => Operation::Increment,
        pallas_trace::Operation::Delete => Operation::Delete,
    };
    let value = Bytes::copy_from_slice(line.get_value_text().unwrap_or_default().as_bytes());
    Change::new(RecordKey { collection: line.collection.into_owned(), id: line.id.into_owned() }, operation, value)
}
