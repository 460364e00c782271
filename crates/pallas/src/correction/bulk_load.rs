//! Commits writes all at once. No device's write is saved meanwhile, so what a load reads stays current.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pallas_codec::entry::{ProducerId, WriteId};
use pallas_model::record::validate_change;
use pallas_server::admin::{AdminClient, SegmentLayout};
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::history::format_key;
use crate::import::resumption::begin_bulk_load;

const MESSAGE_BYTES: usize = 4 << 20;
/// Bounds the time for which the devices' writes wait.
pub const FULL_BYTES: usize = 8_000_000;

/// Dropping it discards its writes.
pub struct BulkLoad {
    pub server: AdminClient,
    last_id: WriteId,
    unsent_writes: Vec<AdmittedWrite>,
    sent_bytes: usize,
    total_bytes: usize,
}

impl BulkLoad {
    pub fn open(data_directory: &Path) -> Result<Self> {
        let mut server = AdminClient::connect(data_directory)?;
        begin_bulk_load(&mut server)?;
        let last_id = WriteId { producer: ProducerId::create_for_import(rand::random()), sequence: 0 };
        Ok(Self { server, last_id, unsent_writes: Vec::new(), sent_bytes: 0, total_bytes: 0 })
    }

    /// Returns whether the caller should commit this load, and open another.
    pub fn is_full(&self) -> bool {
        self.total_bytes >= FULL_BYTES
    }

    /// With `is_conflict`, the write takes effect and is listed as `overwrote`.
    pub fn add_write(&mut self, device: Arc<str>, time_ms: i64, change: Change, is_conflict: bool) -> Result<()> {
        let validation = validate_change(&change.key, change.operation, &change.value);
        validation.with_context(|| format!("cannot write {}", format_key(&change.key)))?;
        self.last_id.sequence += 1;
        let write = Write { id: self.last_id, previous_producer_write: None, time_ms, changes: vec![change] };
        self.total_bytes += write.size_bytes();
        let mut admitted = AdmittedWrite::new(write, device);
        admitted.authorization.overwriting_indexes.extend(is_conflict.then_some(0));
        self.unsent_writes.push(admitted);
        if self.total_bytes - self.sent_bytes >= MESSAGE_BYTES { self.send_writes() } else { Ok(()) }
    }

    /// Returns once the writes are saved.
    pub fn commit(mut self) -> Result<()> {
        if self.last_id.sequence > 0 {
            self.send_writes()?;
            self.server.commit_staged_writes(SegmentLayout::Single)?;
        }
        Ok(())
    }

    fn send_writes(&mut self) -> Result<()> {
        self.sent_bytes = self.total_bytes;
        let refused_count = self.server.stage_informed_writes(std::mem::take(&mut self.unsent_writes))?.len();
        ensure!(refused_count == 0, "the server has refused {refused_count} writes of erased attachments");
        Ok(())
    }
}
