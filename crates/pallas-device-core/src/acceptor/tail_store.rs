//! A device's fragments of batches.

use std::collections::BTreeMap;

use pallas_codec::versioned::Format;
use pallas_wire::acceptor_message::{AcceptorResponse, TailFragment, TailInventory, TailTrim, UnlistedExtents};
use pallas_wire::ids::{BatchPosition, BranchId, Epoch};
use pallas_wire::position_set::PositionSet;
use pallas_wire::register::ExtentId;
use pallas_wire::simulation::{Mutation, RareState};
use serde::{Deserialize, Serialize};

use super::records::Record;
use crate::rows::load_row_with;
use crate::space::get_tail_free_bytes;
use crate::storage::{Storage, StorageError, Table};

const FRAGMENT_FORMAT: Format = Format::new("a tail fragment", 1);

/// A response ends with the fragment that reaches this size, so that the server sees steady progress.
const MAX_RESPONSE_BYTES: usize = 512 << 10;

/// The index of all acknowledged fragments.
///
/// It is stored apart from the fragments, so that a fragment which vanishes is *unknown*, never *absent* (rule S5).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TailStore {
    acknowledged: BTreeMap<ExtentId, PositionSet>,
    last_trim: TailTrim,
}

impl Record for TailStore {
    const TABLE: Table = Table::TailIndex;
    const KEY: &'static [u8] = b"tail index";
}

impl TailStore {
    /// Indexes the stored fragments for a new member. No existing extent lists it, so its *absent* counts for none.
    pub fn rebuild_index(storage: &dyn Storage) -> Result<Self, StorageError> {
        let mut tail = Self::default();
        for (extent, position) in
            storage.list_keys(Table::Tail, &[], usize::MAX)?.iter().filter_map(|key| decode_key(key))
        {
            tail.acknowledged.entry(extent).or_default().insert(position);
        }
        Ok(tail)
    }

    pub fn get_last_fragment(&self) -> Option<(ExtentId, BatchPosition)> {
        let (extent, positions) = self.acknowledged.last_key_value()?;
        Some((*extent, positions.last()?))
    }

    /// Stores `fragments` and returns whether they all fit. Without fragments it writes nothing.
    pub fn append_fragments(
        &mut self,
        storage: &mut dyn Storage,
        extent: ExtentId,
        fragments: &[TailFragment],
        is_recovery: bool,
    ) -> Result<bool, StorageError> {
        let mut stored_count = 0;
        for fragment in fragments {
            // A repeated fragment replaces its own row.
            let is_repeated = self.acknowledged.get(&extent).is_some_and(|known| known.contains(fragment.position));
            if !is_repeated && fragment.data.len() as u64 > get_tail_free_bytes(storage) {
                if !is_recovery {
                    break;
                }
                RareState::RecoveryReserveUsed.record();
            }
            match storage.put(Table::Tail, &encode_key(extent, fragment.position), &FRAGMENT_FORMAT.encode(fragment)) {
                Err(StorageError::Full) => break,
                result => result?,
            }
            self.acknowledged.entry(extent).or_default().insert(fragment.position);
            stored_count += 1;
        }
        if stored_count > 0 {
            self.store(storage)?;
        }
        Ok(stored_count == fragments.len())
    }

    /// Deletes other fragments of the batches of `fragments` from the extents between `value_epoch` and `extent` that
    /// belong to the branch of neither (rule S6). Returns whether there were any.
    ///
    /// A spare made such a copy under an order, and this device knows of no value that lists it.
    pub fn delete_abandoned_copies(
        &self,
        storage: &mut dyn Storage,
        value_epoch: Epoch,
        extent: ExtentId,
        fragments: &[TailFragment],
    ) -> Result<bool, StorageError> {
        let mut has_deleted = false;
        for &other in self.acknowledged.keys().filter(|other| other.is_abandoned(value_epoch, extent.epoch)) {
            for &TailFragment { position, batch_hash, .. } in fragments {
                if read_fragment(storage, other, position)?.is_some_and(|copy| copy.batch_hash == batch_hash) {
                    storage.delete(Table::Tail, &encode_key(other, position))?;
                    has_deleted = true;
                }
            }
        }
        Ok(has_deleted)
    }

    /// Reads every fragment of `extent`, because the server counts the present ones as redundancy (rule S6).
    pub fn create_inventory(&self, storage: &dyn Storage, extent: ExtentId) -> Result<TailInventory, StorageError> {
        let mut acknowledged = self.acknowledged.get(&extent).cloned().unwrap_or_default();
        let mut present = PositionSet::default();
        for position in list_stored_positions(storage, extent)? {
            if acknowledged.contains(position) && read_fragment(storage, extent, position)?.is_some() {
                present.insert(position);
            }
        }
        if Mutation::DamagedFragmentIsAbsent.is_enabled() {
            acknowledged = present.clone();
        }
        // `last_trim` says nothing about what an earlier generation has deleted.
        let is_quarantined = extent.epoch.generation < self.last_trim.min_generation;
        let deleted_through =
            if is_quarantined { BatchPosition(u64::MAX) } else { self.last_trim.get_last_deleted(extent) };
        Ok(TailInventory { present, acknowledged, deleted_through })
    }

    /// Deletes the fragments of `extents`. The index keeps them until a trim, so that none becomes *absent*.
    pub fn delete_extents(&self, storage: &mut dyn Storage, extents: &UnlistedExtents) -> Result<(), StorageError> {
        for &extent in self.acknowledged.keys().filter(|&&extent| extents.contains(extent)) {
            for position in list_stored_positions(storage, extent)? {
                storage.delete(Table::Tail, &encode_key(extent, position))?;
            }
        }
        Ok(())
    }

    /// Deletes the fragments of `branch` that `trim` names (rule D2).
    pub fn trim_fragments(
        &mut self,
        storage: &mut dyn Storage,
        branch: BranchId,
        trim: TailTrim,
    ) -> Result<(), StorageError> {
        self.last_trim = self.last_trim.max(trim);
        for (&extent, positions) in self.acknowledged.iter_mut().filter(|(extent, _)| extent.epoch.branch() == branch) {
            let last = self.last_trim.get_last_deleted(extent);
            for position in list_stored_positions(storage, extent)?.into_iter().take_while(|&position| position <= last)
            {
                storage.delete(Table::Tail, &encode_key(extent, position))?;
            }
            positions.remove_through(last);
        }
        self.acknowledged.retain(|_, positions| !positions.is_empty());
        self.store(storage)
    }
}

pub(super) fn fetch_fragments(
    storage: &dyn Storage,
    extent: ExtentId,
    request_id: u64,
    positions: &[BatchPosition],
) -> Result<AcceptorResponse, StorageError> {
    let (mut fragments, mut unreadable, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for &position in positions {
        let Some(fragment) = read_fragment(storage, extent, position)? else {
            unreadable.push(position);
            continue;
        };
        byte_count += fragment.data.len();
        fragments.push(fragment);
        if byte_count >= MAX_RESPONSE_BYTES {
            break;
        }
    }
    Ok(AcceptorResponse::TailFragments { extent, request_id, fragments, unreadable })
}

/// Loops go over the stored keys, because a few bytes of a bad index can name any number of positions.
fn list_stored_positions(storage: &dyn Storage, extent: ExtentId) -> Result<Vec<BatchPosition>, StorageError> {
    let first_key = encode_key(extent, BatchPosition(0));
    let decode_position = |key: &Vec<u8>| {
        let (prefix, position) = key.split_last_chunk()?;
        first_key.starts_with(prefix).then(|| BatchPosition(u64::from_be_bytes(*position)))
    };
    Ok(storage.list_keys(Table::Tail, &first_key, usize::MAX)?.iter().map_while(decode_position).collect())
}

/// Returns `None` if the fragment is missing or corrupt.
fn read_fragment(
    storage: &dyn Storage,
    extent: ExtentId,
    position: BatchPosition,
) -> Result<Option<TailFragment>, StorageError> {
    let key = encode_key(extent, position);
    Ok(load_row_with(storage, Table::Tail, &key, |encoded| Ok(FRAGMENT_FORMAT.decode(encoded).ok()))?.flatten())
}

/// Big-endian, so that consecutive fragments share pages of the store.
fn encode_key(extent: ExtentId, position: BatchPosition) -> Vec<u8> {
    [extent.epoch.into(), extent.counter, position.0].map(u64::to_be_bytes).concat()
}

fn decode_key(key: &[u8]) -> Option<(ExtentId, BatchPosition)> {
    let [epoch, counter, position] = key.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
    let epoch = Epoch::from(epoch);
    Some((ExtentId { epoch, counter }, BatchPosition(position)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory_storage::MemoryStorage;

    #[test]
    fn an_index_of_all_positions_is_listed_and_trimmed_at_once() {
        let (mut storage, extent) = (MemoryStorage::default(), ExtentId::default());
        let positions = FRAGMENT_FORMAT.decode(&FRAGMENT_FORMAT.encode(&vec![(1_u64, u64::MAX)])).unwrap();
        let mut tail = TailStore { acknowledged: [(extent, positions)].into(), ..TailStore::default() };

        assert!(tail.create_inventory(&storage, extent).unwrap().present.is_empty());
        tail.trim_fragments(&mut storage, 0, TailTrim { sealed: BatchPosition(u64::MAX), ..TailTrim::default() })
            .unwrap();
        assert_eq!(tail.get_last_fragment(), None);
    }

    #[test]
    fn a_trim_does_not_cover_the_positions_of_a_later_generation() {
        let tail = TailStore {
            last_trim: TailTrim { sealed: BatchPosition(9), ..TailTrim::default() },
            ..TailStore::default()
        };
        let extent = ExtentId { epoch: Epoch { generation: 1, number: 2 }, counter: 1 };

        assert!(tail.create_inventory(&MemoryStorage::default(), extent).unwrap().is_absent(BatchPosition(9)));
    }

    #[test]
    fn a_deleted_fragment_is_not_absent_after_a_forced_recovery() {
        let (mut tail, mut storage, extent) = (TailStore::default(), MemoryStorage::default(), ExtentId::default());
        let fragments = [1, 2].map(|position| TailFragment {
            position: BatchPosition(position),
            batch_hash: Default::default(),
            data: "fragment".into(),
        });
        tail.append_fragments(&mut storage, extent, &fragments, false).unwrap();
        tail.trim_fragments(&mut storage, 0, TailTrim { sealed: BatchPosition(1), ..TailTrim::default() }).unwrap();
        tail.trim_fragments(&mut storage, 1, TailTrim { min_generation: 1, ..TailTrim::default() }).unwrap();

        let inventory = tail.create_inventory(&storage, extent).unwrap();
        assert!(!inventory.is_absent(BatchPosition(1)));
        assert!(inventory.present.contains(BatchPosition(2)));
    }
}
