//! What a subscription does when the store has no space for its records.

use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::snapshot::SizeLimits;

use super::Context;
use crate::ClientError;
use crate::cache::Slot;
use crate::client::Observation;
use crate::storage::{Storage, StorageError, Table};

pub(super) enum Admission {
    /// The page is stored. If it does not fit after all, the cache stops a subscription.
    Accepted,
    /// The last load did not fit, so the page only counts toward the size of the next.
    Measured,
    /// The subscription keeps its older records until the outbox or another app has returned the space that it took.
    Postponed,
}

pub(super) fn admit_page(context: &mut Context, slot: Slot, page: &Observation) -> Result<Admission, StorageError> {
    let (subscription, entries) = (&context.cache.subscriptions[&slot], page.entries.values());
    let (has_excess_outbox, may_displace) = (context.storage.has_excess_outbox(), may_displace(context.storage));
    if let (Some(_), Some(range)) = (&subscription.overflow.size_check, page.get_range()) {
        context.cache.measure_page(context.storage, slot, entries, range.last.clone(), may_displace)?;
        return Ok(Admission::Measured);
    }
    let may_wait =
        has_excess_outbox || (subscription.get_complete_state().is_some() && context.storage.is_limited_by_disk());
    if !may_wait
        || page.entries.is_empty()
        || context.cache.has_space_for_page(context.storage, entries)?
        || is_outbox_awaiting(context, slot)?
    {
        return Ok(Admission::Accepted);
    }
    if may_displace {
        context.cache.abandon_larger_subscription(context.storage, slot)?;
    }
    context.cache.get_subscription_mut(slot).error = Some(ClientError::StorageFull);
    Ok(Admission::Postponed)
}

/// Returns the limits of the first load of the subscription in `slot`. The index definitions have none.
pub(super) fn compute_size_limits(context: &mut Context, slot: Slot) -> Result<Option<SizeLimits>, StorageError> {
    if context.cache.find_slot(INDEX_COLLECTION) == Some(slot) {
        return Ok(None);
    }
    let may_displace = may_displace(context.storage);
    context.cache.compute_size_limits(context.storage, slot, may_displace).map(Some)
}

pub(super) fn refuse_load(context: &mut Context, slot: Slot, size: Option<u64>) -> Result<(), StorageError> {
    let size = size.filter(|_| may_displace(context.storage));
    context.cache.refuse_load(context.storage, slot, size)
}

/// Returns whether a subscription may take the space of a larger one whose updates do not fit.
fn may_displace(storage: &dyn Storage) -> bool {
    // An app that fills the disk also takes the reserve for seals, which a growing subscription cannot.
    !storage.has_excess_outbox() && storage.available_bytes(Table::Fragments) > 0
}

/// Resets a subscription that lacks the definition of its index if a full outbox waits for it, because that definition
/// may have no space until the outbox drains.
pub(super) fn reset_blocking_subscription(context: &mut Context, slot: Slot) -> Result<(), StorageError> {
    let definitions = context.cache.find_slot(INDEX_COLLECTION).map(|slot| &context.cache.subscriptions[&slot]);
    if definitions.is_some_and(|definitions| definitions.error == Some(ClientError::StorageFull))
        && is_outbox_awaiting(context, slot)?
    {
        context.cache.release_entries(context.storage, slot)?;
        context.cache.get_subscription_mut(slot).error = Some(ClientError::StorageFull);
    }
    Ok(())
}

/// Returns whether the oldest write cannot leave the outbox before the subscription in `slot` has advanced.
fn is_outbox_awaiting(Context { storage, cache, outbox, .. }: &mut Context, slot: Slot) -> Result<bool, StorageError> {
    let index = outbox.indexes().start;
    let Some(receipt) = outbox.get_receipt(index) else { return Ok(false) };
    let (_, writes) = outbox.split_saved_write(*storage, index, receipt)?;
    Ok(slot.is_in_mask(cache.find_awaited_subscriptions(*storage, &writes)?))
}
