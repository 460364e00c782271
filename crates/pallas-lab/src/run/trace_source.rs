//! Opens a site's trace: a file, standard input or the generator.

use std::fs::File;
use std::io::BufReader;

use anyhow::{Context, Result, ensure};

use crate::scenario::SiteSpec;
use crate::workload::{Generator, GeneratorOptions, TraceReader};

/// The trace path that denotes standard input.
pub const STDIN_PATH: &str = "-";

/// The size of the trace over which the generator spreads its records if there is no history.
const SIZING_BYTES_WITHOUT_HISTORY: u64 = 100_000_000;
/// The ratio of a full site, which applies if the scenario gives no `records`.
const BYTES_PER_RECORD: u64 = 20_000_000_000 / 3_000_000;

impl SiteSpec {
    pub(super) fn open_trace(&self) -> Result<TraceReader> {
        let history_bytes = self.get_history_bytes();
        Ok(match &self.trace {
            None => TraceReader::new(self.create_generator()?, history_bytes),
            Some(path) if path == STDIN_PATH => TraceReader::new(BufReader::new(std::io::stdin()), history_bytes),
            Some(path) => {
                let file = File::open(path).with_context(|| format!("cannot open the trace {}", path.display()))?;
                TraceReader::new(BufReader::new(file), history_bytes)
            }
        })
    }

    /// Opens the trace of a cached site, whose first `history_write_count` writes are not needed again.
    pub(super) fn open_live_trace(&self, history_write_count: u64) -> Result<TraceReader> {
        match self.trace {
            None => Ok(TraceReader::new(self.create_generator()?.starting_at(history_write_count), 0)),
            Some(_) => self.open_trace(),
        }
    }

    /// Returns the scenario's `history_bytes`, or the size of the trace file if that is smaller.
    pub(super) fn get_history_bytes(&self) -> u64 {
        let metadata = self.trace.as_ref().and_then(|path| path.metadata().ok()).filter(std::fs::Metadata::is_file);
        self.scenario.workload.history_bytes.0.min(metadata.map_or(u64::MAX, |metadata| metadata.len()))
    }

    /// Returns a text that changes whenever the trace does.
    pub(super) fn describe_trace(&self) -> Result<String> {
        let workload = &self.scenario.workload;
        let Some(path) = &self.trace else { return Ok(format!("{:?}", (workload.records, workload.profile))) };
        ensure!(path.is_file(), "--preload-cache needs the generator or a trace in a regular file");
        let metadata = path.metadata()?;
        Ok(format!("{:?}", (path.canonicalize()?, metadata.len(), metadata.modified()?)))
    }

    /// Returns the seed of the generator and of the preload's draws.
    pub(super) fn get_workload_seed(&self) -> u64 {
        self.scenario.workload.seed.unwrap_or(self.seed)
    }

    fn create_generator(&self) -> Result<Generator> {
        let workload = &self.scenario.workload;
        let sizing_bytes =
            if workload.history_bytes.0 == 0 { SIZING_BYTES_WITHOUT_HISTORY } else { workload.history_bytes.0 };
        let generator = Generator::new(&GeneratorOptions {
            profile: workload.profile,
            records: if workload.records == 0 { (sizing_bytes / BYTES_PER_RECORD).max(1) } else { workload.records },
            history_bytes: sizing_bytes,
            devices: self.scenario.count_devices() as u32,
            seed: self.get_workload_seed(),
        });
        generator.context("invalid [workload]")
    }
}
