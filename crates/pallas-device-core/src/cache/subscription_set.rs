//! Adding, removing, storing and updating the subscriptions of a cache.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_model::record::{parse_index_definition, validate_collection};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, INDEX_COLLECTION, is_reserved_collection};
use pallas_wire::query::Selection;

use super::format::load_progress_row;
use super::subscription::{Phase, Progress, TEXT_MATCHING_RELEASE};
use super::{Cache, CacheEntry, CachedState, RecordWrite, Selector, Slot, Snapshot, Subscription};
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};
use crate::{ClientError, SubscriptionStatus};

const SELECTIONS_KEY: &[u8] = b"subscriptions";
const MAX_NAME_BYTES: usize = 128;
const MAX_SELECTION_BYTES: usize = 2048;

impl Cache {
    /// A subscription is complete only once the device also has the index definitions that its queries need.
    pub fn list_subscriptions(&self, get_age: impl Fn(Slot) -> Option<std::time::Duration>) -> Vec<SubscriptionStatus> {
        let definitions =
            self.find_slot(INDEX_COLLECTION).and_then(|slot| self.subscriptions[&slot].get_complete_state());
        let subscriptions =
            self.subscriptions.iter().filter(|(_, subscription)| !is_reserved_collection(&subscription.name));
        subscriptions
            .map(|(&slot, Subscription { name, selection, error, .. })| {
                let state = definitions.and(self.subscriptions[&slot].get_complete_state());
                let (position, age) = (state.map(|(_, snapshot)| snapshot.position), state.and(get_age(slot)));
                SubscriptionStatus {
                    name: name.clone(),
                    selection: selection.clone(),
                    position,
                    age,
                    error: error.clone(),
                    attachments: None,
                }
            })
            .collect()
    }

    /// While it has any subscription, the device also follows the index definitions, which offline queries need.
    /// Returns the slots of the subscriptions that the call has set.
    pub fn set_subscription(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        selection: Option<Selection>,
    ) -> Result<Vec<Slot>, ClientError> {
        validate_subscription(name, selection.as_ref())?;
        let names = if selection.is_some() { vec![INDEX_COLLECTION, name] } else { Vec::new() };
        if selection.is_some() {
            let definitions = Selection::Prefix { collection: INDEX_COLLECTION.into(), prefix: String::new() };
            self.replace_subscription(storage, INDEX_COLLECTION, Some(definitions))?;
        }
        self.replace_subscription(storage, name, selection)?;
        self.store_selections(storage)?;
        Ok(names.into_iter().filter_map(|name| self.find_slot(name)).collect())
    }

    /// Follows the descriptors of the attachments of `collections`, and unless `keeps_others` of no others.
    pub fn set_descriptor_subscriptions(
        &mut self,
        storage: &mut dyn Storage,
        collections: &BTreeSet<String>,
        keeps_others: bool,
    ) -> Result<(), StorageError> {
        let mut changes = BTreeMap::new();
        let subscriptions = self.subscriptions.values().filter(|other| other.has_descriptors() && !keeps_others);
        changes.extend(subscriptions.map(|subscription| (subscription.name.clone(), None)));
        for collection in collections {
            let selection =
                Selection::Prefix { collection: ATTACHMENT_COLLECTION.into(), prefix: format!("{collection}\0") };
            changes.insert(create_descriptor_name(collection), Some(selection));
        }
        let has_free_slot = self.subscriptions.len() < usize::from(Slot::COUNT);
        changes.retain(|name, selection| selection.is_none() || self.find_slot(name).is_none() && has_free_slot);
        for (name, selection) in changes {
            // Without a free slot, the attachments of that collection stay incomplete.
            _ = ClientError::split_storage_error(self.replace_subscription(storage, &name, selection))?;
            _ = ClientError::split_storage_error(self.store_selections(storage))?;
        }
        Ok(())
    }

    pub fn find_descriptor_subscription(&self, collection: &str) -> Option<&Subscription> {
        Some(&self.subscriptions[&self.find_slot(&create_descriptor_name(collection))?])
    }

    /// The index definitions are removed with the last other subscription.
    fn store_selections(&mut self, storage: &mut dyn Storage) -> Result<(), ClientError> {
        if self.subscriptions.len() == 1 {
            self.replace_subscription(storage, INDEX_COLLECTION, None)?;
        }
        let selections =
            self.subscriptions.iter().map(|(slot, subscription)| (slot, &subscription.name, &subscription.selection));
        Ok(store_row(storage, Table::ClientState, SELECTIONS_KEY, &Vec::from_iter(selections))?)
    }

    /// Looks up the index of `selection`, in the entry as `update_definition` leaves it.
    pub fn load_selector(
        &mut self,
        storage: &mut dyn Storage,
        selection: Selection,
        update_definition: impl FnOnce(&dyn Storage, &mut CacheEntry) -> Result<(), StorageError>,
    ) -> Result<Selector, ClientError> {
        let Selection::Index { name, .. } = &selection else { return Ok(Selector::new(selection, None)?) };
        let mut entry =
            self.load_entry(storage, &RecordKey { collection: INDEX_COLLECTION.into(), id: name.clone() })?;
        update_definition(storage, &mut entry)?;
        let definition = entry.state.value().map(|value| parse_index_definition(value)).transpose()?;
        Ok(Selector::new(selection, definition)?)
    }

    /// Returns whether an index subscription has yet to reach `position`, and `is_changed` holds for its collection.
    pub fn has_lagging_index(&self, position: WritePosition, is_changed: impl Fn(&str) -> bool) -> bool {
        self.subscriptions.values().filter_map(Subscription::get_state).any(|(selector, snapshot)| {
            snapshot.position < position && selector.index().is_some_and(|index| is_changed(&index.collection))
        })
    }

    /// Returns the mask of the subscriptions that must reach the saved `writes` before those leave the outbox. Until then,
    /// only the outbox shows that one may have moved its record into an index, or that a record of unknown state exists.
    pub fn find_awaited_subscriptions(
        &mut self,
        storage: &mut dyn Storage,
        writes: &BTreeMap<RecordKey, RecordWrite>,
    ) -> Result<u64, StorageError> {
        let mut awaited_mask = 0;
        for (key, write) in writes {
            let mut prefix_mask = 0;
            for (slot, subscription) in &self.subscriptions {
                let Some((selector, snapshot)) = subscription.get_state() else { continue };
                if write.receipt.is_none_or(|receipt| receipt.position <= snapshot.position) {
                    continue;
                }
                if selector.index().is_some() && selector.collection() == key.collection {
                    awaited_mask |= slot.mask();
                } else if selector.covers_key(key) {
                    prefix_mask |= slot.mask();
                }
            }
            if prefix_mask & !awaited_mask != 0 {
                let mut entry = self.load_entry(storage, key)?;
                entry.overlay_writes(std::slice::from_ref(write));
                if entry.state == CachedState::Unknown {
                    awaited_mask |= prefix_mask;
                }
            }
        }
        Ok(awaited_mask)
    }

    /// A permanent `error` resets the subscription, which then neither answers queries nor holds back the outbox.
    pub fn record_failure(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        error: ClientError,
    ) -> Result<(), StorageError> {
        if !error.is_transient() && self.subscriptions[&slot].get_state().is_some() {
            self.end_subscription(storage, slot)?;
        }
        self.get_subscription_mut(slot).error = Some(error);
        Ok(())
    }

    /// Returns the newest snapshot at which a subscription holds all records of `selector`.
    pub fn find_covering_snapshot(&self, selector: &Selector) -> Option<Snapshot> {
        Some(self.subscriptions[&self.find_covering_slot(selector)?].get_complete_state()?.1)
    }

    /// Returns the slot of the subscription with that snapshot.
    pub fn find_covering_slot(&self, selector: &Selector) -> Option<Slot> {
        let subscriptions = self.subscriptions.iter().filter(|(_, subscription)| !subscription.has_descriptors());
        let states = subscriptions.filter_map(|(&slot, subscription)| Some((slot, subscription.get_complete_state()?)));
        let covering = states.filter(|(_, (own, _))| own.covers_selector(selector));
        covering.max_by_key(|(_, (_, snapshot))| snapshot.position).map(|(slot, _)| slot)
    }

    /// Returns whether a subscription may select the record of `entry` after its write. Unless `has_whole_write`, that
    /// write may have further, unknown changes of the record.
    pub fn may_hold_after(&self, entry: &LogEntry, has_whole_write: bool) -> bool {
        let LogEntry { key, operation, value, position, .. } = entry;
        // An edit does not show whether an earlier write has moved its record into an index.
        let is_state_known = has_whole_write && matches!(operation, Operation::Put | Operation::Delete);
        self.subscriptions.values().any(|subscription| {
            let Some(Progress { selector, .. }) = &subscription.progress else { return false };
            let is_behind = subscription.get_state().is_none_or(|(_, snapshot)| snapshot.position < *position);
            match selector.index() {
                Some(definition) if is_behind && !is_state_known && entry.outcome.is_effective() => {
                    definition.collection == key.collection
                }
                _ => selector.covers_key(key) || selector.may_select_after(key, *operation, value),
            }
        })
    }

    pub fn get_subscription_mut(&mut self, slot: Slot) -> &mut Subscription {
        self.subscriptions.get_mut(&slot).expect("callers take `slot` from `subscriptions`")
    }

    pub fn find_slot(&self, name: &str) -> Option<Slot> {
        self.subscriptions.iter().find(|(_, subscription)| subscription.name == name).map(|(&slot, _)| slot)
    }

    /// Starts the subscription anew unless it has been loaded with this `selector` and the current text matching.
    /// Returns false if it cannot start yet.
    pub fn set_selector(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        selector: Selector,
    ) -> Result<bool, StorageError> {
        if let Some(progress) = &self.subscriptions[&slot].progress {
            if progress.selector == selector && !progress.needs_reload() {
                return Ok(true);
            }
            self.release_entries(storage, slot)?;
            if self.is_scanning() {
                return Ok(false);
            }
        }
        let can_start = self.clear_slot_bits(storage, slot)?;
        self.get_subscription_mut(slot).progress = can_start.then_some(Progress {
            selector,
            server_release: Some(TEXT_MATCHING_RELEASE),
            phase: Phase::Starting,
        });
        Ok(can_start)
    }

    /// A poll that finds nothing writes nothing: resuming from the older position gives the same records.
    pub fn store_progress(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        has_updates: bool,
    ) -> Result<(), StorageError> {
        let Some(progress) = self.subscriptions[&slot].progress.clone() else { return Ok(()) };
        let is_current = !has_updates && has_stored_all_pages(storage, slot)?;
        if is_current || self.store_row(storage, Table::Subscribed, &[slot.0], &progress, true)? {
            return Ok(());
        }
        self.free_space(storage, slot.mask())?;
        self.store_progress(storage, slot, has_updates)
    }

    /// Returns whether the rows of [`Table::Subscribed`] match the subscriptions.
    pub(super) fn load_subscriptions(&mut self, storage: &dyn Storage) -> Result<bool, StorageError> {
        let Some(selections) = load_row::<Vec<(Slot, String, Selection)>>(storage, Table::ClientState, SELECTIONS_KEY)?
        else {
            return Ok(false);
        };
        // The scan may not have made all records of the last subscription evictable.
        let mut is_intact = !selections.is_empty() || !storage.list_keys(Table::Subscribed, &[], 1)?.is_empty();
        for (slot, name, selection) in selections.into_iter().filter(|(slot, ..)| slot.0 < Slot::COUNT) {
            let mut subscription = self.create_subscription(name, selection);
            subscription.progress = load_progress_row(storage, &[slot.0])?;
            // The stored terms may come from another release, which folded text differently.
            if let Some(Progress { selector, .. }) = &mut subscription.progress
                && let Ok(current) = Selector::new(subscription.selection.clone(), selector.index().cloned())
            {
                *selector = current;
            }
            is_intact &= subscription.progress.is_some() || storage.get(Table::Subscribed, &[slot.0]) == Ok(None);
            self.subscriptions.insert(slot, subscription);
        }
        Ok(is_intact)
    }

    fn replace_subscription(
        &mut self,
        storage: &mut dyn Storage,
        name: &str,
        selection: Option<Selection>,
    ) -> Result<(), ClientError> {
        if let Some(slot) = self.find_slot(name) {
            let subscription = self.get_subscription_mut(slot);
            if Some(&subscription.selection) == selection.as_ref() {
                subscription.error = None;
                subscription.overflow.cancel_delay();
                return Ok(());
            }
            self.end_subscription(storage, slot)?;
            self.subscriptions.remove(&slot);
        }
        let Some(selection) = selection else { return Ok(()) };
        let free_slots = (0..Slot::COUNT).map(Slot).filter(|slot| !self.subscriptions.contains_key(slot));
        // A slot whose bit no row has can start without reading the rows.
        let slot = free_slots.min_by_key(|slot| slot.is_in_mask(self.stored_mask)).ok_or_else(|| {
            ClientError::InvalidRequest(format!("a device has at most {} subscriptions; remove one", Slot::COUNT - 1))
        })?;
        let subscription = self.create_subscription(name.into(), selection);
        self.subscriptions.insert(slot, subscription);
        Ok(())
    }

    /// The high half of a load id numbers the subscriptions, and the low half the resets of each.
    fn create_subscription(&mut self, name: String, selection: Selection) -> Subscription {
        self.created_count += 1;
        Subscription::new(name, selection, self.created_count << u32::BITS)
    }

    /// Overwrites the copies that only a subscription shows to be outdated, before that subscription ends.
    fn store_inferred_states(&mut self, storage: &mut dyn Storage, selector: &Selector) -> Result<(), StorageError> {
        for key in self.list_unpacked_keys(storage, selector)? {
            let Some(entry) = self.load_stored_entry(storage, &key)? else { continue };
            let inferred = self.infer_state(entry.clone());
            if inferred.state != entry.state {
                self.store_entry(storage, &entry, inferred)?;
            }
        }
        Ok(())
    }

    /// Resets a subscription, and keeps what only it has known.
    fn end_subscription(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<(), StorageError> {
        let state = self.subscriptions[&slot].get_complete_state();
        if let Some(selector) =
            state.map(|(selector, _)| selector.clone()).filter(|selector| selector.index().is_none())
        {
            self.store_inferred_states(storage, &selector)?;
        }
        self.release_entries(storage, slot)
    }

    /// Makes a subscription hold the cached records that are newer than its first page, at `position`.
    pub fn hold_newer_entries(
        &mut self,
        storage: &mut dyn Storage,
        selector: &Selector,
        position: WritePosition,
    ) -> Result<(), StorageError> {
        let mut keys = self.list_unpacked_keys(storage, selector)?;
        keys.extend(self.list_newer_packed_keys(selector.collection(), position));
        for key in keys {
            if self.load_stored_entry(storage, &key)?.is_some_and(|entry| entry.snapshot.position > position) {
                self.update_entry(storage, &key, |_| ())?;
            }
        }
        Ok(())
    }

    /// Resets a subscription. The scan makes the entries that no other one holds evictable, in later transactions if there
    /// are many. Shared rows stay as they are, because one transaction may lack the space to rewrite them.
    pub fn release_entries(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<(), StorageError> {
        self.get_subscription_mut(slot).reset_progress();
        storage.mark_superseding_change();
        storage.delete(Table::Subscribed, &[slot.0])?;
        if !slot.is_in_mask(self.stored_mask) {
            return Ok(());
        }
        self.start_scan(false);
        self.scan_slice(storage)
    }
}

/// Unlike the phase in memory, the stored one does not count the page that is being stored.
pub(super) fn has_stored_all_pages(storage: &dyn Storage, slot: Slot) -> Result<bool, StorageError> {
    Ok(load_progress_row(storage, &[slot.0])?.is_some_and(|stored| stored.phase.is_complete()))
}

fn create_descriptor_name(collection: &str) -> String {
    format!("{ATTACHMENT_COLLECTION}/{collection}")
}

fn validate_subscription(name: &str, selection: Option<&Selection>) -> Result<(), ClientError> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || is_reserved_collection(name) {
        let message = format!("a subscription name has 1 to {MAX_NAME_BYTES} bytes, and no leading underscore");
        return Err(ClientError::InvalidRequest(message));
    }
    if let Some(Selection::Prefix { collection, .. }) = selection {
        validate_collection(collection)?;
    }
    let encoded = postcard::to_stdvec(&selection).expect("postcard supports every field of a selection");
    ClientError::check_limit("bytes in its selection", encoded.len(), MAX_SELECTION_BYTES)
}
