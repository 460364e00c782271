//! The apps on the devices.
//!
//! All apps edit a few shared records. Each also increments a counter of its own, whose right value it always knows.

use pallas_codec::entry::{Operation, RecordKey, WriteId, WritePosition};
use pallas_device_core::{ClientError, Consistency, Event, Read, WriteRequest};
use pallas_wire::ids::Epoch;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query, Selection};
use pallas_wire::write::Change;
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};

use super::World;
use super::device::Output;
use crate::action::Action;
use crate::fault::Fault;
use crate::phase::Phase;
use crate::settings::choose_value;
use crate::trace::Abbreviated;
use crate::violation::Check;

const COUNTER_COLLECTION: &str = "counters";
const SHARED_RECORD_COUNT: u32 = 3;
/// An upper bound for a photo, whose 40,000 random characters have 6 bits each.
pub(crate) const LARGE_WRITE_COMPRESSED_BYTES: u64 = 33_000;

impl World {
    pub(super) fn issue_random_request(&mut self) {
        let environment = &mut self.environment;
        // Bursts put several batches in flight at once.
        let is_burst = self.has_workload && environment.rng.random();
        let settings = &environment.settings;
        let delay = environment.draw_duration(if is_burst {
            settings.max_network_latency
        } else {
            4 * settings.request_interval
        });
        environment.schedule_action(delay, Action::ClientRequest);
        // A few devices are far busier than the rest.
        let bound = choose_value(&mut environment.rng, &[2, self.devices.len()]);
        let index = environment.rng.random_range(0..bound);
        let process = self.devices[index].process.as_ref().filter(|_| self.has_workload);
        if process.is_none_or(|process| process.clock.get_remaining_pause(environment.now).is_some()) {
            return;
        }
        let rng = &mut environment.rng;
        match rng.random_range(0..100) {
            0..8 if environment.settings.upload_count > 0 => self.issue_upload_request(index),
            40..60 if environment.settings.has_erasures => self.issue_erasable_request(index),
            0..30 => self.increment_counter(index),
            draw @ 30..50 if environment.settings.large_write_count > if draw < 35 { 0 } else { 2 } => {
                environment.settings.large_write_count -= 1;
                self.fault_plan.phase_faults.extend(
                    rng.random_bool(if environment.settings.large_write_count < 2 { 0.5 } else { 0.05 })
                        .then_some((Phase::BatchAppend, Fault::ServerCrash)),
                );
                let value =
                    format!(r#"{{"photo":"{}{}"}}"#, Alphanumeric.sample_string(rng, 40_000), " ".repeat(30_000));
                let key = RecordKey { collection: "photos".into(), id: index.to_string() };
                self.submit_write(index, vec![Change::new(key, Operation::Put, value)]);
            }
            30..50 => {
                let changes = (0..choose_value(rng, &[1, 1, 1, 3]))
                    .map(|_| generate_shared_change(rng, environment.settings.padding_bytes))
                    .collect();
                self.submit_write(index, changes);
            }
            50..75 => {
                let consistency =
                    choose_value(rng, &[Consistency::Available, Consistency::Available, Consistency::Stale]);
                if let Some(key) = self.devices[index].app.counter_key.clone() {
                    self.start_read(index, Query::Get { key }, consistency);
                }
            }
            75..97 => {
                let key = generate_shared_key(rng);
                self.start_read(index, Query::Get { key }, Consistency::Confirmed);
            }
            97..99 => self.read_log(index),
            _ => self.subscribe_to_counter(index),
        }
        self.release_outputs(index);
    }

    /// Increments the app's counter, or creates one if it has none.
    pub fn increment_counter(&mut self, index: usize) {
        let app = &self.devices[index].app;
        if let (Some(key), None) = (app.counter_key.clone(), app.unaccepted_creation) {
            self.submit_write(index, vec![Change::new(key, Operation::Increment, r#"{"count":1}"#)]);
            return;
        }
        let id = format!("d{index}-{:08x}", self.environment.rng.random::<u32>());
        let key = RecordKey { collection: COUNTER_COLLECTION.into(), id };
        let creation = self.submit_write(index, vec![Change::new(key.clone(), Operation::Put, r#"{"count":1}"#)]);
        let app = &mut self.devices[index].app;
        (app.counter_key, app.unaccepted_creation) = (creation.map(|_| key), creation);
    }

    pub fn read_shared_records(&mut self, index: usize) {
        for key in iter_shared_keys() {
            self.start_read(index, Query::Get { key }, Consistency::Confirmed);
        }
    }

    pub fn replace_shared_records(&mut self, index: usize) {
        for key in iter_shared_keys() {
            let value = format!(r#"{{"units":{}}}"#, self.environment.rng.random::<u16>());
            self.submit_write(index, vec![Change::new(key, Operation::Put, value)]);
        }
        self.release_outputs(index);
    }

    pub fn read_log(&mut self, index: usize) {
        let query = Query::Changes { filter: ChangeFilter::default(), after: WritePosition(0), limit: MAX_PAGE_ITEMS };
        self.start_read(index, query, Consistency::Confirmed);
    }

    pub(super) fn submit_write(&mut self, index: usize, changes: Vec<Change>) -> Option<WriteId> {
        // The wall clock is in 1970, about right, or decades ahead.
        let time_ms = choose_value(&mut self.environment.rng, &[0, 1_800_000_000_000, 4_000_000_000_000]);
        let request = WriteRequest { changes: changes.clone(), time_ms, ..WriteRequest::default() };
        let write_id =
            self.run_transaction(index, |process, _, storage| match process.machine.submit_write(storage, request) {
                Err(ClientError::Storage(error)) => Err(error),
                result => Ok(result.ok().inspect(|&write_id| process.outputs.push(Output::WriteAccepted(write_id)))),
            })??;
        let WriteId { producer, sequence } = write_id;
        self.environment.print_trace(format_args!("d{index} writes {producer:?}-{sequence} {}", Abbreviated(&changes)));
        let key = self.devices[index].member.device_key;
        self.monitor.overwrites.record_write(index, key, write_id, &changes);
        self.history.submit_write(write_id, Some(index), self.devices[index].app.last_accepted_write, changes);
        self.history.forbidden_writes.extend(self.is_revocation_committed(index).then_some(write_id));
        Some(write_id)
    }

    pub(super) fn is_revocation_committed(&self, index: usize) -> bool {
        let committed = self.monitor.register.get_branch_value(0);
        committed.is_some_and(|value| value.membership.revocations.contains(self.devices[index].credential.peer.key))
    }

    fn start_read(&mut self, index: usize, query: Query, consistency: Consistency) {
        self.environment.print_trace(format_args!("d{index} reads {query:?} with consistency {consistency:?}"));
        let read = Read::new(query, consistency);
        let pending_read = self.history.start_read(&read);
        self.run_transaction(index, |process, now, storage| {
            let read_id = process.machine.start_read(now, storage, read)?;
            Ok(process.pending_reads.insert(read_id, pending_read))
        });
        self.release_outputs(index);
    }

    fn subscribe_to_counter(&mut self, index: usize) {
        self.environment.print_trace(format_args!("d{index} subscribes to its counters"));
        let selection = Selection::Prefix { collection: COUNTER_COLLECTION.into(), prefix: format!("d{index}-") };
        self.run_transaction(index, |process, _, storage| {
            match process.machine.set_subscription(storage, "own", Some(selection), 0) {
                Err(ClientError::Storage(error)) => Err(error),
                _ => Ok(()),
            }
        });
    }

    pub(super) fn record_accepted_write(&mut self, index: usize, write_id: WriteId) {
        let app = &mut self.devices[index].app;
        app.last_accepted_write = Some(write_id);
        app.unaccepted_creation.take_if(|creation| *creation == write_id);
        self.history.accept_write(self.environment.now, write_id);
    }

    pub(super) fn handle_app_event(&mut self, index: usize, epoch: Epoch, event: Event) {
        let node = &mut self.devices[index];
        if let Event::Saved(receipt) = event {
            self.history.check_receipt(&mut self.environment, epoch, receipt);
            self.monitor.overwrites.record_receipt(self.history.get_entries(epoch.branch()), receipt);
            let committed = self.monitor.register.get_branch_value(epoch.branch());
            let is_unsealed = committed.is_some_and(|value| value.archive.sealed.write < receipt.position);
            // The device may have released it under a seal of a concurrent branch.
            let is_forked =
                self.history.iter_forked_entries(epoch.branch()).any(|entry| entry.write_id == receipt.write_id);
            if is_unsealed && !is_forked && self.history.is_required(receipt.write_id) {
                let description = format_args!("d{index} has released the unsealed {:?}", receipt.write_id);
                self.environment.require(
                    Check::Rule("W3"),
                    node.storage.list_outbox().contains(&receipt.write_id),
                    description,
                );
            }
        } else if let (Event::ReadFinished { read_id, result }, Some(process)) = (event, &mut node.process) {
            let read = process.pending_reads.remove(&read_id).expect("each read finishes once");
            node.app.log_read_count += u64::from(matches!(read.query, Query::Changes { .. }) && result.is_ok());
            process.shown_versions.extend(result.iter().map(|output| output.shown_versions.clone()));
            if let (Query::Get { key }, Ok(output)) = (&read.query, &result) {
                let log = self.history.get_entries(epoch.branch());
                self.monitor.overwrites.record_read(node.member.device_key, log, key, output.position);
            }
            self.history.check_read(&mut self.environment, epoch, &read, result);
        }
    }
}

fn create_shared_key(number: u32) -> RecordKey {
    RecordKey { collection: "stock".into(), id: number.to_string() }
}

fn iter_shared_keys() -> impl Iterator<Item = RecordKey> {
    (0..SHARED_RECORD_COUNT).map(create_shared_key)
}

fn generate_shared_key(rng: &mut impl Rng) -> RecordKey {
    create_shared_key(rng.random_range(0..SHARED_RECORD_COUNT))
}

pub(super) fn generate_shared_change(rng: &mut impl Rng, padding_bytes: usize) -> Change {
    let operation =
        choose_value(rng, &[Operation::Put, Operation::Put, Operation::Patch, Operation::Increment, Operation::Delete]);
    let value = if operation == Operation::Delete {
        String::new()
    } else {
        // Each character of random whitespace has two bits that do not compress.
        let padding: String = (0..4 * padding_bytes).map(|_| choose_value(rng, &[' ', '\t', '\n', '\r'])).collect();
        format!(r#"{{"units":{padding}{}}}"#, rng.random::<u16>())
    };
    Change {
        if_version: rng.random_bool(0.1).then_some(WritePosition(0)),
        ..Change::new(generate_shared_key(rng), operation, value)
    }
}
