//! Commits the rows that a plan selects, in chunks.
//!
//! A chunk lies in one segment, so it is in the log as a whole or not at all. A repeated import finds the rows of the
//! committed chunks in the site, even after a rebuild, and so resumes after them.

use std::collections::HashSet;
use std::io::{BufWriter, Write as _};
use std::sync::Arc;

use anyhow::Result;
use pallas_codec::entry::{ProducerId, WriteId};
use pallas_server::admin::record_history::IMPORT_DEVICE_NAME;
use pallas_server::admin::{AdminClient, SegmentLayout};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::write::{AdmittedWrite, Write};

use super::lookup::request_for_keys;
use super::plan::Plan;
use super::summary::ImportSummary;
use super::{Row, hash_key};
use crate::export::line::ExportLine;

const MESSAGE_BYTES: usize = 8 << 20;

/// Where the selected rows go.
pub enum Destination {
    Site(AdminClient),
    StandardOutput,
    Discard,
}

pub struct Loader {
    destination: Destination,
    plan: Plan,
    chunk_bytes: usize,
    /// Small files share a chunk, because a commit takes over a second on a lossy link.
    chunk: Vec<Row>,
    queued_bytes: usize,
    /// An export has the descriptors of attachments before their records. They wait, because a device may still create
    /// another record under the same id.
    descriptors: Vec<Row>,
    summary: ImportSummary,
}

impl Loader {
    pub fn new(destination: Destination, plan: Plan, chunk_bytes: usize, summary: ImportSummary) -> Self {
        Self { destination, plan, chunk_bytes, chunk: Vec::new(), queued_bytes: 0, descriptors: Vec::new(), summary }
    }

    pub fn add_row(&mut self, row: Row) -> Result<()> {
        if row.change.key.collection == ATTACHMENT_COLLECTION && row.origin.is_none() {
            self.descriptors.push(row);
            return Ok(());
        }
        if row.origin.is_some() {
            // A history may continue an export, whose descriptors must then precede it.
            self.chunk.append(&mut self.descriptors);
        }
        self.queued_bytes += row.measure_bytes();
        self.chunk.push(row);
        if self.queued_bytes >= self.chunk_bytes { self.commit_chunk() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<ImportSummary> {
        self.chunk.append(&mut self.descriptors);
        self.commit_chunk().map(|()| self.summary)
    }

    fn commit_chunk(&mut self) -> Result<()> {
        let (mut rows, plan, mut key_hashes) = (std::mem::take(&mut self.chunk), &mut self.plan, HashSet::new());
        self.queued_bytes = 0;
        let keys = rows.iter().map(|row| &row.change.key);
        let keys =
            Vec::from_iter(keys.filter(|key| plan.get_action(key).is_write() && key_hashes.insert(hash_key(key))));
        if let (Destination::Site(client), [_, ..]) = (&mut self.destination, &keys[..]) {
            // No live write is saved from here to the commit, so the versions stay current.
            client.stage_writes(Vec::new())?;
            let summaries = request_for_keys(keys.iter().copied().cloned(), |keys| client.summarize_records(keys))?;
            keys.iter().zip(summaries).for_each(|(key, summary)| plan.check_version(key, summary.version));
        }
        rows.retain_mut(|row| {
            let action = plan.select_row(row);
            self.summary.add_row(&row.change, action);
            action.is_write()
        });
        match &mut self.destination {
            Destination::Site(client) if !key_hashes.is_empty() => {
                let has_rows = !rows.is_empty();
                stage_rows(client, rows)?;
                let position = client.commit_staged_writes(SegmentLayout::Single)?;
                key_hashes.into_iter().for_each(|key_hash| plan.record_commit(key_hash, position));
                self.summary.position = has_rows.then_some(position).or(self.summary.position);
            }
            Destination::StandardOutput => {
                let mut output = BufWriter::new(std::io::stdout().lock());
                rows.iter().try_for_each(|row| ExportLine::from_change(&row.change).write_to(&mut output))?;
                output.flush()?;
            }
            Destination::Site(_) | Destination::Discard => {}
        }
        Ok(())
    }
}

fn stage_rows(client: &mut AdminClient, rows: Vec<Row>) -> Result<()> {
    let default_origin = (Arc::from(IMPORT_DEVICE_NAME), jiff::Timestamp::now().as_millisecond());
    // With a store tag, no imported write counts as that of a local device with the same name.
    let producer = ProducerId(rand::random()).with_store_tag(rand::random());
    let (mut writes, mut byte_count) = (Vec::new(), 0);
    for (row, sequence) in rows.into_iter().zip(1..) {
        byte_count += row.measure_bytes();
        let (id, (device, time_ms)) =
            (WriteId { producer, sequence }, row.origin.unwrap_or_else(|| default_origin.clone()));
        let write = Write { id, previous_producer_write: None, time_ms, changes: vec![row.change] };
        writes.push(AdmittedWrite::new(write, device));
        if byte_count >= MESSAGE_BYTES {
            client.stage_writes(std::mem::take(&mut writes))?;
            byte_count = 0;
        }
    }
    Ok(client.stage_writes(writes)?)
}
