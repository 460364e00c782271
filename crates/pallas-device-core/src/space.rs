//! Divides a device's space between its tables (rule B1), and decides when to report it to the server.

use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;
use pallas_wire::holder_message::HolderResponse;

use crate::storage::{Storage, Table};

/// The shares of the cap, in percent, that no other table can take. At the default cap, that of the outbox holds a
/// write of the largest size. Evictable records never exceed that of the cache.
const TAIL_PERCENT: u64 = 5;
const OUTBOX_PERCENT: u64 = 14;
const CACHE_PERCENT: u64 = 8;

/// These stay free however much their tables already hold: for recovered batches, and for the fragments of seals.
const RECOVERY_PERCENT: u64 = 3;
const SEAL_PERCENT: u64 = 8;

/// The limit on the copies of other devices' writes. They have no share, and use only space that no table has reserved.
const MAX_CUSTODY_PERCENT: u64 = 16;

/// Holds one member's fragments of all the batches that can be unsaved at once.
const MIN_RECOVERY_BYTES: u64 = 256 << 10;

/// Holds a page and the root of a small manifest, which even the smallest seal needs.
const MIN_SEAL_BYTES: u64 = 6 << 10;

/// Both copies of the row of one chunk, and of that of its background upload.
const CHUNK_ROW_BYTES: u64 = 2 * (ATTACHMENT_CHUNK_BYTES as u64 + (2 << 10));

/// A figure is reported again once it has changed by this fraction.
const REPORT_CHANGE_DIVISOR: u64 = 16;

/// How the space of a store is used.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpaceUsage {
    /// The storage cap, or the size that the disk lets the store reach if that is less.
    pub cap_bytes: u64,
    pub free_bytes: u64,
    pub outbox_bytes: u64,
    /// The attachments that wait for their upload or their seal. They take only their part of the outbox's share.
    pub content_bytes: u64,
    pub tail_bytes: u64,
    /// Evictable and subscribed records.
    pub cache_bytes: u64,
    pub custody_bytes: u64,
}

impl SpaceUsage {
    /// See [`Storage::recovery_reserve_bytes`].
    pub fn recovery_reserve_bytes(&self) -> u64 {
        self.get_share_bytes(RECOVERY_PERCENT).max(MIN_RECOVERY_BYTES)
    }

    /// See [`Storage::available_bytes`].
    pub fn get_available_bytes(&self, table: Table) -> u64 {
        // If the free space has shrunk below the sum of the reserves, the first ones are served first.
        let mut shared_bytes = self.free_bytes;
        let [recovery_bytes, tail_bytes, outbox_bytes, cache_bytes, seal_bytes] = [
            self.recovery_reserve_bytes(),
            self.get_share_bytes(TAIL_PERCENT).saturating_sub(self.tail_bytes),
            self.get_outbox_share_bytes().saturating_sub(self.sum_charged_outbox_bytes()),
            self.get_share_bytes(CACHE_PERCENT).saturating_sub(self.cache_bytes),
            // A member that stores a fragment of a batch also keeps the space to seal it.
            self.get_share_bytes(SEAL_PERCENT).max(MIN_SEAL_BYTES) + self.tail_bytes,
        ]
        .map(|reserve_bytes| {
            let granted_bytes = reserve_bytes.min(shared_bytes);
            shared_bytes -= granted_bytes;
            granted_bytes
        });
        match table {
            // These tables are small and bounded, and a device that cannot write them cannot vote or release a write.
            Table::Register | Table::TailIndex | Table::ClientState | Table::LiveRecords => u64::MAX,
            Table::Tail => recovery_bytes + tail_bytes + shared_bytes / 2,
            Table::Fragments | Table::FragmentStamps => seal_bytes + shared_bytes,
            Table::Outbox | Table::IdempotencyKeys | Table::Receipts => outbox_bytes + shared_bytes,
            Table::Content => {
                outbox_bytes.min(self.get_content_share_bytes().saturating_sub(self.content_bytes)) + shared_bytes
            }
            Table::Subscribed => cache_bytes + shared_bytes,
            Table::Cache => cache_bytes,
            Table::Provisional => shared_bytes,
            Table::Custody => (shared_bytes.saturating_sub(self.custody_bytes) / 2)
                .min(self.get_share_bytes(MAX_CUSTODY_PERCENT).saturating_sub(self.custody_bytes)),
        }
    }

    /// Returns whether copies take more unreserved space than they leave. Deleting some then keeps that from running out.
    pub fn has_excess_custody(&self) -> bool {
        self.custody_bytes > self.get_available_bytes(Table::Subscribed) - self.get_available_bytes(Table::Cache)
    }

    /// Returns what counts against the outbox's share. However much content waits, half of [`OUTBOX_PERCENT`] is left to records.
    pub fn sum_charged_outbox_bytes(&self) -> u64 {
        self.outbox_bytes + self.content_bytes.min(self.get_content_share_bytes())
    }

    /// Returns the space that the outbox has taken beyond its share, and returns when it drains.
    pub fn get_excess_outbox_bytes(&self) -> u64 {
        self.outbox_bytes + self.content_bytes - self.sum_charged_outbox_bytes().min(self.get_outbox_share_bytes())
    }

    /// Returns what subscribed records may borrow from the reserve for seals until the outbox has drained. Half of its
    /// share stays, and the space to seal the tail.
    pub fn get_borrowable_bytes(&self) -> u64 {
        let kept_bytes = (self.get_share_bytes(SEAL_PERCENT) / 2).max(MIN_SEAL_BYTES) + self.tail_bytes;
        let drained = Self { free_bytes: self.free_bytes + self.get_excess_outbox_bytes(), ..*self };
        let spare_bytes = self.get_available_bytes(Table::Fragments).saturating_sub(kept_bytes);
        spare_bytes.min(drained.get_available_bytes(Table::Subscribed))
    }

    pub fn get_outbox_share_bytes(&self) -> u64 {
        self.get_share_bytes(OUTBOX_PERCENT) / 2 + self.get_content_share_bytes()
    }

    /// An upload proceeds only if one chunk fits, so the share holds one whenever [`OUTBOX_PERCENT`] of the cap does.
    fn get_content_share_bytes(&self) -> u64 {
        let share_bytes = self.get_share_bytes(OUTBOX_PERCENT);
        (share_bytes / 2).max(if share_bytes >= CHUNK_ROW_BYTES { CHUNK_ROW_BYTES } else { 0 })
    }

    fn get_share_bytes(&self, percent: u64) -> u64 {
        self.cap_bytes / 100 * percent
    }
}

/// The free space that a device reports to its server.
#[derive(Clone, Copy, Debug)]
pub struct FreeSpace {
    fragment_bytes: u64,
    tail_bytes: u64,
}

impl FreeSpace {
    pub fn measure(storage: &dyn Storage) -> Self {
        Self { fragment_bytes: storage.available_bytes(Table::Fragments), tail_bytes: get_tail_free_bytes(storage) }
    }

    pub(crate) fn differs_from(self, reported: Self) -> bool {
        [(self.fragment_bytes, reported.fragment_bytes), (self.tail_bytes, reported.tail_bytes)]
            .into_iter()
            .any(|(current, reported)| current.abs_diff(reported) > reported / REPORT_CHANGE_DIVISOR)
    }

    pub fn to_report(self, is_charging: bool) -> HolderResponse {
        HolderResponse::Capacity { free_bytes: self.fragment_bytes, tail_free_bytes: self.tail_bytes, is_charging }
    }
}

/// Returns the space for fragments of new batches.
pub(crate) fn get_tail_free_bytes(storage: &dyn Storage) -> u64 {
    storage.available_bytes(Table::Tail).saturating_sub(storage.recovery_reserve_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP_BYTES: u64 = 100_000_000;

    /// Grows each of `tables` in turn as far as new data may.
    fn fill_tables(tables: &[Table]) -> SpaceUsage {
        let mut usage = SpaceUsage { cap_bytes: CAP_BYTES, free_bytes: CAP_BYTES, ..SpaceUsage::default() };
        for &table in tables {
            let reserve_bytes = if table == Table::Tail { usage.recovery_reserve_bytes() } else { 0 };
            while usage.get_available_bytes(table) >= reserve_bytes + 1000 {
                usage.free_bytes -= 1000;
                match table {
                    Table::Tail => usage.tail_bytes += 1000,
                    Table::Outbox => usage.outbox_bytes += 1000,
                    Table::Content => usage.content_bytes += 1000,
                    Table::Subscribed => usage.cache_bytes += 1000,
                    _ => {}
                }
            }
        }
        usage
    }

    #[test]
    fn a_full_outbox_tail_and_cache_leave_the_space_to_seal_the_tail() {
        for tables in [[Table::Outbox, Table::Subscribed, Table::Tail], [Table::Tail, Table::Subscribed, Table::Outbox]]
        {
            let usage = fill_tables(&tables);
            assert!(usage.tail_bytes >= 5_000_000 && usage.outbox_bytes >= 14_000_000, "{usage:?}");
            assert!(usage.get_available_bytes(Table::Fragments) >= usage.tail_bytes, "{usage:?}");
        }
    }

    #[test]
    fn content_and_fragments_leave_half_of_the_outbox_to_records_and_the_tail_its_share() {
        for tables in [[Table::Content, Table::Fragments], [Table::Fragments, Table::Content]] {
            let usage = fill_tables(&tables);
            assert!(usage.content_bytes >= 7_000_000, "{usage:?}");
            assert_eq!(
                [Table::Outbox, Table::Tail].map(|table| usage.get_available_bytes(table)),
                [7_000_000, 8_000_000]
            );
        }
    }

    #[test]
    fn copies_give_all_their_space_to_a_table_that_grows() {
        for table in [Table::Outbox, Table::Fragments] {
            let mut usage = SpaceUsage { cap_bytes: CAP_BYTES, free_bytes: CAP_BYTES, ..SpaceUsage::default() };
            usage.custody_bytes = usage.get_available_bytes(Table::Custody);
            usage.free_bytes -= usage.custody_bytes;
            assert_eq!(usage.custody_bytes, 16_000_000);
            while usage.get_available_bytes(table) >= 1000 {
                usage.free_bytes -= 1000;
                usage.outbox_bytes += if table == Table::Outbox { 1000 } else { 0 };
                while usage.has_excess_custody() {
                    (usage.custody_bytes, usage.free_bytes) = (usage.custody_bytes - 1000, usage.free_bytes + 1000);
                }
            }
            assert_eq!((usage.custody_bytes, usage.free_bytes), (0, fill_tables(&[table]).free_bytes), "{table:?}");
        }
    }

    #[test]
    fn a_full_device_keeps_the_recovery_reserve() {
        let usage = fill_tables(&[Table::Fragments, Table::Outbox, Table::Subscribed, Table::Tail]);
        assert_eq!(usage.get_available_bytes(Table::Tail), 3_000_000);
    }
}
