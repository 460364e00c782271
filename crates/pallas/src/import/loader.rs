//! Commits rows in chunks, and leaves out those that the site already has.
//!
//! Each chunk is one segment, so it is in the log as a whole or not at all. Its producer id is a hash of the file's rows
//! up to its end. The log itself therefore tells which chunks an earlier run committed, even after a rebuild.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_protocol::query::{Query, QueryResult};
use pallas_protocol::write::{AdmittedWrite, Write};
use pallas_server::admin::{AdminClient, SegmentLayout};
use rayon::prelude::*;
use serde::Serialize;

use super::Row;

/// The device name of imported writes.
pub const AUTHOR: &str = "import";

const MESSAGE_BYTES: usize = 8 << 20;
const KEYS_PER_MESSAGE: usize = 20_000;

/// The memory of a row besides its key and value.
const ROW_OVERHEAD_BYTES: usize = 256;

/// What happens to a record that exists with another value than its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExistingRecords {
    /// Replace it, unless an earlier run imported this row: then the record has been edited since.
    ReplaceOnce,
    Replace,
    Keep,
}

#[derive(Debug, Default, Serialize)]
pub struct ImportSummary {
    pub written: u64,
    /// Rows whose record already has their value, and writes of a history that an earlier run imported.
    pub unchanged: u64,
    /// Rows whose record keeps another value.
    pub kept: u64,
    pub bad_rows: u64,
    /// The position of the last imported write.
    pub position: Option<WritePosition>,
}

pub struct Loader {
    client: AdminClient,
    existing_records: ExistingRecords,
    /// The hashes of the keys that this run has written.
    written_keys: HashSet<u128>,
    pub summary: ImportSummary,
}

impl Loader {
    pub fn new(client: AdminClient, existing_records: ExistingRecords) -> Self {
        Self { client, existing_records, written_keys: HashSet::new(), summary: ImportSummary::default() }
    }

    /// Loads the `rows` of one file.
    pub fn load_rows(&mut self, mut rows: impl Iterator<Item = Result<Row>>, chunk_bytes: usize) -> Result<()> {
        let mut digest = Hash([0; 32]);
        loop {
            let measure_row = |row: &Result<Row>| row.as_ref().map_or(chunk_bytes, measure_row);
            let chunk: Vec<Row> = take_bytes(&mut rows, chunk_bytes, measure_row).collect::<Result<_>>()?;
            if chunk.is_empty() {
                return Ok(());
            }
            digest = extend_digest(digest, &chunk);
            self.commit_chunk(ProducerId(std::array::from_fn(|index| digest.0[index])), chunk)?;
        }
    }

    fn commit_chunk(&mut self, producer: ProducerId, rows: Vec<Row>) -> Result<()> {
        // No live write is saved from here to the commit, so what is read below stays true.
        self.client.stage_writes(Vec::new())?;
        let receipt = self.client.run_query(Query::Receipt(WriteId { producer, sequence: 1 }))?.result?;
        let is_repeated = receipt != QueryResult::Receipt(None);
        let mut rows = self.select_rows(rows, is_repeated)?.into_iter();
        let row_count = rows.len() as u64;

        let producer = if is_repeated { ProducerId(rand::random()) } else { producer };
        let mut write_ids = (1..).map(|sequence| WriteId { producer, sequence });
        let default_origin = (Arc::from(AUTHOR), jiff::Timestamp::now().as_millisecond());
        while rows.len() > 0 {
            let writes = take_bytes(&mut rows, MESSAGE_BYTES, measure_row).zip(&mut write_ids).map(|(row, id)| {
                let (device, time_ms) = row.origin.unwrap_or_else(|| default_origin.clone());
                let write = Write { id, previous_producer_write: None, time_ms, changes: vec![row.change] };
                AdmittedWrite { write, device, is_refused: false }
            });
            self.client.stage_writes(writes.collect())?;
        }
        let position = self.client.commit_staged_writes(SegmentLayout::Single)?;
        self.summary.written += row_count;
        self.summary.position = (row_count > 0).then_some(position).or(self.summary.position);
        Ok(())
    }

    /// Returns the rows to write. `is_repeated` says whether an earlier run committed this chunk.
    fn select_rows(&mut self, rows: Vec<Row>, is_repeated: bool) -> Result<Vec<Row>> {
        let mut current_hashes = Vec::new();
        for rows in rows.chunks(KEYS_PER_MESSAGE) {
            current_hashes.extend(self.client.hash_records(rows.iter().map(|row| row.change.key.clone()).collect())?);
        }
        let hashes: Vec<_> = rows.par_iter().map(|row| (row.hash_key(), Hash::compute(&row.change.value))).collect();
        let final_hashes: HashMap<u128, Hash> = hashes.iter().copied().collect();
        let is_done = is_repeated && self.existing_records == ExistingRecords::ReplaceOnce;
        let keeps_existing = is_done || self.existing_records == ExistingRecords::Keep;

        let (mut selected_rows, mut selected_hashes) = (Vec::new(), HashMap::new());
        for ((row, (key, value_hash)), current_hash) in rows.into_iter().zip(hashes).zip(current_hashes) {
            let is_unchanged = match row.origin {
                Some(_) => is_done,
                None => current_hash == Some(final_hashes[&key]) || selected_hashes.get(&key) == Some(&value_hash),
            };
            if is_unchanged {
                self.summary.unchanged += 1;
            } else if keeps_existing && current_hash.is_some() && !self.written_keys.contains(&key) {
                self.summary.kept += 1;
            } else {
                selected_hashes.insert(key, value_hash);
                selected_rows.push(row);
            }
        }
        self.written_keys.extend(selected_hashes.into_keys());
        Ok(selected_rows)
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
