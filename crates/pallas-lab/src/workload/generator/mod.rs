//! The seeded trace generator: a sequential schedule of writes, rendered in parallel.

pub(super) mod clock;
pub(super) mod json_writer;
pub(super) mod language;
pub(super) mod population;
pub(super) mod profiles;
pub(super) mod random;
pub(super) mod revision;
mod schedule;
mod sizing;
#[cfg(test)]
mod tests;

use std::io::{self, BufRead, Cursor, Read};

use anyhow::{Result, ensure};

use self::json_writer::JsonWriter;
use self::population::Population;
use self::schedule::{Schedule, ScheduledWrite};
use super::Profile;

/// The output of one parallel task.
const TARGET_BUFFER_BYTES: usize = 64_000;
const BUFFERS_PER_BATCH: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GeneratorOptions {
    pub profile: Profile,
    /// The number of records that the first `history_bytes` of the trace create.
    pub records: u64,
    pub history_bytes: u64,
    pub devices: u32,
    pub seed: u64,
}

/// An endless trace. Its bytes depend only on the options, not on the thread count or the platform.
pub struct Generator {
    population: Population,
    schedule: Schedule,
    lines_per_buffer: usize,
    current_buffer: Cursor<Vec<u8>>,
    next_buffers: std::vec::IntoIter<Vec<u8>>,
}

impl Generator {
    pub fn new(options: &GeneratorOptions) -> Result<Self> {
        ensure!(options.records > 0, "records must be at least 1");
        ensure!(options.devices > 0, "devices must be at least 1");
        let mut population =
            Population::new(options.profile.get_schema(), options.records, options.devices, options.seed);
        sizing::fit_population(&mut population, options.history_bytes);
        Ok(Self::with_schedule(Schedule::new(&population), population))
    }

    fn with_schedule(schedule: Schedule, population: Population) -> Self {
        let (current_buffer, next_buffers) = Default::default();
        Self { population, schedule, lines_per_buffer: 1, current_buffer, next_buffers }
    }

    /// Restarts the trace at the 0-based `line_index`. Earlier lines are scheduled but not rendered.
    pub fn starting_at(self, line_index: u64) -> Self {
        let mut schedule = Schedule::new(&self.population);
        for _ in 0..line_index {
            schedule.pop_write(&self.population);
        }
        Self::with_schedule(schedule, self.population)
    }

    fn render_batch(&mut self) -> Vec<Vec<u8>> {
        let Self { population, schedule, lines_per_buffer, .. } = self;
        let population = &*population;
        let mut buffers = vec![Vec::new(); BUFFERS_PER_BATCH];
        // Each task starts as soon as its writes are scheduled, so scheduling overlaps rendering.
        rayon::in_place_scope(|scope| {
            for buffer in &mut buffers {
                let writes: Vec<_> = (0..*lines_per_buffer).map(|_| schedule.pop_write(population)).collect();
                scope.spawn(move |_| *buffer = render_writes(population, &writes));
            }
        });
        let buffer_bytes = buffers.iter().map(Vec::len).sum::<usize>() / BUFFERS_PER_BATCH;
        *lines_per_buffer = (*lines_per_buffer * TARGET_BUFFER_BYTES).div_ceil(buffer_bytes);
        buffers
    }
}

fn render_writes(population: &Population, writes: &[ScheduledWrite]) -> Vec<u8> {
    let mut json = JsonWriter { bytes: Vec::with_capacity(TARGET_BUFFER_BYTES * 3 / 2) };
    for write in writes {
        population.get_record(write.record_index).get_revision(write.revision_number).render_line(&mut json);
    }
    json.bytes
}

impl BufRead for Generator {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.current_buffer.fill_buf()?.is_empty() {
            match self.next_buffers.next() {
                Some(buffer) => self.current_buffer = Cursor::new(buffer),
                None => self.next_buffers = self.render_batch().into_iter(),
            }
        }
        self.current_buffer.fill_buf()
    }

    fn consume(&mut self, byte_count: usize) {
        self.current_buffer.consume(byte_count);
    }
}

impl Read for Generator {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.current_buffer.read(output)
    }
}
