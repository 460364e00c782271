//! The difference between two versions of a value.
//!
//! zstd with the old version as its prefix would give a delta too. Its header and its entropy coding, however, would keep
//! the compression of the frame from matching the new text with that of other records.

use serde::{Deserialize, Serialize};

/// The bytes that find a match. A shorter match would hardly save its step.
const MIN_MATCH_BYTES: usize = 8;
/// A shorter match elsewhere in the base is mostly a chance one, and splits text that compresses as well whole.
const MIN_MOVED_MATCH_BYTES: usize = 16;
const MAX_TABLE_BITS: u32 = 20;

/// A delta is a sequence of these in postcard.
#[derive(Serialize, Deserialize)]
struct Step<'a> {
    literal: &'a [u8],
    /// Where the copy after `literal` starts in the base, relative to the end of the previous copy.
    offset: isize,
    length: usize,
}

/// Returns the delta from which [`apply_delta`] restores `target`. It takes linear time.
pub fn compute_delta(base: &[u8], target: &[u8]) -> Vec<u8> {
    let table_bits = base.len().max(1).ilog2().min(MAX_TABLE_BITS) + 1;
    let hash_window = |window: &[u8; MIN_MATCH_BYTES]| {
        (u64::from_le_bytes(*window).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - table_bits)) as usize
    };
    let mut table = vec![0; 1 << table_bits];
    for (index, window) in base.windows(MIN_MATCH_BYTES).enumerate() {
        table[hash_window(window.try_into().expect("the window has that length"))] = index;
    }
    let mut delta = Vec::new();
    let mut push_step = |step: Step| _ = postcard::to_io(&step, &mut delta).expect("a vector accepts every write");
    let (mut literal_start, mut index, mut copy_end) = (0, 0, 0);
    while let Some(window) = target[index..].first_chunk() {
        let measure_match = |start: usize| {
            let pairs = base.iter().skip(start).zip(&target[index..]);
            (pairs.take_while(|(old, new)| old == new).count(), start)
        };
        // The first candidate continues after a replacement of the same length, such as that of a timestamp.
        let aligned = measure_match(copy_end + index - literal_start);
        let (length, start) = std::cmp::max_by_key(measure_match(table[hash_window(window)]), aligned, |pair| pair.0);
        if length < MIN_MOVED_MATCH_BYTES && aligned.0 < MIN_MATCH_BYTES {
            index += 1;
            continue;
        }
        let earlier_pairs = base[..start].iter().rev().zip(target[literal_start..index].iter().rev());
        let earlier_count = earlier_pairs.take_while(|(old, new)| old == new).count();
        push_step(Step {
            literal: &target[literal_start..index - earlier_count],
            offset: (start - earlier_count) as isize - copy_end as isize,
            length: earlier_count + length,
        });
        index += length;
        (literal_start, copy_end) = (index, start + length);
    }
    if literal_start < target.len() {
        push_step(Step { literal: &target[literal_start..], offset: 0, length: 0 });
    }
    delta
}

/// Returns `None` if `delta` is corrupt, reaches outside `base`, or yields more than `max_size` bytes.
pub fn apply_delta(base: &[u8], mut delta: &[u8], max_size: usize) -> Option<Vec<u8>> {
    let (mut target, mut copy_end) = (Vec::with_capacity(base.len()), 0_usize);
    while !delta.is_empty() {
        let step: Step;
        (step, delta) = postcard::take_from_bytes(delta).ok()?;
        let start = copy_end.checked_add_signed(step.offset)?;
        copy_end = start.checked_add(step.length)?;
        let copy = base.get(start..copy_end)?;
        if target.len() + step.literal.len() + copy.len() > max_size {
            return None;
        }
        target.extend_from_slice(step.literal);
        target.extend_from_slice(copy);
    }
    Some(target)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_delta_restores_its_target_and_grows_with_the_edits() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..2_000 {
            let alphabet_size = [2, 26, 255][rng.random_range(0..3)];
            let base = Vec::from_iter((0..rng.random_range(0..2_000)).map(|_| rng.random_range(0..alphabet_size)));
            let (mut target, edit_count) = (base.clone(), rng.random_range(0..5));
            for _ in 0..edit_count {
                let start = rng.random_range(0..=target.len());
                let end = target.len().min(start + rng.random_range(0..40));
                target.splice(start..end, vec![255; rng.random_range(0..20)]);
            }
            let delta = compute_delta(&base, &target);
            assert_eq!(apply_delta(&base, &delta, target.len()), Some(target));
            assert!(alphabet_size == 2 || delta.len() <= 20 + 45 * edit_count, "{} bytes", delta.len());
        }
    }

    #[test]
    fn a_delta_keeps_its_encoding_and_is_refused_outside_its_bounds() {
        let (base, target) = (br#"{"name":"Amina","weight":61}"#, br#"{"name":"Amina","weight":63}"#);
        let delta = compute_delta(base, target);
        assert_eq!(delta, b"\0\0\x1a\x023}\0\0");
        assert_eq!(apply_delta(&base[..20], &delta, 100), None);
        assert_eq!(apply_delta(base, &delta, target.len() - 1), None);
        assert_eq!(apply_delta(base, &delta[..5], 100), None);
    }
}
