//! The layout of a [seekable](crate::seekable) ciphertext: its 16-bit symbols are dealt to the k original fragments in
//! turn. Any range of it is therefore decoded from a k-th of that size in any k fragments.
//!
//! A *row* is the symbols with one index in all fragments.

use std::ops::Range;

use super::{ErasureError, PADDING_MARKER, decode_padded};
use crate::seekable::read_prefix_size;

/// The last byte is the length of the padding, up to 2k. It must differ from the last byte of contiguous data.
const MAX_DATA_COUNT: usize = (PADDING_MARKER as usize - 1) / 2;
/// The library stores a fragment in runs of this many symbols: first their low bytes, then their high bytes.
const RUN_LENGTH: usize = 32;

pub(super) fn is_interleaved(data: &[u8], data_count: usize) -> bool {
    data_count <= MAX_DATA_COUNT && read_prefix_size(data).is_some()
}

/// Returns the offsets of the two bytes of the symbol at `row` of a fragment with `row_count` symbols.
fn locate_symbol(row: usize, row_count: usize) -> [usize; 2] {
    let run_start = row - row % RUN_LENGTH;
    [run_start + row, run_start + row + RUN_LENGTH.min(row_count - run_start)]
}

/// Yields, for each byte of interleaved data in order, its offset in the concatenation of the original fragments.
fn iter_offsets(fragment_size: usize, data_count: usize) -> impl Iterator<Item = usize> {
    (0..fragment_size / 2).flat_map(move |row| {
        let offsets = locate_symbol(row, fragment_size / 2);
        (0..data_count).flat_map(move |index| offsets.map(|offset| index * fragment_size + offset))
    })
}

/// Fills `padded`, the concatenation of the original fragments, with `data`.
pub(super) fn interleave_data(data: &[u8], data_count: usize, padded: &mut [u8]) {
    iter_offsets(padded.len() / data_count, data_count).zip(data).for_each(|(offset, &byte)| padded[offset] = byte);
    padded[padded.len() - 1] = (padded.len() - data.len()) as u8;
}

pub(super) fn deinterleave_data(padded: &[u8], data_count: usize) -> Vec<u8> {
    let mut data = Vec::with_capacity(padded.len());
    iter_offsets(padded.len() / data_count, data_count).for_each(|offset| data.push(padded[offset]));
    data
}

/// Returns the rows that hold `byte_range` of interleaved data.
pub fn get_rows(byte_range: Range<u32>, data_count: u8) -> Range<u32> {
    let row_size = 2 * u32::from(data_count.max(1));
    byte_range.start / row_size..byte_range.end.div_ceil(row_size)
}

/// Returns the size of the shortest prefix of each fragment that [`decode_range`] accepts for the first `byte_count` bytes.
/// It holds only if the fragment is at least as long.
pub fn get_fragment_prefix_size(byte_count: u32, data_count: u8) -> u32 {
    2 * get_rows(0..byte_count, data_count).end.next_multiple_of(RUN_LENGTH as u32)
}

/// Returns the `rows` of the untagged `fragment`, laid out as a fragment of their own, or `None` if it is shorter.
pub fn extract_rows(fragment: &[u8], rows: Range<u32>) -> Option<Vec<u8>> {
    let (row_count, rows) = (fragment.len() / 2, rows.start as usize..rows.end as usize);
    let mut extract = (rows.end <= row_count).then(|| vec![0; 2 * rows.len()])?;
    for (index, row) in rows.clone().enumerate() {
        for (target, source) in locate_symbol(index, rows.len()).into_iter().zip(locate_symbol(row, row_count)) {
            extract[target] = fragment[source];
        }
    }
    Some(extract)
}

/// Decodes `byte_range` of interleaved data from the same rows of k fragments, which start with those of [`get_rows`].
///
/// Wrong rows give wrong bytes, so authenticate the result.
pub fn decode_range<F: AsRef<[u8]>>(
    data_count: u8,
    byte_range: Range<u32>,
    extracts: impl IntoIterator<Item = (usize, F)>,
) -> Result<Vec<u8>, ErasureError> {
    let data = deinterleave_data(&decode_padded(data_count.into(), extracts)?, data_count.into());
    let start = byte_range.start as usize % (2 * usize::from(data_count));
    data.get(start..start + byte_range.len()).map(<[u8]>::to_vec).ok_or(ErasureError::InconsistentFragments)
}
