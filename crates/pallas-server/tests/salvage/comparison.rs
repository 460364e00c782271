//! Compares what two logs show of the records that only one of them has written.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Outcome, RecordKey, WriteId};
use pallas_wire::attachment::{Attachment, AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::{CHUNK_COLLECTION, ERASURE_COLLECTION, ORIGIN_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::ids::BranchId;
use pallas_wire::query::Conflict;

use super::branch::{ATTACHMENT_NAMES, Branch, COLLECTION, RECORD_IDS};
use super::log::{Log, create_key};
use super::recovered_site::{OWN_DEVICE, RecoveredSite};

/// What the readers of one key get.
#[derive(Debug, PartialEq)]
struct KeyView {
    value: Option<Bytes>,
    chunks: Vec<Option<Bytes>>,
    /// Those that have a value, sorted.
    conflicts: Vec<String>,
}

pub fn assert_site_matches_branch(site: &RecoveredSite<'_>, branch: &Branch) {
    let describe_logs = || format!("branch:\n{}\nsite:\n{}", describe_log(&branch.log), describe_log(&site.log));
    let has_erasures = !branch.log.list_entries(Some(ERASURE_COLLECTION)).is_empty();
    let [expected_texts, actual_texts] = [&branch.log, &site.log].map(list_texts);
    let conflicting_ids = list_conflicting_ids(site, branch);
    for id in RECORD_IDS.into_iter().filter(|id| !has_listed_upload(&site.log, id)) {
        let descriptor_keys =
            ATTACHMENT_NAMES.map(|name| AttachmentKey::new(COLLECTION, id, name).create_descriptor_key());
        // Only a deletion can undo a creation that the branch had rejected, and it hides the attachments.
        let [expected_entry, actual_entry] = [&branch.log, &site.log].map(|log| {
            let mut entries = log.list_entries(Some(COLLECTION)).into_iter();
            entries.rfind(|entry| entry.key.id == id && entry.outcome.is_effective())
        });
        let is_undone = expected_entry.is_none() && actual_entry.is_some();
        let keys = descriptor_keys.into_iter().filter(|_| !is_undone).chain([create_key(COLLECTION, id)]);
        for key in keys.filter(|_| !conflicting_ids.contains(id)) {
            let [expected, actual] = [&branch.log, &site.log].map(|log| read_key_view(log, &key, has_erasures));
            assert_eq!(actual, expected, "{key:?}, fork position {}\n{}", branch.fork_position.0, describe_logs());
        }
        for (text, _) in branch.record_ids.iter().filter(|(_, record_id)| **record_id == id) {
            let is_erased_only_in_branch = actual_texts.contains(text) && !expected_texts.contains(text);
            assert!(!is_erased_only_in_branch, "{text} of record {id} is not erased\n{}", describe_logs());
        }
    }
}

/// Returns the records that the site has written too, and those that are linked to one of them by batches which end with
/// an effect in only one of the logs. No part of such a batch may be corrected.
fn list_conflicting_ids(site: &RecoveredSite<'_>, branch: &Branch) -> BTreeSet<String> {
    let [branch_entries, site_entries] = [&branch.log, &site.log].map(|log| log.list_entries(None));
    let find_record_id = |LogEntry { key, .. }: &LogEntry| {
        let is_resolved = |entry: &&LogEntry| {
            key.collection == RESOLVED_CONFLICT_COLLECTION && entry.position.0.to_string() == key.id
        };
        let key = branch_entries.iter().find(is_resolved).map_or(key, |entry| &entry.key);
        RECORD_IDS
            .into_iter()
            .find(|&id| key.id == id || key.id.starts_with(&create_descriptor_prefix(COLLECTION, id)))
            .map(str::to_owned)
    };
    let corrected_effects = read_corrected_effects(&site.log);
    let batches = branch_entries.chunk_by(|left, right| left.write_id == right.write_id).filter(|batch| {
        let mut logged = site_entries.iter().filter(|entry| entry.write_id == batch[0].write_id);
        let corrected_effect = corrected_effects.get(&(0, batch[0].write_id)).copied();
        logged.any(|entry| corrected_effect.unwrap_or(entry.outcome.is_effective()) != batch[0].outcome.is_effective())
    });
    let batches = Vec::from_iter(batches.map(|batch| BTreeSet::from_iter(batch.iter().filter_map(find_record_id))));
    let mut ids = BTreeSet::from_iter(
        site_entries.iter().filter(|entry| &*entry.device == OWN_DEVICE).filter_map(find_record_id),
    );
    while let Some(batch) = batches.iter().find(|batch| !batch.is_disjoint(&ids) && !batch.is_subset(&ids)) {
        ids.extend(batch.iter().cloned());
    }
    ids
}

fn read_corrected_effects(log: &Log) -> BTreeMap<(BranchId, WriteId), bool> {
    let mut lists = log.list_entries(Some(ORIGIN_COLLECTION));
    lists.retain(|entry| entry.key.id.starts_with("effects/") && entry.outcome.is_effective());
    let parse_list = |entry: &LogEntry| serde_json::from_slice::<BTreeMap<String, Vec<_>>>(&entry.value).unwrap();
    lists.iter().flat_map(|entry| parse_list(entry).into_values().flatten()).collect()
}

/// An erased entry reads as a `delete`. So if the branch `has_erasures`, conflicts without a value are omitted.
fn read_key_view(log: &Log, key: &RecordKey, has_erasures: bool) -> KeyView {
    let read_value = |key: &RecordKey| log.find_record(key).map(|record| record.value);
    let value = read_value(key);
    let upload = value
        .as_ref()
        .and_then(|value| Attachment::parse(key, value))
        .map(|attachment| attachment.create_progress_key());
    let chunk_keys = upload
        .iter()
        .flat_map(|upload| [0, 1].map(|index| create_key(CHUNK_COLLECTION, &format!("{}/{index}", upload.id))));
    // A descriptor without its bytes is no more than an erased value.
    let erasures = log.store.get_erasures();
    let has_value = |LogEntry { key, value, .. }: &LogEntry| {
        let upload = Attachment::parse(key, value).map(|attachment| attachment.create_progress_key());
        !value.is_empty() && upload.is_none_or(|upload| erasures.find_erasure(&upload).is_none())
    };
    let conflicts = log
        .list_conflicts()
        .into_iter()
        .filter(|Conflict { entry, .. }| entry.key == *key && (!has_erasures || has_value(entry)));
    let describe_conflict = |Conflict { entry, previous }| {
        // Only the previous value of an overwrite is lost. Whether a descriptor is listed depends on its record.
        let previous = previous.filter(|_| entry.outcome == Outcome::Overwrote && key.collection == COLLECTION);
        let LogEntry { device, time_ms, operation, value, outcome, .. } = entry;
        format!("{device} {time_ms} {operation:?} {value:?} {outcome:?} {:?}", previous.map(|record| record.value))
    };
    KeyView {
        value,
        chunks: chunk_keys.map(|key| read_value(&key)).collect(),
        conflicts: conflicts.map(describe_conflict).sorted().collect(),
    }
}

/// Returns whether the record `id` lists an upload that was also listed when its salvaged marker arrived, ahead of the
/// deletion. No salvaged marker erases a listed upload (rule E7), nor later if the site has written that record too.
fn has_listed_upload(log: &Log, id: &str) -> bool {
    let has_own_write =
        log.list_entries(Some(COLLECTION)).iter().any(|entry| entry.key.id == id && &*entry.device == OWN_DEVICE);
    let markers = log.list_entries(Some(ERASURE_COLLECTION)).into_iter();
    let markers = markers.filter_map(|entry| ErasureMarker::parse(&entry.key, entry.operation, &entry.value));
    let positions = BTreeSet::from_iter(markers.flat_map(|marker| marker.listed_uploads));
    let entries = [None, Some(CHUNK_COLLECTION)]
        .into_iter()
        .flat_map(|collection| log.list_entries(collection))
        .filter(|entry| positions.contains(&entry.position));
    entries.filter_map(|entry| Attachment::parse(&entry.key, &entry.value)).any(|upload| {
        let key = upload.key.create_descriptor_key();
        let listed = log.find_record(&key).and_then(|record| Attachment::parse(&key, &record.value));
        upload.key.id == id && (has_own_write || listed.is_some_and(|listed| listed.upload_id == upload.upload_id))
    })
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
