//! Random damage to encoded bytes, for the fuzzers of every crate.

use rand::Rng;
use rand::seq::IndexedRandom;

/// Integers at the limits of fields, and sizes that no decoder may allocate.
pub const BOUNDARY_VALUES: [u64; 12] =
    [0, 1, 2, 255, 1_025, u16::MAX as u64, 1 << 31, u32::MAX as u64, 1 << 47, (1 << 56) - 1, u64::MAX - 1, u64::MAX];
/// Half of the mutations start within this many bytes, which hold the version and the lengths of most formats.
const HEADER_SIZE: usize = 12;
const MAX_RANGE_LENGTH: usize = 100;

/// Returns `encoded` with one mutation at a uniformly drawn offset.
pub fn mutate_bytes(rng: &mut impl Rng, encoded: &[u8]) -> Vec<u8> {
    let offset = rng.random_range(0..=encoded.len());
    mutate_at_offset(rng, encoded, offset)
}

/// As [`mutate_bytes`], but half of the mutations start in the header, for files whose other bytes are authenticated.
pub fn mutate_file(rng: &mut impl Rng, content: &[u8]) -> Vec<u8> {
    let max_offset = if rng.random() { HEADER_SIZE.min(content.len()) } else { content.len() };
    let offset = rng.random_range(0..=max_offset);
    mutate_at_offset(rng, content, offset)
}

fn mutate_at_offset(rng: &mut impl Rng, encoded: &[u8], offset: usize) -> Vec<u8> {
    let mut bytes = encoded.to_vec();
    let range = offset..bytes.len().min(offset + rng.random_range(1..=MAX_RANGE_LENGTH));
    match if range.is_empty() { 0 } else { rng.random_range(0..16) } {
        0 => bytes.insert(offset, rng.random()),
        1..=2 => bytes.truncate(offset),
        3 => bytes[range].fill(0),
        4 => bytes[range].fill(u8::MAX),
        5 => rng.fill(&mut bytes[range]),
        6 => rng.fill(&mut bytes[offset..]),
        7 => drop(bytes.drain(range)),
        8 => drop(bytes.splice(offset..offset, encoded[rng.random_range(0..=offset)..=offset].iter().copied())),
        9..=12 => bytes[offset] ^= 1 << rng.random_range(0..u8::BITS),
        _ => {
            let value = BOUNDARY_VALUES.choose(rng).expect("BOUNDARY_VALUES is not empty");
            bytes.splice(offset..=offset, postcard::to_stdvec(value).expect("postcard supports integers"));
        }
    }
    bytes
}
