//! Provisional reads: the pending writes of peers, on top of a device's own view of its records (rule P7).
//!
//! | Part | Job |
//! |---|---|
//! | `exchange` | Requests the writes from each connected peer, and answers its request |
//! | `held_writes` | Stores them, with what the device knows about their positions in the log |
//! | `clock_span` | Says which stored times no jump of the wall clock separates from the present |
//! | `erased_keys` | Remembers the erased records, whose writes a peer may still offer |
//! | `view` | Selects the writes that a saved state certainly lacks, and merges them with the device's own |
//! | `authorship` | Says who has changed which members, and which of those changes are concurrent |

mod authorship;
mod clock_span;
mod erased_keys;
mod exchange;
mod held_writes;
mod view;

use std::collections::BTreeMap;

use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::identity::RevocationList;
use pallas_wire::provisional::KeyRange;
use pallas_wire::query::Selection;
use pallas_wire::time::Instant;

pub use self::authorship::{ConcurrentEdit, DeviceValue, PeerChange};
pub use self::clock_span::BootTime;
use self::clock_span::ClockSpan;
use self::erased_keys::ErasedKeys;
use self::exchange::Exchange;
use self::held_writes::HeldWrites;
pub(crate) use self::view::PendingEdits;
use super::Client;
use crate::ReadId;
use crate::cache::{Cache, Subscription};
use crate::outbox::Outbox;
use crate::storage::{Storage, StorageError};

#[derive(Debug)]
pub(super) struct Provisional {
    held: HeldWrites,
    clock_span: ClockSpan,
    erased_keys: ErasedKeys,
    exchange: Exchange,
    /// Those of the subscriptions. `None` until the first transaction.
    ranges: Option<Vec<KeyRange>>,
    subscription_positions: Vec<WritePosition>,
    /// The earlier reads have not asked for the last writes of all producers of `held`.
    first_informed_read: ReadId,
}

impl Provisional {
    pub fn load(storage: &mut dyn Storage, cache: &Cache, outbox: &Outbox) -> Result<Self, StorageError> {
        let (mut held, erased_keys) =
            (HeldWrites::load(storage, outbox.get_branch())?, ErasedKeys::load(storage, cache.erased_position)?);
        // A power loss can undo the deletion of rows.
        held.remove_writes(storage, |_, write| erased_keys.may_erase(&write.write))?;
        let (exchange, ranges, subscription_positions, first_informed_read) = Default::default();
        let clock_span = ClockSpan::load(storage)?;
        Ok(Self { held, clock_span, erased_keys, exchange, ranges, subscription_positions, first_informed_read })
    }

    /// Forgets all, because a forced recovery reuses positions.
    pub fn start_generation(&mut self, storage: &mut dyn Storage, outbox: &Outbox) -> Result<(), StorageError> {
        self.erased_keys.clear_keys(storage)?;
        self.ranges = None;
        self.held.start_branch(storage, outbox.get_branch())
    }

    /// Takes the position of a marker for each digest of an erased key (rule E5).
    pub fn apply_markers(
        &mut self,
        storage: &mut dyn Storage,
        positions: &BTreeMap<String, WritePosition>,
    ) -> Result<(), StorageError> {
        self.erased_keys.insert_digests(storage, positions)?;
        self.held.remove_writes(storage, |_, write| self.erased_keys.may_erase(&write.write))
    }

    /// Takes the `included_writes` of an answer at `position`. `read_id` is `None` for a frame.
    pub fn record_answer(&mut self, read_id: Option<ReadId>, position: WritePosition, included_writes: &[WriteId]) {
        if read_id.is_none_or(|read_id| read_id >= self.first_informed_read) {
            self.held.record_included_writes(position, included_writes);
        }
    }
}

impl Client {
    /// See [`crate::Device::set_clocks`].
    pub fn set_clocks(&mut self, now: Instant, time_ms: i64, boot_time: BootTime) {
        (self.ages.now, self.ages.time_ms) = (now, time_ms);
        self.provisional.clock_span.record_clocks(time_ms, boot_time, self.outbox.indexes().end);
    }

    /// Returns the producers whose last writes an answer must report (rules W4 and P7).
    pub(super) fn list_reported_producers(&self) -> Vec<ProducerId> {
        [self.outbox.list_unreleased_producers(), self.provisional.held.iter_producers_with_writes().collect()].concat()
    }

    pub fn remove_revoked_peer_writes(
        &mut self,
        storage: &mut dyn Storage,
        revocations: &RevocationList,
    ) -> Result<(), StorageError> {
        self.provisional.held.remove_authors(storage, |author| author.is_revoked(revocations))
    }

    /// Follows the subscriptions, and removes the writes that their saved states have replaced.
    pub(super) fn update_peer_writes(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.provisional.clock_span.store_span(storage)?;
        let is_readable = |range: &KeyRange| self.access.check(|access| access.can_read(&range.collection)).is_ok();
        let (mut ranges, mut positions) = (Vec::new(), Vec::new());
        for subscription in self.cache.subscriptions.values() {
            if let Some(range) = find_key_range(subscription).filter(is_readable) {
                ranges.push(range);
                positions.extend(subscription.get_complete_state().map(|(_, snapshot)| snapshot.position));
            }
        }
        let newest_position = positions.iter().copied().fold(self.get_saved_position(), WritePosition::max);
        let has_newer_states = self.session.is_some()
            && !positions.is_empty()
            && std::mem::replace(&mut self.provisional.subscription_positions, positions.clone()) != positions;
        let is_serving = self.session.as_ref().is_some_and(|session| session.is_serving());
        let (Provisional { held, exchange, ranges: known_ranges, .. }, time_ms) =
            (&mut self.provisional, self.ages.time_ms);
        // Without a session, a new position is one that was stored before a crash.
        let time_bound_ms = held.find_time_bound().filter(|_| self.session.is_none() && known_ranges.is_none());
        if held.record_position(newest_position, time_bound_ms.unwrap_or(time_ms).min(time_ms)) {
            exchange.renew_requests();
        }
        if has_newer_states {
            held.raise_time_bound(storage, time_ms)?;
        }
        if known_ranges.as_ref() != Some(&ranges) {
            held.select_ranges(storage, &ranges)?;
            exchange.renew_requests();
        }
        held.remove_obsolete_writes(storage, positions.into_iter().min().unwrap_or(newest_position), time_ms)?;
        // This transaction also stores the ages of the subscriptions, so the row costs no fsync of its own.
        if !is_serving && !known_ranges.get_or_insert_default().is_empty() {
            held.store_positions(storage)?;
        }
        *known_ranges = Some(ranges);
        Ok(())
    }
}

/// An edit does not say whether an index selects its record, so such a subscription takes the whole collection.
fn find_key_range(subscription: &Subscription) -> Option<KeyRange> {
    let collection = subscription.get_collection().filter(|collection| !is_reserved_collection(collection))?.into();
    Some(match &subscription.selection {
        Selection::Prefix { prefix, .. } => KeyRange { collection, prefix: prefix.clone() },
        Selection::Index { .. } => KeyRange { collection, prefix: String::new() },
    })
}
