//! A checksum of the log that does not depend on how the log is divided into segments.

use pallas_codec::entry::WritePosition;
use xxhash_rust::xxh3::xxh3_128;

use super::RecordStore;
use super::error::Result;

impl RecordStore {
    /// Reads every entry up to `last_position`, and returns the sum of their hashes.
    pub fn compute_log_checksum(&self, last_position: WritePosition) -> Result<u128> {
        let view = self.shared.get_view();
        self.shared.run_with_repair(|| {
            let sealed_entries = view
                .segments
                .iter()
                .flat_map(|segment| segment.list_blocks().flat_map(|block| segment.scan_block(block)));
            let mut checksum = 0_u128;
            for entry in sealed_entries.chain(view.tail.scan_in_key_order()) {
                let entry = entry?;
                if entry.position <= last_position {
                    let encoded = postcard::to_stdvec(&entry).expect("a log entry is serializable");
                    checksum = checksum.wrapping_add(xxh3_128(&encoded));
                }
            }
            Ok(checksum)
        })
    }
}
