//! Adaptive and static entropy coding of bits, integers and symbols.
//!
//! Each model is written once against [`Coder`], so that encoding, decoding and cost estimation cannot diverge.

mod bit_model;
mod frequency_table;
mod range_coder;
mod static_table;
mod symbol_model;

use std::ops::Range;

pub use self::bit_model::{BitModel, IntegerModel};
use self::frequency_table::FrequencyTable;
pub use self::range_coder::{RangeDecoder, RangeEncoder, STATIC_TOTAL_BITS};
pub use self::static_table::{StaticTable, accumulate_shares};
pub use self::symbol_model::{SlotBudget, SymbolModel};

/// Probabilities are fractions of 2^`PROBABILITY_BITS`, never 0 or 1.
const PROBABILITY_BITS: u32 = 16;

/// Codes one choice and returns it. A decoder ignores the last argument of each method.
pub trait Coder {
    const IS_DECODER: bool;

    /// Codes a bit that is set with the given `probability`.
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool;

    /// Codes the low `bit_count` bits of `value`, which are uniformly distributed. `bit_count` is below 64.
    fn code_uniform(&mut self, bit_count: u32, value: u64) -> u64;

    /// Codes a slot of `table`, with a probability proportional to its weight.
    fn code_slot(&mut self, table: &FrequencyTable, slot: usize) -> usize;

    /// Codes the symbol of a static model that has `share` of 2^[`STATIC_TOTAL_BITS`].
    fn code_share(&mut self, share: Range<u32>);

    /// For decoders: returns a point within the share of the next symbol of a static model.
    fn peek_share(&self) -> u32 {
        0
    }

    /// For decoders: returns whether [`Self::peek_share`] is below `end`, without a division.
    fn is_share_below(&self, _end: u32) -> bool {
        false
    }
}

/// Measures the bits that an encoder would write.
pub struct CostEstimator {
    bits: f64,
    /// The inverse probability of the choices that `bits` does not include yet. Multiplying avoids most logarithms.
    pending: f64,
}

impl Default for CostEstimator {
    fn default() -> Self {
        Self { bits: 0.0, pending: 1.0 }
    }
}

impl CostEstimator {
    const MAX_PENDING: f64 = 1e200;

    pub fn get_bits(&self) -> f64 {
        self.bits + self.pending.log2()
    }

    #[inline]
    pub fn add_choice(&mut self, inverse_probability: f64) {
        self.pending *= inverse_probability;
        if self.pending > Self::MAX_PENDING {
            *self = Self { bits: self.get_bits(), pending: 1.0 };
        }
    }
}

impl Coder for CostEstimator {
    const IS_DECODER: bool = false;

    #[inline]
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool {
        let total = 1 << PROBABILITY_BITS;
        self.add_choice(f64::from(total) / f64::from(if bit { probability } else { total - probability }));
        bit
    }

    #[inline]
    fn code_uniform(&mut self, bit_count: u32, value: u64) -> u64 {
        self.bits += f64::from(bit_count);
        get_low_bits(value, bit_count)
    }

    #[inline]
    fn code_slot(&mut self, table: &FrequencyTable, slot: usize) -> usize {
        self.add_choice(f64::from(table.get_total_weight()) / f64::from(table.get_weight(slot)));
        slot
    }

    #[inline]
    fn code_share(&mut self, share: Range<u32>) {
        self.add_choice(f64::from(1 << STATIC_TOTAL_BITS) / f64::from(share.end - share.start));
    }
}

#[inline]
fn get_low_bits(value: u64, bit_count: u32) -> u64 {
    value & ((1 << bit_count) - 1)
}
