//! A range-coded list of integers.

use serde::{Deserialize, Serialize};

use crate::block::entropy::{IntegerModel, RangeDecoder, RangeEncoder};

#[derive(Serialize, Deserialize)]
pub struct PackedIntegers {
    count: usize,
    /// The number of trailing zero bits that all values have.
    shift: u8,
    encoded: Vec<u8>,
}

impl PackedIntegers {
    pub fn pack(values: impl Iterator<Item = i64> + Clone) -> Self {
        let shift = values.clone().fold(i64::MIN, |bits, value| bits | value).trailing_zeros();
        let (mut encoder, mut model) = (RangeEncoder::default(), IntegerModel::default());
        values.clone().for_each(|value| _ = model.code(&mut encoder, value >> shift));
        Self { count: values.count(), shift: shift as u8, encoded: encoder.finish() }
    }

    pub fn get_size(&self) -> usize {
        self.encoded.len()
    }

    /// Returns `None` if there are more than `max_count` values.
    pub fn unpack(&self, max_count: usize) -> Option<impl Iterator<Item = i64>> {
        let (mut decoder, mut model) = (RangeDecoder::new(&self.encoded), IntegerModel::default());
        let values = (0..self.count).map(move |_| model.code(&mut decoder, 0).wrapping_shl(self.shift.into()));
        (self.count <= max_count).then_some(values)
    }

    /// Packs the difference between each value and the one before it.
    pub fn pack_deltas(values: impl Iterator<Item = i64> + Clone) -> Self {
        Self::pack(values.scan(0, |previous, value| Some(value.wrapping_sub(std::mem::replace(previous, value)))))
    }

    pub fn unpack_deltas(&self, max_count: usize) -> Option<impl Iterator<Item = i64>> {
        Some(self.unpack(max_count)?.scan(0, |sum, delta| {
            *sum = delta.wrapping_add(*sum);
            Some(*sum)
        }))
    }
}
