//! The log that a forced recovery has continued, to which the sources and the outboxes of a branch return.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use pallas_codec::entry::{Operation, ProducerId, WriteId, WritePosition};
use pallas_model::erasure::WriteFilter;
use pallas_server_core::annotation::{InformedList, create_annotation_write};
use pallas_server_core::salvage::{AdoptionOptions, AdoptionReport, QueryFailure, Replay, SalvagedWrite};
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::ids::BatchPosition;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::{AdmittedWrite, Change, Write};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::branch::{Branch, COLLECTION, DEVICE_NAMES, LoggedWrite, RECORD_IDS, State};
use super::log::{Log, create_key};

/// This log's own writes put this value.
pub const OWN_VALUE: &str = r#"{"own":1}"#;
pub const OWN_DEVICE: &str = "new";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Variant {
    /// Whether the sources return at once, so that the server chooses their order and the outboxes follow them.
    pub is_together: bool,
    /// Whether stripes are given up in every seed, and the last shared writes are unsealed.
    pub has_restored_tail: bool,
    pub has_own_writes: bool,
}

struct Source {
    writes: Vec<SalvagedWrite>,
    has_lost_stripes: bool,
}

pub struct RecoveredSite<'a> {
    rng: ChaCha8Rng,
    branch: &'a Branch,
    variant: Variant,
    format_level: FormatLevel,
    pub log: Log,
    pub has_lost_stripes: bool,
    /// The last returns first.
    sources: Vec<Source>,
    outboxes: Vec<VecDeque<LoggedWrite>>,
    /// The records that this log may write too.
    contested_ids: BTreeSet<&'static str>,
}

fn read_batches(writes: &[LoggedWrite]) -> Vec<SalvagedWrite> {
    writes.iter().map(|(admitted, position)| SalvagedWrite::from_batch(admitted.clone(), *position)).collect()
}

impl<'a> RecoveredSite<'a> {
    pub fn new(seed: u64, branch: &'a Branch, variant: Variant) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let contested_count = rng.random_range(0..3);
        let contested_ids = RECORD_IDS.choose_multiple(&mut rng, contested_count).copied().collect();
        let last_state = &branch.states[branch.states.len() - 1];
        let surviving_names = DEVICE_NAMES.into_iter().filter(|_| rng.random_bool(0.5));
        let list_writes = |name| {
            last_state.unsealed_writes.iter().filter(|(admitted, _)| &*admitted.device == name).cloned().collect()
        };
        let outboxes = surviving_names.map(list_writes).collect();
        let format_level = [FormatLevel::CURRENT, FormatLevel::V0_4][seed as usize % 2];
        let (log, sources) = (Log::new(!seed), Vec::new());
        let mut site =
            Self { rng, branch, variant, format_level, log, has_lost_stripes: false, sources, outboxes, contested_ids };
        site.restore_shared_writes();
        if variant.is_together {
            site.add_source(last_state.sealed_writes.clone());
            branch.states.iter().for_each(|state| site.add_source(read_batches(&state.unsealed_writes)));
            site.sources.reverse();
        } else {
            branch.states.iter().for_each(|state| site.add_state_sources(state));
            site.sources.shuffle(&mut site.rng);
        }
        site
    }

    /// Gives up random stripes of the shared history, in a quarter of the seeds or with `has_restored_tail`.
    fn restore_shared_writes(&mut self) {
        let (writes, has_restored_tail) = (&self.branch.shared_writes, self.variant.has_restored_tail);
        self.has_lost_stripes = self.rng.random_bool(0.25) || has_restored_tail;
        let sealed_count = if has_restored_tail { self.rng.random_range(0..=writes.len()) } else { writes.len() };
        self.log.max_block_bytes = 500;
        for admitted in &writes[..sealed_count] {
            self.log.append_write(admitted);
            if self.has_lost_stripes && self.rng.random_bool(0.15) {
                self.log.seal_tail();
            }
        }
        if self.has_lost_stripes {
            self.log.seal_tail();
            self.sources.push(Source { writes: self.log.read_sealed_writes(WritePosition(0)), has_lost_stripes: true });
            self.log.give_up_stripes();
        }
        self.log.max_block_bytes = u64::MAX;
        writes[sealed_count..].iter().for_each(|admitted| self.log.append_write(admitted));
        let mut replay = self.create_replay();
        replay.push_restored_writes(writes[sealed_count..].into());
        self.run_replay(&mut replay);
    }

    fn create_replay(&self) -> Replay {
        Replay::new(Fork { branch: 0, position: self.branch.fork_position }, self.format_level)
    }

    fn add_source(&mut self, writes: Vec<SalvagedWrite>) {
        self.sources.push(Source { writes, has_lost_stripes: false });
    }

    /// Adds the stripes and the batches of `state`, and sometimes a part of them that follows a gap.
    fn add_state_sources(&mut self, State { sealed_writes, unsealed_writes }: &State) {
        self.add_source(sealed_writes.clone());
        self.add_source(read_batches(unsealed_writes));
        if self.rng.random_bool(0.3) {
            let first_index = self.rng.random_range(0..=sealed_writes.len());
            self.add_source(sealed_writes[first_index..].into());
        }
        if self.rng.random_bool(0.3) {
            let later_writes = unsealed_writes[self.rng.random_range(0..=unsealed_writes.len())..].iter().cloned();
            let read_write = |(admitted, position): LoggedWrite| {
                SalvagedWrite::from_batch_after_gap(admitted, BatchPosition(position.0), 0, None)
            };
            self.add_source(later_writes.map(read_write).collect());
        }
    }

    pub fn salvage_all_sources(&mut self) {
        while let Some(source) = self.sources.pop() {
            (0..self.rng.random_range(0..4)).for_each(|_| self.log_other_writes());
            if !self.salvage_source(&source, true) {
                let first_index = if self.variant.is_together { self.sources.len() } else { 0 };
                self.sources.insert(self.rng.random_range(first_index..=self.sources.len()), source);
            }
        }
        self.log_survey();
    }

    fn log_survey(&mut self) {
        self.log.plan_survey().iter().for_each(|admitted| self.log.append_write(admitted));
    }

    pub fn salvage_batches_again(&mut self) {
        let writes = read_batches(&self.branch.states[self.branch.states.len() - 1].unsealed_writes);
        self.salvage_source(&Source { writes, has_lost_stripes: false }, false);
    }

    pub fn adopt_branch(&mut self, options: AdoptionOptions) -> AdoptionReport {
        let mut replay = self.create_replay();
        replay.start_adoption(options);
        self.run_replay(&mut replay);
        if !options.is_dry_run {
            self.log_survey();
        }
        replay.take_adoption_report().unwrap()
    }

    fn run_replay(&mut self, replay: &mut Replay) {
        while replay.has_work() {
            let planned = self.plan_writes(replay, true);
            self.admit_salvaged_writes(planned);
        }
    }

    /// Returns false if a restart has interrupted the salvage.
    fn salvage_source(&mut self, Source { writes, has_lost_stripes }: &Source, has_faults: bool) -> bool {
        let mut replay = self.create_replay();
        let mut pages = writes.chunks(self.rng.random_range(1..=2 * writes.len() + 1)).map(Some).chain([None]);
        let restart_count =
            if has_faults && self.rng.random_bool(0.3) { self.rng.random_range(0..40) } else { u32::MAX };
        for plan_count in 0.. {
            assert!(plan_count < 10_000, "the replay does not end");
            if !replay.has_work() {
                match pages.next() {
                    Some(Some(page)) => replay.push_writes(page.into()),
                    Some(None) => replay.finish_source(*has_lost_stripes),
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

    fn admit_salvaged_writes(&mut self, planned: Vec<AdmittedWrite>) {
        for mut admitted in planned {
            WriteFilter::new(self.log.store.get_erasures()).filter_write(&mut admitted, |_, _| true);
            if !self.log.has_write(&admitted) {
                self.log.append_write(&admitted);
            }
        }
    }

    fn log_other_writes(&mut self) {
        match self.rng.random_range(0..4) {
            0 => self.log_survey(),
            1 => self.put_contested_record(),
            _ if self.outboxes.is_empty() || self.variant.is_together => {}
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
        if self.variant.has_own_writes {
            self.log.append_write(&AdmittedWrite::new(write, OWN_DEVICE.into()));
        }
    }

    /// Logs a write of an outbox as the server admits it (rules E4, E7 and F7).
    fn offer_write(&mut self, (mut admitted, position): LoggedWrite) {
        let mut markers = self.branch.log.list_entries(Some(ERASURE_COLLECTION));
        markers.retain(|entry| entry.operation == Operation::Put && entry.position < position);
        let marker =
            BranchPosition { branch: 0, position: markers.pop().map(|entry| entry.position).unwrap_or_default() };
        let (first, time_ms, shared) = (admitted.write.id, admitted.write.time_ms, self.branch.fork_position);
        admitted.lower_versions(shared);
        let mut filter = WriteFilter::new(self.log.store.get_erasures());
        filter.filter_write(&mut admitted, |_, erasure| erasure.is_known(marker, shared, time_ms));
        if !self.log.has_write(&admitted) {
            let range = InformedWrites { first, last_sequence: first.sequence, marker };
            let list = create_annotation_write(&InformedList::from_items(vec![range]));
            self.log.offered_ids.insert(first);
            list.iter().chain([&admitted]).for_each(|admitted| self.log.append_write(admitted));
        }
    }
}
