//! Logs which devices have requested markers before their backlog was saved, for the next server (rule E4).
//!
//! A device does not repeat that request. The server logs the start and the end of such a backlog under a producer id
//! that holds a hash of the branch and the store id, and the position up to which the device had applied the markers. So
//! the last write ids, which every epoch rebuilds (rule W2), show an unfinished backlog by an odd sequence.

use std::collections::BTreeMap;

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::{CHUNK_COLLECTION, ORIGIN_COLLECTION};
use pallas_wire::ids::{BranchId, StoreId};
use pallas_wire::write::{AdmittedWrite, Change};

use super::producer_table::ProducerTable;
use super::server_records::{create_record_write, derive_producer};
use crate::archive::is_generated_by_salvage;

#[derive(Debug, Default)]
pub struct LoggedBacklogs {
    branch: BranchId,
    /// The last sequence of each generated producer, queued writes included.
    sequences: BTreeMap<ProducerId, u64>,
    /// The last write of each unfinished backlog, once it has been offered.
    last_writes: BTreeMap<StoreId, WriteId>,
    pending_writes: Vec<AdmittedWrite>,
}

impl LoggedBacklogs {
    pub fn new(branch: BranchId, last_writes: &[WriteId]) -> Self {
        let generated_ids = last_writes.iter().filter(|&&id| is_generated_by_salvage(id));
        Self { branch, sequences: generated_ids.map(|id| (id.producer, id.sequence)).collect(), ..Self::default() }
    }

    /// Returns `None` unless the device has an unfinished backlog.
    pub fn find_applied_position(&self, store_id: StoreId) -> Option<WritePosition> {
        let producer = self.iter_unfinished_producers(store_id).next()?;
        Some(WritePosition(u32::from_be_bytes(*producer.0.last_chunk()?).into()))
    }

    pub fn record_start(&mut self, store_id: StoreId, applied_position: WritePosition) {
        if self.find_applied_position(store_id).is_none_or(|logged| applied_position < logged)
            && let Ok(position) = u32::try_from(applied_position.0)
        {
            self.push_write(self.create_producer(store_id, position));
        }
    }

    /// Ends the device's unfinished backlog, if it has one, once `write_id` is in the log.
    pub fn record_last_write(&mut self, store_id: StoreId, write_id: WriteId) {
        self.last_writes.extend(self.find_applied_position(store_id).map(|_| (store_id, write_id)));
    }

    pub fn take_due_writes(&mut self, producers: &ProducerTable) -> Vec<AdmittedWrite> {
        for (store_id, _) in Vec::from_iter(self.last_writes.extract_if(.., |_, id| producers.contains(*id))) {
            for producer in Vec::from_iter(self.iter_unfinished_producers(store_id)) {
                self.push_write(producer);
            }
        }
        std::mem::take(&mut self.pending_writes)
    }

    /// Iterates in the order of the applied positions.
    fn iter_unfinished_producers(&self, store_id: StoreId) -> impl Iterator<Item = ProducerId> {
        let range = self.create_producer(store_id, 0)..=self.create_producer(store_id, u32::MAX);
        self.sequences.range(range).filter(|(_, sequence)| *sequence % 2 == 1).map(|(&producer, _)| producer)
    }

    fn create_producer(&self, store_id: StoreId, applied_position: u32) -> ProducerId {
        let mut producer = derive_producer(&format!("backlog/{}/{store_id}", self.branch));
        producer.0[8..].copy_from_slice(&applied_position.to_be_bytes());
        producer
    }

    fn push_write(&mut self, producer: ProducerId) {
        let sequence = self.sequences.entry(producer).or_default();
        *sequence += 1;
        let id = WriteId { producer, sequence: *sequence };
        // Servers before 0.4 omit only the chunks from their changes. A deletion leaves them no upload to erase.
        let key = RecordKey { collection: CHUNK_COLLECTION.into(), id: format!("{ORIGIN_COLLECTION}\0backlog/{id}") };
        self.pending_writes.push(create_record_write(id, Change::new(key, Operation::Delete, "")));
    }
}
