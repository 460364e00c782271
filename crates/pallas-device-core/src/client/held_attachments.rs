//! Keeps the newest attachments of the subscribed records on the device, within the size that the app has stated.
//!
//! A hidden subscription follows the descriptors of each collection. A pass over them selects the attachments, whose
//! chunks then arrive in snapshots. A chunk is served only through its descriptor, so a selection that lags behind never
//! serves a replaced or deleted attachment. journal/offline-attachments.md has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, create_descriptor_prefix, is_progress_key};
use pallas_wire::client_message::SiteState;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{Query, Selection};
use pallas_wire::snapshot::SnapshotQuery;
use pallas_wire::time::Instant;

use super::Client;
use super::observation::parse_record_key;
use super::view::FetchedEntries;
use crate::cache::{CacheEntry, PageRange, Selector, Slot, create_id_row};
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::WorkBudget;
use crate::{AttachmentStatus, Consistency, Read, ReadId, ReadOutput, ReadValue, Source};

const LIMITS_KEY: &[u8] = b"attachment limits";

/// The limit on the held chunks of a device, and so on its held attachments.
const MAX_CHUNK_COUNT: usize = 16_384;
/// What the store needs beside the bytes of a chunk.
const CHUNK_OVERHEAD_BYTES: u64 = 256;
const CHUNKS_PER_SLICE: u32 = 2;
const DESCRIPTORS_PER_SLICE: u32 = 256;

/// Passes start this far apart, and further for each descriptor, so that they take about 1% of the time.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
const PASS_INTERVAL_PER_DESCRIPTOR: Duration = Duration::from_micros(500);

/// The delay after a download that has left chunks missing. Each further one of the same attachment doubles it.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL_DOUBLINGS: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct HeldAttachments {
    /// The stated size of each subscription that has one.
    limits: BTreeMap<String, u64>,
    /// The result of the last pass, newest first.
    selected: Vec<SelectedAttachment>,
    /// The subscriptions that it has covered.
    covered_names: BTreeSet<String>,
    pass: Option<Pass>,
    /// The [`Cache::holding_change_count`](crate::cache::Cache::holding_change_count) at the start of the last pass.
    passed_change_count: Option<u64>,
    next_pass_time: Instant,
    /// The running download, and the id of its upload.
    download: Option<(ReadId, String)>,
    /// The subscribed records that exist again after a deletion, and the running download of the descriptors of one.
    recreated_keys: BTreeSet<RecordKey>,
    descriptor_download: Option<ReadId>,
}

#[derive(Debug)]
struct SelectedAttachment {
    attachment: Attachment,
    /// The subscriptions that hold it.
    names: Vec<String>,
    is_stored: bool,
    failure_count: u32,
    retry_time: Instant,
}

#[derive(Debug, Default)]
struct Pass {
    /// The subscriptions with a stated size whose records and descriptors are complete.
    slots: BTreeMap<Slot, String>,
    /// The collections whose descriptors remain to be read, and the last row of the first.
    collections: BTreeSet<String>,
    last_row: Option<IndexCursor>,
    descriptor_count: u32,
    /// The newest attachments of subscribed records, each with the slots that hold its record.
    candidates: BTreeMap<WritePosition, (Attachment, u64)>,
}

impl HeldAttachments {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self { limits: load_row(storage, Table::ClientState, LIMITS_KEY)?.unwrap_or_default(), ..Self::default() })
    }

    pub fn get_status(&self, name: &str) -> Option<AttachmentStatus> {
        let selected = self.selected.iter().filter(|selected| selected.names.iter().any(|other| other == name));
        let (stored, missing): (Vec<_>, Vec<_>) = selected.partition(|selected| selected.is_stored);
        Some(AttachmentStatus {
            max_bytes: *self.limits.get(name)?,
            stored_count: stored.len() as u64,
            stored_bytes: stored.iter().map(|selected| selected.attachment.size as u64).sum(),
            is_complete: self.covered_names.contains(name) && missing.is_empty(),
        })
    }
}

fn list_chunk_keys(attachment: &Attachment) -> impl Iterator<Item = RecordKey> {
    (0..attachment.size).step_by(ATTACHMENT_CHUNK_BYTES).map(|offset| attachment.create_chunk_key(offset))
}

fn create_prefix_query(collection: &str, prefix: String, limit: u32) -> SnapshotQuery {
    let selection = Selection::Prefix { collection: collection.into(), prefix };
    SnapshotQuery { selection, since: None, after: None, limit, size_limits: None }
}

fn count_chunks(attachment: &Attachment) -> usize {
    attachment.size.div_ceil(ATTACHMENT_CHUNK_BYTES)
}

fn measure_rows(attachment: &Attachment) -> u64 {
    attachment.size as u64 + CHUNK_OVERHEAD_BYTES * count_chunks(attachment) as u64
}

impl Client {
    /// Sets the stated size of the subscription `name`. With 0, it holds no attachments.
    pub fn set_attachment_limit(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        max_bytes: u64,
    ) -> Result<(), StorageError> {
        let held = &mut self.held_attachments;
        let previous =
            if max_bytes == 0 { held.limits.remove(name) } else { held.limits.insert(name.into(), max_bytes) };
        if previous.unwrap_or(0) == max_bytes {
            return Ok(());
        }
        held.covered_names.remove(name);
        (held.pass, held.passed_change_count, held.next_pass_time) = Default::default();
        store_row(storage, Table::ClientState, LIMITS_KEY, &held.limits)
    }

    /// Selects and downloads attachments for one slice, and returns when more is due.
    pub(super) fn update_held_attachments(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<Option<Instant>, StorageError> {
        let mut budget = WorkBudget::create_slice(storage);
        self.fetch_returned_descriptors();
        let pass_time = self.start_due_pass(now);
        if !self.continue_pass(now, storage, &mut budget)? || !self.cache.evict_released_chunks(storage, &mut budget)? {
            return Ok(Some(now));
        }
        Ok(self.start_due_download(now, storage)?.into_iter().chain(pass_time).min())
    }

    /// Answers `read` from the cache if it gets a chunk. A chunk never changes, except by an erasure.
    pub(super) fn find_cached_chunk(
        &mut self,
        storage: &mut dyn Storage,
        read: &Read,
    ) -> Result<Option<ReadOutput>, StorageError> {
        let Query::Get { key } = &read.query else { return Ok(None) };
        if key.collection != CHUNK_COLLECTION
            || is_progress_key(key)
            || read.consistency == Consistency::Confirmed
            || self.has_unapplied_erasures()
            || self.access.check(|access| access.can_get_key(key)).is_err()
        {
            return Ok(None);
        }
        let output = self.view_record(storage, key, &FetchedEntries::new(), Source::Local, false)?;
        Ok(output.filter(|output| matches!(output.value, ReadValue::Record(Some(_)))))
    }

    /// Returns whether `entry` is a descriptor that the device has only for selecting attachments. Its record is not
    /// subscribed, so a deletion that hides it would go unnoticed.
    pub(super) fn is_unused_descriptor(
        &mut self,
        storage: &mut dyn Storage,
        entry: &CacheEntry,
    ) -> Result<bool, StorageError> {
        let value = entry.state.value().filter(|_| entry.subscription_mask != 0 && entry.marks.version.0 == 0);
        let Some(record_key) = value.and_then(|value| parse_record_key(&entry.key, value)) else { return Ok(false) };
        Ok(self.cache.find_subscription_mask(storage, &record_key)? == 0)
    }

    /// Takes note that the deleted record of `entry` exists again. Its attachments return with it, which no update reports.
    pub(super) fn record_recreation(&mut self, entry: &CacheEntry) {
        if entry.subscription_mask != 0 && self.cache.find_descriptor_subscription(&entry.key.collection).is_some() {
            self.held_attachments.recreated_keys.insert(entry.key.clone());
        }
    }

    fn fetch_returned_descriptors(&mut self) {
        if self.has_snapshots()
            && self.held_attachments.descriptor_download.is_none_or(|read_id| !self.is_downloading(read_id))
            && let Some(RecordKey { collection, id }) = self.held_attachments.recreated_keys.pop_first()
        {
            let query = create_prefix_query(
                ATTACHMENT_COLLECTION,
                create_descriptor_prefix(&collection, &id),
                DESCRIPTORS_PER_SLICE,
            );
            self.held_attachments.descriptor_download = Some(self.start_download(None, query));
        }
    }

    fn has_snapshots(&self) -> bool {
        self.get_site_state() == Some(SiteState::Serving) && self.legacy_server.is_none()
    }

    /// Subscribes to the descriptors of exactly those collections whose attachments are held.
    pub(super) fn follow_descriptors(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let subscriptions = self.held_attachments.limits.keys().filter_map(|name| self.cache.find_slot(name));
        let collections = Vec::from_iter(subscriptions.map(|slot| self.cache.subscriptions[&slot].get_collection()));
        // The collection of an index is unknown until its subscription has started.
        let keeps_others = collections.contains(&None);
        let collections = collections.into_iter().flatten().map(String::from).collect();
        self.cache.set_descriptor_subscriptions(storage, &collections, keeps_others)
    }

    /// Returns the time of the next pass if that has yet to start.
    fn start_due_pass(&mut self, now: Instant) -> Option<Instant> {
        let (held, change_count) = (&mut self.held_attachments, self.cache.holding_change_count);
        let mut pass = Pass::default();
        for name in held.limits.keys() {
            let Some(slot) = self.cache.find_slot(name) else { continue };
            let subscription = &self.cache.subscriptions[&slot];
            let descriptors =
                subscription.get_collection().and_then(|name| self.cache.find_descriptor_subscription(name));
            match (subscription.get_complete_state(), descriptors.and_then(|other| other.get_complete_state())) {
                (Some((selector, _)), Some(_)) => {
                    pass.slots.insert(slot, name.clone());
                    pass.collections.insert(selector.collection().into());
                }
                // The chunks of a subscription stay while it is loaded again.
                _ if subscription.error.is_none() && descriptors.is_some_and(|other| other.error.is_none()) => {
                    held.covered_names.remove(name);
                    return None;
                }
                _ => {}
            }
        }
        let is_outdated = held.passed_change_count.is_none_or(|count| count != change_count && !pass.slots.is_empty())
            || !pass.slots.values().sorted().eq(&held.covered_names);
        if held.pass.is_some() || !is_outdated {
            return None;
        }
        if now < held.next_pass_time {
            return Some(held.next_pass_time);
        }
        (held.pass, held.passed_change_count) = (Some(pass), Some(change_count));
        None
    }

    /// Returns whether `budget` sufficed.
    fn continue_pass(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        let Some(mut pass) = self.held_attachments.pass.take() else { return Ok(true) };
        let slot_mask: u64 = pass.slots.keys().map(|slot| slot.mask()).sum();
        while let Some(collection) = pass.collections.first() {
            if budget.is_spent() || !self.cache.index_rows(storage, None, budget)? {
                self.held_attachments.pass = Some(pass);
                return Ok(false);
            }
            let selector =
                Selector::Prefix { collection: ATTACHMENT_COLLECTION.into(), prefix: format!("{collection}\0") };
            let range = PageRange::from_selector(selector);
            pass.last_row = self.cache.find_next_row(storage, &range, pass.last_row.as_ref())?;
            let Some(row) = &pass.last_row else {
                pass.collections.pop_first();
                continue;
            };
            budget.record_row(0);
            pass.descriptor_count += 1;
            let CacheEntry { key, state, .. } = self.cache.load_entry(storage, &range.selector.create_key(&row.id))?;
            let attachment = state.value().and_then(|value| Attachment::parse(&key, value));
            let Some((version, attachment)) = state.version().zip(attachment) else { continue };
            let mask = self.cache.find_subscription_mask(storage, &attachment.key.create_record_key())? & slot_mask;
            pass.candidates.extend((mask != 0).then_some((version, (attachment, mask))));
            if pass.candidates.len() > MAX_CHUNK_COUNT {
                pass.candidates.pop_first();
            }
        }
        self.held_attachments.next_pass_time =
            now + MIN_PASS_INTERVAL + PASS_INTERVAL_PER_DESCRIPTOR * pass.descriptor_count;
        self.select_attachments(storage, pass).map(|()| true)
    }

    /// Takes the candidates newest first, and skips each that exceeds what remains of its stated size or of the store.
    fn select_attachments(&mut self, storage: &mut dyn Storage, pass: Pass) -> Result<(), StorageError> {
        let held = &mut self.held_attachments;
        let mut remaining_bytes = held.limits.clone();
        let mut free_bytes =
            storage.available_bytes(Table::Subscribed).saturating_add(storage.measure_table(Table::Cache));
        let failures = held.selected.drain(..).filter(|selected| selected.failure_count > 0);
        let failures = BTreeMap::from_iter(
            failures.map(|failed| (failed.attachment.upload_id, (failed.failure_count, failed.retry_time))),
        );
        let (mut chunk_ids, mut byte_count) = (Vec::new(), 0);
        for (attachment, mask) in pass.candidates.into_values().rev() {
            let size = attachment.size as u64;
            let names = pass.slots.iter().filter(|(slot, _)| slot.is_in_mask(mask)).map(|(_, name)| name);
            let names = Vec::from_iter(names.filter(|name| remaining_bytes.get(*name) >= Some(&size)).cloned());
            if names.is_empty()
                || count_chunks(&attachment) > MAX_CHUNK_COUNT - chunk_ids.len()
                || measure_rows(&attachment) > free_bytes
            {
                continue;
            }
            remaining_bytes.iter_mut().filter(|(name, _)| names.contains(name)).for_each(|(_, bytes)| *bytes -= size);
            (free_bytes, byte_count) = (free_bytes - measure_rows(&attachment), byte_count + measure_rows(&attachment));
            let mut is_stored = true;
            for key in list_chunk_keys(&attachment) {
                is_stored &= self.cache.has_chunk_row(storage, &key)?;
                chunk_ids.push(key.id);
            }
            let (failure_count, retry_time) = failures.get(&attachment.upload_id).copied().unwrap_or_default();
            held.selected.push(SelectedAttachment { attachment, names, is_stored, failure_count, retry_time });
        }
        held.covered_names = pass.slots.into_values().collect();
        self.cache.hold_chunks(storage, chunk_ids, byte_count)
    }

    /// Downloads one attachment at a time, and returns the time of the next retry.
    fn start_due_download(&mut self, now: Instant, storage: &mut dyn Storage) -> Result<Option<Instant>, StorageError> {
        if let Some((read_id, upload_id)) = self.held_attachments.download.take() {
            let index = self.held_attachments.selected.iter().position(|other| other.attachment.upload_id == upload_id);
            match index {
                Some(_) if self.is_downloading(read_id) => {
                    self.held_attachments.download = Some((read_id, upload_id));
                    return Ok(None);
                }
                Some(index) if self.create_chunk_query(storage, index)?.is_some() => {
                    let failed = &mut self.held_attachments.selected[index];
                    failed.retry_time = now + RETRY_INTERVAL * (1 << failed.failure_count.min(MAX_INTERVAL_DOUBLINGS));
                    failed.failure_count += u32::from(self.session.is_some());
                }
                _ => self.cancel_download(read_id),
            }
        }
        while self.has_snapshots() {
            let missing = self.held_attachments.selected.iter().enumerate().filter(|(_, selected)| !selected.is_stored);
            let Some((time, index)) = missing.map(|(index, selected)| (selected.retry_time.max(now), index)).min()
            else {
                break;
            };
            if time > now {
                return Ok(Some(time));
            }
            if let Some(query) = self.create_chunk_query(storage, index)? {
                let upload_id = self.held_attachments.selected[index].attachment.upload_id.clone();
                self.held_attachments.download = Some((self.start_download(None, query), upload_id));
                break;
            }
        }
        Ok(None)
    }

    /// Returns the query of the chunks that the selected attachment at `index` lacks, or else marks it as stored.
    fn create_chunk_query(
        &mut self,
        storage: &dyn Storage,
        index: usize,
    ) -> Result<Option<SnapshotQuery>, StorageError> {
        let (selected, mut after) = (&mut self.held_attachments.selected[index], None);
        for key in list_chunk_keys(&selected.attachment).sorted() {
            if !self.cache.has_chunk_row(storage, &key)? {
                let prefix = selected.attachment.create_progress_key().id + "/";
                return Ok(Some(SnapshotQuery {
                    after,
                    ..create_prefix_query(CHUNK_COLLECTION, prefix, CHUNKS_PER_SLICE)
                }));
            }
            after = Some(create_id_row(key.id));
        }
        selected.is_stored = true;
        Ok(None)
    }
}
