//! The checks that all formats share. They span all files of one command.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_model::record::validate_change;
use pallas_server::admin::record_history::IMPORT_DEVICE_NAME;
use pallas_wire::attachment::AttachmentKey;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::coverage::{Coverage, check_continuity};
use super::generated_ids::{IdAssignment, IdGenerator};
use super::input::Input;
use super::plan::parse_descriptor;
use super::{Row, RowKind, RowOptions, hash_key};

/// The last accepted row of a record.
#[derive(Clone, Copy)]
struct PreviousRow {
    file_index: u32,
    line: u64,
    value_hash: u64,
    exported_position: WritePosition,
    is_history: bool,
}

/// The hash of a record's key, and the index of a file.
type FileRecord = (u128, u32);

/// The state of one pass over the files.
#[derive(Default)]
pub struct RowChecker {
    paths: Vec<PathBuf>,
    /// By the hash of the key.
    previous_rows: HashMap<u128, PreviousRow>,
    ids: Arc<IdAssignment>,
    id_generator: IdGenerator,
    history: HistoryTracker,
    coverage: Coverage,
    /// The records that have the key of a different, earlier one.
    rejected_records: HashSet<FileRecord>,
    /// The hash of the key of each attachment's descriptor, and its record.
    descriptors: Vec<(u128, FileRecord)>,
}

/// Recognizes the parts of one site's history, which may overlap.
#[derive(Default)]
struct HistoryTracker {
    write_hashes: HashSet<u64>,
    /// The index of the first file with each producer, by the hash of its id.
    producer_files: HashMap<u64, u32>,
    last_position: WritePosition,
    /// Whether the current file has shown that it is from the site of an earlier one.
    is_same_site: bool,
    has_write_in_file: bool,
}

impl HistoryTracker {
    /// Returns whether the write of `row` has occurred before.
    fn record_write(&mut self, file_index: u32, row: &Row) -> bool {
        let Some((device, time_ms)) = &row.origin else { return false };
        let Some((write_id, position)) = row.exported_write_id.as_ref().zip(row.exported_position) else {
            // No site has exported this history.
            self.is_same_site = true;
            return false;
        };
        let seed = xxh3_64_with_seed(&time_ms.to_le_bytes(), position.0);
        let is_repeated = !self.write_hashes.insert(xxh3_64_with_seed(write_id.as_bytes(), seed));
        let producer = write_id.trim_end_matches(|character: char| character.is_ascii_digit());
        // Release 0.2.0 derived the producer of an import from its rows, so two sites may share it.
        let has_known_producer = &**device != IMPORT_DEVICE_NAME
            && *self.producer_files.entry(xxh3_64(producer.as_bytes())).or_insert(file_index) != file_index;
        let is_adjacent = !self.has_write_in_file && position.0.checked_sub(1) == Some(self.last_position.0);
        self.is_same_site |= is_repeated || has_known_producer || (is_adjacent && position.0 > 1);
        // The exports of 0.3.0 and of several collections are not in commit order.
        let highest = if self.has_write_in_file { self.last_position.max(position) } else { position };
        (self.last_position, self.has_write_in_file) = (highest, true);
        is_repeated
    }
}

/// Returns the exported position of the last row with `key`, if that states one.
fn get_position(previous_rows: &HashMap<u128, PreviousRow>, key: &RecordKey) -> Option<WritePosition> {
    previous_rows.get(&hash_key(key)).map(|row| row.exported_position).filter(|position| position.0 > 0)
}

impl RowChecker {
    pub(super) fn start_file(&mut self, input: &Input, ids: Arc<IdAssignment>) {
        self.paths.push(input.path.clone());
        self.ids = ids;
        self.coverage.start_file();
        (self.history.is_same_site, self.history.has_write_in_file) = (false, false);
    }

    /// Yields the key hashes of the descriptors whose records were bad rows because of their ids.
    pub(super) fn list_rejected_descriptors(&self) -> impl Iterator<Item = u128> {
        self.descriptors
            .iter()
            .filter(|(_, owner)| self.rejected_records.contains(owner))
            .map(|(key_hash, _)| *key_hash)
    }

    /// Returns `None` for the header of a part, and for a write that an earlier part of the same history has supplied.
    pub(super) fn complete_row(&mut self, line: u64, mut row: Row, options: &RowOptions) -> Result<Option<Row>> {
        if let RowKind::PartHeader(header) = &row.kind {
            return self.coverage.start_part(header, |key| get_position(&self.previous_rows, key)).map(|()| None);
        }
        if let Some(content_hash) = row.content_hash {
            row.change.key.id = self.ids.generate_id(&mut self.id_generator, content_hash.current);
        }
        validate_change(&row.change.key, row.change.operation, &row.change.value)?;
        self.coverage.add_row(&row);
        let is_new = row.content_hash.is_some() || self.check_repetition(line, &row, options.allow_repeated_ids)?;
        Ok(is_new.then_some(row))
    }

    /// Fails if `row` may belong to another record than the earlier rows with its key. Returns whether it is new.
    fn check_repetition(&mut self, line: u64, row: &Row, allows_repeated_ids: bool) -> Result<bool> {
        let (key, file_index) = (&row.change.key, self.paths.len() as u32 - 1);
        let is_dependency = matches!(row.kind, RowKind::Dependency);
        let is_repeated_write = !is_dependency && self.history.record_write(file_index, row);
        let current = PreviousRow {
            file_index,
            line,
            value_hash: xxh3_64(&row.change.value),
            exported_position: row.exported_position.unwrap_or_default(),
            is_history: row.origin.is_some(),
        };
        let key_hash = hash_key(key);
        if let Some(AttachmentKey { collection, id, .. }) =
            parse_descriptor(&row.change).map(|descriptor| descriptor.key)
        {
            self.descriptors.push((key_hash, (hash_key(&RecordKey { collection, id }), file_index)));
        }
        if let Some(expected) = row.previous_position {
            check_continuity(expected, get_position(&self.previous_rows, key)).inspect_err(|_| {
                self.rejected_records.insert((key_hash, file_index));
            })?;
        }
        let previous = match self.previous_rows.entry(key_hash) {
            Entry::Occupied(_) if is_dependency => return Ok(false),
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(current);
                return Ok(true);
            }
        };
        let is_in_order = row.exported_position.is_none_or(|position| position > previous.exported_position);
        let (is_same_file, has_history) =
            (previous.file_index == file_index, previous.is_history || current.is_history);
        let previous_position = previous.exported_position;
        let is_same_record = match has_history {
            true if !is_in_order || self.rejected_records.contains(&(key_hash, file_index)) => false,
            true if row.previous_position == Some(previous_position) => true,
            true if row.previous_position.is_some()
                && !previous.is_history
                && self.coverage.is_record_confirmed(key) =>
            {
                true
            }
            true => is_same_file || row.is_edit() || (previous.is_history && self.history.is_same_site),
            false => previous.value_hash == current.value_hash,
        };
        let is_duplicate = is_repeated_write && !is_in_order;
        if is_same_record || (allows_repeated_ids && !is_duplicate) {
            if has_history {
                *previous = current;
            }
            return Ok(true);
        }
        if is_duplicate {
            return Ok(false);
        }
        self.rejected_records.insert((key_hash, file_index));
        let (id, collection, line, path) =
            (&key.id, &key.collection, previous.line, self.paths[previous.file_index as usize].display());
        if has_history {
            bail!(
                "this history of id {id:?} in collection {collection:?} does not continue that of line {line} of {path}; \
                 import each site's files with a command of their own, and join the parts of one history in their order"
            )
        } else if is_same_file {
            bail!("id {id:?} is also that of line {line}; choose a unique --id, or pass --allow-repeated-ids")
        } else {
            bail!(
                "id {id:?} in collection {collection:?} is also that of line {line} of {path}; import the files into \
                 different collections, or pass --allow-repeated-ids"
            )
        }
    }
}
