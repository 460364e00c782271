//! Loads the event files of a run record and merges them into one sequence.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::event::Event;
use super::recorder::{EVENT_FILE_EXTENSION, EventLine, FORMAT_VERSION, Header, Shard, get_record_directory};

/// A reading of the clock of one event file.
#[derive(Clone, Copy, Debug)]
pub struct Timestamp {
    pub us: u64,
    pub clock: usize,
    pub max_skew_us: u64,
}

impl Timestamp {
    /// Whether `self` is certainly earlier than `other`.
    pub fn precedes(self, other: Self) -> bool {
        self.us + if self.clock == other.clock { 0 } else { self.max_skew_us } < other.us
    }

    /// Returns another reading of the same clock.
    pub fn with_us(self, us: u64) -> Self {
        Self { us, ..self }
    }
}

#[derive(Default)]
pub struct History {
    /// Sorted by time. The events of one file keep their order.
    pub events: Vec<(Timestamp, Event)>,
    /// Indexed by clock.
    shards: Vec<Shard>,
}

impl History {
    pub fn load(run_directory: &Path) -> Result<Self> {
        let directory = get_record_directory(run_directory);
        let advice = || format!("{} has no run record; pass the --output of `pallas lab run`", run_directory.display());
        let entries = fs::read_dir(&directory).with_context(advice)?;
        let paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<BTreeSet<_>>>()?;
        let mut history = Self::default();
        for path in paths.iter().filter(|path| path.extension() == Some(EVENT_FILE_EXTENSION.as_ref())) {
            let (shard, lines) = read_event_file(path).with_context(|| format!("cannot read {}", path.display()))?;
            history.add_file(shard, lines);
        }
        ensure!(!history.shards.is_empty(), advice());
        history.events.sort_by_key(|(time, _)| time.us);
        Ok(history)
    }

    fn add_file(&mut self, shard: Shard, lines: Vec<EventLine>) {
        let origin = Timestamp { us: 0, clock: self.shards.len(), max_skew_us: shard.max_clock_skew_ms * 1000 };
        self.shards.push(shard);
        self.events.extend(lines.into_iter().map(|line| (origin.with_us(line.time_us), line.event)));
    }

    pub fn list_missing_shards(&self) -> Vec<u32> {
        let shard_count = self.shards.iter().map(|shard| shard.count).max().unwrap_or(0);
        let present: BTreeSet<_> = self.shards.iter().map(|shard| shard.index).collect();
        (0..shard_count).filter(|index| !present.contains(index)).collect()
    }
}

fn read_event_file(path: &Path) -> Result<(Shard, Vec<EventLine>)> {
    #[derive(Deserialize)]
    struct VersionPrefix {
        version: u32,
    }
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    file.read_until(b'\n', &mut line)?;
    let VersionPrefix { version } = serde_json::from_slice(&line).context("the header is corrupt")?;
    ensure!(version == FORMAT_VERSION, "format version {version} requires a newer pallas");
    let header: Header = serde_json::from_slice(&line).context("the header is corrupt")?;
    let mut lines = Vec::new();
    loop {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        // A lab that was killed may leave an incomplete last line.
        if !line.ends_with(b"\n") {
            return Ok((header.shard, lines));
        }
        lines.push(serde_json::from_slice(&line).with_context(|| format!("line {} is corrupt", lines.len() + 2))?);
    }
}
