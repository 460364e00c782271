//! Answers a [`HolderRequest::ReadRows`](pallas_wire::holder_message::HolderRequest::ReadRows).

use bytes::Bytes;
use pallas_codec::erasure::{FRAGMENT_TAG_SIZE, extract_rows};
use pallas_wire::holder_message::{MAX_ROW_RANGES, RowRange};

use super::{MAX_READ_LENGTH, decode_record_key, read_range, read_record};
use crate::storage::{Storage, StorageError, Table};

/// A device has at most a third of a stripe's k fragments, and may still have unlisted ones.
const MAX_FRAGMENTS_PER_STRIPE: usize = 16;

/// Returns, for each of the first [`MAX_ROW_RANGES`] `ranges`, the index and the rows of each intact fragment. It stops
/// early after [`MAX_READ_LENGTH`] bytes.
pub(super) fn read_rows(storage: &dyn Storage, ranges: &[RowRange]) -> Result<Vec<Vec<(u8, Bytes)>>, StorageError> {
    let (mut extract_lists, mut byte_count) = (Vec::new(), 0);
    // A scan asks for adjacent ranges of one stripe.
    for ranges in ranges[..ranges.len().min(MAX_ROW_RANGES)].chunk_by(RowRange::has_same_stripe) {
        let fragments = read_fragments(storage, &ranges[0])?;
        for range in ranges {
            if byte_count > MAX_READ_LENGTH as usize {
                return Ok(extract_lists);
            }
            let extract =
                |(index, fragment): &(u8, Bytes)| Some((*index, extract_rows(fragment, range.get_rows())?.into()));
            let extracts: Vec<(u8, Bytes)> = fragments.iter().filter_map(extract).collect();
            byte_count += extracts.iter().map(|(_, rows)| rows.len()).sum::<usize>();
            extract_lists.push(extracts);
        }
    }
    Ok(extract_lists)
}

/// Returns the fragments without their tags.
fn read_fragments(storage: &dyn Storage, range: &RowRange) -> Result<Vec<(u8, Bytes)>, StorageError> {
    let keys = storage.list_keys(Table::FragmentStamps, &range.stripe_prefix, MAX_FRAGMENTS_PER_STRIPE)?;
    let ids = keys.iter().filter(|key| key.starts_with(&range.stripe_prefix)).filter_map(|key| decode_record_key(key));
    let mut fragments = Vec::new();
    for id in ids.filter(|id| id.data_count == range.data_count) {
        let size = read_record(storage, id)?.map_or(0, |record| record.size.saturating_sub(FRAGMENT_TAG_SIZE));
        fragments.extend(read_range(storage, id, 0, size)?.map(|fragment| (id.index, fragment)));
    }
    Ok(fragments)
}
