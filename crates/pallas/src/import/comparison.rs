//! Compares all rows with the site before anything is written, and applies the rule of imports to each record.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail, ensure};
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_server::admin::AdminClient;
use pallas_server::admin::record_history::RecordSummary;
use pallas_wire::attachment::{Attachment, is_progress_key};
use pallas_wire::collection::{CHUNK_COLLECTION, is_reserved_collection};
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::write::Change;
use rayon::prelude::*;
use serde::de::IgnoredAny;

use super::checker::RowChecker;
use super::column_update::convert_to_update;
use super::csv::respelling::{ExportedIds, check_replaced_members};
use super::lookup::{KEYS_PER_MESSAGE, request_for_keys};
use super::plan::{Action, Plan, hash_upload, parse_descriptor};
use super::resumption::{compute_row_fingerprint, count_committed_rows, has_committed_rows};
use super::{Row, RowKind, RowOptions, hash_key};
use crate::export::list_chunk_keys;
use crate::spreadsheet::find_column;

const MAX_BATCH_BYTES: usize = 64 << 20;

/// The number of records of each batch with whose members the names of updated columns are compared.
const NAME_SAMPLE_COUNT: usize = 100;

/// What an import may do to a record that exists or was deleted, and differs from the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExistingRecords {
    Keep,
    RestoreDeleted,
    UpdateColumns,
    Replace,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SiteState {
    NeverExisted,
    Deleted,
    Present,
}

struct RecordComparison {
    site_state: SiteState,
    site_version: WritePosition,
    /// Whether a row may have a value that was erased.
    is_erased: bool,
    /// The numbers, from 1 across all files, of the record's last row and of its last deletion.
    last_row_number: u64,
    last_deletion_number: u64,
    /// Empty if the record never existed. A row that repeats the previous one is not written, and is omitted.
    row_fingerprints: Vec<u128>,
    /// The rows lack the record's creation, so they do not determine its value.
    starts_with_edit: bool,
    /// Whether the only row is a [`RowKind::Dependency`].
    is_dependency: bool,
    /// Whether the rows keep the members that they do not name.
    updates_columns: bool,
    /// Whether the rows leave the value as it is. Not computed for a history.
    is_equal: bool,
    /// `None` unless both the site and the files have a history of the record.
    histories: Option<Box<Histories>>,
}

/// The fingerprints of a record's writes.
struct Histories {
    site: Vec<u128>,
    files: Vec<u128>,
}

impl RecordComparison {
    fn ends_with_deletion(&self) -> bool {
        self.last_deletion_number == self.last_row_number
    }

    /// Returns the action, and the number of the record's first rows that the site already has.
    fn decide_action(&self, existing_records: ExistingRecords) -> (Action, usize) {
        let is_deleted = self.site_state == SiteState::Deleted;
        let may_replace = !self.is_dependency
            && (existing_records == ExistingRecords::Replace
                || (existing_records == ExistingRecords::RestoreDeleted && is_deleted));
        match self.histories.as_deref() {
            Some(Histories { site, files }) if site == files => (Action::Unchanged, 0),
            _ if self.is_erased && !self.is_equal => (Action::Erased, 0),
            Some(Histories { site, files }) if files.starts_with(site) => (Action::Extend, site.len()),
            _ if self.starts_with_edit && self.site_state != SiteState::Present => (Action::Incomplete, 0),
            // Two equal writes are indistinguishable, so a part that seems to overlap could lose or repeat one.
            Some(Histories { site, files }) if self.starts_with_edit => {
                let is_new = BTreeSet::from_iter(site).is_disjoint(&BTreeSet::from_iter(files));
                (if may_replace && is_new { Action::Extend } else { Action::Incomplete }, 0)
            }
            Some(Histories { site, files }) if site.ends_with(files) => (Action::Unchanged, 0),
            // An interrupted replacement continues.
            Some(Histories { site, files }) if may_replace => {
                let mut suffixes = (0..site.len()).map(|start| &site[start..]);
                (Action::Replace, suffixes.find(|suffix| files.starts_with(suffix)).map_or(0, <[_]>::len))
            }
            None if self.site_state == SiteState::NeverExisted => (Action::Create, 0),
            None if self.is_equal => (Action::Unchanged, 0),
            None if may_replace => (Action::Replace, 0),
            None if self.updates_columns && !is_deleted => (Action::Update, 0),
            _ => (Action::Keep, 0),
        }
    }
}

pub struct Comparison<'a> {
    client: &'a mut AdminClient,
    options: &'a RowOptions,
    existing_records: ExistingRecords,
    /// The site's position before the first lookup.
    start_position: WritePosition,
    batch: Vec<Row>,
    batch_bytes: usize,
    /// By the hash of the key.
    records: HashMap<u128, RecordComparison>,
    /// The records that have attachments in the files.
    owner_keys: BTreeSet<RecordKey>,
    /// The last version of each attachment in the files, by the key of its descriptor.
    attachments: BTreeMap<RecordKey, Attachment>,
    /// The records of the site that have several rows, between which an earlier run may have stopped.
    resumable_keys: Vec<RecordKey>,
    /// The hashes of the key and the upload of each chunk that the site has and a row deletes.
    deleted_chunks: Vec<(u128, u128)>,
    exported_ids: ExportedIds,
    row_count: u64,
    plan: Plan,
}

impl<'a> Comparison<'a> {
    pub fn new(
        client: &'a mut AdminClient,
        options: &'a RowOptions,
        existing_records: ExistingRecords,
    ) -> Result<Self> {
        let start_position = client.run_query(Query::Position)?.position;
        let (batch, batch_bytes, records, owner_keys, plan) = Default::default();
        let (attachments, resumable_keys, row_count) = Default::default();
        Ok(Self {
            client,
            options,
            existing_records,
            start_position,
            attachments,
            resumable_keys,
            deleted_chunks: Vec::new(),
            exported_ids: ExportedIds::default(),
            row_count,
            batch,
            batch_bytes,
            records,
            owner_keys,
            plan,
        })
    }

    pub fn add_row(&mut self, row: Row) -> Result<()> {
        if let Some(attachment) = parse_descriptor(&row.change) {
            self.attachments.insert(row.change.key.clone(), attachment.clone());
            self.owner_keys.insert(self.plan.add_attachment(&row, attachment));
        } else if row.origin.is_some() && is_progress_key(&row.change.key) {
            self.plan.add_progress_row(&row);
        }
        self.batch_bytes += row.measure_bytes();
        self.batch.push(row);
        if self.batch_bytes >= MAX_BATCH_BYTES || self.batch.len() >= KEYS_PER_MESSAGE {
            self.compare_batch()?;
        }
        Ok(())
    }

    /// `checker` has read all files.
    pub fn create_plan(mut self, checker: &RowChecker, skips_bad_rows: bool) -> Result<Plan> {
        self.compare_batch()?;
        self.exported_ids.check_site_ids(self.client, |key| self.records.contains_key(&hash_key(key)))?;
        // Nothing shows that a record of the site is the owner of an attachment that comes without its record.
        self.owner_keys.retain(|key| !self.records.contains_key(&hash_key(key)));
        let summaries = request_for_keys(self.owner_keys.iter().cloned(), |keys| self.client.summarize_records(keys))?;
        for (key, _) in self.owner_keys.iter().zip(summaries).filter(|(_, summary)| summary.version.0 > 0) {
            self.plan.add_record(hash_key(key), Action::Keep, 0, self.start_position);
        }
        let may_restore = matches!(self.existing_records, ExistingRecords::RestoreDeleted | ExistingRecords::Replace);
        let restoration_positions = self.read_restoration_positions()?;
        for (&key_hash, record) in &self.records {
            let owner = self.plan.find_owner(key_hash).and_then(|owner_hash| self.records.get(&owner_hash));
            let owner_decision = owner.map(|owner| owner.decide_action(self.existing_records));
            let (action, skipped_count) = match record.decide_action(self.existing_records) {
                // A history that is written again includes its attachments, which a deletion may have removed.
                (Action::Unchanged, _)
                    if record.histories.is_some() && owner_decision == Some((Action::Replace, 0)) =>
                {
                    (Action::Replace, 0)
                }
                // The same, after a run that stopped between the record and its attachment.
                (Action::Unchanged, _)
                    if may_restore && record.site_state == SiteState::Deleted && self.is_attachment_live(key_hash) =>
                {
                    (Action::Replace, 0)
                }
                // The attachment was deleted by itself, and no interrupted run has restored its record since.
                (Action::Replace, 0)
                    if self.existing_records == ExistingRecords::RestoreDeleted
                        && restoration_positions
                            .get(&key_hash)
                            .is_some_and(|&position| position < record.site_version) =>
                {
                    (Action::Keep, 0)
                }
                decision => decision,
            };
            self.plan.add_record(key_hash, action, skipped_count, self.start_position);
        }
        self.resumable_keys.retain(|key| {
            matches!(self.records[&hash_key(key)].decide_action(self.existing_records), (Action::Keep, _))
        });
        let histories =
            request_for_keys(self.resumable_keys.iter().cloned(), |keys| self.client.list_fingerprints(keys))?;
        for (key_hash, history) in self.resumable_keys.iter().map(hash_key).zip(histories) {
            if let Some(count) = count_committed_rows(&history, &self.records[&key_hash].row_fingerprints, may_restore)
            {
                self.plan.resume_record(key_hash, count);
            }
        }
        self.resume_attachments(may_restore)?;
        for key_hash in checker.list_rejected_descriptors() {
            self.plan.add_record(key_hash, Action::Keep, 0, self.start_position);
        }
        self.check_attachment_chunks(skips_bad_rows)?;
        self.keep_listed_chunks();
        self.attachments.into_values().for_each(|attachment| self.plan.require_progress_record(attachment));
        self.plan.updates_columns = self.existing_records == ExistingRecords::UpdateColumns;
        Ok(self.plan)
    }

    /// Completes each attachment that an interrupted run has begun, if a device has only edited its record since.
    fn resume_attachments(&mut self, may_restore: bool) -> Result<()> {
        let attachments = Vec::from_iter(self.attachments.iter().filter(|(key, attachment)| {
            let descriptor = &self.records[&hash_key(key)];
            let has_later_version =
                descriptor.decide_action(self.existing_records).0 == Action::Extend && !descriptor.ends_with_deletion();
            (descriptor.site_state == SiteState::NeverExisted || has_later_version)
                && self.plan.get_action(key) == Action::Keep
                && self.records.contains_key(&hash_key(&attachment.key.create_record_key()))
        }));
        let progress_keys = attachments.iter().map(|(_, attachment)| attachment.create_progress_key());
        let uploads = request_for_keys(progress_keys, |keys| self.client.summarize_records(keys))?;
        let begun = attachments.iter().zip(&uploads).filter(|(_, upload)| upload.value_hash.is_some());
        let owners = begun.map(|((key, attachment), _)| (hash_key(key), attachment.key.create_record_key()));
        let histories =
            request_for_keys(owners.clone().map(|(_, key)| key), |keys| self.client.list_fingerprints(keys))?;
        for ((descriptor_hash, owner_key), history) in owners.zip(histories) {
            if has_committed_rows(&history, &self.records[&hash_key(&owner_key)].row_fingerprints, may_restore) {
                self.plan.resumed_descriptors.insert(descriptor_hash);
            }
        }
        Ok(())
    }

    /// Deletes no chunk of an attachment that may stay listed. The exporting site hides an erased attachment by a
    /// marker, which no import reads.
    fn keep_listed_chunks(&mut self) {
        let descriptors = HashMap::<_, _>::from_iter(self.attachments.iter().map(|entry| (hash_key(entry.0), entry)));
        for &(chunk_hash, upload_hash) in &self.deleted_chunks {
            let Some(descriptor_hash) = self.plan.find_owner(upload_hash) else {
                // Files that have the chunk's creation but no descriptor show that the upload was abandoned.
                if self.records[&chunk_hash].decide_action(self.existing_records).0 == Action::Replace {
                    self.plan.add_record(chunk_hash, Action::Keep, 0, self.start_position);
                }
                continue;
            };
            let (key, last_version) = descriptors[&descriptor_hash];
            let is_current = hash_key(&last_version.create_progress_key()) == upload_hash
                && !self.records[&descriptor_hash].ends_with_deletion();
            if is_current && self.plan.get_action(key) == Action::Unchanged {
                self.plan.add_record(descriptor_hash, Action::MissingChunks, 0, self.start_position);
            }
        }
    }

    /// Returns for each deleted attachment of an existing record, by the hash of its key, the position at which that
    /// record was last restored, or 0.
    fn read_restoration_positions(&mut self) -> Result<HashMap<u128, WritePosition>> {
        let has_state = |key_hash, state| self.records.get(&key_hash).is_some_and(|record| record.site_state == state);
        let owners =
            self.attachments.iter().map(|(key, attachment)| (hash_key(key), attachment.key.create_record_key()));
        let (key_hashes, owner_keys): (Vec<_>, Vec<_>) = owners
            .filter(|(key_hash, owner)| {
                has_state(*key_hash, SiteState::Deleted) && has_state(hash_key(owner), SiteState::Present)
            })
            .unzip();
        let histories = request_for_keys(owner_keys, |keys| self.client.list_fingerprints(keys))?;
        let positions = histories.iter().map(|history| {
            history.windows(2).rfind(|pair| pair[0].is_deletion).map(|pair| pair[1].position).unwrap_or_default()
        });
        Ok(key_hashes.into_iter().zip(positions).collect())
    }

    /// Returns whether no deletion of the attachment or of its record follows its last version in the files.
    fn is_attachment_live(&self, descriptor_hash: u128) -> bool {
        let Some(owner_hash) = self.plan.find_owner(descriptor_hash) else { return false };
        let mut records = [descriptor_hash, owner_hash].into_iter().filter_map(|hash| self.records.get(&hash));
        records.all(|record| record.last_deletion_number < self.records[&descriptor_hash].last_row_number)
    }

    /// Refuses each attachment with a chunk that is neither in the files nor in the site. Skips it if the exporting
    /// site has erased the chunk or deleted the record, whose restoration would show the attachment again.
    fn check_attachment_chunks(&mut self, skips_bad_rows: bool) -> Result<()> {
        for (key, attachment) in &self.attachments {
            if !self.plan.get_action(key).is_write() || self.records[&hash_key(key)].ends_with_deletion() {
                continue;
            }
            let chunk_keys = list_chunk_keys(attachment);
            // An empty attachment has only its progress record.
            let upload_keys = chunk_keys.clone().chain([attachment.create_progress_key()]);
            let mut chunks = upload_keys.filter_map(|key| self.records.get(&hash_key(&key)));
            let is_erased = chunks.any(RecordComparison::ends_with_deletion);
            let absent_keys = chunk_keys.filter(|key| !self.records.contains_key(&hash_key(key)));
            let summaries = request_for_keys(absent_keys, |keys| self.client.summarize_records(keys))?;
            if is_erased || summaries.iter().any(|summary| summary.value_hash.is_none()) {
                ensure!(
                    skips_bad_rows || is_erased || !self.is_attachment_live(hash_key(key)),
                    "nothing was imported: the files have attachment {:?} of id {:?} but lack its bytes; add its lines \
                     of collection \"_attachment_chunks\", or pass --skip-bad-rows to import the rest",
                    attachment.key.name,
                    attachment.key.id
                );
                self.plan.add_record(hash_key(key), Action::MissingChunks, 0, self.start_position);
            }
        }
        Ok(())
    }

    fn updates_columns(&self, row: &Row) -> bool {
        self.existing_records == ExistingRecords::UpdateColumns
            && row.origin.is_none()
            && !is_reserved_collection(&row.change.key.collection)
    }

    fn compare_batch(&mut self) -> Result<()> {
        let rows = std::mem::take(&mut self.batch);
        self.batch_bytes = 0;
        let summaries = self.client.summarize_records(rows.iter().map(|row| row.change.key.clone()).collect())?;
        let existing_rows = rows.iter().zip(&summaries).filter(|(_, summary)| summary.value_hash.is_some());
        let updates = Vec::from_iter(existing_rows.map(|(row, _)| row).filter(|row| self.updates_columns(row)));
        for row in updates.iter().step_by(updates.len() / NAME_SAMPLE_COUNT + 1) {
            self.check_column_names(&row.change)?;
        }
        let equalities = self.compare_values(&rows, &summaries)?;
        self.check_exported_cells(&rows, &summaries, &equalities)?;
        let mut site_histories = self.read_new_histories(&rows, &summaries)?;
        let erased_rows = rows.iter().zip(&summaries).filter(|(_, summary)| summary.is_erased);
        let mut logged_flags =
            self.client.check_logged_values(erased_rows.map(|(row, _)| row.change.clone()).collect())?.into_iter();
        for ((row, summary), is_equal) in rows.iter().zip(summaries).zip(equalities) {
            let (key_hash, updates_columns) = (hash_key(&row.change.key), self.updates_columns(row));
            let record = self.records.entry(key_hash).or_insert(RecordComparison {
                site_state: match summary {
                    RecordSummary { value_hash: Some(_), .. } => SiteState::Present,
                    RecordSummary { version: WritePosition(0), .. } => SiteState::NeverExisted,
                    _ => SiteState::Deleted,
                },
                site_version: summary.version,
                is_erased: false,
                last_row_number: 0,
                last_deletion_number: 0,
                row_fingerprints: Vec::new(),
                starts_with_edit: row.is_edit(),
                is_dependency: true,
                updates_columns,
                is_equal,
                histories: None,
            });
            record.is_erased |= summary.is_erased && (logged_flags.next() != Some(true) || row.origin.is_some());
            record.is_dependency &= matches!(row.kind, RowKind::Dependency);
            // Only the last of several puts decides the value.
            record.is_equal = is_equal && (record.is_equal || !updates_columns);
            self.row_count += 1;
            record.last_row_number = self.row_count;
            if row.change.operation == Operation::Delete {
                record.last_deletion_number = self.row_count;
                if row.change.key.collection == CHUNK_COLLECTION && record.site_state == SiteState::Present {
                    self.deleted_chunks.push((key_hash, hash_upload(&row.change.key)));
                }
            }
            if record.site_state == SiteState::NeverExisted {
                continue;
            }
            let fingerprint = compute_row_fingerprint(row);
            if row.origin.is_some() || record.row_fingerprints.last() != Some(&fingerprint) {
                record.row_fingerprints.push(fingerprint);
                self.resumable_keys.extend((record.row_fingerprints.len() == 2).then(|| row.change.key.clone()));
            }
            if row.origin.is_none() {
                continue;
            }
            if let Some(site) = site_histories.remove(&key_hash) {
                record.histories = Some(Histories { site, files: Vec::new() }.into());
            }
            if let Some(histories) = &mut record.histories {
                histories.files.push(fingerprint);
            }
        }
        Ok(())
    }

    /// Fails if one of `rows` would replace a member of its record with a spreadsheet's spelling. Notes the new ids.
    fn check_exported_cells(&mut self, rows: &[Row], summaries: &[RecordSummary], equalities: &[bool]) -> Result<()> {
        let may_replace = matches!(self.existing_records, ExistingRecords::UpdateColumns | ExistingRecords::Replace);
        for (row, summary) in rows.iter().zip(summaries) {
            if summary.version.0 == 0 && row.is_from_csv_export && (may_replace || row.is_resaved) {
                self.exported_ids.add_new_key(&row.change.key, self.options);
            }
        }
        let rows =
            rows.iter().zip(equalities).filter(|&(row, is_equal)| may_replace && row.is_from_csv_export && !is_equal);
        let keys = rows.clone().map(|(row, _)| row.change.key.clone());
        for ((row, _), value) in rows.zip(request_for_keys(keys, |keys| self.client.read_values(keys))?) {
            value.map_or(Ok(()), |value| check_replaced_members(&row.change, &value, self.options))?;
        }
        Ok(())
    }

    /// Fails if a column of `change` would be added beside a member that differs only in spelling, which stayed outdated.
    fn check_column_names(&mut self, Change { key, value, .. }: &Change) -> Result<()> {
        let QueryResult::Record(Some(record)) = self.client.run_query(Query::Get { key: key.clone() })?.result? else {
            return Ok(());
        };
        let parse_members = serde_json::from_slice::<HashMap<String, IgnoredAny>>;
        let members = Vec::from_iter(parse_members(&record.value)?.into_keys());
        for column in parse_members(value)?.keys().filter(|column| !members.contains(column)) {
            if let Some(member) = find_column(&members, &[column]).map(|index| &members[index]) {
                bail!("column {column:?} is spelled {member:?} in record {:?}; rename the column", key.id);
            }
        }
        Ok(())
    }

    /// Returns for each of `rows` whether it leaves the value of an existing record as it is.
    fn compare_values(&mut self, rows: &[Row], summaries: &[RecordSummary]) -> Result<Vec<bool>> {
        let compare_hashes = |(row, summary): (&Row, &RecordSummary)| {
            summary.value_hash.filter(|_| row.origin.is_none()).map(|hash| hash == Hash::compute(&row.change.value))
        };
        let hash_equalities: Vec<_> = rows.par_iter().zip(summaries).map(compare_hashes).collect();
        let differing_rows = rows.iter().zip(&hash_equalities).filter(|(_, is_equal)| **is_equal == Some(false));
        let updated_rows = differing_rows.clone().filter(|(row, _)| self.updates_columns(row));
        let updated_keys = updated_rows.map(|(row, _)| row.change.key.clone()).collect();
        let (mut current_values, mut changes) = (self.client.read_values(updated_keys)?.into_iter(), Vec::new());
        for (row, _) in differing_rows {
            let mut change = row.change.clone();
            if self.updates_columns(row)
                && let Some(current_value) = current_values.next().flatten()
            {
                convert_to_update(&mut change, &current_value)?;
            }
            changes.push(change);
        }
        let mut json_equalities = self.client.compare_changes(changes)?.into_iter();
        let is_equal =
            |is_equal: Option<bool>| is_equal.is_some_and(|is_equal| is_equal || json_equalities.next() == Some(true));
        Ok(hash_equalities.into_iter().map(is_equal).collect())
    }

    /// Returns the site's history of each record whose history in the files starts among `rows`, by the hash of the key.
    fn read_new_histories(&mut self, rows: &[Row], summaries: &[RecordSummary]) -> Result<HashMap<u128, Vec<u128>>> {
        let writes = rows.iter().zip(summaries).filter(|(row, summary)| row.origin.is_some() && summary.version.0 > 0);
        // In key order, the server decodes each page once.
        let mut keys = BTreeSet::from_iter(writes.map(|(row, _)| &row.change.key));
        keys.retain(|key| self.records.get(&hash_key(key)).is_none_or(|record| record.histories.is_none()));
        let histories = self.client.list_fingerprints(keys.iter().copied().cloned().collect())?;
        let histories = histories.iter().map(|history| history.iter().map(|write| write.fingerprint).collect());
        Ok(keys.into_iter().map(hash_key).zip(histories).collect())
    }
}
