//! Accounts for the space that the store uses, within its cap and the free space of the disk.

use pallas_device_core::space::SpaceUsage;
use pallas_device_core::storage::Table;

/// Left free on the disk, so that the store refuses new data before a commit or a deletion can fail.
pub const MIN_FREE_DISK_BYTES: u64 = 4 << 20;

/// Covers the small files of the data directory, and the pages that a transaction changes besides its values.
const SLACK_BYTES: u64 = 192 << 10;

#[derive(Clone, Debug, Default)]
pub struct Quota {
    pub cap_bytes: u64,
    table_bytes: [u64; Table::ALL.len()],
    /// The size of the database, including its free pages.
    pub database_bytes: u64,
    pub free_page_bytes: u64,
    /// The rows of the open transaction, which take space twice until the next checkpoint.
    pub transaction_bytes: u64,
    /// The free space of the file system when the open transaction began.
    pub free_disk_bytes: u64,
}

impl Quota {
    pub fn new(cap_bytes: u64) -> Self {
        Self { cap_bytes, ..Self::default() }
    }

    /// The space of the write-ahead log. A checkpoint keeps a quarter of it free for the next transaction.
    pub fn max_log_bytes(&self) -> u64 {
        (self.cap_bytes / 32).min(4 << 20)
    }

    /// The size of the file that is deleted to make room on a full disk.
    pub fn disk_reserve_bytes(&self) -> u64 {
        (self.cap_bytes / 32).min(512 << 10)
    }

    pub fn record_resize(&mut self, table: Table, old_bytes: u64, new_bytes: u64) {
        let table_bytes = &mut self.table_bytes[table as usize];
        *table_bytes = (*table_bytes + new_bytes).saturating_sub(old_bytes);
    }

    pub fn sum_table_bytes(&self, tables: &[Table]) -> u64 {
        tables.iter().map(|&table| self.table_bytes[table as usize]).sum()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.database_bytes.saturating_sub(self.free_page_bytes)
            + self.max_log_bytes()
            + self.disk_reserve_bytes()
            + SLACK_BYTES
    }

    /// Returns how much `table` may grow over several transactions.
    pub fn get_available_bytes(&self, table: Table) -> u64 {
        self.get_usage().get_available_bytes(table)
    }

    pub fn get_usage(&self) -> SpaceUsage {
        let disk_bytes = (self.free_disk_bytes + self.free_page_bytes).saturating_sub(MIN_FREE_DISK_BYTES);
        let free_bytes = self.cap_bytes.saturating_sub(self.get_used_bytes()).min(disk_bytes);
        SpaceUsage {
            cap_bytes: self.cap_bytes.min(self.get_used_bytes() + free_bytes),
            free_bytes,
            outbox_bytes: self.sum_table_bytes(&[Table::Outbox]),
            tail_bytes: self.sum_table_bytes(&[Table::Tail]),
            cache_bytes: self.sum_table_bytes(&[Table::Cache, Table::Subscribed]),
        }
    }

    /// Returns whether a row of `new_bytes` may replace one of `old_bytes` in the open transaction.
    pub fn has_room(&self, table: Table, old_bytes: u64, new_bytes: u64) -> bool {
        let available_bytes = self.get_available_bytes(table);
        // Page and frame headers add under 2% to a large value.
        let growth_bytes =
            (new_bytes.saturating_sub(self.free_page_bytes) + self.transaction_bytes + new_bytes) * 51 / 50;
        let fits_until_checkpoint = self.get_used_bytes() + self.free_page_bytes + growth_bytes
            <= self.cap_bytes + self.max_log_bytes() / 4
            && growth_bytes + MIN_FREE_DISK_BYTES <= self.free_disk_bytes;
        available_bytes == u64::MAX || (new_bytes.saturating_sub(old_bytes) <= available_bytes && fits_until_checkpoint)
    }
}
