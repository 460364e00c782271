//! Replaces the cached copies of erased records with their current state (rule E5).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::client_message::{SiteNotice, SiteState};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, ERASURE_COLLECTION};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, compute_key_digest};
use pallas_wire::query::{ChangeFilter, Query, QueryResult};
use pallas_wire::time::Instant;

use super::Client;
use super::observation::Observation;
use super::reads::Purpose;
use crate::cache::{CacheEntry, Selector};
use crate::storage::{Storage, StorageError};

/// A page stays small enough for a saturated link.
const PAGE_ITEM_COUNT: u32 = 32;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct ErasurePoll {
    next_time: Instant,
    /// The erased position that the server had announced when the markers were last requested.
    announced_position: WritePosition,
    /// An own write from before an erasure enters the cache when it leaves the outbox, so until then a pass over the
    /// markers is provisional, and is repeated afterwards.
    is_provisional: bool,
    /// How far the provisional pass has come.
    provisional_position: WritePosition,
    /// The records of which the last page has outdated a copy.
    outdated_keys: BTreeSet<RecordKey>,
}

impl Client {
    /// Records that the writes from now on are made with knowledge of the erasures that `notice` announces.
    pub(super) fn record_erased_position(
        &mut self,
        storage: &mut dyn Storage,
        notice: SiteNotice,
    ) -> Result<(), StorageError> {
        // A server knows the markers only once it has restored the log.
        if notice.state != SiteState::Serving && notice.erased_position.0 == 0 {
            return Ok(());
        }
        let marker = BranchPosition { branch: self.outbox.get_branch(), position: notice.erased_position };
        self.outbox.record_marker(storage, marker)
    }

    /// Returns whether an answer from `position` may have values that the cache has already dropped as erased.
    pub(super) fn precedes_applied_erasure(&self, position: WritePosition) -> bool {
        let notice = self.session.as_ref().and_then(|session| session.notice);
        notice.is_some_and(|notice| position < notice.erased_position)
            && position < self.cache.erased_position.max(self.erasure_poll.provisional_position)
    }

    /// Applies all markers again after an upgrade from a release before 0.4.
    pub(super) fn start_due_purge(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        if self.cache.needs_purge && self.session.is_some() && !self.reads.has_sent_read(Purpose::Erasures) {
            self.erasure_poll = ErasurePoll::default();
            self.cache.start_purge(storage)?;
        }
        Ok(())
    }

    pub(super) fn has_unapplied_erasures(&self) -> bool {
        let notice = self.session.as_ref().and_then(|session| session.notice);
        notice.is_some_and(|notice| notice.erased_position > self.cache.erased_position)
    }

    /// Asks for the markers that the cache has not applied, and returns the time of the next attempt.
    pub(super) fn poll_erasures(&mut self, now: Instant) -> Option<Instant> {
        let session = self.session.as_ref()?;
        let notice = session.notice.filter(|notice| notice.state == SiteState::Serving)?;
        let oldest_receipt = self.outbox.get_receipt(self.outbox.indexes().start);
        let is_provisional = oldest_receipt.is_some_and(|receipt| receipt.position < notice.erased_position);
        let provisional_position =
            if is_provisional { self.erasure_poll.provisional_position } else { WritePosition::default() };
        let after = self.cache.erased_position.max(provisional_position);
        if notice.erased_position <= after
            || session.upload.is_inquiring()
            || self.cache.is_scanning()
            || self.reads.has_sent_read(Purpose::Erasures)
            || self.access.check(|_| true).is_err()
        {
            return None;
        }
        if now >= self.erasure_poll.next_time {
            self.erasure_poll = ErasurePoll {
                next_time: now + RETRY_INTERVAL,
                announced_position: notice.erased_position,
                is_provisional,
                provisional_position,
                outdated_keys: std::mem::take(&mut self.erasure_poll.outdated_keys),
            };
            let filter = ChangeFilter { collection: Some(ERASURE_COLLECTION.into()), ..ChangeFilter::default() };
            self.send_read(Query::Changes { filter, after, limit: PAGE_ITEM_COUNT }, Purpose::Erasures);
        }
        Some(self.erasure_poll.next_time)
    }

    /// Fetches the records of which a marker in `observation` outdates a copy. The page counts once there is none.
    pub(super) fn apply_erasures(
        &mut self,
        storage: &mut dyn Storage,
        observation: Observation,
    ) -> Result<(), StorageError> {
        let QueryResult::Entries(page) = observation.result else { return Ok(()) };
        let mut positions: BTreeMap<String, WritePosition> = BTreeMap::new();
        let mut erased_versions = BTreeSet::new();
        for entry in page.items.iter().filter(|entry| entry.operation == Operation::Put && entry.outcome.is_effective())
        {
            let Ok(marker) = serde_json::from_slice::<ErasureMarker>(&entry.value) else { continue };
            positions.extend(marker.key_digests.into_iter().map(|digest| (digest, entry.position)));
            erased_versions.extend(marker.erased_positions);
        }
        self.provisional.apply_markers(storage, &positions)?;
        // Descriptors go first: one whose chunks are gone would make its attachment look deleted instead of replaced.
        let mut keys = self.find_erased_descriptors(storage, &positions)?;
        if keys.is_empty() {
            keys = self.find_erased_copies(storage, &positions, &erased_versions)?;
        }
        // A pack keeps the copies that newer states have replaced, and has no index of their versions.
        let may_be_erased =
            |key: &RecordKey| !erased_versions.is_empty() || positions.contains_key(&compute_key_digest(key));
        if keys.is_empty() && !self.cache.purge_packs(storage, may_be_erased)? {
            self.erasure_poll.next_time = Instant::default();
            return Ok(());
        }
        // Only a page that has made no progress waits for `RETRY_INTERVAL`.
        if keys != self.erasure_poll.outdated_keys || keys.is_empty() && (page.next.is_some() || !page.items.is_empty())
        {
            (self.erasure_poll.next_time, self.erasure_poll.outdated_keys) = (Instant::default(), keys.clone());
        }
        if keys.is_empty() {
            let position = page.next.unwrap_or(observation.snapshot.position).min(self.erasure_poll.announced_position);
            if self.erasure_poll.is_provisional {
                self.erasure_poll.provisional_position = position;
                return Ok(());
            }
            return self.cache.set_erased_position(storage, position);
        }
        for key in keys.into_iter().take(self.reads.count_free_fetches(0)) {
            self.send_read(Query::Get { key }, Purpose::Subscription);
        }
        Ok(())
    }

    /// Returns the descriptors whose upload has a later marker in `positions`. A packed one is subscribed, and so current.
    fn find_erased_descriptors(
        &mut self,
        storage: &mut dyn Storage,
        positions: &BTreeMap<String, WritePosition>,
    ) -> Result<BTreeSet<RecordKey>, StorageError> {
        let selector = Selector::Prefix { collection: ATTACHMENT_COLLECTION.into(), prefix: String::new() };
        let mut keys = BTreeSet::new();
        for key in self.cache.list_unpacked_keys(storage, &selector)? {
            let CacheEntry { state, snapshot, .. } = self.cache.load_entry(storage, &key)?;
            let Some(attachment) = state.value().and_then(|value| Attachment::parse(&key, value)) else { continue };
            let upload_keys = [attachment.create_progress_key(), attachment.create_chunk_key(0)];
            if upload_keys.iter().any(|key| positions.get(&compute_key_digest(key)) > Some(&snapshot.position)) {
                keys.insert(key);
            }
        }
        Ok(keys)
    }

    /// Returns the records with a value from before their marker in `positions`, or of one of `erased_versions`.
    fn find_erased_copies(
        &mut self,
        storage: &mut dyn Storage,
        positions: &BTreeMap<String, WritePosition>,
        erased_versions: &BTreeSet<WritePosition>,
    ) -> Result<BTreeSet<RecordKey>, StorageError> {
        let mut keys = BTreeSet::new();
        // Only a salvaged marker names versions, and no index finds those.
        if !erased_versions.is_empty() {
            let is_erased =
                |entry: &CacheEntry| entry.state.version().is_some_and(|version| erased_versions.contains(&version));
            keys.extend(self.cache.find_keys(storage, is_erased)?);
        }
        if positions.is_empty() {
            return Ok(keys);
        }
        let find_marker = |key: &RecordKey| positions.get(&compute_key_digest(key)).copied();
        for (key, index) in self.outbox.keys.iter_changes().filter(|_| self.erasure_poll.is_provisional) {
            // A copy from after the marker hides the write.
            if self.outbox.get_receipt(index).is_some_and(|receipt| Some(receipt.position) < find_marker(&key))
                && self.cache.load_stored_entry(storage, &key)?.map(|entry| entry.snapshot.position) < find_marker(&key)
            {
                keys.insert(key);
            }
        }
        for key in self.cache.filter_keys(storage, |key| find_marker(key).is_some())? {
            let Some(CacheEntry { state, snapshot, .. }) = self.cache.load_stored_entry(storage, &key)? else {
                continue;
            };
            // An index subscription before release 0.4 may have advanced the snapshot of an erased copy.
            let position = snapshot.position.min(state.version().unwrap_or(snapshot.position));
            keys.extend((state.value().is_some() && Some(position) < find_marker(&key)).then_some(key));
        }
        Ok(keys)
    }
}
