//! Blocks that end with a seeded CRC-64, which detects any damage and locates a single flipped bit.

use crc::{CRC_64_XZ, Crc, Table};

pub const CHECKSUM_BYTES: usize = 8;

static CRC: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_XZ);
const REFLECTED_POLYNOMIAL: u64 = CRC_64_XZ.poly.reverse_bits();

/// Spreads the difference between two seeds over all bits, so that it never looks like one flipped bit.
const SEED_MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockState {
    Intact,
    Corrected,
    Corrupt,
}

pub fn compute_checksum(seed: u64, data: &[u8]) -> u64 {
    CRC.checksum(data) ^ seed.wrapping_add(1).wrapping_mul(SEED_MULTIPLIER)
}

pub fn append_block(output: &mut Vec<u8>, seed: u64, data: &[u8]) {
    output.extend_from_slice(data);
    output.extend_from_slice(&compute_checksum(seed, data).to_le_bytes());
}

/// Returns 0 for an intact block.
pub fn compute_syndrome(seed: u64, block: &[u8]) -> u64 {
    let (data, checksum) = block.split_last_chunk().expect("a block ends with its checksum");
    compute_checksum(seed, data) ^ u64::from_le_bytes(*checksum)
}

/// Verifies `block`, and corrects it if exactly one bit is flipped.
pub fn correct_block(seed: u64, block: &mut [u8]) -> BlockState {
    let syndrome = compute_syndrome(seed, block);
    if syndrome == 0 {
        return BlockState::Intact;
    }
    // A CRC is linear, so the syndrome of one flipped bit depends only on its distance from the end of the block.
    let mut bit_syndrome: u64 = 1 << 63;
    for bit_index in (0..8 * block.len()).rev() {
        if bit_syndrome == syndrome {
            block[bit_index / 8] ^= 1 << (bit_index % 8);
            return BlockState::Corrected;
        }
        bit_syndrome = (bit_syndrome >> 1) ^ ((bit_syndrome & 1) * REFLECTED_POLYNOMIAL);
    }
    BlockState::Corrupt
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrects_every_single_bit_flip_and_rejects_every_double_one() {
        let mut intact = Vec::new();
        append_block(&mut intact, 7, b"patient card");
        for first_bit in 0..8 * intact.len() {
            for second_bit in 0..=first_bit {
                let mut block = intact.clone();
                block[first_bit / 8] ^= 1 << (first_bit % 8);
                if first_bit == second_bit {
                    assert_eq!(correct_block(7, &mut block), BlockState::Corrected);
                    assert_eq!(block, intact);
                } else {
                    block[second_bit / 8] ^= 1 << (second_bit % 8);
                    assert_eq!(correct_block(7, &mut block), BlockState::Corrupt);
                }
            }
        }
        assert!((8..10_000).all(|seed| correct_block(seed, &mut intact) == BlockState::Corrupt));
    }
}
