//! Compares a log that has salvaged a branch with that branch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId};
use pallas_server_core::annotation::{derive_write_id, is_generated_by_salvage};
use pallas_wire::attachment::{Attachment, AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::{CHUNK_COLLECTION, ORIGIN_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::ids::BranchId;
use pallas_wire::query::Conflict;

use super::branch::{ATTACHMENT_NAMES, Branch, COLLECTION, RECORD_IDS};
use super::log::{Log, create_key};
use super::recovered_site::{OWN_DEVICE, OWN_VALUE};

pub struct Comparison<'a> {
    log: &'a Log,
    branch: &'a Branch,
    site_entries: Vec<LogEntry>,
    branch_entries: Vec<LogEntry>,
}

/// The value of a key, and the chunks that it names.
type KeyView = (Option<Bytes>, Vec<Option<Bytes>>);

impl<'a> Comparison<'a> {
    pub fn new(log: &'a Log, branch: &'a Branch) -> Self {
        Self { log, branch, site_entries: log.list_entries(None), branch_entries: branch.log.list_entries(None) }
    }

    pub fn describe_logs(&self) -> String {
        let (branch, site) = (describe_log(&self.branch.log), describe_log(self.log));
        format!("fork position {}\nbranch:\n{branch}\nsite:\n{site}", self.branch.fork_position.0)
    }

    /// Returns the records that have a value of this log's own which is not erased.
    pub fn list_own_ids(&self) -> BTreeSet<&'static str> {
        let own = self.site_entries.iter().filter(|entry| &*entry.device == OWN_DEVICE && !entry.value.is_empty());
        own.filter_map(|entry| find_record_id(&entry.key)).collect()
    }

    /// As [`Self::list_own_ids`], with the erased values.
    pub fn list_written_ids(&self) -> BTreeSet<&'static str> {
        let own = self.site_entries.iter().filter(|entry| &*entry.device == OWN_DEVICE);
        own.filter_map(|entry| find_record_id(&entry.key)).collect()
    }

    /// Returns `ids`, and the records that are linked to one of those by batches which have an effect in only one log.
    pub fn list_linked_ids(&self, mut ids: BTreeSet<&'static str>) -> BTreeSet<&'static str> {
        let adopted_effects = read_adopted_effects(self.log);
        let batches = self.branch_entries.chunk_by(|left, right| left.write_id == right.write_id).filter(|batch| {
            let mut logged = self.site_entries.iter().filter(|entry| entry.write_id == batch[0].write_id);
            let adopted_effect = adopted_effects.get(&(0, batch[0].write_id)).copied();
            logged
                .any(|entry| adopted_effect.unwrap_or(entry.outcome.is_effective()) != batch[0].outcome.is_effective())
        });
        let find_linked_id = |LogEntry { key, .. }: &LogEntry| {
            let is_resolved = |entry: &&LogEntry| {
                key.collection == RESOLVED_CONFLICT_COLLECTION && entry.position.0.to_string() == key.id
            };
            find_record_id(self.branch_entries.iter().find(is_resolved).map_or(key, |entry| &entry.key))
        };
        let list_ids = |batch: &[LogEntry]| BTreeSet::from_iter(batch.iter().filter_map(find_linked_id));
        let batches = Vec::from_iter(batches.map(list_ids));
        while let Some(batch) = batches.iter().find(|batch| !batch.is_disjoint(&ids) && !batch.is_subset(&ids)) {
            ids.extend(batch);
        }
        ids
    }

    /// Counts the records whose value or attachments differ from the branch's, except `skipped_ids`.
    pub fn count_differing_records(&self, skipped_ids: &BTreeSet<&str>) -> usize {
        let differs = |key: &RecordKey| read_key_view(self.log, key) != read_key_view(&self.branch.log, key);
        RECORD_IDS.into_iter().filter(|id| !skipped_ids.contains(id) && list_keys(id).iter().any(differs)).count()
    }

    /// Requires the branch's values and attachments of all records except `skipped_ids`.
    pub fn assert_equal_values(&self, skipped_ids: &BTreeSet<&str>) {
        for key in RECORD_IDS.into_iter().filter(|id| !skipped_ids.contains(id)).flat_map(list_keys) {
            let [expected, actual] = [&self.branch.log, self.log].map(|log| read_key_view(log, &key));
            assert_eq!(actual, expected, "{key:?}, {}", self.describe_logs());
        }
    }

    /// Requires the branch's open conflicts of all records except `skipped_ids`.
    pub fn assert_equal_conflicts(&self, skipped_ids: &BTreeSet<&str>) {
        let [expected, actual] = [&self.branch.log, self.log].map(|log| describe_conflicts(log, skipped_ids));
        assert_eq!(actual, expected, "{}", self.describe_logs());
    }

    /// Requires that the conflicts show every value that those of the branch do, as rejected or as overwritten. The
    /// records of `edited_ids` may have kept their own conflicts instead.
    pub fn assert_branch_values_listed(&self, edited_ids: &BTreeSet<&str>) {
        // An app's resolution that failed in the branch may succeed here.
        let resolutions =
            self.branch_entries.iter().filter(|entry| entry.key.collection == RESOLVED_CONFLICT_COLLECTION);
        let resolved_ids = BTreeSet::from_iter(resolutions.map(|entry| &*entry.key.id));
        let expected = list_conflict_values(&self.branch.log, &resolved_ids);
        let actual = list_conflict_values(self.log, &BTreeSet::new());
        let missing = Vec::from_iter(expected.difference(&actual).filter(|(id, _)| !edited_ids.contains(id)));
        assert!(missing.is_empty(), "{missing:?} are not listed, {}", self.describe_logs());
    }

    /// Requires that each record of [`Self::list_own_ids`] has this log's value. If it `may_be_adopted`, it may instead
    /// have the branch's state, and must then list that value as overwritten.
    pub fn assert_own_values(&self, may_be_adopted: bool) {
        for id in self.list_own_ids() {
            let key = create_key(COLLECTION, id);
            let lists_own_value = |Conflict { entry, previous }: Conflict| {
                entry.key == key
                    && entry.outcome == Outcome::Overwrote
                    && previous.is_some_and(|previous| previous.value.starts_with(br#"{"own":1"#))
            };
            let value = read_key_view(self.log, &key).0;
            let is_adopted = may_be_adopted && value == read_key_view(&self.branch.log, &key).0;
            // The write of an outbox replaces the value as any offline write does.
            let is_offered = self
                .site_entries
                .iter()
                .rev()
                .take_while(|entry| &*entry.device != OWN_DEVICE || entry.key != key)
                .any(|entry| {
                    entry.key == key && entry.outcome.is_effective() && self.log.offered_ids.contains(&entry.write_id)
                });
            assert!(
                value.is_some_and(|value| value == OWN_VALUE)
                    || is_offered
                    || is_adopted && self.log.list_conflicts().into_iter().any(lists_own_value),
                "the own value of {key:?} is replaced, {}",
                self.describe_logs()
            );
        }
    }

    /// Requires that every write of the branch is logged once, that each of its changes has its effect or has been a
    /// listed conflict, and that none has replaced a later one.
    pub fn assert_writes_logged_once(&self) {
        let entries = [None, Some(CHUNK_COLLECTION), Some(ORIGIN_COLLECTION)]
            .into_iter()
            .flat_map(|name| self.log.list_entries(name));
        let entries = Vec::from_iter(entries.sorted_by_key(|entry| entry.position));
        let write_counts = entries.iter().map(|entry| entry.write_id).dedup().counts();
        let (branch_resolutions, mut ranks) = (list_resolved_ids(&self.branch_entries), BTreeMap::new());
        let (resolutions, conflicts) = (list_resolved_ids(&entries), self.log.list_conflicts());
        for original in &self.branch_entries {
            assert_eq!(write_counts.get(&original.write_id), Some(&1), "{original:?}, {}", self.describe_logs());
            ranks.insert(original.write_id, original.position);
            let ids = [original.write_id, derive_write_id(original.write_id, &original.key)];
            // A restored tail is evaluated again, so an app's resolution that failed in the branch may succeed here.
            let requests_resolution = |id| {
                self.branch_entries
                    .iter()
                    .any(|entry| entry.write_id == id && *entry.key.id == original.position.0.to_string())
            };
            let is_listed = |entry: &LogEntry| {
                conflicts.iter().any(|conflict| conflict.entry.position == entry.position)
                    || resolutions.get(&entry.position.0).is_some_and(|&id| {
                        is_generated_by_salvage(id)
                            || branch_resolutions.contains_key(&original.position.0)
                            || requests_resolution(id)
                    })
            };
            let mut copies = entries.iter().filter(|entry| {
                ids.contains(&entry.write_id) && (&entry.key, &entry.value) == (&original.key, &original.value)
            });
            let is_required = find_record_id(&original.key).is_some()
                && (original.outcome.is_effective() || !branch_resolutions.contains_key(&original.position.0))
                && !original.value.is_empty();
            assert!(
                !is_required
                    || copies.any(|entry| entry.outcome.is_effective() || is_listed(entry))
                    || is_upload_erased(&self.branch.log, original),
                "{original:?} is neither applied nor listed, {}",
                self.describe_logs()
            );
        }
        let (erasures, mut last_ranks) = (self.log.store.get_erasures(), BTreeMap::new());
        let effective = entries
            .iter()
            .filter(|entry| entry.outcome.is_effective() && !erasures.is_erased(&entry.key, entry.position));
        for entry in effective.filter(|entry| find_record_id(&entry.key).is_some()) {
            let Some(&rank) = ranks.get(&entry.write_id) else { continue };
            let last_rank = last_ranks.entry(&entry.key).or_insert(rank);
            let is_replacement = entry.operation == Operation::Put && !self.log.offered_ids.contains(&entry.write_id);
            assert!(
                !is_replacement || *last_rank <= rank,
                "{entry:?} replaces a later write, {}",
                self.describe_logs()
            );
            *last_rank = rank.max(*last_rank);
        }
    }

    /// Requires that no text is readable that the branch has erased, and that all others are.
    ///
    /// With `may_list_uploads`, an upload stays while it is a current attachment, whose deletion has no effect yet.
    pub fn assert_equal_erasures(&self, may_list_uploads: bool) {
        let [expected_texts, actual_texts] = [&self.branch.log, self.log].map(list_texts);
        let erased_descriptors = self.branch_entries.iter().filter(|entry| is_upload_erased(&self.branch.log, entry));
        let optional_text = erased_descriptors.map(|entry| String::from_utf8_lossy(&entry.value)).join("");
        for (text, &id) in &self.branch.record_ids {
            let is_listed = |key: &RecordKey| {
                let (value, chunks) = read_key_view(self.log, key);
                let mut values = chunks.into_iter().flatten().chain(value.filter(|_| key.collection != COLLECTION));
                values.any(|value| String::from_utf8_lossy(&value).contains(text))
            };
            let may_stay =
                || (may_list_uploads || self.list_own_ids().contains(id)) && list_keys(id).iter().any(is_listed);
            let is_expected = expected_texts.contains(text);
            assert!(
                actual_texts.contains(text) == is_expected
                    || optional_text.contains(text)
                    || !is_expected && may_stay(),
                "{text} of record {id} is readable in the branch: {is_expected}, {}",
                self.describe_logs()
            );
        }
    }
}

fn list_keys(id: &str) -> Vec<RecordKey> {
    let descriptor_keys = ATTACHMENT_NAMES.map(|name| AttachmentKey::new(COLLECTION, id, name).create_descriptor_key());
    descriptor_keys.into_iter().chain([create_key(COLLECTION, id)]).collect()
}

fn find_record_id(key: &RecordKey) -> Option<&'static str> {
    static PREFIXES: LazyLock<[String; 5]> =
        LazyLock::new(|| RECORD_IDS.map(|id| create_descriptor_prefix(COLLECTION, id)));
    RECORD_IDS
        .into_iter()
        .zip(&*PREFIXES)
        .find(|(id, prefix)| key.id == *id || key.id.starts_with(*prefix))
        .map(|(id, _)| id)
}

/// Returns the write that has resolved each conflict, by the position of that conflict.
fn list_resolved_ids(entries: &[LogEntry]) -> BTreeMap<u64, WriteId> {
    let resolutions = entries
        .iter()
        .filter(|entry| entry.key.collection == RESOLVED_CONFLICT_COLLECTION && entry.outcome.is_effective());
    resolutions.map(|entry| (entry.key.id.parse().unwrap(), entry.write_id)).collect()
}

fn read_adopted_effects(log: &Log) -> BTreeMap<(BranchId, WriteId), bool> {
    let mut lists = log.list_entries(Some(ORIGIN_COLLECTION));
    lists.retain(|entry| entry.key.id.starts_with("effects/") && entry.outcome.is_effective());
    let parse_list = |entry: &LogEntry| serde_json::from_slice::<BTreeMap<String, Vec<_>>>(&entry.value).unwrap();
    lists.iter().flat_map(|entry| parse_list(entry).into_values().flatten()).collect()
}

fn read_key_view(log: &Log, key: &RecordKey) -> KeyView {
    let read_value = |key: &RecordKey| log.find_record(key).map(|record| record.value);
    let value = read_value(key);
    let upload = value
        .as_ref()
        .and_then(|value| Attachment::parse(key, value))
        .map(|attachment| attachment.create_progress_key());
    let chunk_keys = upload
        .iter()
        .flat_map(|upload| [0, 1].map(|index| create_key(CHUNK_COLLECTION, &format!("{}/{index}", upload.id))));
    (value, chunk_keys.map(|key| read_value(&key)).collect())
}

/// A descriptor without its bytes is no more than an erased value.
fn is_upload_erased(log: &Log, LogEntry { key, value, .. }: &LogEntry) -> bool {
    let upload = Attachment::parse(key, value).map(|attachment| attachment.create_progress_key());
    upload.is_some_and(|upload| log.store.get_erasures().find_erasure(&upload).is_some())
}

/// Lists the open conflicts, except a patch that has overwritten only the removal of an erased member. It has replaced no
/// value, and nobody can evaluate it again.
fn list_comparable_conflicts(log: &Log) -> impl Iterator<Item = Conflict> {
    let replaces_no_value = |Conflict { entry, previous }: &Conflict| {
        let parse_members =
            |value: &[u8]| serde_json::from_slice::<BTreeMap<String, serde_json::Value>>(value).unwrap_or_default();
        let members = previous.as_ref().map(|record| parse_members(&record.value)).unwrap_or_default();
        (entry.operation, entry.outcome) == (Operation::Patch, Outcome::Overwrote)
            && log.store.get_erasures().find_erasure(&entry.key).is_some()
            && parse_members(&entry.value).keys().all(|name| !members.contains_key(name))
    };
    log.list_conflicts().into_iter().filter(move |conflict| !replaces_no_value(conflict))
}

/// An erased entry reads as a `delete`. So if `log` has erasures, conflicts without a value are omitted.
fn describe_conflicts(log: &Log, skipped_ids: &BTreeSet<&str>) -> Vec<String> {
    let has_erasures = !log.store.get_erasures().is_empty();
    let conflicts = list_comparable_conflicts(log).filter(|Conflict { entry, .. }| {
        find_record_id(&entry.key).is_some_and(|id| !skipped_ids.contains(id))
            && (!has_erasures || !entry.value.is_empty() && !is_upload_erased(log, entry))
    });
    let describe_conflict = |Conflict { entry, previous }| {
        // Only the previous value of an overwrite is lost. Whether a descriptor is listed depends on its record.
        let previous = previous.filter(|_| entry.outcome == Outcome::Overwrote && entry.key.collection == COLLECTION);
        let LogEntry { key, device, time_ms, operation, value, outcome, .. } = entry;
        format!(
            "{key:?} {device} {time_ms} {operation:?} {value:?} {outcome:?} {:?}",
            previous.map(|record| record.value)
        )
    };
    conflicts.map(describe_conflict).sorted().collect()
}

/// Returns the rejected and the overwritten values of the open conflicts, each with the id of its record.
fn list_conflict_values(log: &Log, skipped_positions: &BTreeSet<&str>) -> BTreeSet<(&'static str, Bytes)> {
    let find_value = |Conflict { entry, previous }| {
        let value = if entry.outcome == Outcome::Overwrote { previous?.value } else { entry.value.clone() };
        let listed = LogEntry { value, ..entry };
        let id = find_record_id(&listed.key)?;
        (!listed.value.is_empty() && !is_upload_erased(log, &listed)).then_some((id, listed.value))
    };
    let is_included = |conflict: &Conflict| !skipped_positions.contains(&*conflict.entry.position.0.to_string());
    list_comparable_conflicts(log).filter(is_included).filter_map(find_value).collect()
}

/// Returns the texts `<NUMBER>` that any query of `log` can return.
fn list_texts(log: &Log) -> BTreeSet<String> {
    let entries = [None, Some(CHUNK_COLLECTION)].into_iter().flat_map(|collection| log.list_entries(collection));
    let previous_values = log.list_conflicts().into_iter().filter_map(|conflict| Some(conflict.previous?.value));
    let values = entries.map(|entry| entry.value).chain(previous_values);
    let all_text = values.map(|value| String::from_utf8_lossy(&value).into_owned()).join("");
    all_text.split('<').filter_map(|rest| Some(format!("<{}>", rest.split_once('>')?.0))).collect()
}

pub fn describe_log(log: &Log) -> String {
    let entries = [None, Some(CHUNK_COLLECTION), Some(ORIGIN_COLLECTION)]
        .into_iter()
        .flat_map(|collection| log.list_entries(collection));
    let describe_entry = |LogEntry { position, write_id, device, key, operation, value, outcome, .. }| {
        let (producer, value) = (write_id.producer.to_string(), String::from_utf8_lossy(&value).into_owned());
        let (key, sequence) = (format!("{}/{}", key.collection, key.id.escape_debug()), write_id.sequence);
        format!("{} {device}:{}-{sequence} {key} {operation:?} {outcome:?} {value}", position.0, &producer[18..])
    };
    entries.sorted_by_key(|entry| entry.position).map(describe_entry).join("\n")
}
