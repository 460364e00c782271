//! A range coder with a 64-bit state that reads and writes 32-bit words.
//!
//! It accepts any total weight, so an adaptive table needs no rescaling to a power of two after each update.

use std::ops::Range;

use super::{Coder, FrequencyTable, PROBABILITY_BITS, get_low_bits};

const WORD_BITS: u32 = 32;
/// Uniform values are coded in pieces of this size, which leaves 8 bits of precision in the smallest range.
const UNIFORM_PIECE_BITS: u32 = 24;

/// The shares of a static model's symbols add up to 2^`STATIC_TOTAL_BITS`.
pub const STATIC_TOTAL_BITS: u32 = 24;

pub struct RangeEncoder {
    low: u64,
    range: u64,
    words: Vec<u32>,
}

impl Default for RangeEncoder {
    fn default() -> Self {
        Self { low: 0, range: u64::MAX, words: Vec::new() }
    }
}

impl RangeEncoder {
    /// Returns the information written so far, in bits.
    pub fn get_bits(&self) -> f64 {
        (self.words.len() as f64 + 2.0) * f64::from(WORD_BITS) - (self.range as f64).log2()
    }

    /// Writes the number in the range that has the most trailing zeros, and omits them: the decoder supplies them.
    pub fn finish(mut self) -> Vec<u8> {
        self.narrow(get_low_bits(self.low.wrapping_neg(), self.range.ilog2()), 1);
        let mut bytes: Vec<u8> = self.words.iter().flat_map(|word| word.to_be_bytes()).collect();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }

    #[inline]
    fn narrow(&mut self, start: u64, range: u64) {
        let mut carry;
        (self.low, carry) = self.low.overflowing_add(start);
        let mut words = self.words.iter_mut();
        while carry && let Some(word) = words.next_back() {
            (*word, carry) = word.overflowing_add(1);
        }
        self.range = range;
        if range >> WORD_BITS == 0 {
            self.words.push((self.low >> WORD_BITS) as u32);
            self.low <<= WORD_BITS;
            self.range <<= WORD_BITS;
        }
    }
}

impl Coder for RangeEncoder {
    const IS_DECODER: bool = false;

    #[inline]
    fn code_share(&mut self, share: Range<u32>) {
        let unit = self.range >> STATIC_TOTAL_BITS;
        self.narrow(unit * u64::from(share.start), unit * u64::from(share.end - share.start));
    }

    #[inline]
    fn code_bit(&mut self, probability: u32, bit: bool) -> bool {
        let split = (self.range >> PROBABILITY_BITS) * u64::from(probability);
        let (start, range) = if bit { (0, split) } else { (split, self.range - split) };
        self.narrow(start, range);
        bit
    }

    #[inline]
    fn code_uniform(&mut self, bit_count: u32, value: u64) -> u64 {
        code_in_pieces(bit_count, |shift, piece_bits| {
            let (unit, piece) = (self.range >> piece_bits, get_low_bits(value >> shift, piece_bits));
            self.narrow(unit * piece, unit);
            piece
        })
    }

    #[inline(always)]
    fn code_slot(&mut self, table: &FrequencyTable, slot: usize) -> usize {
        let unit = self.range / u64::from(table.get_total_weight());
        self.narrow(unit * u64::from(table.sum_weights_before(slot)), unit * u64::from(table.get_weight(slot)));
        slot
    }
}

/// Decodes arbitrary choices from corrupt input, but never fails.
pub struct RangeDecoder<'a> {
    /// The encoded number minus the start of the range.
    offset: u64,
    range: u64,
    words: std::slice::Iter<'a, [u8; 4]>,
    /// The bytes after the whole words, padded with zeros.
    last_word: [u8; 4],
}

impl<'a> RangeDecoder<'a> {
    pub fn new(encoded: &'a [u8]) -> Self {
        let (words, remainder) = encoded.as_chunks();
        let mut decoder = Self { offset: 0, range: u64::MAX, words: words.iter(), last_word: [0; 4] };
        decoder.last_word[..remainder.len()].copy_from_slice(remainder);
        decoder.read_word();
        decoder.read_word();
        decoder
    }

    #[inline]
    fn read_word(&mut self) {
        let word = self.words.next().map_or_else(|| std::mem::take(&mut self.last_word), |&word| word);
        let word = u32::from_be_bytes(word);
        self.offset = self.offset << WORD_BITS | u64::from(word);
    }

    #[inline]
    fn narrow(&mut self, start: u64, range: u64) {
        self.offset -= start;
        self.range = range;
        if range >> WORD_BITS == 0 {
            self.read_word();
            self.range <<= WORD_BITS;
        }
    }
}

impl Coder for RangeDecoder<'_> {
    const IS_DECODER: bool = true;

    #[inline]
    fn code_share(&mut self, share: Range<u32>) {
        let unit = self.range >> STATIC_TOTAL_BITS;
        self.narrow(unit * u64::from(share.start), unit * u64::from(share.end - share.start));
    }

    #[inline]
    fn peek_share(&self) -> u32 {
        (self.offset / (self.range >> STATIC_TOTAL_BITS)).min((1 << STATIC_TOTAL_BITS) - 1) as u32
    }

    #[inline]
    fn is_share_below(&self, end: u32) -> bool {
        self.offset < (self.range >> STATIC_TOTAL_BITS) * u64::from(end)
    }

    #[inline]
    fn code_bit(&mut self, probability: u32, _bit: bool) -> bool {
        let split = (self.range >> PROBABILITY_BITS) * u64::from(probability);
        let bit = self.offset < split;
        let (start, range) = if bit { (0, split) } else { (split, self.range - split) };
        self.narrow(start, range);
        bit
    }

    #[inline]
    fn code_uniform(&mut self, bit_count: u32, _value: u64) -> u64 {
        code_in_pieces(bit_count, |_, piece_bits| {
            let unit = self.range >> piece_bits;
            let piece = get_low_bits(self.offset / unit, piece_bits);
            self.narrow(unit * piece, unit);
            piece
        })
    }

    #[inline(always)]
    fn code_slot(&mut self, table: &FrequencyTable, _slot: usize) -> usize {
        let total = u64::from(table.get_total_weight());
        let unit = self.range / total;
        let (slot, start) = table.find_by_weight((self.offset / unit).min(total - 1) as u32);
        self.narrow(unit * u64::from(start), unit * u64::from(table.get_weight(slot)));
        slot
    }
}

/// Calls `code_piece(shift, piece_bits)` for each piece of a uniform value, and joins the results.
#[inline]
fn code_in_pieces(bit_count: u32, mut code_piece: impl FnMut(u32, u32) -> u64) -> u64 {
    let (mut value, mut shift) = (0, 0);
    while shift < bit_count {
        value |= code_piece(shift, (bit_count - shift).min(UNIFORM_PIECE_BITS)) << shift;
        shift += UNIFORM_PIECE_BITS;
    }
    value
}
