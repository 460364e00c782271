//! A growing set of weighted symbols, with cumulative weights in a Fenwick tree.

use foldhash::HashMap;
use smallvec::SmallVec;

/// The weight that each repetition adds to a symbol.
const REPETITION_WEIGHT: u32 = 4;
/// Repetitions stop counting here, so that the total cannot overflow.
const MAX_TOTAL_WEIGHT: u32 = 1 << 30;
/// Tables up to this size are searched linearly.
const MAX_UNINDEXED_SLOTS: usize = 8;

#[derive(Clone, Copy)]
struct Slot {
    symbol: i64,
    weight: u32,
    /// The sum of the weights of this slot and the `2^trailing_ones(index) − 1` slots before it.
    partial_sum: u32,
}

#[derive(Clone, Default)]
pub struct FrequencyTable {
    /// Most contexts only ever see one symbol, which then needs no allocation.
    slots: SmallVec<[Slot; 1]>,
    total_weight: u32,
    occurrence_count: u32,
    /// The number of symbols that occurred exactly once, which predicts how often a new one occurs.
    singleton_count: u32,
    /// Built on demand, because only encoders search by symbol.
    index: Option<Box<SymbolIndex>>,
}

#[derive(Clone, Default)]
struct SymbolIndex(HashMap<i64, u32>);

impl FrequencyTable {
    #[inline]
    pub fn get_symbol_count(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn get_occurrence_count(&self) -> u32 {
        self.occurrence_count
    }

    #[inline]
    pub fn get_singleton_count(&self) -> u32 {
        self.singleton_count
    }

    #[inline]
    pub fn get_total_weight(&self) -> u32 {
        self.total_weight
    }

    #[inline]
    pub fn get_weight(&self, slot: usize) -> u32 {
        self.slots[slot].weight
    }

    #[inline]
    pub fn sum_weights_before(&self, mut slot: usize) -> u32 {
        let mut sum = 0;
        while slot > 0 {
            sum += self.slots[slot - 1].partial_sum;
            slot &= slot - 1;
        }
        sum
    }

    /// Returns the slot whose cumulative range contains `target`, and the start of that range.
    #[inline]
    pub fn find_by_weight(&self, target: u32) -> (usize, u32) {
        let slots = self.slots.as_slice();
        let (mut slot, mut remainder) = (0, target);
        let mut step = slots.len().next_power_of_two() / 2;
        while step > 0 {
            let sum = slots.get(slot + step - 1).map_or(u32::MAX, |slot| slot.partial_sum);
            let advanced = (slot + step, remainder.wrapping_sub(sum));
            (slot, remainder) = std::hint::select_unpredictable(sum <= remainder, advanced, (slot, remainder));
            step /= 2;
        }
        (slot, target - remainder)
    }

    #[inline]
    pub fn find_by_symbol(&mut self, symbol: i64) -> Option<usize> {
        if self.slots.len() <= MAX_UNINDEXED_SLOTS {
            return self.slots.iter().position(|slot| slot.symbol == symbol);
        }
        let index = &mut self.index.get_or_insert_default().0;
        for slot in index.len()..self.slots.len() {
            index.insert(self.slots[slot].symbol, slot as u32);
        }
        index.get(&symbol).map(|&slot| slot as usize)
    }

    /// Counts a repetition of the symbol in `slot`, which was added with `initial_weight`, and returns the symbol.
    #[inline]
    pub fn count_repetition(&mut self, mut slot: usize, initial_weight: u32) -> i64 {
        let slots = self.slots.as_mut_slice();
        let Slot { symbol, weight, .. } = slots[slot];
        if self.total_weight >= MAX_TOTAL_WEIGHT {
            return symbol;
        }
        self.singleton_count -= u32::from(weight == initial_weight);
        self.occurrence_count += 1;
        self.total_weight += REPETITION_WEIGHT;
        slots[slot].weight += REPETITION_WEIGHT;
        while let Some(ancestor) = slots.get_mut(slot) {
            ancestor.partial_sum += REPETITION_WEIGHT;
            slot |= slot + 1;
        }
        symbol
    }

    pub fn add_symbol(&mut self, symbol: i64, initial_weight: u32) {
        let slot = self.slots.len();
        self.singleton_count += 1;
        self.occurrence_count += 1;
        self.total_weight += initial_weight;
        let partial_sum = self.total_weight - self.sum_weights_before(slot & (slot + 1));
        self.slots.push(Slot { symbol, weight: initial_weight, partial_sum });
    }
}
