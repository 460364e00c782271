//! Builds a run record, one event every 10 ms, and judges it.

use std::collections::BTreeSet;
use std::fs;

use serde_json::value::RawValue;

use crate::checker::recorder::{EventLine, FORMAT_VERSION, Header};
use crate::checker::*;
use crate::workload::{Key, Operation, TraceLine};

const STEP_US: u64 = 10_000;

pub fn create_key(id: &str) -> Key {
    Key { collection: "c".into(), id: id.into() }
}

/// The JSON text `{"n":number}`.
pub fn format_counter(number: i64) -> String {
    format!(r#"{{"n":{number}}}"#)
}

/// The answer `{"n":number}` at `version`.
pub fn create_answer(number: i64, version: u64, source: Source) -> ReadReply {
    ReadReply::Answer(ReadAnswer {
        value: Some(ValueDigest::compute(&format_counter(number))),
        version: Some(version),
        source,
    })
}

pub fn create_not_found(source: Source) -> ReadReply {
    ReadReply::Answer(ReadAnswer { value: None, version: None, source })
}

/// A write of `{"n":number}` by device 0 at time 0.
pub fn create_line(op: Operation, id: &str, number: i64) -> TraceLine<'static> {
    let value = (op != Operation::Delete).then(|| RawValue::from_string(format_counter(number)).unwrap());
    let Key { collection, id } = create_key(id);
    TraceLine {
        attachment: None,
        device: 0,
        time_ms: 0,
        collection: collection.into(),
        id: id.into(),
        op,
        value: value.map(std::borrow::Cow::Owned),
    }
}

pub struct Script {
    pub preload: PreloadModel,
    pub log: Vec<LogItem>,
    /// The shard that records the next events.
    pub shard_index: usize,
    pub time_us: u64,
    /// How far the clock of each shard is ahead of `time_us`.
    pub clock_offsets_us: [u64; 2],
    shards: [Vec<EventLine>; 2],
    requests: Vec<WriteRequest>,
}

impl Script {
    /// A site without records, whose server `primary` serves epoch 1.
    pub fn new() -> Self {
        Self::with_preload(PreloadModel::new(0))
    }

    pub fn with_preload(preload: PreloadModel) -> Self {
        let (log, shards, requests) = Default::default();
        let mut script =
            Self { preload, log, shard_index: 0, time_us: 100_000_000, clock_offsets_us: [0; 2], shards, requests };
        script.sample_server("primary", ServerState::Serving, 1);
        script
    }

    pub fn advance_time(&mut self) -> u64 {
        self.time_us += STEP_US;
        self.time_us + self.clock_offsets_us[self.shard_index]
    }

    pub fn record(&mut self, event: Event) {
        let time_us = self.advance_time();
        self.shards[self.shard_index].push(EventLine { time_us, event });
    }

    pub fn inject_fault(&mut self, node: &str, fault: Fault) {
        self.record(Event::Fault { node: node.into(), fault });
    }

    /// A node named `a.clone` has the credential of `a`.
    pub fn send_write(&mut self, node: &str, op: Operation, id: &str, number: i64) -> RequestId {
        let request = RequestId(self.requests.len() as u64);
        let (device, value) = (node.trim_end_matches(".clone").into(), create_line(op, id, number).value);
        let write = WriteRequest {
            request,
            node: node.into(),
            device,
            key: create_key(id),
            op,
            value: value.map(|value| value.into_owned()),
        };
        self.requests.push(write.clone());
        self.record(Event::WriteSent(write));
        request
    }

    pub fn reply_pending(&mut self, request: RequestId) {
        self.record(Event::WriteReply { request, reply: WriteReply::Pending { write_id: format!("w{}", request.0) } });
    }

    pub fn accept_write(&mut self, node: &str, op: Operation, id: &str, number: i64) -> RequestId {
        let request = self.send_write(node, op, id, number);
        self.reply_pending(request);
        request
    }

    /// Appends the write to the log as `applied`. No client observes it yet.
    pub fn commit_write(&mut self, request: RequestId) -> &mut LogItem {
        let WriteRequest { device, key, op, value, .. } = self.requests[request.0 as usize].clone();
        self.log.push(LogItem {
            position: self.get_saved_position() + 1,
            write_id: Some(format!("w{}", request.0)),
            device,
            time_ms: 0,
            key: Some(key),
            op: Some(op),
            value: value.map(|value| ValueDigest::compute(value.get())),
            outcome: Outcome::Applied,
        });
        self.log.last_mut().unwrap()
    }

    pub fn save_write(&mut self, node: &str, op: Operation, id: &str, number: i64) -> RequestId {
        let request = self.accept_write(node, op, id, number);
        let LogItem { position, write_id, outcome, .. } = self.commit_write(request).clone();
        self.record(Event::WriteReply {
            request,
            reply: WriteReply::Saved { write_id: write_id.unwrap(), position, outcome },
        });
        request
    }

    pub fn read_record(&mut self, node: &str, id: &str, consistency: Consistency, reply: ReadReply) {
        let sent_us = self.advance_time();
        self.record(Event::Read { node: node.into(), sent_us, key: create_key(id), consistency, reply });
    }

    pub fn read_confirmed(&mut self, node: &str, id: &str, number: i64, version: u64) {
        self.read_record(node, id, Consistency::Confirmed, create_answer(number, version, Source::Confirmed));
    }

    pub fn read_local(&mut self, node: &str, id: &str, number: i64) {
        self.read_record(node, id, Consistency::Available, create_answer(number, 1, Source::Local));
    }

    fn get_saved_position(&self) -> u64 {
        self.preload.get_last_position() + self.log.len() as u64
    }

    pub fn sample_server(&mut self, node: &str, state: ServerState, epoch: u64) {
        self.sample_server_at(node, state, epoch, self.get_saved_position());
    }

    pub fn sample_server_at(&mut self, node: &str, state: ServerState, epoch: u64, saved_position: u64) {
        let (sent_us, status) =
            (self.advance_time(), ServerStatus { state, epoch, saved_position, sealed_position: 0 });
        self.record(Event::ServerStatus { node: node.into(), sent_us, status });
    }

    pub fn sample_device(&mut self, node: &str, state: DeviceState, epoch: u64, pending_writes: u64) {
        let storage = Some(StorageStatus { repair_count: 0 });
        self.record_device_status(node, DeviceStatus { state, epoch, pending_writes, storage });
    }

    pub fn record_device_status(&mut self, node: &str, status: DeviceStatus) {
        let sent_us = self.advance_time();
        self.record(Event::DeviceStatus { node: node.into(), sent_us, status });
    }

    pub fn start_spare(&mut self) {
        self.inject_fault("primary", Fault::PowerLoss);
        self.inject_fault("spare", Fault::Start);
    }

    /// Replaces `primary` with `spare`, which serves epoch 2.
    pub fn rebuild_server(&mut self) {
        self.start_spare();
        self.sample_server("spare", ServerState::Serving, 2);
    }

    pub fn collect_log(&mut self) {
        let sent_us = self.advance_time();
        self.record(Event::Changes { sent_us, page: LogPage { items: self.log.clone(), next: None } });
    }

    /// Judges the record as it is, through its files.
    pub fn check_record(self) -> Verdict {
        let run_directory = tempfile::tempdir().unwrap();
        self.preload.save(run_directory.path()).unwrap();
        for (index, lines) in (0..).zip(self.shards) {
            let header = Header { version: FORMAT_VERSION, shard: Shard { index, count: 2, max_clock_skew_ms: 100 } };
            let mut text = serde_json::to_string(&header).unwrap() + "\n";
            text.extend(lines.iter().map(|line| serde_json::to_string(line).unwrap() + "\n"));
            fs::write(get_record_directory(run_directory.path()).join(format!("{index}.ndjson")), text).unwrap();
        }
        check_run(run_directory.path()).unwrap()
    }

    /// Collects the log a second later, and asserts that exactly `expected` are violated.
    #[track_caller]
    pub fn assert_violations(mut self, expected: &[Check]) -> Verdict {
        self.time_us += 1_000_000;
        self.collect_log();
        let verdict = self.check_record();
        let actual: BTreeSet<_> = verdict.violations.iter().map(|violation| violation.check).collect();
        assert_eq!(actual, expected.iter().copied().collect(), "\n{verdict}");
        verdict
    }
}

pub fn get_report(verdict: &Verdict, check: Check) -> &CheckReport {
    verdict.promises.iter().flat_map(|promise| &promise.checks).find(|report| report.check == check).unwrap()
}
