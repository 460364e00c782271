//! Writes one file of a run record: a header line, then one timestamped event per line.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::event::{Event, RequestId, WriteRequest};
use crate::workload::TraceLine;

pub(super) const FORMAT_VERSION: u32 = 1;
pub(super) const EVENT_FILE_EXTENSION: &str = "ndjson";
const DEFAULT_MAX_CLOCK_SKEW_MS: u64 = 250;

/// The run record's directory. Copying the files of all shards into one such directory merges their records.
pub fn get_record_directory(run_directory: &Path) -> PathBuf {
    run_directory.join("record")
}

/// The share of a run that one lab process records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Counts from 0.
    pub index: u32,
    pub count: u32,
    /// The bound on the difference between two shards' clocks. Closer events of different shards count as concurrent.
    pub max_clock_skew_ms: u64,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1, max_clock_skew_ms: DEFAULT_MAX_CLOCK_SKEW_MS }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub version: u32,
    pub shard: Shard,
}

#[derive(Serialize, Deserialize)]
pub(super) struct EventLine {
    pub time_us: u64,
    pub event: Event,
}

/// A thread-safe writer of events. It does not buffer, so a killed lab leaves every write that it sent in the record.
pub struct Recorder {
    path: PathBuf,
    /// The first I/O error replaces the file, because a record with a gap would produce false violations.
    file: Mutex<io::Result<File>>,
    start_unix_time: Duration,
    start_instant: Instant,
    next_request: AtomicU64,
}

impl Recorder {
    /// Creates a new file in the record of `run_directory`. A restarted shard thus adds to its earlier record.
    pub fn create(run_directory: &Path, shard: Shard) -> Result<Self> {
        let (start_unix_time, start_instant) = (SystemTime::UNIX_EPOCH.elapsed()?, Instant::now());
        let directory = get_record_directory(run_directory);
        let name = format!("shard-{}-{}.{EVENT_FILE_EXTENSION}", shard.index, start_unix_time.as_micros());
        let path = directory.join(name);
        let mut file = fs::create_dir_all(&directory)
            .and_then(|()| File::create_new(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        write_line(&mut file, &Header { version: FORMAT_VERSION, shard })?;
        Ok(Self { path, file: Mutex::new(Ok(file)), start_unix_time, start_instant, next_request: AtomicU64::new(0) })
    }

    /// Microseconds since the Unix epoch. Monotonic: the wall clock is read only once.
    pub fn get_time_us(&self) -> u64 {
        (self.start_unix_time + self.start_instant.elapsed()).as_micros() as u64
    }

    /// Appends `event` with the current time. [`Self::sync`] reports an I/O error.
    pub fn record(&self, event: Event) {
        let mut state = self.file.lock();
        if let Ok(file) = state.as_mut()
            && let Err(error) = write_line(file, &EventLine { time_us: self.get_time_us(), event })
        {
            *state = Err(error);
        }
    }

    /// Records that `line` is about to be sent to `node`, whose credential has the name `device`.
    pub fn record_write(&self, node: &str, device: &str, line: &TraceLine<'_>) -> RequestId {
        let request = RequestId(self.next_request.fetch_add(1, Ordering::Relaxed));
        self.record(Event::WriteSent(WriteRequest {
            request,
            node: node.to_owned(),
            device: device.to_owned(),
            key: line.to_key(),
            op: line.op,
            value: line.value.as_deref().map(ToOwned::to_owned),
        }));
        request
    }

    /// Makes the file durable. Fails if any event could not be written.
    pub fn sync(&self) -> Result<()> {
        match &*self.file.lock() {
            Ok(file) => file.sync_all().with_context(|| format!("cannot sync {}", self.path.display())),
            Err(error) => anyhow::bail!("cannot write {}: {error}", self.path.display()),
        }
    }
}

fn write_line(file: &mut File, value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    file.write_all(&line)
}
