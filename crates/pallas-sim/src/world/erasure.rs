//! Records that the apps edit while the operator erases them.

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::World;
use super::workload::generate_shared_change;
use crate::checks::erasure::ERASABLE_COLLECTION;
use crate::settings::choose_value;

const ERASABLE_RECORD_COUNT: u32 = 3;
/// Each erasure stays in the log, and some sites have space for only a few kB.
const MAX_ERASURE_COUNT: usize = 12;

impl World {
    /// Erases a record, or has the device at `index` write one, alone or in a batch with a record that is never erased.
    pub(super) fn issue_erasable_request(&mut self, index: usize) {
        let rng = &mut self.environment.rng;
        let key = RecordKey {
            collection: ERASABLE_COLLECTION.into(),
            id: rng.random_range(0..ERASABLE_RECORD_COUNT).to_string(),
        };
        if rng.random_bool(0.12) && self.history.erasures.marker_writes.len() < MAX_ERASURE_COUNT {
            return self.erase_record(key);
        }
        let operation = choose_value(rng, &[Operation::Put, Operation::Put, Operation::Patch, Operation::Increment]);
        let mut changes = vec![Change::new(key, operation, format!(r#"{{"weight":{}}}"#, rng.random::<u16>()))];
        changes.extend(rng.random_bool(0.2).then(|| generate_shared_change(rng, 0)));
        if let Some(write_id) = self.submit_write(index, changes) {
            self.history.erasures.issued_at.insert(write_id, (index, self.environment.now));
        }
    }

    fn erase_record(&mut self, key: RecordKey) {
        let rng = &mut self.environment.rng;
        let machines = self.servers.iter_mut().filter_map(|node| Some(&mut node.process.as_mut()?.machine));
        let restored = machines.filter_map(|machine| Some((machine.get_restored_epoch()?, machine)));
        let Some((epoch, machine)) = restored.choose(rng) else { return };
        let id = WriteId { producer: ProducerId(rng.random()), sequence: 1 };
        self.environment.print_trace(format_args!("the operator erases {} with {id:?}", key.id));
        let changes =
            ErasureMarker::create_changes(id.producer.to_string(), ErasureReason::Record, std::slice::from_ref(&key));
        self.history.submit_write(id, None, None, changes.clone());
        self.history.erasures.marker_writes.insert(id, key);
        self.history.erasures.ordered_at.insert(id, self.environment.now);
        self.history.erasures.ordering_branches.insert(id, epoch.branch());
        let write = Write { id, previous_producer_write: None, time_ms: 1_800_000_000_000, changes };
        machine.log_erasure(epoch, vec![AdmittedWrite::new(write, "operator".into())]);
    }
}
