//! Commits the rows that a plan selects, in chunks.
//!
//! A chunk lies in one segment, so it is in the log as a whole or not at all. A repeated import finds the rows of the
//! committed chunks in the site, even after a rebuild, and so resumes after them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{BufWriter, Write as _};
use std::sync::Arc;

use anyhow::{Result, ensure};
use pallas_codec::entry::{ProducerId, WriteId};
use pallas_model::record::apply_operation;
use pallas_server::admin::record_history::IMPORT_DEVICE_NAME;
use pallas_server::admin::{AdminClient, SegmentLayout};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::query::Query;
use pallas_wire::write::{AdmittedWrite, Write};

use super::column_update::convert_to_update;
use super::lookup::request_for_keys;
use super::plan::{Action, Plan};
use super::summary::ImportSummary;
use super::{Row, hash_key};
use crate::export::line::ExportLine;

const MESSAGE_BYTES: usize = 8 << 20;

/// Where the selected rows go.
pub enum Destination {
    Site,
    StandardOutput,
    Discard,
}

pub struct Loader {
    client: AdminClient,
    destination: Destination,
    plan: Plan,
    chunk_bytes: usize,
    /// Small files share a chunk, because a commit takes over a second on a lossy link.
    chunk: Vec<Row>,
    queued_bytes: usize,
    /// An export has the descriptors of attachments before their records. They wait, because a device may still create
    /// another record under the same id.
    descriptors: Vec<Row>,
    /// The hashes of the keys whose next row is already in a chunk.
    early_key_hashes: HashSet<u128>,
    summary: ImportSummary,
}

impl Loader {
    pub fn new(
        client: AdminClient,
        destination: Destination,
        plan: Plan,
        chunk_bytes: usize,
        summary: ImportSummary,
    ) -> Self {
        Self {
            client,
            destination,
            plan,
            chunk_bytes,
            chunk: Vec::new(),
            queued_bytes: 0,
            descriptors: Vec::new(),
            early_key_hashes: HashSet::new(),
            summary,
        }
    }

    /// Moves those of `rows` that have generated ids into the first chunk.
    pub fn add_early_rows(&mut self, rows: Vec<Row>) {
        let is_early =
            |row: &Row| row.content_hash.is_some() && self.early_key_hashes.insert(hash_key(&row.change.key));
        self.chunk.extend(rows.into_iter().filter(is_early));
    }

    pub fn add_row(&mut self, row: Row) -> Result<()> {
        if !self.early_key_hashes.is_empty() && self.early_key_hashes.remove(&hash_key(&row.change.key)) {
            return Ok(());
        }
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
        let early_rows = plan.take_early_progress_rows(&rows);
        self.early_key_hashes.extend(early_rows.iter().map(|row| hash_key(&row.change.key)));
        rows.extend(early_rows);
        let keys = rows.iter().map(|row| &row.change.key);
        let keys =
            Vec::from_iter(keys.filter(|key| plan.get_action(key).is_write() && key_hashes.insert(hash_key(key))));
        let client = &mut self.client;
        if let (Destination::Site, [_, ..]) = (&self.destination, &keys[..]) {
            // An exported value may include an increment that an outbox of an open branch would apply again.
            if rows.iter().any(Row::is_from_export) {
                client.require_closed_branches()?;
            }
            // No live write is saved from here to the commit, so the versions stay current.
            client.stage_writes(Vec::new())?;
            let summaries = request_for_keys(keys.iter().copied().cloned(), |keys| client.summarize_records(keys))?;
            keys.iter().zip(summaries).for_each(|(key, summary)| plan.check_version(key, summary.version));
        }
        let mut rows = Vec::from_iter(rows.into_iter().map(|row| (plan.select_row(&row), row)));
        convert_updates(client, &mut rows)?;
        match self.destination {
            Destination::Site if !key_hashes.is_empty() => {
                let start = client.run_query(Query::Position)?.position;
                // Until its descriptor is committed, only this record lets an erasure find the chunks of an upload.
                // It also shows a resumed run that the attachment came with its record.
                let written_rows = rows.iter().filter(|(action, _)| action.is_write());
                let progress_changes = written_rows.flat_map(|(_, row)| plan.take_progress_changes(&row.change.key));
                let mut progress_rows =
                    Vec::from_iter(progress_changes.map(|change| (Action::Create, Row::new(change))));
                stage_rows(client, progress_rows.iter_mut().chain(&mut rows))?;
                let position = client.commit_staged_writes(SegmentLayout::Single)?;
                let write_count =
                    progress_rows.iter().chain(&rows).filter(|(action, _)| action.is_write()).count() as u64;
                ensure!(
                    position.0 == start.0 + write_count,
                    "the server has sealed position {} instead of {write_count} writes after position {}",
                    position.0,
                    start.0
                );
                key_hashes.into_iter().for_each(|key_hash| plan.record_commit(key_hash, position));
                self.summary.position = (write_count > 0).then_some(position).or(self.summary.position);
            }
            Destination::StandardOutput => {
                let mut output = BufWriter::new(std::io::stdout().lock());
                let mut writes = rows.iter().filter(|(action, _)| action.is_write());
                writes.try_for_each(|(_, row)| ExportLine::from_change(&row.change).write_to(&mut output))?;
                output.flush()?;
            }
            Destination::Site | Destination::Discard => {}
        }
        rows.iter().for_each(|(action, row)| self.summary.add_row(&row.change, *action));
        Ok(())
    }
}

/// Turns each of the `rows` with [`Action::Update`] into the write that sets its columns.
fn convert_updates(client: &mut AdminClient, rows: &mut [(Action, Row)]) -> Result<()> {
    let updates = rows.iter().filter(|(action, _)| *action == Action::Update);
    let keys = BTreeSet::from_iter(updates.map(|(_, row)| &row.change.key));
    let values = request_for_keys(keys.iter().copied().cloned(), |keys| client.read_values(keys))?;
    let mut values: HashMap<_, _> = keys.into_iter().map(hash_key).zip(values).collect();
    for (action, Row { change, .. }) in rows.iter_mut().filter(|(action, _)| action.is_write()) {
        let Some(value) = values.get_mut(&hash_key(&change.key)) else { continue };
        if let (Action::Update, Some(current_value)) = (*action, &mut *value) {
            *current_value = convert_to_update(change, current_value)?;
        } else if let Ok(result) = apply_operation(value.as_ref(), change.operation, &change.value) {
            *value = result;
        }
    }
    Ok(())
}

/// Stages the `rows` whose action is a write, and marks those that the server refuses as erased.
fn stage_rows<'a>(client: &mut AdminClient, rows: impl Iterator<Item = &'a mut (Action, Row)>) -> Result<()> {
    let default_origin = (Arc::from(IMPORT_DEVICE_NAME), jiff::Timestamp::now().as_millisecond());
    let producer = ProducerId::create_for_import(rand::random());
    let mut rows = rows.filter(|(action, _)| action.is_write()).zip(1..).peekable();
    while rows.peek().is_some() {
        let (mut writes, mut actions, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while let Some(((action, row), sequence)) = rows.next_if(|_| byte_count < MESSAGE_BYTES) {
            byte_count += row.measure_bytes();
            let (id, (device, time_ms)) =
                (WriteId { producer, sequence }, row.origin.as_ref().unwrap_or(&default_origin).clone());
            let write = Write { id, previous_producer_write: None, time_ms, changes: vec![row.change.clone()] };
            writes.push(AdmittedWrite::new(write, device));
            actions.push(action);
        }
        client.stage_writes(writes)?.into_iter().for_each(|index| *actions[index] = Action::Erased);
    }
    Ok(())
}
