//! Commits rows in chunks.
//!
//! A chunk lies in one segment, so it is in the log as a whole or not at all. Its producer id is a hash of the file's rows
//! up to its end. The log itself therefore tells which chunks an earlier run committed, even after a rebuild.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_server::admin::record_history::{IMPORT_DEVICE_NAME, create_import_producer};
use pallas_server::admin::{AdminClient, SegmentLayout};
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::write::{AdmittedWrite, Write};
use rayon::prelude::*;
use serde::Serialize;

use super::Row;
use super::selection::{ExistingRecords, QueuedRow, RowSelector, SkippedRows};

const MESSAGE_BYTES: usize = 8 << 20;

/// The memory of a row besides its key and value.
const ROW_OVERHEAD_BYTES: usize = 256;

#[derive(Debug, Default, Serialize)]
pub struct ImportSummary {
    pub written: u64,
    #[serde(flatten)]
    pub skipped: SkippedRows,
    pub bad_rows: u64,
    /// The position of the last imported write.
    pub position: Option<WritePosition>,
}

pub struct Loader {
    client: AdminClient,
    selector: RowSelector,
    chunk_bytes: usize,
    /// Whole chunks. Those of small files share a commit, which takes over a second on a lossy link.
    queue: Vec<QueuedRow>,
    queued_bytes: usize,
    file_count: usize,
    summary: ImportSummary,
}

impl Loader {
    pub fn new(client: AdminClient, existing_records: ExistingRecords, chunk_bytes: usize) -> Self {
        let (queue, queued_bytes, file_count, summary) = Default::default();
        Self {
            client,
            selector: RowSelector::new(existing_records),
            chunk_bytes: chunk_bytes.max(1),
            queue,
            queued_bytes,
            file_count,
            summary,
        }
    }

    /// Loads the `rows` of one file. Its last chunk may wait for [`Self::finish`].
    pub fn load_rows(&mut self, mut rows: impl Iterator<Item = Result<Row>>) -> Result<()> {
        let file_index = self.file_count;
        self.file_count += 1;
        let mut digest = Hash([0; 32]);
        loop {
            let measure_result = |row: &Result<Row>| row.as_ref().map_or(0, measure_row);
            let chunk: Vec<Row> = take_bytes(&mut rows, self.chunk_bytes, measure_result).collect::<Result<_>>()?;
            if chunk.is_empty() {
                return Ok(());
            }
            digest = extend_digest(digest, &chunk);
            let producer = create_import_producer(digest.0);
            self.queued_bytes += chunk.iter().map(measure_row).sum::<usize>();
            self.queue.extend(chunk.into_iter().map(|row| QueuedRow { row, producer, file_index }));
            if self.queued_bytes >= self.chunk_bytes {
                self.commit_queue()?;
            }
        }
    }

    pub fn finish(mut self) -> Result<ImportSummary> {
        self.commit_queue().map(|()| ImportSummary { skipped: self.selector.skipped, ..self.summary })
    }

    fn commit_queue(&mut self) -> Result<()> {
        let queue = std::mem::take(&mut self.queue);
        self.queued_bytes = 0;
        // No live write is saved from here to the commit, so what is read below stays true.
        self.client.stage_writes(Vec::new())?;
        let mut last_writes = HashMap::new();
        for chunk in queue.chunk_by(|left, right| left.producer == right.producer) {
            last_writes.insert(chunk[0].producer, self.choose_last_write(chunk[0].producer)?);
        }
        let mut rows = self
            .selector
            .select_rows(&mut self.client, queue, |producer| last_writes[&producer].producer != producer)?
            .into_iter();
        let row_count = rows.len() as u64;

        let default_origin = (Arc::from(IMPORT_DEVICE_NAME), jiff::Timestamp::now().as_millisecond());
        let mut create_write = |QueuedRow { row, producer, .. }| {
            let id = last_writes.get_mut(&producer).expect("every queued producer was inserted");
            id.sequence += 1;
            let (device, time_ms) = row.origin.unwrap_or_else(|| default_origin.clone());
            let write = Write { id: *id, previous_producer_write: None, time_ms, changes: vec![row.change] };
            AdmittedWrite::new(write, device)
        };
        while rows.len() > 0 {
            let message_rows = take_bytes(&mut rows, MESSAGE_BYTES, |queued| measure_row(&queued.row));
            self.client.stage_writes(message_rows.map(&mut create_write).collect())?;
        }
        let position = self.client.commit_staged_writes(SegmentLayout::Single)?;
        self.summary.written += row_count;
        self.summary.position = (row_count > 0).then_some(position).or(self.summary.position);
        Ok(())
    }

    /// Returns the id before a chunk's first write. It has a random producer if an earlier run committed the chunk.
    fn choose_last_write(&mut self, producer: ProducerId) -> Result<WriteId> {
        let receipt = self.client.run_query(Query::Receipt(WriteId { producer, sequence: 1 }))?.result?;
        let is_repeated = receipt != QueryResult::Receipt(None);
        Ok(WriteId {
            producer: if is_repeated { create_import_producer(rand::random()) } else { producer },
            sequence: 0,
        })
    }
}

fn measure_row(row: &Row) -> usize {
    ROW_OVERHEAD_BYTES + row.change.key.collection.len() + row.change.key.id.len() + row.change.value.len()
}

/// Yields `items` until their sizes add up to `limit_bytes`.
fn take_bytes<T>(
    items: &mut impl Iterator<Item = T>,
    limit_bytes: usize,
    measure_item: impl Fn(&T) -> usize,
) -> impl Iterator<Item = T> {
    let mut total_bytes = 0;
    std::iter::from_fn(move || {
        (total_bytes < limit_bytes).then(|| items.next())?.inspect(|item| total_bytes += measure_item(item))
    })
}

fn extend_digest(digest: Hash, rows: &[Row]) -> Hash {
    let hash_row = |row: &Row| Hash::compute(&postcard::to_stdvec(row).expect("postcard supports rows")).0;
    let hashes: Vec<_> = rows.par_iter().map(hash_row).chain([digest.0]).collect();
    Hash::compute(hashes.as_flattened())
}
