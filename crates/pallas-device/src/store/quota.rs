//! Accounts for the space that the store uses, within its cap and the free space of the disk.

use pallas_device_core::space::SpaceUsage;
use pallas_device_core::storage::Table;
use pallas_device_store::{LogConfig, SECTOR_BYTES};

/// Left free on the disk, so that the store refuses new data before a commit or a deletion can fail.
pub const MIN_FREE_DISK_BYTES: u64 = 4 << 20;

/// Covers the small files of the data directory, and the rows that a transaction writes without asking for space.
const SLACK_BYTES: u64 = 64 << 10;

/// Two active segments, three spares, the output of a compaction, and the reserve for overwrites.
const OVERHEAD_SEGMENT_COUNT: u64 = 7;

/// On a nearly full disk, the outbox may grow to this size before any other reserve is served.
const MIN_OUTBOX_BYTES: u64 = 1 << 20;

/// The share of the cap, in percent, that receipts and idempotency keys keep in a store without unreserved space.
const HISTORY_PERCENT: u64 = 8;

/// Evictable records and viewed attachments may take unreserved space up to this share, also if subscriptions exceed the share of the cache.
const MIN_CACHE_PERCENT: u64 = 4;

/// On a full disk, a subscribed record may grow by this much at a time.
const MAX_EDIT_GROWTH_BYTES: u64 = 512;

#[derive(Debug, Default)]
pub struct Quota {
    pub cap_bytes: u64,
    /// Includes the open transaction and second copies.
    pub table_bytes: [u64; Table::ALL.len()],
    /// The sum of `table_bytes` at the last commit, plus the rows written since. Deletions free space only at a commit.
    pub written_bytes: u64,
    /// The free space of the file system, less the rows of the open transaction.
    pub free_disk_bytes: u64,
    /// What the open transaction has freed of the outbox's excess, less the growth of [`Table::Subscribed`] since.
    pub released_bytes: u64,
    /// See [`Storage::set_held_bytes`](pallas_device_core::storage::Storage::set_held_bytes).
    pub held_bytes: u64,
}

impl Quota {
    pub fn new(cap_bytes: u64) -> Self {
        Self { cap_bytes, ..Self::default() }
    }

    pub fn segment_bytes(&self) -> u64 {
        (self.cap_bytes / 512).clamp(16 << 10, 1 << 20).next_multiple_of(SECTOR_BYTES as u64)
    }

    /// The part of the cap that is left to outdated records, so that compaction stays cheap in a full store.
    fn garbage_reserve_bytes(&self) -> u64 {
        self.cap_bytes / 50
    }

    pub fn create_log_config(&self) -> LogConfig {
        let segment_bytes = self.segment_bytes();
        LogConfig { segment_bytes, max_file_bytes: self.cap_bytes - SLACK_BYTES - 2 * segment_bytes }
    }

    pub fn max_transaction_bytes(&self) -> u64 {
        (self.cap_bytes / 128).min(1 << 20)
    }

    pub fn is_disk_full(&self) -> bool {
        self.free_disk_bytes < MIN_FREE_DISK_BYTES
    }

    pub fn is_limited_by_disk(&self) -> bool {
        self.get_usage().cap_bytes < self.cap_bytes
    }

    /// Compaction waits longer while there is space, because more records become outdated in the meantime.
    pub fn get_max_garbage_bytes(&self) -> u64 {
        let free_bytes = self.cap_bytes.saturating_sub(self.get_used_bytes());
        let limit = (self.garbage_reserve_bytes() + free_bytes.min(self.sum_table_bytes(&Table::ALL))) / 2;
        limit.min(self.free_disk_bytes.saturating_sub(MIN_FREE_DISK_BYTES))
    }

    pub fn sum_table_bytes(&self, tables: &[Table]) -> u64 {
        tables.iter().map(|&table| self.table_bytes[table as usize]).sum()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.sum_table_bytes(&Table::ALL) + self.get_overhead_bytes()
    }

    pub fn get_overhead_bytes(&self) -> u64 {
        OVERHEAD_SEGMENT_COUNT * self.segment_bytes() + self.garbage_reserve_bytes() + SLACK_BYTES
    }

    /// Returns how much `table` may grow over several transactions.
    pub fn get_available_bytes(&self, table: Table) -> u64 {
        self.get_usage().get_available_bytes(table).max(self.get_guaranteed_bytes(table))
    }

    /// Returns the space that an app's writes get whatever the other tables hold, even if those exceed a lowered cap.
    fn get_guaranteed_bytes(&self, table: Table) -> u64 {
        if !matches!(table, Table::Outbox | Table::IdempotencyKeys | Table::Receipts) {
            return 0;
        }
        let (usage, disk_bytes) = (self.get_usage(), self.free_disk_bytes.saturating_sub(MIN_FREE_DISK_BYTES));
        let share_bytes = usage.get_outbox_share_bytes().min((disk_bytes / 2).max(MIN_OUTBOX_BYTES));
        share_bytes.saturating_sub(usage.sum_charged_outbox_bytes()).min(disk_bytes)
    }

    pub fn has_excess_history(&self) -> bool {
        let history_bytes = self.sum_table_bytes(&[Table::IdempotencyKeys, Table::Receipts]);
        // Of these two tables, only the first may use unreserved space.
        history_bytes > self.cap_bytes / 100 * HISTORY_PERCENT
            && self.get_available_bytes(Table::Subscribed) == self.get_available_bytes(Table::Cache)
    }

    pub fn get_usage(&self) -> SpaceUsage {
        let disk_bytes = self.free_disk_bytes.saturating_sub(MIN_FREE_DISK_BYTES);
        let free_bytes = self.cap_bytes.saturating_sub(self.get_used_bytes()).min(disk_bytes);
        SpaceUsage {
            cap_bytes: self.cap_bytes.min(self.get_used_bytes() + free_bytes),
            free_bytes,
            outbox_bytes: self.sum_table_bytes(&[Table::Outbox]),
            content_bytes: self.sum_table_bytes(&[Table::Content]),
            tail_bytes: self.sum_table_bytes(&[Table::Tail]),
            cache_bytes: self.sum_table_bytes(&[Table::Cache, Table::Subscribed]),
            custody_bytes: self.sum_table_bytes(&[Table::Custody]),
        }
    }

    /// Returns whether a row of `new_bytes` may replace one of `old_bytes` in the open transaction.
    pub fn has_space_for_row(&self, table: Table, old_bytes: u64, new_bytes: u64) -> bool {
        let mut available_bytes = self.get_available_bytes(table);
        // A page waits for a full outbox to drain, but the record of a read or of a released write cannot.
        if table == Table::Subscribed {
            available_bytes = available_bytes.max(self.released_bytes).max(self.get_usage().get_borrowable_bytes());
        }
        if table == Table::Cache {
            let share_bytes = (self.cap_bytes / 100 * MIN_CACHE_PERCENT + self.held_bytes)
                .saturating_sub(self.sum_table_bytes(&[table]));
            available_bytes = available_bytes.max(share_bytes.min(self.get_available_bytes(Table::Subscribed)));
        }
        // Compaction frees the replaced row, so an edit of a subscribed record is no new data.
        let is_edit_on_full_disk = table == Table::Subscribed
            && self.is_limited_by_disk()
            && old_bytes > 0
            && new_bytes <= old_bytes + MAX_EDIT_GROWTH_BYTES
            && new_bytes + MIN_FREE_DISK_BYTES / 2 <= self.free_disk_bytes;
        let fits_until_commit = self.written_bytes + new_bytes + self.get_overhead_bytes()
            <= self.cap_bytes + self.garbage_reserve_bytes() / 2
            && new_bytes + MIN_FREE_DISK_BYTES <= self.free_disk_bytes;
        available_bytes == u64::MAX
            || is_edit_on_full_disk
            || new_bytes <= self.get_guaranteed_bytes(table)
            || (new_bytes.saturating_sub(old_bytes) <= available_bytes && fits_until_commit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_subscription_leaves_space_for_other_records_and_takes_edits_on_a_full_disk() {
        let mut quota = Quota { free_disk_bytes: 1 << 30, ..Quota::new(16 << 20) };
        quota.table_bytes[Table::Subscribed as usize] = 2 << 20;
        let has_space = [100, 300_000, 700_000].map(|size| quota.has_space_for_row(Table::Cache, 0, size));
        assert_eq!(has_space, [true, true, false]);
        quota.table_bytes[Table::Cache as usize] = quota.cap_bytes / 100 * MIN_CACHE_PERCENT;
        assert!(!quota.has_space_for_row(Table::Cache, 0, 100));
        quota.held_bytes = u64::MAX / 2;
        assert_eq!([5 << 20, 10 << 20].map(|size| quota.has_space_for_row(Table::Cache, 0, size)), [true, false]);

        quota.free_disk_bytes = 3 << 20;
        assert_eq!([90, 0].map(|old_bytes| quota.has_space_for_row(Table::Subscribed, old_bytes, 100)), [true, false]);
    }

    #[test]
    fn the_outbox_has_space_under_a_lowered_cap_and_on_a_nearly_full_disk() {
        for (cap_mebibytes, free_mebibytes, expected) in [(30, 1000, true), (128, 8, true), (128, 3, false)] {
            let mut quota = Quota {
                free_disk_bytes: free_mebibytes << 20,
                written_bytes: 60 << 20,
                ..Quota::new(cap_mebibytes << 20)
            };
            quota.table_bytes[Table::Fragments as usize] = quota.written_bytes;
            assert_eq!(quota.has_space_for_row(Table::Outbox, 0, 1000), expected, "{quota:?}");
            assert!(!quota.has_space_for_row(Table::Outbox, 0, quota.cap_bytes / 6), "{quota:?}");
        }
    }
}
