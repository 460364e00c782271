//! Symbols with fixed probabilities, and an escape for all others.

use std::sync::OnceLock;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::{Coder, STATIC_TOTAL_BITS};

/// An encoder searches this many of the most probable symbols linearly.
const LINEAR_SLOT_COUNT: usize = 8;
const BUCKETS_PER_SLOT: usize = 3;

#[derive(Clone, Copy)]
struct Slot {
    cumulative_end: u32,
    symbol: i64,
}

pub struct StaticTable {
    /// In descending order of probability. The escape has the share after the last.
    slots: SmallVec<[Slot; 2]>,
    /// The slot at the start of each of several equal buckets of shares, so that a search takes about one step.
    first_slots: Box<[u32]>,
    bucket_shift: u32,
    /// Built on demand, because only encoders search by symbol.
    index: OnceLock<Box<SymbolIndex>>,
}

struct SymbolIndex(HashMap<i64, usize>);

/// Yields the cumulative end of each weight's share of 2^[`STATIC_TOTAL_BITS`]. Only a weight of 0 gets no share.
pub fn accumulate_shares(weights: impl Iterator<Item = u32> + Clone) -> impl Iterator<Item = u32> {
    let spare_total = (1 << STATIC_TOTAL_BITS) - weights.clone().filter(|&weight| weight > 0).count() as u128;
    let total_weight = weights.clone().map(u128::from).sum::<u128>().max(1);
    let (mut weight_sum, mut share_count) = (0, 0);
    weights.map(move |weight| {
        weight_sum += u128::from(weight);
        share_count += u32::from(weight > 0);
        (weight_sum * spare_total / total_weight) as u32 + share_count
    })
}

impl StaticTable {
    pub const MAX_SYMBOL_COUNT: usize = 1 << (STATIC_TOTAL_BITS - 2);

    /// Takes up to [`Self::MAX_SYMBOL_COUNT`] symbols, each with its weight.
    pub fn new(mut symbols: Vec<(i64, u32)>, escape_weight: u32) -> Self {
        symbols.sort_by_key(|&(_, weight)| std::cmp::Reverse(weight));
        let weights = symbols.iter().map(|&(_, weight)| weight).chain([escape_weight]).map(|weight| weight.max(1));
        let slots = symbols.iter().zip(accumulate_shares(weights));
        let slots: SmallVec<_> = slots.map(|(&(symbol, _), cumulative_end)| Slot { cumulative_end, symbol }).collect();
        let bucket_count =
            if slots.spilled() { (BUCKETS_PER_SLOT * slots.len()).next_power_of_two() as u32 } else { 0 };
        let bucket_shift = STATIC_TOTAL_BITS - bucket_count.max(1).ilog2();
        let find_slot =
            |bucket: u32| slots.partition_point(|slot: &Slot| slot.cumulative_end <= bucket << bucket_shift) as u32;
        Self { first_slots: (0..bucket_count).map(find_slot).collect(), bucket_shift, slots, index: OnceLock::new() }
    }

    /// Returns the most probable symbol and the end of its share, which starts at 0.
    pub fn get_mode(&self) -> Option<(i64, u32)> {
        self.slots.first().map(|slot| (slot.symbol, slot.cumulative_end))
    }

    /// Codes `symbol`, or codes the escape and returns `None`.
    #[inline(always)]
    pub fn code<C: Coder>(&self, coder: &mut C, symbol: i64) -> Option<i64> {
        let slots = self.slots.as_slice();
        let index = if C::IS_DECODER { self.find_by_share(coder.peek_share()) } else { self.find_by_symbol(symbol) };
        let start = index.checked_sub(1).map_or(0, |previous| slots[previous].cumulative_end);
        coder.code_share(start..slots.get(index).map_or(1 << STATIC_TOTAL_BITS, |slot| slot.cumulative_end));
        Some(slots.get(index)?.symbol)
    }

    #[inline]
    fn find_by_share(&self, target: u32) -> usize {
        let start = self.first_slots.get((target >> self.bucket_shift) as usize).map_or(0, |&index| index as usize);
        start + self.slots[start..].iter().take_while(|slot| slot.cumulative_end <= target).count()
    }

    #[inline]
    fn find_by_symbol(&self, symbol: i64) -> usize {
        let search_index = || {
            let build_index = || Box::new(SymbolIndex(self.slots.iter().map(|slot| slot.symbol).zip(0..).collect()));
            (self.slots.len() > LINEAR_SLOT_COUNT)
                .then(|| self.index.get_or_init(build_index).0.get(&symbol).copied())?
        };
        let found = self.slots.iter().take(LINEAR_SLOT_COUNT).position(|slot| slot.symbol == symbol);
        found.or_else(search_index).unwrap_or(self.slots.len())
    }
}
