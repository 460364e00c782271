//! The lab's live load: the generator's writes and confirmed reads with the same skew, as Poisson processes.

use std::collections::VecDeque;
use std::io::BufRead;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::{Operation, RecordKey};
use pallas_lab::workload::{self, Generator, GeneratorOptions, Profile, TraceLine};
use pallas_wire::write::Change;
use rand::Rng;
use tokio::time::Instant;

use crate::Options;
use crate::site::Site;

/// The trace continues a history of this size, so that it has the reference's mix of new and edited records.
const TRACE_HISTORY_BYTES: u64 = 200_000_000;
const TRACE_RECORD_COUNT: u64 = 30_000;
pub const FIRST_TRACE_LINE: u64 = 110_000;
const READ_TARGET_COUNT: usize = 1_000;

pub fn draw_exponential(mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - rand::random::<f64>()).ln())
}

fn convert_line(line: &TraceLine) -> Change {
    let operation = match line.op {
        workload::Operation::Put => Operation::Put,
        workload::Operation::Patch => Operation::Patch,
        workload::Operation::Increment => Operation::Increment,
        workload::Operation::Delete => Operation::Delete,
    };
    let key = RecordKey { collection: line.collection.to_string(), id: line.id.to_string() };
    Change::new(key, operation, line.value.as_ref().map_or(String::new(), |value| value.get().to_owned()))
}

/// Yields the trace from `first_line` on, each change with its device.
pub fn generate_changes(options: &Options, first_line: u64) -> impl Iterator<Item = (usize, Change)> + use<> {
    let options = GeneratorOptions {
        profile: Profile::Field,
        records: TRACE_RECORD_COUNT,
        history_bytes: TRACE_HISTORY_BYTES,
        devices: (options.devices + options.absent_devices) as u32,
        seed: options.seed,
    };
    Generator::new(&options).unwrap().starting_at(first_line).split(b'\n').map(|text| {
        let text = text.unwrap();
        let line = TraceLine::parse(&text).unwrap();
        (line.device as usize, convert_line(&line))
    })
}

/// The recent writes that store a whole record, each with its device.
#[derive(Default)]
pub struct ReadTargets(VecDeque<(usize, RecordKey)>);

impl ReadTargets {
    pub fn draw_target(&self) -> Option<(usize, RecordKey)> {
        self.0.get(rand::random_range(0..self.0.len().max(1))).cloned()
    }
}

/// Half of the requests are writes. A device that is out of range keeps its writes, and another takes its reads.
pub async fn generate_load(site: Arc<Site>) {
    let mut changes = generate_changes(&site.options, FIRST_TRACE_LINE);
    let mut time = Instant::now();
    loop {
        time += draw_exponential(Duration::from_secs(1).div_f64(*site.requests_per_second.lock()));
        tokio::time::sleep_until(time).await;
        let mut targets = site.read_targets.lock();
        if rand::rng().random() {
            let (device, change) = changes.next().unwrap();
            if change.operation == Operation::Put {
                targets.0.truncate(READ_TARGET_COUNT - 1);
                targets.0.push_front((device, change.key.clone()));
            }
            if device < site.options.devices {
                site.devices[device].lock().submit_write(change);
            }
        } else if let Some(((device, _), (_, key))) = targets.draw_target().zip(targets.draw_target()) {
            let reader = if site.is_in_range(device) { device } else { site.draw_device_in_range() };
            site.devices[reader].lock().start_read(key);
        }
    }
}
