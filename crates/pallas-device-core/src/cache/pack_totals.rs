//! Adds up packed records without decoding them: a pack keeps the cells of the fields that totals have needed.

use std::collections::BTreeMap;

use pallas_codec::entry::RecordKey;
use pallas_model::index::Totals;

use super::pack::{ByteStrings, RecordSet, iter_indexes};
use super::pack_set::PackId;
use super::{Cache, PageRange, Selector, Slot};
use crate::storage::{Storage, StorageError};
use crate::work_budget::WorkBudget;

/// One pass over the records that may be in a range.
#[derive(Debug)]
pub struct TotalsScan {
    slot: Slot,
    next_pack_id: PackId,
    /// The packed records that are in `keys` already.
    excluded: BTreeMap<PackId, RecordSet>,
    /// The records that the caller must evaluate one by one. Those of one pack are adjacent.
    pub keys: Vec<RecordKey>,
}

impl Cache {
    /// Changes whenever a stored record does, or moves between a pack and a row.
    pub fn count_changes(&self) -> u64 {
        self.row_change_count + self.packs.change_count
    }

    /// Stores the cells that totals have extracted, which spares the next start that work. Returns whether `budget` sufficed.
    pub fn store_columns(&mut self, storage: &mut dyn Storage, budget: &mut WorkBudget) -> Result<bool, StorageError> {
        self.packs.store_columns(storage, budget)
    }

    /// Starts a pass for `selector` within the subscription in `slot`. The outbox changes the records of `written_keys`.
    pub fn start_totals_scan(
        &mut self,
        storage: &mut dyn Storage,
        selector: &Selector,
        slot: Slot,
        mut written_keys: Vec<RecordKey>,
    ) -> Result<TotalsScan, StorageError> {
        written_keys.extend(self.list_unpacked_keys(storage, selector)?);
        let mut keys = Vec::from_iter(written_keys.into_iter().map(|key| (self.packs.find_record(&key), key)));
        keys.sort_unstable();
        keys.dedup();
        let mut excluded = BTreeMap::new();
        for (id, index) in keys.iter().filter_map(|(location, _)| *location) {
            *excluded.entry(id).or_default() |= 1 << index;
        }
        Ok(TotalsScan { slot, next_pack_id: 0, excluded, keys: keys.into_iter().map(|(_, key)| key).collect() })
    }

    /// Adds the packed records of `range` to `totals`, or else to the keys of `scan`. Returns whether `budget` sufficed.
    /// The index of `range` must be complete.
    pub fn add_packed_records(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
        scan: &mut TotalsScan,
        totals: &mut Totals,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        let Selector::Index { definition, matcher } = &range.selector else { unreachable!("totals have an index") };
        let (intervals, fields) = (range.list_intervals(None), Vec::from_iter(totals.iter_fields().map(String::from)));
        while let Some((id, pack)) = self.packs.find_next_pack(scan.next_pack_id, &definition.collection) {
            if budget.is_spent() {
                return Ok(false);
            }
            budget.record_row(0);
            scan.next_pack_id = id + 1;
            let held = pack.find_held_records(scan.slot.mask()) & !scan.excluded.get(&id).unwrap_or(&0);
            let (mut matches, mut candidates): (RecordSet, RecordSet) = (0, 0);
            for (term, index) in intervals.iter().flat_map(|interval| pack.scan_terms(Some(definition), interval)) {
                *if matcher.is_conclusive_row(term) { &mut matches } else { &mut candidates } |= held & 1 << index;
            }
            scan.keys.extend(iter_indexes(candidates & !matches).map(|index| pack.create_key(index)));
            if matches == 0 {
                continue;
            }
            let Some(columns) = self.packs.load_columns(storage, id, &fields, budget)? else {
                return self.restart_subscriptions(storage).map(|()| false);
            };
            let get_cell = |record_index| {
                let columns: &[ByteStrings] = &columns;
                move |field_index: usize| columns[field_index].get_string(record_index)
            };
            iter_indexes(matches).for_each(|index| totals.add_cells(get_cell(index)));
        }
        Ok(true)
    }
}
