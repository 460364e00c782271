//! The log that a forced recovery has continued, to which the sources and the outboxes of a branch return.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::WriteFilter;
use pallas_server_core::archive::{QueryFailure, Replay, SalvagedWrite, create_annotation_write};
use pallas_wire::collection::{ERASURE_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::{BranchPosition, ErasureMarker, InformedWrites, compute_key_digest};
use pallas_wire::ids::BatchPosition;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::{AdmittedWrite, Change, UNMATCHED_VERSION, Write};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::branch::{Branch, COLLECTION, DEVICE_NAMES, LoggedWrite, RECORD_IDS, State};
use super::comparison::describe_log;
use super::log::{Log, create_key};

/// This log's own writes put this value.
const OWN_VALUE: &str = r#"{"own":1}"#;
pub const OWN_DEVICE: &str = "new";

pub struct RecoveredSite<'a> {
    rng: ChaCha8Rng,
    branch: &'a Branch,
    pub log: Log,
    sources: Vec<Vec<SalvagedWrite>>,
    outboxes: Vec<VecDeque<LoggedWrite>>,
    /// The records that this log may write too.
    contested_ids: BTreeSet<&'static str>,
    has_own_writes: bool,
    /// The values of this log that a salvaged marker has replaced. They must end as erased.
    replaced_versions: Vec<(RecordKey, WritePosition)>,
}

fn read_batches(writes: &[LoggedWrite]) -> Vec<SalvagedWrite> {
    writes.iter().map(|(admitted, position)| SalvagedWrite::from_batch(admitted.clone(), *position)).collect()
}

impl<'a> RecoveredSite<'a> {
    pub fn new(seed: u64, branch: &'a Branch, has_own_writes: bool, has_restored_tail: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let contested_count = rng.random_range(0..3);
        let contested_ids = RECORD_IDS.choose_multiple(&mut rng, contested_count).copied().collect();
        let unsealed_writes = &branch.states[branch.states.len() - 1].unsealed_writes;
        let surviving_names = DEVICE_NAMES.into_iter().filter(|_| rng.random_bool(0.5));
        let list_writes =
            |name| unsealed_writes.iter().filter(|(admitted, _)| &*admitted.device == name).cloned().collect();
        let outboxes = surviving_names.map(list_writes).collect();
        let mut site = Self {
            rng,
            branch,
            log: Log::new(!seed),
            sources: Vec::new(),
            outboxes,
            contested_ids,
            has_own_writes,
            replaced_versions: Vec::new(),
        };
        site.restore_shared_writes(has_restored_tail);
        branch.states.iter().for_each(|state| site.add_sources(state));
        site.sources.shuffle(&mut site.rng);
        site
    }

    /// Gives up random stripes of the shared history, in a quarter of the seeds. With `has_restored_tail` it does so in
    /// all, and the last shared writes are unsealed.
    fn restore_shared_writes(&mut self, has_restored_tail: bool) {
        let has_losses = self.rng.random_bool(0.25) || has_restored_tail;
        let writes = &self.branch.shared_writes;
        let sealed_count = if has_restored_tail { self.rng.random_range(0..=writes.len()) } else { writes.len() };
        self.log.max_block_bytes = 500;
        for admitted in &writes[..sealed_count] {
            self.log.append_write(admitted);
            if has_losses && self.rng.random_bool(0.15) {
                self.log.seal_tail();
            }
        }
        if has_losses {
            self.log.seal_tail();
            self.log.give_up_stripes();
            self.sources.push(self.branch.sealed_shared_writes[..sealed_count].into());
        }
        self.log.max_block_bytes = u64::MAX;
        writes[sealed_count..].iter().for_each(|admitted| self.log.append_write(admitted));
        let mut replay = self.create_replay();
        replay.push_restored_writes(writes[sealed_count..].into());
        while replay.has_work() {
            let planned = self.plan_writes(&mut replay, true);
            self.admit_salvaged_writes(planned);
        }
    }

    fn create_replay(&self) -> Replay {
        Replay::new(Fork { branch: 0, position: self.branch.fork_position }, FormatLevel::CURRENT)
    }

    /// Adds the stripes and the batches of `state`, and sometimes a part of them that follows a gap.
    fn add_sources(&mut self, State { sealed_writes, unsealed_writes }: &State) {
        self.sources.extend([sealed_writes.clone(), read_batches(unsealed_writes)]);
        if self.rng.random_bool(0.3) {
            self.sources.push(sealed_writes[self.rng.random_range(0..=sealed_writes.len())..].into());
        }
        if self.rng.random_bool(0.3) {
            let later_writes = unsealed_writes[self.rng.random_range(0..=unsealed_writes.len())..].iter().cloned();
            let read_write = |(admitted, position): LoggedWrite| {
                SalvagedWrite::from_batch_after_gap(admitted, BatchPosition(position.0), 0, None)
            };
            self.sources.push(later_writes.map(read_write).collect());
        }
    }

    pub fn salvage_all_sources(&mut self) {
        while let Some(writes) = self.sources.pop() {
            (0..self.rng.random_range(0..4)).for_each(|_| self.log_other_writes());
            if !self.salvage_source(&writes, true) {
                self.sources.insert(self.rng.random_range(0..=self.sources.len()), writes);
            }
        }
        self.log_survey();
        for (key, version) in &self.replaced_versions {
            assert!(
                self.log.store.get_erasures().is_erased(key, *version),
                "{version:?} of {key:?} is replaced but not erased\n{}",
                describe_log(&self.log)
            );
        }
    }

    fn log_survey(&mut self) {
        self.log.plan_survey().iter().for_each(|admitted| self.log.append_write(admitted));
    }

    pub fn salvage_batches_again(&mut self) {
        let state = &self.branch.states[self.branch.states.len() - 1];
        self.salvage_source(&read_batches(&state.unsealed_writes), false);
    }

    /// Returns false if a restart has interrupted the salvage.
    fn salvage_source(&mut self, writes: &[SalvagedWrite], has_faults: bool) -> bool {
        let mut replay = self.create_replay();
        let mut pages = writes.chunks(self.rng.random_range(1..=2 * writes.len() + 1)).map(Some).chain([None]);
        let restart_count =
            if has_faults && self.rng.random_bool(0.3) { self.rng.random_range(0..40) } else { u32::MAX };
        for plan_count in 0.. {
            assert!(plan_count < 10_000, "the replay does not end");
            if !replay.has_work() {
                match pages.next() {
                    Some(Some(page)) => replay.push_writes(page.into()),
                    Some(None) => replay.finish_source(),
                    None => break,
                }
            }
            let mut planned = self.plan_writes(&mut replay, has_faults);
            if plan_count == restart_count {
                planned.truncate(self.rng.random_range(0..=planned.len()));
                self.admit_salvaged_writes(planned);
                self.log.seal_tail();
                return false;
            }
            self.admit_salvaged_writes(planned);
            if has_faults && self.rng.random_bool(0.05) {
                self.log_other_writes();
            }
        }
        true
    }

    fn plan_writes(&mut self, replay: &mut Replay, has_faults: bool) -> Vec<AdmittedWrite> {
        let rng = RefCell::new(&mut self.rng);
        let run_query = |query| match has_faults && rng.borrow_mut().random_bool(0.002) {
            true => Err(QueryFailure("injected".into())),
            false => Ok(self.log.run_query(query)),
        };
        replay.plan_writes(&run_query).unwrap_or_default()
    }

    /// Checks that only an erasure replaces a value that this log has written (rule F5).
    fn admit_salvaged_writes(&mut self, planned: Vec<AdmittedWrite>) {
        for mut admitted in planned {
            let find_own_version = |log: &Log, key: &RecordKey| {
                Some(log.find_record(key).filter(|record| record.value == OWN_VALUE)?.version)
            };
            let keys = self.contested_ids.iter().map(|id| create_key(COLLECTION, id));
            let own_versions = Vec::from_iter(keys.filter_map(|key| Some((find_own_version(&self.log, &key)?, key))));
            WriteFilter::new(self.log.store.get_erasures()).filter_write(&mut admitted, |_, _| true);
            if !self.log.has_write(&admitted) {
                self.log.append_write(&admitted);
            }
            let erasures = self.log.store.get_erasures();
            for (version, key) in own_versions.into_iter().filter(|(_, key)| find_own_version(&self.log, key).is_none())
            {
                let mut markers = self
                    .log
                    .list_entries(Some(ERASURE_COLLECTION))
                    .into_iter()
                    .filter(|entry| entry.position > version);
                let has_marker = erasures.is_erased(&key, version)
                    || markers.any(|entry| {
                        let marker = ErasureMarker::parse(&entry.key, entry.operation, &entry.value);
                        marker.is_some_and(|marker| marker.retained_digests.contains(&compute_key_digest(&key)))
                    });
                assert!(
                    has_marker,
                    "{admitted:?} has replaced the newer value of {key:?}\n{}",
                    describe_log(&self.log)
                );
                self.replaced_versions.push((key, version));
            }
        }
    }

    fn log_other_writes(&mut self) {
        match self.rng.random_range(0..4) {
            0 => self.log_survey(),
            1 => self.put_contested_record(),
            _ if self.outboxes.is_empty() => {}
            _ => {
                let index = self.rng.random_range(0..self.outboxes.len());
                let write_count = self.rng.random_range(0..=self.outboxes[index].len());
                let writes = Vec::from_iter(self.outboxes[index].drain(..write_count));
                writes.into_iter().for_each(|write| self.offer_write(write));
            }
        }
    }

    fn put_contested_record(&mut self) {
        let Some(&&id) = Vec::from_iter(&self.contested_ids).choose(&mut self.rng) else { return };
        let changes = vec![Change::new(create_key(COLLECTION, id), Operation::Put, OWN_VALUE)];
        let id = WriteId { producer: ProducerId(self.rng.random()), sequence: 1 };
        let write = Write { id, previous_producer_write: None, time_ms: 0, changes };
        if self.has_own_writes {
            self.log.append_write(&AdmittedWrite::new(write, OWN_DEVICE.into()));
        }
    }

    /// Logs which marker the author of `write_id`, at `position` of the branch, knew of (rule E7). Returns false if none.
    fn report_known_marker(&mut self, write_id: WriteId, position: WritePosition) -> bool {
        let mut markers = self.branch.log.list_entries(Some(ERASURE_COLLECTION));
        markers.retain(|entry| entry.operation == Operation::Put && entry.position < position);
        let newest = markers.pop().filter(|entry| entry.position > self.branch.fork_position);
        let marker = newest.map(|entry| BranchPosition { branch: 0, position: entry.position });
        let range = marker.map(|marker| InformedWrites { first: write_id, last_sequence: write_id.sequence, marker });
        create_annotation_write(range.as_slice()).iter().for_each(|list| self.log.append_write(list));
        range.is_some()
    }

    /// Logs a write of an outbox as its device converts it (rule F7), and as the server filters it (rule E4).
    fn offer_write(&mut self, (mut admitted, position): LoggedWrite) {
        let is_informed = self.report_known_marker(admitted.write.id, position);
        let shared = self.branch.fork_position;
        for change in &mut admitted.write.changes {
            if change.if_version > Some(shared) {
                change.if_version = Some(if change.follows_own_writes() { shared } else { UNMATCHED_VERSION });
            }
            change.read_version = change.read_version.min(Some(shared));
            if change.key.collection == RESOLVED_CONFLICT_COLLECTION
                && WritePosition(change.key.id.parse().unwrap()) > shared
            {
                change.operation = Operation::Patch;
            }
        }
        let (known, time_ms) = (BranchPosition { branch: 0, position }, admitted.write.time_ms);
        let mut filter = WriteFilter::new(self.log.store.get_erasures());
        filter.filter_write(&mut admitted, |_, erasure| erasure.is_known(known, shared, time_ms));
        if !self.log.has_write(&admitted) {
            self.log.append_write(&admitted);
            let lists = Replay::create_precondition_lists(is_informed.then_some(&admitted.write).into_iter());
            lists.iter().for_each(|list| self.log.append_write(list));
        }
    }
}
