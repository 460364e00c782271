//! Soundness: random histories of a correct site, under every store fault and with skewed clocks, have no violation.

use std::collections::{BTreeMap, HashMap};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::workload::Operation;

/// Each node with its shard. A clone is on the shard of its original.
const NODES: [(&str, usize); 4] = [("a", 0), ("a.clone", 0), ("b", 1), ("c", 1)];
const IDS: [&str; 2] = ["x", "y"];

/// A record's number, if the record exists, and its version.
type Counter = (Option<i64>, u64);

#[derive(Clone, Copy)]
struct Write {
    request: RequestId,
    op: Operation,
    id: &'static str,
    number: i64,
    /// The outbox entry is unreadable.
    is_lost: bool,
}

impl Write {
    /// Returns `None` for a conflict or an unreadable entry.
    fn apply_to(self, current: Option<i64>) -> Option<Option<i64>> {
        match self.op {
            _ if self.is_lost => None,
            Put => Some(Some(self.number)),
            Delete => Some(None),
            Patch => current.map(|_| Some(self.number)),
            Increment => current.map(|number| Some(number + self.number)),
        }
    }
}

#[derive(Clone, Default)]
struct Store {
    outbox: Vec<Write>,
    /// Each record as it was read, with the log's length at that time.
    cache: HashMap<&'static str, (Counter, u64)>,
    epoch: u64,
    repair_count: u64,
}

struct Site {
    script: Script,
    random: StdRng,
    epoch: u64,
    records: HashMap<&'static str, Counter>,
    positions: HashMap<RequestId, u64>,
    stores: [Store; NODES.len()],
    snapshots: [Store; NODES.len()],
    /// Responses in flight, each with its shard. They arrive in any order or never.
    responses: Vec<(usize, Event)>,
}

impl Site {
    fn new(seed: u64) -> Self {
        let (records, positions, stores, snapshots, responses) = Default::default();
        let (mut script, mut random) = (Script::new(), StdRng::seed_from_u64(seed));
        script.clock_offsets_us[random.random_range(0..2)] = 90_000;
        Self { script, random, epoch: 1, records, positions, stores, snapshots, responses }
    }

    fn run_step(&mut self) {
        let index = self.random.random_range(0..NODES.len());
        self.script.shard_index = NODES[index].1;
        let response = match self.random.random_range(0..100) {
            0..20 => Some(self.accept_write(index)),
            20..50 => self.save_write(index),
            50..85 => self.read_record(index),
            85..97 => Some(self.sample_device(index)),
            _ => return self.inject_fault(index),
        };
        self.responses.extend(response.filter(|_| self.random.random_bool(0.95)).map(|event| (NODES[index].1, event)));
        while !self.responses.is_empty() && self.random.random_bool(0.55) {
            let (shard_index, event) = self.responses.swap_remove(self.random.random_range(0..self.responses.len()));
            self.script.shard_index = shard_index;
            self.script.record(event);
        }
    }

    fn accept_write(&mut self, index: usize) -> Event {
        let op = *[Put, Put, Patch, Increment, Increment, Delete].choose(&mut self.random).unwrap();
        let (id, number) = (*IDS.choose(&mut self.random).unwrap(), self.random.random_range(1..4));
        let request = self.script.send_write(NODES[index].0, op, id, number);
        self.stores[index].outbox.push(Write { request, op, id, number, is_lost: false });
        Event::WriteReply { request, reply: WriteReply::Pending { write_id: format!("w{}", request.0) } }
    }

    fn list_writes_after(&self, index: usize, position: u64) -> Vec<Write> {
        let is_later = |write: &Write| self.positions.get(&write.request).is_none_or(|&own| own > position);
        self.stores[index].outbox.iter().copied().filter(is_later).collect()
    }

    fn save_write(&mut self, index: usize) -> Option<Event> {
        self.stores[index].epoch = self.epoch;
        let write = *self.list_writes_after(index, u64::MAX).first()?;
        let (item, record) = (self.script.commit_write(write.request), self.records.entry(write.id).or_default());
        self.positions.insert(write.request, item.position);
        match write.apply_to(record.0) {
            Some(number) => *record = (number, item.position),
            None if write.is_lost => (item.outcome, item.key, item.op, item.value) = (Outcome::Lost, None, None, None),
            None => item.outcome = Outcome::Conflict,
        }
        let reply =
            WriteReply::Saved { write_id: item.write_id.clone()?, position: item.position, outcome: item.outcome };
        Some(Event::WriteReply { request: write.request, reply })
    }

    fn read_record(&mut self, index: usize) -> Option<Event> {
        let (id, sent_us) = (*IDS.choose(&mut self.random).unwrap(), self.script.advance_time());
        let (consistency, source) = match self.random.random_range(0..3) {
            0 => (Consistency::Confirmed, Source::Confirmed),
            1 => (Consistency::Available, Source::Confirmed),
            _ => (Consistency::Available, Source::Local),
        };
        if source == Source::Confirmed {
            self.stores[index].cache.insert(id, (*self.records.entry(id).or_default(), self.script.log.len() as u64));
        }
        let ((mut number, version), position) = *self.stores[index].cache.get(id)?;
        if consistency == Consistency::Available {
            let own_writes = self.list_writes_after(index, position).into_iter().filter(|write| write.id == id);
            number = own_writes.fold(number, |number, write| write.apply_to(number).unwrap_or(number));
        }
        let reply = number.map_or(create_not_found(source), |number| create_answer(number, version, source));
        Some(Event::Read { node: NODES[index].0.into(), sent_us, key: create_key(id), consistency, reply })
    }

    fn sample_device(&mut self, index: usize) -> Event {
        let pending_writes = self.list_writes_after(index, u64::MAX).len() as u64;
        let state = *[DeviceState::Online, DeviceState::Offline].choose(&mut self.random).unwrap();
        let storage = Some(StorageStatus { repair_count: self.stores[index].repair_count });
        let status = DeviceStatus { state, epoch: self.stores[index].epoch, pending_writes, storage };
        Event::DeviceStatus { node: NODES[index].0.into(), sent_us: self.script.advance_time(), status }
    }

    fn inject_fault(&mut self, index: usize) {
        let faults = [Fault::PowerLoss, Fault::Snapshot, Fault::Rollback, Fault::Wipe, Fault::Corrupt];
        let fault = faults.choose(&mut self.random).unwrap().clone();
        match fault {
            Fault::Snapshot => self.snapshots[index] = self.stores[index].clone(),
            Fault::Rollback => self.stores[index] = self.snapshots[index].clone(),
            Fault::Wipe => self.stores[index] = Store::default(),
            Fault::Corrupt => {
                let pending_count = self.list_writes_after(index, u64::MAX).len();
                let store = &mut self.stores[index];
                store.outbox.iter_mut().for_each(|write| write.is_lost |= self.random.random_bool(0.3));
                if self.random.random_bool(0.5) {
                    store.outbox.truncate(store.outbox.len() - self.random.random_range(0..=pending_count));
                    store.repair_count += 1;
                }
                store.epoch = 0;
            }
            _ => {}
        }
        self.script.inject_fault(NODES[index].0, fault);
    }

    fn clone_device_and_rebuild_server(&mut self) {
        self.script.shard_index = 0;
        self.script.inject_fault("a.clone", Fault::Destroy);
        self.script.inject_fault("a", Fault::Clone { clone: "a.clone".into() });
        (self.stores[1], self.snapshots[1]) = (self.stores[0].clone(), self.snapshots[0].clone());
        self.script.sample_server("primary", ServerState::Serving, self.epoch);
        self.script.rebuild_server();
        self.epoch += 1;
    }
}

fn get_seed_count() -> u64 {
    std::env::var("PALLAS_CHECKER_SEEDS").map_or(200, |text| text.parse().expect("PALLAS_CHECKER_SEEDS is an integer"))
}

#[test]
fn correct_site_has_no_violation_and_few_undecided_observations() {
    let mut totals = BTreeMap::<Check, (u64, u64)>::new();
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let mut site = Site::new(seed);
        (0..300).for_each(|_| site.run_step());
        site.clone_device_and_rebuild_server();
        (0..300).for_each(|_| site.run_step());
        for report in site.script.assert_violations(&[]).promises.into_iter().flat_map(|promise| promise.checks) {
            let total = totals.entry(report.check).or_default();
            *total = (total.0 + report.passed, total.1 + report.undecided);
        }
    }
    let checks =
        [Check::SavedWriteSurvived, Check::NoWriteInOldEpoch, Check::IssueOrder, Check::OwnWrite, Check::ConfirmedRead];
    for check in checks {
        let (passed, undecided) = totals[&check];
        assert!(passed > 1000 && undecided < passed / 100, "{check:?}: {passed} passed, {undecided} undecided");
    }
}
