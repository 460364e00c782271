//! Writes the run record of a correct site at full size, or checks one. See crates/pallas-lab/checker.md.
//!
//! The two steps are separate commands so that `time -v` reports the peak memory of each.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pallas_lab::checker::*;
use pallas_lab::workload::{Generator, GeneratorOptions, Key, Profile, TraceLine, TraceReader};

/// Each write is followed by one read of its key.
const WRITES_PER_SECOND: u64 = 300;
const DURATION_SECONDS: u64 = 900;
const OUTAGE_SECONDS: std::ops::Range<u64> = 300..450;
const DEVICE_COUNT: u32 = 600;

#[derive(Parser)]
enum Command {
    Record {
        run_directory: PathBuf,
        #[arg(long, value_enum, default_value_t)]
        profile: Profile,
        #[arg(long, default_value_t = 3_000_000)]
        records: u64,
        #[arg(long, default_value = "20GB")]
        history_bytes: bytesize::ByteSize,
    },
    Check {
        run_directory: PathBuf,
    },
}

struct Site {
    recorder: Recorder,
    preload: PreloadModel,
    saved_position: u64,
    saved_records: HashMap<Key, RecordState>,
    /// Each device's view of the records to which it has pending writes.
    local_records: HashMap<(u32, Key), RecordState>,
    pending_writes: Vec<(RequestId, TraceLine<'static>)>,
    log: Vec<LogItem>,
}

fn format_device_name(device: u32) -> String {
    format!("device-{device}")
}

impl Site {
    fn get_saved_record(&mut self, key: Key) -> &mut RecordState {
        self.saved_records.entry(key).or_insert_with_key(|key| self.preload.get_state(key))
    }

    fn write_and_read(&mut self, line: TraceLine<'static>, is_serving: bool) {
        let (node, key) = (format_device_name(line.device), line.to_key());
        let request = self.recorder.record_write(&node, &node, &line);
        let reply = WriteReply::Pending { write_id: format!("{request:?}") };
        self.recorder.record(Event::WriteReply { request, reply });
        let saved_record = self.get_saved_record(key.clone()).clone();
        let saved_version = saved_record.version;
        let record = self.local_records.entry((line.device, key.clone())).or_insert(saved_record);
        let position = self.saved_position + 1;
        record.apply_write(position, line.op, line.get_value_text());
        let version = if is_serving { record.version.or(Some(position)) } else { saved_version };
        let value = match record.content.to_digest() {
            Content::Absent => None,
            Content::Digest(digest) => Some(digest),
            _ => Some(ValueDigest::compute("{}")),
        };
        self.pending_writes.push((request, line));
        let (consistency, source) = if is_serving {
            self.save_pending_writes();
            (
                if position.is_multiple_of(2) { Consistency::Confirmed } else { Consistency::Available },
                Source::Confirmed,
            )
        } else {
            (Consistency::Available, Source::Local)
        };
        let reply = ReadReply::Answer(ReadAnswer { value, version, source });
        self.recorder.record(Event::Read { node, sent_us: self.recorder.get_time_us(), key, consistency, reply });
    }

    fn save_pending_writes(&mut self) {
        self.local_records = HashMap::new();
        for (request, line) in std::mem::take(&mut self.pending_writes) {
            self.saved_position += 1;
            let (position, write_id, value) = (self.saved_position, format!("{request:?}"), line.get_value_text());
            let is_effective = self.get_saved_record(line.to_key()).apply_write(position, line.op, value);
            let outcome = if is_effective == Some(false) { Outcome::Conflict } else { Outcome::Applied };
            let item = LogItem {
                position,
                write_id: Some(write_id.clone()),
                device: format_device_name(line.device),
                time_ms: line.time_ms,
                key: Some(line.to_key()),
                op: Some(line.op),
                value: value.map(ValueDigest::compute),
                outcome,
            };
            self.log.push(item);
            self.recorder
                .record(Event::WriteReply { request, reply: WriteReply::Saved { write_id, position, outcome } });
        }
    }

    fn sample_nodes(&self, epoch: u64, is_serving: bool) {
        let (sent_us, saved_position) = (self.recorder.get_time_us(), self.saved_position);
        let state = if is_serving { ServerState::Serving } else { ServerState::Restoring };
        let status = ServerStatus { state, epoch, saved_position, sealed_position: 0 };
        self.recorder.record(Event::ServerStatus { node: format!("server-{epoch}"), sent_us, status });
        for device in 0..DEVICE_COUNT {
            let state = if is_serving { DeviceState::Online } else { DeviceState::Restoring };
            let status = DeviceStatus { state, epoch, pending_writes: self.pending_writes.len() as u64, storage: None };
            self.recorder.record(Event::DeviceStatus { node: format_device_name(device), sent_us, status });
        }
    }
}

fn record_run(run_directory: &Path, options: &GeneratorOptions) -> Result<()> {
    let mut reader = TraceReader::new(Generator::new(options)?, options.history_bytes);
    let mut preload = PreloadModel::new(options.seed);
    while let Some(chunk) = reader.read_history_chunk()? {
        preload.apply_lines(&chunk.parse_lines()?);
    }
    preload.save(run_directory)?;
    let (recorder, saved_position) = (Recorder::create(run_directory, Shard::default())?, preload.get_last_position());
    let (saved_records, local_records, pending_writes, log) = Default::default();
    let mut site = Site { recorder, preload, saved_position, saved_records, local_records, pending_writes, log };
    for second in 0..DURATION_SECONDS {
        let is_serving = !OUTAGE_SECONDS.contains(&second);
        if is_serving {
            site.save_pending_writes();
        }
        site.sample_nodes(1 + u64::from(second >= OUTAGE_SECONDS.start), is_serving);
        for _ in 0..WRITES_PER_SECOND {
            site.write_and_read(reader.read_live_write()?.context("the trace has ended")?, is_serving);
        }
    }
    for items in site.log.chunks(1000) {
        let next = items.last().map(|item| item.position).filter(|&position| position < site.saved_position);
        let page = LogPage { items: items.to_vec(), next };
        site.recorder.record(Event::Changes { sent_us: site.recorder.get_time_us(), page });
    }
    site.recorder.sync()
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Record { run_directory, profile, records, history_bytes } => {
            let history_bytes = history_bytes.as_u64();
            let options = GeneratorOptions { profile, records, history_bytes, devices: DEVICE_COUNT, seed: 1 };
            record_run(&run_directory, &options)
        }
        Command::Check { run_directory } => {
            let verdict = check_run(&run_directory)?;
            print!("{verdict}");
            ensure!(verdict.violations.is_empty(), "the record of a correct site has violations");
            Ok(())
        }
    }
}
