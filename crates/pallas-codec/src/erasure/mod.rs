//! Systematic Reed-Solomon coding: any k distinct fragments decode the data.
//!
//! A fragment depends only on the data, k and its own index, never on how many others exist. Repair can therefore
//! add indexes later, and they decode together with the old ones.

mod engine;
mod interleaving;
mod tag;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use reed_solomon_simd::rate::{LowRateDecoder, LowRateEncoder, RateDecoder, RateEncoder};

use self::engine::ShortCodeEngine;
pub use self::interleaving::{decode_range, extract_rows, get_fragment_prefix_size, get_rows};
use self::interleaving::{deinterleave_data, interleave_data, is_interleaved};
pub use self::tag::{FRAGMENT_TAG_SIZE, FragmentAuthenticator, InvalidFragmentTag};

/// Every fragment index is below this bound.
pub const MAX_FRAGMENTS: usize = 1024;
/// The largest k.
pub const MAX_DATA_FRAGMENTS: usize = 255;

/// Ends contiguous data and starts the zero padding, so that decoding needs no data length.
const PADDING_MARKER: u8 = 0x80;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErasureError {
    #[error("k = {0} is outside 1..={MAX_DATA_FRAGMENTS}")]
    InvalidDataCount(usize),
    #[error("fragment index {0} is not below {MAX_FRAGMENTS}")]
    InvalidIndex(usize),
    #[error("decoding needs {required} distinct fragments, but {available} are available")]
    TooFewFragments { available: usize, required: usize },
    #[error("the fragments differ in size or were not encoded from the same data")]
    InconsistentFragments,
}

/// Returns the size of each fragment, without a tag, of `data_size` bytes coded with k = `data_count`.
pub fn get_fragment_size(data_size: usize, data_count: usize) -> usize {
    // The code's symbols have 16 bits.
    (data_size + 1).div_ceil(data_count).next_multiple_of(2)
}

/// Returns the fragments of `data` at `indexes`, in that order, coded with k = `data_count`.
///
/// The time is proportional to the fragment size times the highest index, so assign low indexes first.
///
/// # Panics
///
/// If `data_count` is outside 1..=[`MAX_DATA_FRAGMENTS`] or an index is not below [`MAX_FRAGMENTS`].
pub fn encode_fragments(data: &[u8], data_count: usize, indexes: impl IntoIterator<Item = usize>) -> Vec<Vec<u8>> {
    let indexes: Vec<usize> = indexes.into_iter().collect();
    let max_index = indexes.iter().copied().max().unwrap_or(0);
    validate_parameters(data_count, max_index).expect("the caller passes valid coding parameters");

    let fragment_size = get_fragment_size(data.len(), data_count);
    let mut padded = vec![0; fragment_size * data_count];
    if is_interleaved(data, data_count) {
        interleave_data(data, data_count, &mut padded);
    } else {
        padded[..data.len()].copy_from_slice(data);
        padded[data.len()] = PADDING_MARKER;
    }
    let originals: Vec<&[u8]> = padded.chunks(fragment_size).collect();
    if data_count == 1 || max_index < data_count {
        return indexes.iter().map(|index| originals[index % data_count].to_vec()).collect();
    }
    encode_with_recovery(&originals, &indexes, max_index + 1 - data_count).expect("the parameters were validated")
}

/// Decodes the data from at least k = `data_count` pairs of index and fragment. Repeated indexes count once.
///
/// A damaged fragment gives wrong data, so verify the fragments' tags or the result's hash.
pub fn decode_fragments<F: AsRef<[u8]>>(
    data_count: usize,
    fragments: impl IntoIterator<Item = (usize, F)>,
) -> Result<Vec<u8>, ErasureError> {
    let mut data = decode_padded(data_count, fragments)?;
    let data_size = match data.last() {
        None | Some(&(0 | PADDING_MARKER)) => {
            data.iter().rposition(|&byte| byte != 0).filter(|&offset| data[offset] == PADDING_MARKER)
        }
        Some(&padding_length) => {
            data = deinterleave_data(&data, data_count);
            data.len().checked_sub(padding_length.into())
        }
    };
    data.truncate(data_size.ok_or(ErasureError::InconsistentFragments)?);
    Ok(data)
}

/// Returns the concatenated original fragments.
fn decode_padded<F: AsRef<[u8]>>(
    data_count: usize,
    fragments: impl IntoIterator<Item = (usize, F)>,
) -> Result<Vec<u8>, ErasureError> {
    let fragments: BTreeMap<usize, F> = fragments.into_iter().collect();
    let selected: Vec<(usize, &[u8])> =
        fragments.iter().take(data_count).map(|(&index, fragment)| (index, fragment.as_ref())).collect();
    let (max_index, last_fragment) = selected.last().copied().unwrap_or_default();
    validate_parameters(data_count, max_index)?;
    if selected.len() < data_count {
        return Err(ErasureError::TooFewFragments { available: selected.len(), required: data_count });
    }
    if selected.iter().any(|(_, fragment)| fragment.len() != last_fragment.len()) {
        return Err(ErasureError::InconsistentFragments);
    }
    if data_count == 1 || max_index < data_count {
        return Ok(selected.iter().map(|&(_, fragment)| fragment).collect::<Vec<_>>().concat());
    }
    restore_originals(&selected, max_index + 1 - data_count).map_err(|_| ErasureError::InconsistentFragments)
}

fn validate_parameters(data_count: usize, max_index: usize) -> Result<(), ErasureError> {
    if !(1..=MAX_DATA_FRAGMENTS).contains(&data_count) {
        return Err(ErasureError::InvalidDataCount(data_count));
    }
    if max_index >= MAX_FRAGMENTS {
        return Err(ErasureError::InvalidIndex(max_index));
    }
    Ok(())
}

/// Uses the low-rate code for every count: the library's default switches codes as `recovery_count` grows.
fn encode_with_recovery(
    originals: &[&[u8]],
    indexes: &[usize],
    recovery_count: usize,
) -> Result<Vec<Vec<u8>>, reed_solomon_simd::Error> {
    let engine = ShortCodeEngine::default();
    let mut encoder = LowRateEncoder::new(originals.len(), recovery_count, originals[0].len(), engine, None)?;
    originals.iter().try_for_each(|original| encoder.add_original_shard(original))?;
    let result = encoder.encode()?;
    let fragments: Vec<&[u8]> = originals.iter().copied().chain(result.recovery_iter()).collect();
    Ok(indexes.iter().map(|&index| fragments[index].to_vec()).collect())
}

/// Returns the concatenated original fragments, given exactly k `fragments` of one size.
fn restore_originals(fragments: &[(usize, &[u8])], recovery_count: usize) -> Result<Vec<u8>, reed_solomon_simd::Error> {
    let (data_count, fragment_size) = (fragments.len(), fragments[0].1.len());
    let mut decoder = LowRateDecoder::new(data_count, recovery_count, fragment_size, ShortCodeEngine::default(), None)?;
    let mut padded = vec![0; data_count * fragment_size];
    let mut store_original =
        |index: usize, original: &[u8]| padded[index * fragment_size..][..fragment_size].copy_from_slice(original);
    for &(index, fragment) in fragments {
        if index < data_count {
            decoder.add_original_shard(index, fragment)?;
            store_original(index, fragment);
        } else {
            decoder.add_recovery_shard(index - data_count, fragment)?;
        }
    }
    decoder.decode()?.restored_original_iter().for_each(|(index, original)| store_original(index, original));
    Ok(padded)
}
