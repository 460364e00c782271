//! The model of a device's answers. It shares only the meaning of single operations with the product.
//!
//! Every answer says something about some records: a value, or that the record is not in a page. For each of them, that
//! must be true of the log up to some position with the device's later writes on top. The position is at least the one
//! that the answer states, and never lower than any earlier answer needed for that record.
//!
//! An omission is judged less strictly only if the device has no copy of the record. A partial page may then omit it,
//! and a complete one need not be as new as other omissions, or as answers that were concurrent with it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId};
use pallas_device_core::{Consistency, PartialPages, Read, ReadOutput, ReadValue, RecordView, Source};
use pallas_model::record::{OperationConflict, apply_operation};
use pallas_wire::index::{IndexCondition, IndexCursor};
use pallas_wire::query::{Page, Query, Selection, SortOrder};
use pallas_wire::write::Change;
use serde_json::Value;

use super::workload::{IDS, create_index_definition, create_key, get_selection};

/// The ward under which an index lists a record, which is empty in a list by id, and its id.
type Row = (String, String);

#[derive(Default)]
pub struct Oracle {
    pub log: Vec<LogEntry>,
    pub own_writes: Vec<(WriteId, Vec<Change>)>,
    pub known_receipts: BTreeSet<WriteId>,
    /// For each id, the shortest log that explains all answers so far.
    pub min_lengths: BTreeMap<String, usize>,
    /// The same without the omissions of records that the device may have no copy of, from which it can learn nothing.
    pub known_lengths: BTreeMap<String, usize>,
    pub has_evictions: bool,
    /// The records that the device has shown, and cannot have evicted.
    cached_ids: BTreeSet<String>,
    /// The records that it has shown, except only as a pending `put`, which needs no copy and may still be rejected.
    versioned_ids: BTreeSet<String>,
    /// Whether a server has answered an index query, whose definition the device cannot have evicted.
    has_cached_definition: bool,
    /// The records that the device can get offline, at the time of the page that is being checked.
    pub local_keys: BTreeSet<RecordKey>,
}

impl Oracle {
    /// `start_lengths` is [`Self::known_lengths`] at the start of `read`.
    pub fn check_answer(
        &mut self,
        read: &Read,
        start_lengths: &BTreeMap<String, usize>,
        output: &ReadOutput,
    ) -> Result<(), String> {
        let records = match &output.value {
            ReadValue::Record(record) => record.as_slice(),
            ReadValue::Records(page) => &page.items,
            _ => &[],
        };
        let pending = self.own_writes.iter().filter(|(id, _)| !self.known_receipts.contains(id));
        let pending_puts = pending.flat_map(|(_, changes)| changes).filter(|change| change.operation == Operation::Put);
        let has_pending_put = |id: &str| pending_puts.clone().any(|change| change.key.id == id);
        let versioned = records.iter().filter(|record| record.version.is_some() || !has_pending_put(&record.id));
        self.versioned_ids.extend(versioned.map(|record| record.id.clone()));
        records.iter().try_for_each(|record| self.check_version(record))?;
        match (&read.query, &output.value) {
            (Query::Get { key }, ReadValue::Record(record)) => {
                self.check_record(read, output, &key.id, None, |value| {
                    value == record.as_ref().map(|record| &record.value)
                })?;
            }
            (_, ReadValue::Records(page)) => self.check_page(read, start_lengths, output, page)?,
            (_, ReadValue::Entries(page)) => {
                page.items
                    .iter()
                    .filter(|entry| entry.outcome.is_effective())
                    .for_each(|entry| self.record_entry(entry));
            }
            (_, ReadValue::Conflicts(page)) => {
                page.items.iter().for_each(|conflict| self.record_entry(&conflict.entry))
            }
            _ => return Err("the answer is of the wrong kind".into()),
        }
        Ok(())
    }

    /// A power loss may take receipts, and like an eviction the only copy of a record.
    pub fn record_power_loss(&mut self, is_pending: impl Fn(WriteId) -> bool) {
        self.known_receipts.retain(|&id| !is_pending(id));
        (self.cached_ids, self.has_cached_definition) = Default::default();
    }

    /// Requires that a record which names no later write has exactly the value of its version.
    fn check_version(&self, record: &RecordView) -> Result<(), String> {
        let is_own_edit = |entry: &LogEntry| {
            (&*entry.device, &entry.key.id) == ("own", &record.id)
                && entry.outcome.is_effective()
                && Some(entry.position) > record.version
        };
        if record.edit_position.is_some_and(|position| !self.log.get(position.0 as usize - 1).is_some_and(is_own_edit))
        {
            return Err(format!("the `edit_position` of {} is no own write after its version", record.id));
        }
        if record.has_pending_writes || record.edit_position.is_some() {
            return Ok(());
        }
        let mut entries = self.log.iter().filter(|entry| {
            entry.key.id == record.id && entry.outcome.is_effective() && Some(entry.position) <= record.version
        });
        match entries.try_fold(None, apply_entry) {
            Ok(Some(value)) if value == record.value => Ok(()),
            _ => Err(format!("{} has another value at version {:?}", record.id, record.version)),
        }
    }

    fn record_entry(&mut self, entry: &LogEntry) {
        self.raise_min_length(&entry.key.id, entry.position.0 as usize, true);
    }

    fn raise_min_length(&mut self, id: &str, length: usize, is_known: bool) {
        for lengths in [&mut self.min_lengths].into_iter().chain(is_known.then_some(&mut self.known_lengths)) {
            let min_length = lengths.entry(id.to_owned()).or_default();
            *min_length = length.max(*min_length);
        }
    }

    fn check_page(
        &mut self,
        read: &Read,
        start_lengths: &BTreeMap<String, usize>,
        output: &ReadOutput,
        page: &Page<RecordView, String>,
    ) -> Result<(), String> {
        let convert_id = |id| (String::new(), id);
        let convert_cursor =
            |cursor: IndexCursor| (String::from_utf8_lossy(&cursor.term.0[1..]).into_owned(), cursor.id);
        let (selection, order, limit, after, last) = match read.query.clone() {
            Query::List { collection, prefix, after, limit, order, .. } => (
                Selection::Prefix { collection, prefix },
                order,
                limit,
                after.map(convert_id),
                page.next.clone().map(convert_id),
            ),
            Query::Index { name, condition, after, limit, order } => {
                let last = page.next.as_ref().and_then(|next| next.parse().ok());
                (
                    Selection::Index { name, condition },
                    order,
                    limit,
                    after.map(convert_cursor),
                    last.map(convert_cursor),
                )
            }
            _ => return Err("the answer is of the wrong kind".into()),
        };
        let precedes =
            |left: &Row, right: &Row| if order == SortOrder::Ascending { left < right } else { left > right };
        let scope = read.subscription.as_deref().map(get_selection);
        let find_page_row = |id: &str, value: &Bytes| {
            find_row(&selection, id, value)
                .filter(|_| scope.as_ref().is_none_or(|scope| find_row(scope, id, value).is_some()))
                .filter(|row| after.as_ref().is_none_or(|after| precedes(after, row)))
                .filter(|row| last.as_ref().is_none_or(|last| !precedes(last, row)))
        };
        let rows: Option<Vec<Row>> = page.items.iter().map(|item| find_page_row(&item.id, &item.value)).collect();
        if !rows.is_some_and(|rows| rows.len() <= limit as usize && rows.is_sorted_by(precedes)) {
            return Err("the page is too long, unsorted, or has a record outside its range".into());
        }
        if !output.is_complete && output.source != Source::Local {
            return Err("a server's page is incomplete".into());
        }
        if matches!(selection, Selection::Index { .. }) {
            self.has_cached_definition |= output.source != Source::Local && !self.has_evictions;
            let has_definition = self.has_cached_definition || self.local_keys.contains(&create_index_definition().key);
            if !has_definition && !output.is_complete && page.items.is_empty() {
                return Ok(());
            }
        }
        for id in IDS {
            let has_copy = (self.cached_ids.contains(id) && self.versioned_ids.contains(id))
                || self.local_keys.contains(&create_key(id));
            // Only a record that the device edited into an index subscription can be missing from it.
            let is_entering = |change: &Change| {
                change.key.id == id && find_row(scope.as_ref().unwrap_or(&selection), id, &change.value).is_some()
            };
            let has_entered = self
                .list_later_writes(output.position.0 as usize)
                .iter()
                .flat_map(|(_, changes)| changes)
                .any(is_entering);
            // A server's page cannot contain a record that a concurrent answer showed for the first time.
            let known_lengths = match output.source {
                _ if has_copy => &self.min_lengths,
                Source::Local => &self.known_lengths,
                _ => start_lengths,
            };
            let known_length = known_lengths.get(id).copied().unwrap_or(0);
            match page.items.iter().find(|item| item.id == id) {
                Some(item) => self.check_record(read, output, id, None, |value| value == Some(&item.value))?,
                None if !has_copy
                    && !output.is_complete
                    && (read.partial_pages == PartialPages::Allowed || has_entered) => {}
                None => self.check_record(read, output, id, Some(known_length), |value| {
                    value.is_none_or(|value| find_page_row(id, value).is_none())
                })?,
            }
        }
        Ok(())
    }

    /// Requires a permitted position at which the record `id` satisfies `is_as_answered`. For a record that a page omits,
    /// `omission_length` is the shortest permitted log.
    fn check_record(
        &mut self,
        read: &Read,
        output: &ReadOutput,
        id: &str,
        omission_length: Option<usize>,
        is_as_answered: impl Fn(Option<&Bytes>) -> bool,
    ) -> Result<(), String> {
        let (stated_length, is_confirmed) = (output.position.0 as usize, read.consistency == Consistency::Confirmed);
        let versions = self.list_versions(id);
        let find_version = |length| versions.partition_point(|(start, _)| *start <= length) - 1;
        let explains_answer = |(length, value): &&(usize, Option<Bytes>)| match is_confirmed {
            true => is_as_answered(value.as_ref()),
            false => self.list_overlays(id, *length, value).iter().any(|value| is_as_answered(value.as_ref())),
        };
        let (oldest, stated) = (
            find_version(omission_length.or(self.min_lengths.get(id).copied()).unwrap_or(0)),
            find_version(stated_length),
        );
        // A confirmed read may finish after a concurrent one that was newer.
        let permitted = if is_confirmed { &versions[stated..=stated] } else { &versions[oldest.max(stated)..] };
        if !permitted.iter().any(|version| explains_answer(&version)) {
            return Err(format!("no state of {id} from position {} on explains the answer", permitted[0].0));
        }
        // The device's copy may be an older version with its own saved edits, which a confirmed answer need not refute.
        let explains_with_saved_writes = |(length, value): &(usize, Option<Bytes>)| {
            let later_entries = self.log.get(*length..stated_length).unwrap_or_default().iter();
            let mut own_entries = later_entries
                .filter(|entry| entry.key.id == id && &*entry.device == "own" && entry.outcome.is_effective());
            omission_length.is_some()
                && own_entries.try_fold(value.clone(), apply_entry).is_ok_and(|value| is_as_answered(value.as_ref()))
        };
        let shortest = versions[oldest..]
            .iter()
            .find(|version| explains_answer(version) || (is_confirmed && explains_with_saved_writes(version)))
            .filter(|(length, _)| !is_confirmed || *length <= stated_length);
        let length = shortest.map_or(0, |(length, _)| *length);
        self.cached_ids.extend(
            (omission_length.is_none() && length > 0 && !self.has_evictions && output.source != Source::Local)
                .then(|| id.to_owned()),
        );
        self.raise_min_length(id, length, omission_length.is_none() || self.cached_ids.contains(id));
        Ok(())
    }

    /// Returns each state of the record `id`, with the length of the log from which it holds.
    fn list_versions(&self, id: &str) -> Vec<(usize, Option<Bytes>)> {
        let mut versions = vec![(0, None)];
        for write in self.log.chunk_by(|left, right| left.write_id == right.write_id) {
            let mut entries =
                write.iter().filter(|entry| entry.key.id == id && entry.outcome.is_effective()).peekable();
            if let Some(length) = entries.peek().map(|entry| entry.position.0 as usize) {
                let value = entries.try_fold(versions[versions.len() - 1].1.clone(), apply_entry);
                versions.push((length, value.expect("an effective entry applies")));
            }
        }
        versions
    }

    /// Returns the device's writes that the first `length` entries lack.
    fn list_later_writes(&self, length: usize) -> &[(WriteId, Vec<Change>)] {
        let last_included =
            self.log[..length].iter().rfind(|entry| &*entry.device == "own").map(|entry| entry.write_id);
        self.own_writes.rsplit(|(id, _)| Some(*id) == last_included).next().unwrap_or_default()
    }

    /// Returns the values that the device's later writes can make of `base`. Without a receipt, it may predict either
    /// outcome of a precondition, and may or may not know that a write had no effect.
    fn list_overlays(&self, id: &str, length: usize, base: &Option<Bytes>) -> BTreeSet<Option<Bytes>> {
        let mut values = BTreeSet::from([base.clone()]);
        for (write_id, changes) in self
            .list_later_writes(length)
            .iter()
            .filter(|(_, changes)| changes.iter().any(|change| change.key.id == id))
        {
            let changes = changes.iter().filter(|change| change.key.id == id);
            let is_rejected = self.log.iter().any(|entry| entry.write_id == *write_id && !entry.outcome.is_effective());
            let has_receipt = self.known_receipts.contains(write_id);
            // With a receipt, the device knows that an edit before a `put` or `delete` did not fail.
            let replacement =
                changes.clone().next_back().and_then(|last| apply_operation(None, last.operation, &last.value).ok());
            let apply_write = |value: &Option<Bytes>| {
                let apply_change = |value: Option<Bytes>, change: &Change| {
                    apply_operation(value.as_ref(), change.operation, &change.value)
                };
                changes
                    .clone()
                    .try_fold(value.clone(), apply_change)
                    .ok()
                    .or(replacement.clone().filter(|_| has_receipt))
                    .unwrap_or(value.clone())
            };
            let applied = Vec::from_iter(values.iter().filter(|_| !(is_rejected && has_receipt)).map(apply_write));
            let may_be_skipped =
                is_rejected || (!has_receipt && changes.clone().any(|change| change.if_version.is_some()));
            values.retain(|_| may_be_skipped);
            values.extend(applied);
            // Without a copy of the record, the device cannot know that an edit before a `put` or `delete` fails.
            values.extend(replacement.filter(|_| !has_receipt));
        }
        values
    }
}

fn apply_entry(value: Option<Bytes>, entry: &LogEntry) -> Result<Option<Bytes>, OperationConflict> {
    apply_operation(value.as_ref(), entry.operation, &entry.value)
}

fn find_row(selection: &Selection, id: &str, value: &[u8]) -> Option<Row> {
    let ward = match selection {
        Selection::Prefix { prefix, .. } => id.starts_with(prefix).then(String::new),
        Selection::Index { condition: IndexCondition::Prefix(prefix), .. } => {
            let member = serde_json::from_slice::<Value>(value).ok()?["ward"].take();
            let wards = member.as_array().map_or(std::slice::from_ref(&member), Vec::as_slice);
            wards.iter().filter_map(Value::as_str).filter(|ward| ward.starts_with(prefix)).min().map(str::to_owned)
        }
        Selection::Index { .. } => None,
    };
    Some((ward?, id.to_owned()))
}
