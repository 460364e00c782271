//! A device's store: the real log on a faulty disk in memory, with a limited capacity.

use bytes::Bytes;
use pallas_codec::entry::WriteId;
use pallas_codec::hash::Hash;
use pallas_device_core::space::SpaceUsage;
use pallas_device_core::storage::{Storage, StorageError, Table, Transaction};
use pallas_device_store::{Damage, FileName, LogConfig, LogStorage, MemoryDisk, Side};
use pallas_wire::envelope::Envelope;
use pallas_wire::relay::CopyHeader;
use pallas_wire::stripe::FragmentId;
use rand::Rng;

/// Small, so that most runs recycle and compact segments.
const LOG_CONFIG: LogConfig = LogConfig { segment_bytes: 8192, max_file_bytes: 1 << 40 };
const MAX_GARBAGE_BYTES: u64 = 16_384;

/// A crash interrupts a commit and its maintenance within this many disk operations.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 8;

pub(crate) struct SimulatedStorage {
    log: LogStorage<MemoryDisk>,
    /// Indexed by [`Table`]. Headers and second copies do not count, because a simulated cap is tiny.
    value_bytes: [u64; Table::ALL.len()],
    /// The space for all tables that have a share, besides the recovery reserve.
    pub cap_bytes: u64,
    /// A further limit on stripe fragments.
    pub fragment_capacity_bytes: u64,
    /// While set, only the preallocated tables can grow.
    pub is_disk_full: bool,
}

/// Copies the store's files, without the open transaction.
impl Clone for SimulatedStorage {
    fn clone(&self) -> Self {
        Self::open(self.log.disk().copy_disk(), self.cap_bytes, self.fragment_capacity_bytes)
    }
}

impl SimulatedStorage {
    pub fn new(cap_bytes: u64, fragment_capacity_bytes: u64) -> Self {
        Self::open(MemoryDisk::default(), cap_bytes, fragment_capacity_bytes)
    }

    fn open(disk: MemoryDisk, cap_bytes: u64, fragment_capacity_bytes: u64) -> Self {
        let log = LogStorage::open(disk, LOG_CONFIG).expect("a log on a working disk opens, whatever its damage");
        let value_bytes = Table::ALL.map(|table| {
            let keys = log.list_keys(table, &[], usize::MAX).into_iter().flatten();
            keys.filter_map(|key| log.get_value_length(table, &key)).sum::<usize>() as u64
        });
        Self { log, value_bytes, cap_bytes, fragment_capacity_bytes, is_disk_full: false }
    }

    /// The bounded tables do not count: they are negligible beside a real cap, and a simulated one is far smaller.
    pub fn get_usage(&self) -> SpaceUsage {
        let sum_bytes = |tables: &[Table]| tables.iter().map(|&table| self.value_bytes[table as usize]).sum::<u64>();
        let usage = SpaceUsage {
            cap_bytes: self.cap_bytes,
            free_bytes: 0,
            outbox_bytes: sum_bytes(&[Table::Outbox]),
            content_bytes: sum_bytes(&[Table::Content]),
            tail_bytes: sum_bytes(&[Table::Tail]),
            cache_bytes: sum_bytes(&[Table::Cache, Table::Subscribed]),
            custody_bytes: sum_bytes(&[Table::Custody]),
        };
        let used_bytes = usage.outbox_bytes
            + usage.content_bytes
            + usage.tail_bytes
            + usage.cache_bytes
            + usage.custody_bytes
            + sum_bytes(&[Table::Fragments, Table::FragmentStamps]);
        SpaceUsage { free_bytes: (self.cap_bytes + usage.recovery_reserve_bytes()).saturating_sub(used_bytes), ..usage }
    }

    pub fn needs_fsync(&self) -> bool {
        self.log.needs_fsync()
    }

    pub fn sync_changes(&mut self) {
        self.commit().and_then(|()| self.log.sync_all_commits()).expect("the disk fails only during a crash");
    }

    pub fn discard_transaction(&mut self) {
        *self = Self::open(self.log.disk().clone(), self.cap_bytes, self.fragment_capacity_bytes);
    }

    /// While `is_unreadable`, every read of the disk fails.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.log.disk().schedule_read_errors(0, if is_unreadable { u64::MAX } else { 0 });
    }

    /// Opens the log while a random run of reads fails, which may last until [`Self::set_unreadable`] ends it.
    pub fn reopen_with_read_errors(&mut self, rng: &mut impl Rng) -> Result<(), StorageError> {
        let [success_count, failure_count] = [(); 2].map(|()| rng.random_range(0..256) >> rng.random_range(0..8));
        self.log.disk().schedule_read_errors(success_count, failure_count);
        LogStorage::open(self.log.disk().clone(), LOG_CONFIG).map(|log| self.log = log)
    }

    /// Cuts the power at a random point of the commit. Any part of what is not synced may reach the disk.
    pub fn cut_power(&mut self, rng: &mut impl Rng) {
        self.log.disk().schedule_failure(Some(rng.random_range(0..MAX_OPERATIONS_BEFORE_CRASH)));
        let _ = self.commit();
        self.log.disk().cut_power(rng);
        self.discard_transaction();
    }

    /// Flips one bit, overwrites one sector, or truncates or removes one file. Unless `may_lose_rows`, the damage is one
    /// that the log must repair completely.
    pub fn damage_file(&mut self, rng: &mut impl Rng, may_lose_rows: bool) -> Option<(FileName, Damage)> {
        let disk = self.log.disk().copy_disk();
        let (file, damage) = disk.damage_random_file(rng)?;
        let is_repairable = matches!(damage, Damage::FlipBit { .. })
            || matches!(file, FileName::Segment(id) if id.side() == Side::Mirror);
        (may_lose_rows || is_repairable).then_some(())?;
        // The sector may hide the only intact copy of such a row, so the store rightly waits until it is readable again.
        if matches!(damage, Damage::BadSector { .. }) && self.has_corrupt_irreplaceable_row() {
            LogStorage::open(disk.clone(), LOG_CONFIG).ok()?;
        }
        *self = Self::open(disk, self.cap_bytes, self.fragment_capacity_bytes);
        Some((file, damage))
    }

    fn has_corrupt_irreplaceable_row(&self) -> bool {
        let mut tables = Table::ALL.into_iter().filter(|table| table.is_irreplaceable());
        tables.any(|table| self.list_rows(table).iter().any(|key| self.get(table, key).is_err()))
    }

    /// Returns what a copy of the store's files would contain.
    pub fn copy_synced_state(&self) -> Self {
        self.clone()
    }

    pub fn list_rows(&self, table: Table) -> Vec<Vec<u8>> {
        self.log.list_keys(table, &[], usize::MAX).expect("the keys are in memory")
    }

    /// Makes a row fail its checksum until it is written again.
    pub fn corrupt_row(&mut self, table: Table, key: &[u8]) {
        self.sync_changes();
        self.log.corrupt_row(table, key);
    }

    /// Lists the readable writes of the outbox. Each row starts with a version byte and the envelope.
    pub fn list_outbox(&self) -> Vec<WriteId> {
        let values = self.list_rows(Table::Outbox).into_iter().filter_map(|key| self.get(Table::Outbox, &key).ok()?);
        let has_chunk = |id: &str| matches!(self.get(Table::Content, format!("chunk/{id}").as_bytes()), Ok(Some(_)));
        let writes = values.filter_map(|value| Some(postcard::from_bytes::<Envelope>(value.get(1..)?).ok()?.write));
        writes.filter(|write| write.find_missing_content().is_none_or(has_chunk)).map(|write| write.id).collect()
    }

    /// Lists the writes in the readable copies of other devices.
    pub fn list_copied_writes(&self) -> Vec<WriteId> {
        // The key of a series has 4 bytes.
        let keys = self.list_rows(Table::Custody).into_iter().filter(|key| key.len() > 4);
        let values = keys.filter_map(|key| self.get(Table::Custody, &key).ok()?);
        let headers = values.filter_map(|value| postcard::from_bytes::<CopyHeader>(value.get(1..)?).ok());
        headers
            .flat_map(|header| header.get_sequences().map(move |sequence| WriteId { sequence, ..header.first }))
            .collect()
    }

    pub fn has_fragment(&self, id: FragmentId) -> bool {
        self.read_chunk(id, 0).is_some()
    }

    /// Returns the leading intact chunks, or `None` if there is none.
    pub fn read_fragment(&self, id: FragmentId) -> Option<Bytes> {
        let chunks = Vec::from_iter((0..).map_while(|chunk_index| self.read_chunk(id, chunk_index)));
        (!chunks.is_empty()).then(|| chunks.concat().into())
    }

    /// Returns `None` unless the fragment's stamp and the chunk are intact.
    fn read_chunk(&self, id: FragmentId, chunk_index: u32) -> Option<Bytes> {
        let chunk_key = [&id.stripe.0[..], &[id.data_count, id.index], &chunk_index.to_be_bytes()].concat();
        self.get(Table::FragmentStamps, &chunk_key[..chunk_key.len() - 4]).ok()??;
        self.get(Table::Fragments, &chunk_key).ok()?
    }

    /// Lists each stripe fragment with its size.
    pub fn list_fragments(&self) -> Vec<(FragmentId, u64)> {
        let describe_row = |key: Vec<u8>| {
            let (hash, rest) = key.split_first_chunk()?;
            let &[data_count, index] = rest.first_chunk()?;
            Some((FragmentId { stripe: Hash(*hash), data_count, index }, self.get_value_length(Table::Fragments, &key)))
        };
        self.list_rows(Table::Fragments).into_iter().filter_map(describe_row).collect()
    }

    fn get_value_length(&self, table: Table, key: &[u8]) -> u64 {
        self.log.get_value_length(table, key).unwrap_or(0) as u64
    }
}

impl Transaction for SimulatedStorage {
    fn commit(&mut self) -> Result<(), StorageError> {
        let needs_fsync = self.log.needs_fsync();
        self.log.commit()?;
        if needs_fsync { self.log.run_maintenance(MAX_GARBAGE_BYTES, false) } else { Ok(()) }
    }
}

impl Storage for SimulatedStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.log.get(table, key)
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        self.log.list_keys(table, start_key, limit)
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let excess_bytes = (value.len() as u64).saturating_sub(self.available_bytes(table));
        if excess_bytes > 0 && excess_bytes > self.get_value_length(table, key) {
            return Err(StorageError::Full);
        }
        self.value_bytes[table as usize] -= self.get_value_length(table, key);
        self.value_bytes[table as usize] += value.len() as u64;
        self.log.put(table, key, value)
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        self.value_bytes[table as usize] -= self.get_value_length(table, key);
        self.log.delete(table, key)
    }

    fn available_bytes(&self, table: Table) -> u64 {
        match self.get_usage().get_available_bytes(table) {
            u64::MAX => u64::MAX,
            _ if self.is_disk_full => 0,
            bytes if table == Table::Fragments => {
                bytes.min(self.fragment_capacity_bytes.saturating_sub(self.value_bytes[table as usize]))
            }
            bytes => bytes,
        }
    }

    fn mark_superseding_change(&mut self) {
        self.log.mark_superseding_change();
    }

    fn sync_superseding_changes(&mut self) {
        self.log.sync_superseding_changes();
    }

    fn measure_table(&self, table: Table) -> u64 {
        self.value_bytes[table as usize]
    }

    fn has_lost_rows(&self) -> bool {
        self.log.has_lost_rows()
    }

    fn has_excess_custody(&self) -> bool {
        self.get_usage().has_excess_custody()
    }

    fn recovery_reserve_bytes(&self) -> u64 {
        self.get_usage().recovery_reserve_bytes()
    }
}
