//! Pipes the history into `pallas import`, one interval between preload events at a time.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::process::{Child, ChildStdin, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::attachments::{AttachmentSample, PhotoGenerator};
use crate::checker::{Catalog, PreloadModel};
use crate::load::HistorySample;
use crate::scenario::{PRIMARY_NAME, TimeOffset};
use crate::site::Site;
use crate::workload::{TraceChunk, TraceLine, TraceReader};

/// Negative times are exact within this many bytes of the history's end, and extrapolated before.
const LOOKAHEAD_BYTES: u64 = 800_000_000;
const PIPE_BYTES: usize = 1 << 20;
/// The raw size at which a server seals its tail.
const SEAL_BYTES: u64 = 16 << 20;
const LOG_NAME: &str = "_import";

pub struct Importer {
    site: Arc<Site>,
    pub reader: TraceReader,
    pub model: PreloadModel,
    pub sample: HistorySample,
    pub attachments: AttachmentSample,
    pub attachment_write_count: u64,
    photos: PhotoGenerator,
    rng: SmallRng,
    /// The chunk in which the previous interval ended, and the index of its first line that is still to be sent.
    remainder: Option<(TraceChunk, usize)>,
    imported_bytes: u64,
    /// The latest estimate of the trace time of the history's last write.
    history_end_ms: i64,
}

impl Importer {
    pub fn new(site: Arc<Site>) -> Result<Self> {
        let seed = site.spec.get_workload_seed();
        let (scenario, workload) = (&site.spec.scenario, &site.spec.scenario.workload);
        let catalog = Catalog::new(scenario.list_queried_collections(), workload.index.clone());
        Ok(Self {
            reader: site.spec.open_trace()?.with_lookahead(LOOKAHEAD_BYTES),
            model: PreloadModel::new(seed).with_catalog(catalog),
            sample: HistorySample::default(),
            attachments: AttachmentSample::default(),
            attachment_write_count: 0,
            photos: PhotoGenerator::new(workload.attachment_bytes.0, workload.get_mean_photo_bytes(), seed),
            rng: SmallRng::seed_from_u64(seed),
            remainder: None,
            imported_bytes: 0,
            history_end_ms: 0,
            site,
        })
    }

    /// Returns the trace time from the first write of the history to its last. Call this before the first import.
    pub fn estimate_history_span_ms(&mut self) -> Result<i64> {
        let Some(chunk) = self.reader.read_history_chunk()? else { return Ok(0) };
        let start_ms = chunk.parse_lines()?.first().map(|line| line.time_ms);
        self.remainder = Some((chunk, 0));
        self.history_end_ms = self.reader.estimate_history_end_ms()?.unwrap_or_default();
        Ok(start_ms.map_or(0, |start_ms| self.history_end_ms.saturating_sub(start_ms)))
    }

    /// Imports the writes up to the trace time `until`, which counts from the history's end, or else all that remain.
    /// Returns false if it has stopped earlier, at the end of the bulk import or of a seal that follows it.
    pub fn import_interval(&mut self, until: Option<TimeOffset>) -> Result<bool> {
        let (mut process, was_growing) = (None, self.is_growing());
        let result = self.send_interval(until, &mut process);
        // A broken pipe is only the symptom of a failed import, so the exit status takes precedence.
        process.map_or(Ok(()), |process| self.finish_process(process))?;
        if self.is_growing() && !was_growing {
            self.finish_process(self.start_process(0)?)?;
        }
        result
    }

    /// Returns the size of the bulk import, unless that is the whole history.
    fn get_growth_start_bytes(&self) -> Option<u64> {
        let (spec, share) = (&self.site.spec, self.site.spec.scenario.workload.grown_share);
        (share > 0.0).then(|| (spec.get_history_bytes() as f64 * (1.0 - share)) as u64)
    }

    pub fn is_growing(&self) -> bool {
        self.get_growth_start_bytes().is_some_and(|bytes| self.imported_bytes >= bytes)
    }

    fn send_interval(&mut self, until: Option<TimeOffset>, process: &mut Option<Child>) -> Result<bool> {
        let history_bytes = self.site.spec.get_history_bytes();
        let bulk_bytes = self.get_growth_start_bytes().unwrap_or(history_bytes);
        let end_bytes =
            if self.is_growing() { Some(self.imported_bytes + SEAL_BYTES) } else { self.get_growth_start_bytes() };
        let expected_bytes = if self.is_growing() {
            0
        } else {
            bulk_bytes.saturating_sub(self.imported_bytes) + self.photos.get_remaining_trace_bytes()
        };
        if until.is_none() {
            // Even if it has no write of its own, the last part commits what the earlier ones left staged.
            *process = Some(self.start_process(0)?);
        }
        while let Some((chunk, start)) = self.take_chunk()? {
            let limit_ms = until.map_or(i64::MAX, |offset| self.history_end_ms.saturating_add(offset.0));
            let lines = chunk.parse_lines()?;
            let end = start + lines[start..].iter().take_while(|line| line.time_ms <= limit_ms).count();
            if start < end {
                let child = match process {
                    Some(child) => child,
                    None => process.insert(self.start_process(expected_bytes)?),
                };
                let stdin = child.stdin.as_mut().expect("stdin is piped");
                self.send_lines(&lines[start..end], stdin)?;
                self.imported_bytes += (chunk.as_bytes().len() * (end - start)).div_ceil(lines.len()) as u64;
                let photos =
                    self.photos.generate_lines(self.imported_bytes as f64 / history_bytes as f64, &lines[start..end]);
                self.send_lines(&photos, stdin)?;
            }
            if end < lines.len() {
                drop(lines);
                self.remainder = Some((chunk, end));
                break;
            }
            self.site.observer.on_preload_progress(&self.site, self.imported_bytes, history_bytes);
            if end_bytes.is_some_and(|bytes| self.imported_bytes >= bytes) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn take_chunk(&mut self) -> Result<Option<(TraceChunk, usize)>> {
        match self.remainder.take() {
            Some(remainder) => Ok(Some(remainder)),
            None => Ok(self.reader.read_history_chunk()?.map(|chunk| (chunk, 0))),
        }
    }

    fn send_lines(&mut self, lines: &[TraceLine], stdin: &mut ChildStdin) -> Result<()> {
        for run in lines.chunk_by(|left, right| left.attachment.is_none() && right.attachment.is_none()) {
            if run[0].attachment.is_none() {
                self.send_record_lines(run, stdin)?;
            } else {
                write_lines(run, stdin)?;
                let write_count = self.attachments.add_line(&run[0])?;
                self.model.skip_positions(write_count);
                self.attachment_write_count += write_count;
            }
        }
        Ok(())
    }

    /// Writes `lines` to the pipe while the model applies them and the reader refills its lookahead.
    fn send_record_lines(&mut self, lines: &[TraceLine], stdin: &mut ChildStdin) -> Result<()> {
        if let Some(index) = self.site.spec.scenario.workload.index.as_ref().filter(|_| self.imported_bytes == 0) {
            write_lines(&[super::search::create_definition_line(index)?], stdin)?;
            self.model.skip_position();
        }
        let Self { reader, model, sample, rng, history_end_ms, .. } = self;
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| write_lines(lines, stdin));
            scope.spawn(|| {
                model.apply_lines(lines);
                lines.iter().for_each(|line| sample.add_write(line, rng));
            });
            *history_end_ms = reader.estimate_history_end_ms()?.unwrap_or_default();
            writer.join().expect("writing to a pipe does not panic")
        })
    }

    /// `expected_bytes` is the size of this part and all later ones, or 0 for the last part.
    fn start_process(&self, expected_bytes: u64) -> Result<Child> {
        let directories = &self.site.directories;
        let expected_bytes = expected_bytes.to_string();
        let mut command =
            self.site.fleet.create_command(&["import", "--format", "trace", "--expected-bytes", &expected_bytes]);
        command.arg("--data-dir").arg(directories.get_data_directory(PRIMARY_NAME)).arg("-");
        let log = File::create(directories.get_log_path(LOG_NAME))?;
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let process = command.spawn().context("cannot start `pallas import`")?;
        // If the kernel refuses this size, the default one only costs context switches.
        #[cfg(target_os = "linux")]
        let _ = process.stdin.as_ref().map(|stdin| rustix::pipe::fcntl_setpipe_size(stdin, PIPE_BYTES));
        Ok(process)
    }

    fn finish_process(&self, mut process: Child) -> Result<()> {
        let status = process.wait()?;
        let output = std::fs::read_to_string(self.site.directories.get_log_path(LOG_NAME))?;
        ensure!(status.success(), "`pallas import` ended with {status}: {}", output.trim());
        Ok(())
    }
}

fn write_lines(lines: &[TraceLine], stdin: &mut ChildStdin) -> Result<()> {
    let mut writer = BufWriter::with_capacity(PIPE_BYTES / 4, stdin);
    for line in lines {
        serde_json::to_writer(&mut writer, line)?;
        writer.write_all(b"\n")?;
    }
    Ok(writer.flush()?)
}
