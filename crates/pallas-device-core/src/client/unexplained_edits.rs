//! Keeps a subscribed record readable offline when an own edit has applied to a state that the device lacks.
//!
//! The receipt of such an edit proves the cached copy outdated, as when another device has just created the record. The
//! device therefore fetches the record first, and takes the receipt afterwards, as if the link had delayed it.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::RecordKey;
use pallas_wire::client_message::ClientReply;
use pallas_wire::query::Query;
use pallas_wire::time::Instant;
use pallas_wire::write::Receipt;

use super::Client;
use super::observation::Observation;
use super::reads::Purpose;
use crate::cache::{CacheEntry, CachedState, RecordWrite, Selector};
use crate::storage::{Storage, StorageError};

#[derive(Debug, Default)]
pub(super) struct HeldReceipts {
    replies: Vec<ClientReply>,
    /// Each record is fetched once for `replies`, so that a failing fetch delays them only briefly.
    fetched_keys: BTreeSet<RecordKey>,
}

impl Client {
    /// Returns `reply` unless it has receipts that wait for a fetch.
    pub(super) fn hold_receipts(
        &mut self,
        storage: &mut dyn Storage,
        reply: ClientReply,
    ) -> Result<Option<ClientReply>, StorageError> {
        let (ClientReply::Logged { receipts } | ClientReply::Saved { receipts, .. }) = &reply else {
            return Ok(Some(reply));
        };
        if self.held_receipts.replies.is_empty() {
            let mut keys = self.find_unexplained_edits(storage, receipts)?;
            keys.retain(|key| !self.held_receipts.fetched_keys.contains(key));
            // So many edits of records that are not loaded yet would wait too long.
            if keys.is_empty() || keys.len() > self.reads.count_free_fetches(0) {
                return Ok(Some(reply));
            }
            for key in keys {
                self.send_read(Query::Get { key: key.clone() }, Purpose::Receipts);
                self.held_receipts.fetched_keys.insert(key);
            }
        }
        self.held_receipts.replies.push(reply);
        Ok(None)
    }

    /// Stores a record that the held receipts wait for, and takes them after the last.
    pub(super) fn finish_receipt_fetch(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        observation: Option<Observation>,
    ) -> Result<(), StorageError> {
        observation.map_or(Ok(()), |observation| self.store_states(storage, &observation))?;
        if !self.reads.has_sent_read(Purpose::Receipts) {
            for reply in std::mem::take(&mut self.held_receipts.replies) {
                self.handle_reply(now, storage, reply)?;
            }
        }
        if self.held_receipts.replies.is_empty() {
            self.held_receipts.fetched_keys.clear();
        }
        Ok(())
    }

    /// Returns whether `observation` has a subscribed record in an older state than one to which a saved edit has applied.
    pub(super) fn precedes_saved_edit(
        &self,
        storage: &dyn Storage,
        observation: &Observation,
    ) -> Result<bool, StorageError> {
        let (start_index, end_index) = (observation.snapshot.outbox_end_index, self.outbox.pending_indexes().start);
        for entry in observation.entries.values().filter(|entry| start_index < end_index && self.is_covered(&entry.key))
        {
            let has_write = self.outbox.keys.find_by_key(&entry.key, start_index).next().is_some();
            if has_write && self.is_unknown_after(storage, entry.clone(), Vec::new())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the subscribed records whose state would be unknown with `receipts`.
    fn find_unexplained_edits(
        &mut self,
        storage: &mut dyn Storage,
        receipts: &[Receipt],
    ) -> Result<Vec<RecordKey>, StorageError> {
        let Some(session) = self.session.as_ref().filter(|_| !self.cache.subscriptions.is_empty()) else {
            return Ok(Vec::new());
        };
        let find_index = |receipt: &Receipt| Some((self.outbox.producers.find_index(receipt.write_id)?, *receipt));
        let receipts = BTreeMap::from_iter(receipts.iter().filter_map(find_index));
        let mut new_writes = BTreeMap::<RecordKey, Vec<RecordWrite>>::new();
        for index in self.outbox.pending_indexes() {
            let Some(receipt) = receipts.get(&index).copied().or(session.upload.get_early_receipt(index)) else {
                break;
            };
            let is_changed = |selector: &Selector| {
                self.outbox.keys.find_by_collection(selector.collection(), index).next() == Some(index)
            };
            if self.iter_selectors().any(is_changed) {
                let (_, parts) = self.outbox.split_saved_write(storage, index, receipt)?;
                for (key, part) in parts.into_iter().filter(|(key, _)| self.is_covered(key)) {
                    new_writes.entry(key).or_default().push(part);
                }
            }
        }
        let mut keys = Vec::new();
        for (key, writes) in new_writes {
            if writes.iter().rfind(|write| write.has_taken_effect()).is_some_and(|last| !last.has_replaced_record()) {
                let entry = self.cache.load_entry(storage, &key)?;
                keys.extend(self.is_unknown_after(storage, entry, writes)?.then_some(key));
            }
        }
        Ok(keys)
    }

    /// Returns whether the state of `entry` is unknown after the outbox's saved writes, and then `new_writes`.
    fn is_unknown_after(
        &self,
        storage: &dyn Storage,
        mut entry: CacheEntry,
        new_writes: Vec<RecordWrite>,
    ) -> Result<bool, StorageError> {
        let indexes = entry.get_first_needed_index()..self.outbox.pending_indexes().start;
        let mut writes = self.outbox.read_key_writes(storage, &entry.key, indexes, RecordWrite::has_replaced_record)?;
        writes.extend(new_writes);
        entry.overlay_writes(&writes);
        Ok(entry.state == CachedState::Unknown)
    }

    /// Returns whether a subscription, complete or not, selects the record under `key` whatever its value.
    fn is_covered(&self, key: &RecordKey) -> bool {
        self.iter_selectors().any(|selector| selector.covers_key(key))
    }

    fn iter_selectors(&self) -> impl Iterator<Item = &Selector> {
        self.cache.subscriptions.values().filter_map(|subscription| Some(&subscription.progress.as_ref()?.selector))
    }
}
