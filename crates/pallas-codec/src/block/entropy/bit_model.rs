//! Adaptive models of one bit and of one integer.

use super::{Coder, PROBABILITY_BITS};

/// A model averages about this many recent bits, so that it follows a drifting probability.
const MAX_COUNT: usize = 1023;

/// 2^16 / (count + 2): the share of the error by which one bit moves the probability.
const LEARNING_RATES: [u16; MAX_COUNT + 1] = {
    let mut rates = [0; MAX_COUNT + 1];
    let mut count = 0;
    while count <= MAX_COUNT {
        rates[count] = ((1 << 16) / (count + 2)) as u16;
        count += 1;
    }
    rates
};

/// The probability of a set bit in the high 22 bits, and the number of coded bits in the low 10.
#[derive(Clone, Copy)]
pub struct BitModel(u32);

impl Default for BitModel {
    fn default() -> Self {
        Self::with_probability(1 << 31)
    }
}

impl BitModel {
    /// Creates a model whose initial probability is `probability` / 2^32.
    pub const fn with_probability(probability: u32) -> Self {
        Self(probability & !(MAX_COUNT as u32))
    }

    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, bit: bool) -> bool {
        let bit = coder.code_bit((self.0 >> (32 - PROBABILITY_BITS)).max(1), bit);
        let count = self.0 as usize & MAX_COUNT;
        let error = if bit { i64::from(u32::MAX) } else { 0 } - i64::from(self.0);
        let probability = i64::from(self.0) + ((error * i64::from(LEARNING_RATES[count])) >> 16);
        self.0 = Self::with_probability(probability as u32).0 | (count + 1).min(MAX_COUNT) as u32;
        bit
    }
}

/// Codes an integer as an adaptive zero flag, sign and bit length, followed by uniform bits.
#[derive(Clone)]
pub struct IntegerModel {
    is_zero: BitModel,
    is_negative: BitModel,
    /// A binary tree over the 64 exponents, in heap order.
    exponent_tree: [BitModel; 64],
}

impl Default for IntegerModel {
    fn default() -> Self {
        let model = BitModel::default();
        Self { is_zero: model, is_negative: model, exponent_tree: [model; 64] }
    }
}

impl IntegerModel {
    pub fn code(&mut self, coder: &mut impl Coder, value: i64) -> i64 {
        if self.is_zero.code(coder, value == 0) {
            return 0;
        }
        let is_negative = self.is_negative.code(coder, value < 0);
        let exponent = value.unsigned_abs().max(1).ilog2();
        let leaf = (0..self.exponent_tree.len().ilog2()).rev().fold(1, |node, shift| {
            2 * node + usize::from(self.exponent_tree[node].code(coder, exponent >> shift & 1 == 1))
        });
        let exponent = (leaf - self.exponent_tree.len()) as u32;
        let magnitude = (1 << exponent | coder.code_uniform(exponent, value.unsigned_abs())) as i64;
        if is_negative { magnitude.wrapping_neg() } else { magnitude }
    }
}
