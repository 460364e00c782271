//! The five promises, judged from the writes that apps issue and from what they are told or could read.
//!
//! Each branch has one log. A forced recovery starts the next from a sealed prefix of an earlier one.

mod salvage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_device_core::{ClientError, Consistency, Read, ReadOutput, ReadValue, RecordView, Source};
use pallas_model::record::LogReader;
use pallas_server_core::annotation::is_generated_by_salvage;
use pallas_wire::attachment::is_progress_key;
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::collection::{ERASURE_COLLECTION, ORIGIN_COLLECTION, get_owning_collection};
use pallas_wire::erasure::BranchPosition;
use pallas_wire::ids::{BranchId, Epoch};
use pallas_wire::query::Query;
use pallas_wire::register::RegisterValue;
use pallas_wire::write::{Change, Receipt};

use super::erasure::{ERASABLE_COLLECTION, ErasureMonitor, is_erasable, is_erased, is_masked_log, mask_entry};
use super::uploads::UploadMonitor;
use crate::environment::{Environment, Situation};
use crate::trace::Summary;
use crate::violation::Check;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Obligation {
    /// The device has not accepted the write, so it may or may not appear.
    Unaccepted,
    /// The device accepted the write at this time, so it must appear.
    Required(Duration),
    /// A fault beyond the promises has taken the write from its outbox. If it was saved, it must still stay.
    Waived,
}

/// What a cancellation has replaced the changes of a write with.
struct Replacement {
    changes: Vec<Change>,
    /// Whether the device has fsynced it. Until then, a crash may undo it.
    is_accepted: bool,
}

/// What [`History::register_upload_write`] has found in an outbox.
pub(crate) enum UploadWrite {
    New,
    Replaced,
    Known,
}

struct IssuedWrite {
    /// `None` for a bulk load.
    device: Option<usize>,
    /// The last write that the same app had had accepted.
    predecessor: Option<WriteId>,
    changes: Vec<Change>,
    replacement: Option<Replacement>,
    obligation: Obligation,
    /// The number of orders before the write.
    branch_index: usize,
    /// The number of writes that were issued before it.
    issue_index: usize,
}

impl IssuedWrite {
    fn is_required(&self) -> bool {
        matches!(self.obligation, Obligation::Required(_))
    }
}

#[derive(Default)]
struct Log {
    entries: Vec<LogEntry>,
    /// The first epoch that served each entry.
    epochs: Vec<Epoch>,
    first_indexes: BTreeMap<WriteId, usize>,
    /// The highest position that any app has seen saved.
    observed_position: WritePosition,
    /// Whether a server has continued this log after an order had started a later branch.
    is_forked: bool,
    /// The length of the prefix that was sealed when an order first started or left this branch.
    shared_length: usize,
}

impl Log {
    fn push_entry(&mut self, epoch: Epoch, entry: &LogEntry) -> usize {
        self.entries.push(entry.clone());
        self.epochs.push(epoch);
        *self.first_indexes.entry(entry.write_id).or_insert(self.entries.len() - 1)
    }
}

/// What an app knew when it started a read.
pub(crate) struct PendingRead {
    pub query: Query,
    consistency: Consistency,
    observed_positions: BTreeMap<BranchId, WritePosition>,
    /// The accepted writes to the record of `query`.
    accepted_writes: Vec<WriteId>,
}

#[derive(Default)]
pub(crate) struct History {
    pub erasures: ErasureMonitor,
    pub uploads: UploadMonitor,
    writes: BTreeMap<WriteId, IssuedWrite>,
    /// The writes that were issued after the revocation of their device had committed.
    pub forbidden_writes: Vec<WriteId>,
    logs: BTreeMap<BranchId, Log>,
    /// The branch of each order, oldest first.
    ordered_branches: Vec<BranchId>,
    /// The writes that salvage, and not their author, has offered to each branch.
    pub salvaged_writes: BTreeSet<(BranchId, WriteId)>,
    /// The own entries of each branch that a correction has replaced because of a marker.
    replaced_positions: BTreeSet<(BranchId, WritePosition)>,
    /// The writes that their author has offered to each branch.
    pub offered_writes: BTreeSet<(BranchId, WriteId)>,
    /// The newest marker that the envelope of each offered write names.
    pub known_markers: BTreeMap<WriteId, BranchPosition>,
}

impl History {
    pub fn submit_write(
        &mut self,
        id: WriteId,
        device: Option<usize>,
        predecessor: Option<WriteId>,
        changes: Vec<Change>,
    ) {
        let (branch_index, issue_index) = (self.ordered_branches.len(), self.writes.len());
        let previous = self.writes.insert(
            id,
            IssuedWrite {
                device,
                branch_index,
                issue_index,
                predecessor,
                changes,
                replacement: None,
                obligation: Obligation::Unaccepted,
            },
        );
        assert!(previous.is_none(), "write id {id} is issued twice");
    }

    /// Submits a write of an upload, unless it is known. It may have been replaced since.
    pub fn register_upload_write(
        &mut self,
        id: WriteId,
        device: usize,
        predecessor: Option<WriteId>,
        changes: Vec<Change>,
    ) -> UploadWrite {
        let Some(write) = self.writes.get_mut(&id) else {
            let upload = self.uploads.find_upload_of_key(&changes[0].key).expect("the upload is issued");
            let record = upload.attachment.key.create_record_key();
            self.erasures.issued_at.insert(id, (device, upload.time));
            self.erasures.owning_records.extend(changes.iter().map(|change| (change.key.clone(), record.clone())));
            self.submit_write(id, Some(device), predecessor, changes);
            return UploadWrite::New;
        };
        let is_original = write.changes.len() == changes.len() && write.changes[0].operation == changes[0].operation;
        if is_original || write.replacement.as_ref().is_some_and(|replacement| replacement.is_accepted) {
            return UploadWrite::Known;
        }
        write.replacement = Some(Replacement { changes, is_accepted: false });
        UploadWrite::Replaced
    }

    pub fn accept_replacement(&mut self, id: WriteId) {
        let replacement = self.writes.get_mut(&id).and_then(|write| write.replacement.as_mut());
        replacement.expect("the write is replaced").is_accepted = true;
    }

    /// Returns false if a fault may have brought back rows that the store of `device` had replaced or deleted.
    fn is_store_reliable(&self, environment: &Environment, device: usize) -> bool {
        !self.erasures.damaged_devices.contains(&device) && !environment.settings.forgetful_devices.contains(&device)
    }

    pub fn is_required(&self, id: WriteId) -> bool {
        self.writes.get(&id).is_some_and(IssuedWrite::is_required)
    }

    pub fn accept_write(&mut self, now: Duration, id: WriteId) {
        self.writes.entry(id).and_modify(|write| write.obligation = Obligation::Required(now));
    }

    /// Waives the writes for which `is_lost` holds, given the id, the device and the time of acceptance.
    pub fn waive_writes(&mut self, is_lost: impl Fn(WriteId, Option<usize>, Duration) -> bool) {
        for (&id, write) in &mut self.writes {
            if matches!(write.obligation, Obligation::Required(time) if is_lost(id, write.device, time)) {
                write.obligation = Obligation::Waived;
            }
        }
    }

    /// Requires of `branch` only what `base` has sealed, and the `outbox_writes` that survive.
    pub fn start_branch(&mut self, branch: BranchId, base: &RegisterValue, outbox_writes: &[WriteId]) {
        let (mut log, epoch) = (Log::default(), base.version().epoch);
        for entry in
            self.logs.entry(epoch.branch()).or_default().entries.iter().take(base.archive.sealed.write.0 as usize)
        {
            log.push_entry(epoch, entry);
        }
        log.shared_length = log.entries.len();
        let parent = self.logs.entry(epoch.branch()).or_default();
        parent.shared_length =
            if parent.shared_length == 0 { log.shared_length } else { parent.shared_length.min(log.shared_length) };
        self.waive_writes(|id, _, _| !log.first_indexes.contains_key(&id) && !outbox_writes.contains(&id));
        self.logs.insert(branch, log);
        self.ordered_branches.push(branch);
    }

    /// Checks the entries from `start_index` of the log that the server of `epoch` shows to its clients.
    pub fn publish_log(
        &mut self,
        environment: &mut Environment,
        epoch: Epoch,
        entries: &[LogEntry],
        start_index: usize,
    ) {
        let is_forked = self.iter_branches().last() != Some(epoch.branch());
        let log = self.logs.entry(epoch.branch()).or_default();
        log.is_forked |= is_forked;
        let known_length = log.entries.len();
        let description =
            format_args!("epoch {} has {} of {known_length} saved entries", Summary(&epoch), entries.len());
        environment.require(
            Check::SavedExactlyOnce,
            log.epochs.get(entries.len()).is_none_or(|&first| first > epoch),
            description,
        );
        for (actual, expected) in entries.iter().zip(&log.entries).skip(start_index) {
            let description =
                format_args!("epoch {} has replaced the saved entry {}", Summary(&epoch), expected.position.0);
            environment.require(
                Check::SavedExactlyOnce,
                actual == expected || *actual == mask_entry(entries, expected),
                description,
            );
        }
        if entries.len() > start_index && !self.erasures.marker_writes.is_empty() {
            self.erasures.check_completions(environment, entries);
        }
        let new_entries = entries.get(known_length..).unwrap_or_default();
        for write in new_entries.chunk_by(|left, right| left.write_id == right.write_id) {
            let mut has_correction = false;
            for entry in write {
                has_correction |= self.append_entry(environment, epoch, entry, is_erased(entries, entry));
            }
            if has_correction {
                self.check_corrected_records(environment, epoch.branch(), write[0].write_id);
            }
        }
    }

    /// Returns whether salvage has generated `entry`.
    fn append_entry(&mut self, environment: &mut Environment, epoch: Epoch, entry: &LogEntry, is_erased: bool) -> bool {
        let LogEntry { position, write_id, key, operation, outcome, .. } = entry;
        let (epoch_summary, size) = (Summary(&epoch), entry.value.len());
        environment.print_trace(format_args!(
            "{epoch_summary} logs {} {:?}-{} {operation:?} {}/{:?}, {size} bytes, {outcome:?}",
            position.0, write_id.producer, write_id.sequence, key.collection, key.id
        ));
        let entries = self.get_entries(epoch.branch());
        let first_key = entries
            .iter()
            .rev()
            .take_while(|other| other.write_id == entry.write_id)
            .last()
            .map_or(&entry.key, |first| &first.key);
        // A server erases attachments with writes of its own.
        let is_attachment_erasure = is_erasable(first_key)
            && first_key.collection != ERASABLE_COLLECTION
            && !self.writes.contains_key(&entry.write_id)
            && !is_generated_by_salvage(entry.write_id);
        if is_attachment_erasure {
            self.append_attachment_erasure(environment, epoch, entry);
            return false;
        }
        self.register_repeated_change(epoch.branch(), entry);
        self.check_salvaged_entry(environment, epoch.branch(), entry);
        let (log, id) = (self.logs.entry(epoch.branch()).or_default(), entry.write_id);
        let offset = log.entries.len() - log.push_entry(epoch, entry);
        self.check_upload_entry(environment, epoch.branch());
        let (log, write) = (&self.logs[&epoch.branch()], self.writes.get(&id));
        if entry.outcome == Outcome::Lost && offset == 0 {
            environment.record_situation(Situation::OutboxPlaceholderLogged);
            let description = format_args!("the intact {id:?} is logged as lost");
            environment.require(Check::NoDroppedWrite, !write.is_some_and(IssuedWrite::is_required), description);
            return false;
        }
        // The server logs its annotations outside any plan.
        let is_salvaged = self.salvaged_writes.contains(&(epoch.branch(), id))
            || get_owning_collection(&entry.key) == ORIGIN_COLLECTION;
        if is_salvaged && write.is_none() && is_generated_by_salvage(id) {
            self.check_correction(environment, epoch.branch(), entry);
            return true;
        }
        let first_key = &log.entries[log.entries.len() - 1 - offset].key;
        let is_omitted = |change: &&Change| {
            change.key != *first_key
                && self.erasures.may_omit_change(&log.entries, id, &change.key)
                && self.salvaged_writes.iter().any(|&(_, salvaged)| salvaged == id)
        };
        let has_original = |write: &&IssuedWrite| {
            write.replacement.as_ref().is_none_or(|replacement| !replacement.is_accepted)
                || write.device.is_some_and(|device| !self.is_store_reliable(environment, device))
        };
        let replacement = write.and_then(|write| write.replacement.as_ref()).map(|replacement| &replacement.changes);
        let versions = write.filter(has_original).map(|write| &write.changes).into_iter().chain(replacement);
        let changes = Vec::from_iter(versions.filter_map(|changes| changes.iter().skip_while(is_omitted).nth(offset)));
        let may_differ = self.erasures.check_last_entry(environment, &log.entries, is_salvaged)
            || is_erased && entry.value.is_empty();
        // A salvage leaves the progress that a later part of the upload has set.
        let is_later_part = |other: &LogEntry| {
            let pair = self.writes.get(&other.write_id).zip(write);
            other.outcome.is_effective() && pair.is_some_and(|(other, write)| other.issue_index > write.issue_index)
        };
        let is_superseded = |change: &Change| {
            // `is_salvaged` holds for any entry of `ORIGIN_COLLECTION`, so it is not sufficient.
            self.salvaged_writes.contains(&(epoch.branch(), id))
                && (&*entry.key.collection, entry.operation) == (ORIGIN_COLLECTION, Operation::Delete)
                && is_progress_key(&change.key)
                && log.entries.iter().any(|other| other.key == change.key && is_later_part(other))
        };
        // Only the server's updates of markers are not issued.
        let is_as_issued = may_differ && write.is_none() && offset == 0
            || changes.iter().copied().any(is_superseded)
            || changes.iter().any(|change| {
                change.key == entry.key
                    && (may_differ || (change.operation, &change.value) == (entry.operation, &entry.value))
            });
        environment.require(
            Check::SavedExactlyOnce,
            is_as_issued,
            format_args!("{entry:?} is logged twice, or altered"),
        );
        // A forced recovery may lose a revocation, and salvages writes after their successors.
        if epoch.branch() == 0 {
            let mut earlier =
                std::iter::successors(write.and_then(|write| write.predecessor), |id| self.writes[id].predecessor);
            let predecessor = earlier.find(|id| self.writes[id].is_required());
            let is_in_order = predecessor.is_none_or(|predecessor| log.first_indexes.contains_key(&predecessor));
            environment.require(
                Check::OrderAndOwnWrites,
                is_in_order,
                format_args!("{id:?} is logged before {predecessor:?}"),
            );
            let description = format_args!("{id:?} of a revoked device is logged");
            environment.require(Check::Rule("I4"), !self.forbidden_writes.contains(&id), description);
        }
        false
    }

    fn check_upload_entry(&self, environment: &mut Environment, branch: BranchId) {
        let log = self.get_entries(branch);
        let Some(upload) = log.last().and_then(|entry| self.uploads.find_upload(entry)) else { return };
        let is_reliable = self.is_store_reliable(environment, upload.device);
        self.uploads.check_last_entry(
            environment,
            log,
            |id| is_reliable && self.is_required(id),
            |entry| {
                self.writes.contains_key(&entry.write_id)
                    && self.is_own_write(branch, entry.write_id)
                    && !self.may_be_erased_by_salvage(branch, entry)
            },
        );
    }

    /// Requires that `entry` belongs to a write that is logged once, and that only deletes erased parts of attachments
    /// and puts their marker.
    fn append_attachment_erasure(&mut self, environment: &mut Environment, epoch: Epoch, entry: &LogEntry) {
        let log = self.logs.entry(epoch.branch()).or_default();
        let first_index = log.push_entry(epoch, entry);
        let log = self.get_entries(epoch.branch());
        let is_once = log[first_index..log.len() - 1]
            .iter()
            .all(|other| other.write_id == entry.write_id && other.key.collection != ERASURE_COLLECTION);
        environment.require(Check::SavedExactlyOnce, is_once, format_args!("{entry:?} is logged twice"));
        if entry.key.collection != ERASURE_COLLECTION {
            self.erasures.check_attachment_erasure(environment, log, |erased| {
                self.may_be_erased_by_salvage(epoch.branch(), erased)
            });
        }
    }

    /// Iterates over the branches in the order of their orders, which is not that of their ids.
    fn iter_branches(&self) -> impl Iterator<Item = BranchId> {
        std::iter::once(0).chain(self.ordered_branches.iter().copied())
    }

    /// Lists the writes of `branch` up to `position`.
    pub fn list_writes(&self, branch: BranchId, position: WritePosition) -> Vec<WriteId> {
        let entries = self.logs.get(&branch).into_iter().flat_map(|log| &log.entries);
        entries.take(position.0 as usize).map(|entry| entry.write_id).collect()
    }

    /// Iterates over the entries of the branches that have been served concurrently with `branch`.
    pub fn iter_forked_entries(&self, branch: BranchId) -> impl Iterator<Item = &LogEntry> {
        let logs = self.iter_branches().filter_map(|id| self.logs.get_key_value(&id));
        logs.skip_while(|(_, log)| !log.is_forked)
            .filter(move |&(&id, _)| id != branch)
            .flat_map(|(_, log)| &log.entries[log.shared_length.min(log.entries.len())..])
    }

    /// Returns the entries of `branch` as they were first served.
    pub fn get_entries(&self, branch: BranchId) -> &[LogEntry] {
        self.logs.get(&branch).map_or(&[], |log| &log.entries)
    }

    pub fn is_logged(&self, branch: BranchId, id: WriteId) -> bool {
        self.logs.get(&branch).is_some_and(|log| log.first_indexes.contains_key(&id))
    }

    pub fn check_receipt(&mut self, environment: &mut Environment, epoch: Epoch, receipt: Receipt) {
        let log = self.logs.entry(epoch.branch()).or_default();
        let entry = log.entries.get((receipt.position.0 as usize).wrapping_sub(1));
        let is_logged = entry.is_some_and(|entry| {
            (entry.write_id, entry.outcome.is_effective()) == (receipt.write_id, receipt.outcome.is_effective())
        });
        environment.require(Check::SavedExactlyOnce, is_logged, format_args!("the log does not match {receipt:?}"));
        environment.record_situation(Situation::WriteSaved);
        log.observed_position = log.observed_position.max(receipt.position);
    }

    pub fn start_read(&self, read: &Read) -> PendingRead {
        let writes = if let Query::Get { key } = &read.query { Some(self.iter_obligations(key)) } else { None };
        PendingRead {
            query: read.query.clone(),
            consistency: read.consistency,
            observed_positions: self.logs.iter().map(|(&branch, log)| (branch, log.observed_position)).collect(),
            accepted_writes: writes
                .into_iter()
                .flatten()
                .filter_map(|(id, obligation)| (obligation != Obligation::Unaccepted).then_some(id))
                .collect(),
        }
    }

    pub fn check_read(
        &mut self,
        environment: &mut Environment,
        epoch: Epoch,
        read: &PendingRead,
        result: Result<ReadOutput, ClientError>,
    ) {
        if result == Err(ClientError::Refused(ReadRefusal::Restoring)) {
            environment.record_situation(Situation::ReadRefusedWhileRestoring);
        }
        let Ok(ReadOutput { value, source, position, .. }) = result else { return };
        let log = self.logs.entry(epoch.branch()).or_default();
        if source == Source::Confirmed {
            environment.record_situation(Situation::ConfirmedRead);
            let observed = read.observed_positions.get(&epoch.branch()).copied().unwrap_or_default();
            let description =
                format_args!("a confirmed read is at position {}, after an app saw {}", position.0, observed.0);
            environment.require(Check::LinearizableReads, position >= observed, description);
            log.observed_position = log.observed_position.max(position);
        } else if source == Source::Local {
            environment.record_situation(Situation::LocalReadOfOwnWrites);
        }
        let prefix = log.entries.get(..position.0 as usize);
        let is_complete = match (&read.query, value) {
            (Query::Get { key }, ReadValue::Record(record)) if read.consistency != Consistency::Confirmed => {
                let min_count = self.count_visible_writes(epoch.branch(), read, key);
                return self.check_counter(environment, min_count, read, key, record);
            }
            (Query::Get { key }, ReadValue::Record(record)) => prefix.is_some_and(|prefix| {
                let Ok(state) = prefix.read_key_state(key, prefix.get_last_position());
                let expected = state.to_record().map(|state| (state.value, Some(state.version)));
                record.map(|record| (record.value, record.version)) == expected
            }),
            (Query::Changes { .. }, ReadValue::Entries(page)) => {
                prefix.is_some_and(|prefix| is_masked_log(prefix, &page.items))
            }
            _ => false,
        };
        let description = format_args!("{:?} does not return the log's state at position {}", read.query, position.0);
        environment.require(Check::NoPartialData, is_complete, description);
    }

    /// Each write to a counter adds 1, and only the reader writes it.
    fn check_counter(
        &self,
        environment: &mut Environment,
        min_count: usize,
        read: &PendingRead,
        key: &RecordKey,
        record: Option<RecordView>,
    ) {
        if self.iter_obligations(key).any(|(_, obligation)| obligation == Obligation::Waived) {
            return;
        }
        let parse_count =
            |record: RecordView| serde_json::from_slice::<serde_json::Value>(&record.value).ok()?["count"].as_u64();
        let actual = record.and_then(parse_count).unwrap_or(0) as usize;
        if actual < read.accepted_writes.len() {
            environment.record_situation(Situation::EditPrecededSalvagedCreation);
        }
        let expected = min_count..=self.iter_obligations(key).count();
        let description = format_args!("counter {} reads {actual}, expected {expected:?}", key.id);
        environment.require(Check::OrderAndOwnWrites, expected.contains(&actual), description);
    }

    /// Counts the accepted writes to the counter `key` that `read` must include on `branch`.
    ///
    /// If the counter's creation is on a concurrent branch, it excludes the increments that were logged before its salvage,
    /// and so were reported as conflicts.
    fn count_visible_writes(&self, branch: BranchId, read: &PendingRead, key: &RecordKey) -> usize {
        let log = &self.logs[&branch];
        let mut forked_entries = self.iter_forked_entries(branch);
        let creation = forked_entries.find(|entry| entry.key == *key && entry.operation == Operation::Put);
        let min_index =
            creation.map_or(0, |entry| log.first_indexes.get(&entry.write_id).copied().unwrap_or(usize::MAX));
        read.accepted_writes
            .iter()
            .filter(|id| log.first_indexes.get(id).is_none_or(|&index| index >= min_index))
            .count()
    }

    /// Requires that the log of `branch` has every accepted write. All outboxes must have drained.
    pub fn check_completeness(&self, environment: &mut Environment, branch: BranchId) {
        for (id, write) in self.writes.iter().filter(|(_, write)| write.is_required()) {
            let is_logged = self.is_logged(branch, *id);
            environment.require(
                Check::NoDroppedWrite,
                is_logged,
                format_args!("{id:?} of device {:?} is missing", write.device),
            );
        }
    }

    fn iter_obligations(&self, key: &RecordKey) -> impl Iterator<Item = (WriteId, Obligation)> {
        let writes = self.writes.iter().filter(move |(_, write)| write.changes[0].key == *key);
        writes.map(|(&id, write)| (id, write.obligation))
    }
}
