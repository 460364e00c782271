//! Decides where sections end. This is not part of the format.

use super::Encoder;
use crate::block::{get_raw_size, split_blocks, sum_raw_size};
use crate::entry::LogEntry;

/// The cells, observations and words of a static section, which set the time that a point read takes.
const TARGET_EVENT_COUNT: usize = 8_000;
/// The same for a section that a read may have to fetch over the link.
const SMALL_EVENT_COUNT: usize = 2_000;
/// The range of the raw size at which a static section ends.
const MIN_SECTION_SIZE: usize = 16 << 10;
const MAX_SECTION_SIZE: usize = 1 << 20;
/// A record continues in a new section, where its next version is coded in full, only after this many times its size.
const MIN_VERSIONS_PER_SECTION: usize = 256;

/// Splits `entries` into runs that end with the record at which their raw size reaches `run_size`, or within a record
/// that has many versions.
pub fn split_records(entries: &[LogEntry], run_size: usize) -> impl Iterator<Item = &[LogEntry]> {
    let (mut raw_size, mut max_value_size) = (0, 0);
    entries.chunk_by(move |entry, next| {
        raw_size += get_raw_size(entry);
        max_value_size = if entry.key == next.key { entry.value.len().max(max_value_size) } else { 0 };
        let max_size = match entry.key == next.key {
            true => (run_size + run_size / 2).max(MIN_VERSIONS_PER_SECTION * max_value_size),
            false => run_size,
        };
        if raw_size >= max_size {
            (raw_size, max_value_size) = (0, 0);
        }
        raw_size > 0
    })
}

impl Encoder<'_> {
    pub fn with_small_sections(mut self) -> Self {
        self.hints.has_small_sections = true;
        self
    }

    /// Turns `entries` into cells, and calls `finish_section` after each section. With adaptive models there is one,
    /// unless the data has more cells than the encoder may hold.
    pub fn for_each_section(
        &mut self,
        mut entries: &[LogEntry],
        mut finish_section: impl FnMut(&mut Self, &[LogEntry]),
    ) {
        let (is_static, mut max_size) = (self.dictionary.sections.is_static(), usize::MAX);
        // Training must see the choices that are made at the start of a block.
        self.hints.paths.clear();
        loop {
            let run_size = if is_static { self.hints.section_size.max(MIN_SECTION_SIZE) } else { usize::MAX / 2 };
            let Some(section) = split_records(entries, run_size).flat_map(|run| split_blocks(run, max_size)).next()
            else {
                return;
            };
            let encoded_count = self.encode_entries(section);
            let encoded_size = sum_raw_size(&section[..encoded_count]);
            if encoded_count == section.len() {
                let event_count = self.cells.get_event_count() + self.word_count;
                let target_count = if self.hints.has_small_sections { SMALL_EVENT_COUNT } else { TARGET_EVENT_COUNT };
                self.hints.section_size = (encoded_size * target_count / event_count).min(MAX_SECTION_SIZE);
                finish_section(self, section);
                entries = &entries[encoded_count..];
            } else {
                max_size = encoded_size / 8 * 7;
            }
            self.reset_section(is_static);
        }
    }

    fn reset_section(&mut self, is_static: bool) {
        self.cells.clear();
        let (cells, hints) = match is_static {
            true => (std::mem::take(&mut self.cells), std::mem::take(&mut self.hints)),
            false => Default::default(),
        };
        let sampled_templates = self.sampled_templates.as_ref().map(|_| Vec::new());
        *self = Self { sampled_templates, ..Self::with_buffers(self.dictionary, cells, hints) };
    }
}
