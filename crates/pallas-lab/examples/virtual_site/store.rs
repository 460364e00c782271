//! A record store in memory, whose reads and writes replay only the entries of their own keys.

use std::collections::{BTreeSet, HashMap};

use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId};
use pallas_server_core::{StoreEffect, StoreEvent, run_store_effect};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::query::Query;

/// The history of a hot key grows without bound, and only the size of its answers matters here.
const MAX_REPLAYED_ENTRIES: usize = 8;

/// The indexes in the log of the entries of each key and write, and of each producer's last.
#[derive(Default)]
pub struct LogIndex {
    keys: HashMap<RecordKey, Vec<usize>>,
    writes: HashMap<WriteId, usize>,
    producers: HashMap<ProducerId, usize>,
    entry_count: usize,
    /// The size of the chunks of attachments that have been applied.
    pub content_bytes: u64,
}

impl LogIndex {
    pub fn run_effect(&mut self, log: &mut Vec<LogEntry>, effect: StoreEffect) -> StoreEvent {
        for (index, entry) in log.iter().enumerate().skip(self.entry_count) {
            self.keys.entry(entry.key.clone()).or_default().push(index);
            self.writes.insert(entry.write_id, index);
            self.producers.insert(entry.write_id.producer, index);
        }
        self.entry_count = log.len();
        let find_entries = |key| self.keys.get(key).into_iter().flatten().rev().take(MAX_REPLAYED_ENTRIES);
        let select_entries = |indexes: BTreeSet<&usize>| {
            let earlier = indexes.into_iter().filter(|&&index| index + 1 < log.len());
            Vec::from_iter(earlier.map(|&index| &log[index]).chain(log.last()).cloned())
        };
        let mut entries = match &effect {
            StoreEffect::RestoreTail { .. } => {
                *self = Self::default();
                return run_store_effect(log, effect).expect("the tail follows the sealed entries");
            }
            StoreEffect::BuildFrames(_) | StoreEffect::Snapshot(_) => {
                return run_store_effect(log, effect).expect("a log in memory answers every read");
            }
            StoreEffect::Apply { writes, .. } => {
                let changes = writes.iter().flat_map(|admitted| &admitted.write.changes);
                let mut entries = select_entries(changes.flat_map(|change| find_entries(&change.key)).collect());
                let known_count = entries.len();
                let receipts = pallas_model::record::append_writes(&mut entries, writes);
                for mut entry in entries.drain(known_count..) {
                    // A real seal takes over the stripe of a chunk, and does not place its bytes again.
                    if entry.key.collection == CHUNK_COLLECTION {
                        self.content_bytes += std::mem::take(&mut entry.value).len() as u64;
                    }
                    log.push(entry);
                }
                return StoreEvent::Applied(receipts);
            }
            StoreEffect::FindReceipts(lookup) => {
                select_entries(lookup.write_ids.iter().filter_map(|id| self.writes.get(id)).collect())
            }
            StoreEffect::Answer { request, .. } => {
                let key = if let Query::Get { key } = &request.query { Some(key) } else { None };
                let last_writes = request.producers.iter().filter_map(|producer| self.producers.get(producer));
                select_entries(key.into_iter().flat_map(find_entries).chain(last_writes).collect())
            }
            _ => Vec::new(),
        };
        run_store_effect(&mut entries, effect).expect("only the application of writes can fail")
    }
}
