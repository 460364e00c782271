//! A checksum of the log that does not depend on how the log is divided into segments.

use pallas_codec::entry::WritePosition;
use pallas_model::erasure::ErasureIndex;
use xxhash_rust::xxh3::xxh3_128;

use super::error::Result;
use super::{RecordStore, View};

impl RecordStore {
    /// Returns whether this log starts with the sealed entries of `restored`, apart from the values that it has erased.
    pub fn contains_log(&self, restored: &Self) -> Result<bool> {
        let (view, position) = (self.shared.get_view(), restored.get_sealed_position());
        Ok(self.compute_log_checksum(&view, &view.erasures, position)?
            == restored.compute_log_checksum(&restored.shared.get_view(), &view.erasures, position)?)
    }

    /// Reads every entry up to `last_position`, and returns the sum of their hashes.
    fn compute_log_checksum(&self, view: &View, erasures: &ErasureIndex, last_position: WritePosition) -> Result<u128> {
        self.shared.run_with_repair(|| {
            let sealed_entries = view
                .segments
                .iter()
                .flat_map(|segment| segment.list_blocks().flat_map(|block| segment.scan_block(block)));
            let mut checksum = 0_u128;
            for entry in sealed_entries.chain(view.tail.scan_in_key_order()) {
                let entry = erasures.mask_entry(entry?);
                if entry.position <= last_position {
                    let encoded = postcard::to_stdvec(&entry).expect("a log entry is serializable");
                    checksum = checksum.wrapping_add(xxh3_128(&encoded));
                }
            }
            Ok(checksum)
        })
    }
}
