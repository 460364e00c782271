//! Reads the headers and keys of a segment file, of which any part may be damaged, torn or left from an earlier use.

use std::collections::BTreeSet;

use pallas_device_core::storage::Table;

use super::Log;
use super::checksum::{CHECKSUM_BYTES, compute_syndrome};
use super::index::Location;
use super::last_commit::PartialCommit;
use super::record::{HEADER_BYTES, Header, Record, RecordKind};
use crate::disk::{Disk, FileName, SegmentId, Side};
use crate::row_key::get_table;

/// Large enough for many small records, and small enough to skip most of a fragment.
const READ_BYTES: usize = 16 << 10;

pub struct ScannedFile {
    pub id: SegmentId,
    pub file_bytes: u64,
    pub records: Vec<Record>,
    /// The end of the last record found, even if that record was discarded.
    pub written_bytes: u64,
}

impl ScannedFile {
    pub fn iter_commits(&self) -> impl Iterator<Item = &Record> {
        self.records.iter().filter(|record| record.header.kind == RecordKind::Commit)
    }

    pub fn get_last_commit_number(&self) -> u64 {
        self.iter_commits().last().map_or(0, |record| record.header.commit_number)
    }

    /// Returns the number of leading records that belong to the commits up to `commit_number`.
    pub fn count_records_through(&self, commit_number: u64) -> usize {
        self.records.iter().rposition(|record| record.header.commit_number <= commit_number).map_or(0, |last| last + 1)
    }

    /// Returns the end of the first `record_count` records.
    pub fn get_end_offset(&self, record_count: usize) -> u64 {
        self.records[..record_count].last().map_or(0, Record::end_offset)
    }

    pub fn has_gap(&self) -> bool {
        self.records.iter().enumerate().any(|(index, record)| record.offset != self.get_end_offset(index))
    }
}

struct BufferedReader<'a, D> {
    log: &'a Log<D>,
    id: SegmentId,
    buffer_offset: u64,
    buffer: Vec<u8>,
}

impl<D: Disk> BufferedReader<'_, D> {
    /// Returns at least `min_length` bytes from `offset` on.
    fn read_from(&mut self, offset: u64, min_length: usize) -> &[u8] {
        if offset < self.buffer_offset || offset + min_length as u64 > self.buffer_offset + self.buffer.len() as u64 {
            self.buffer = self.log.read_readable_sectors(self.id.into(), offset, min_length.max(READ_BYTES));
            self.buffer_offset = offset;
        }
        &self.buffer[(offset - self.buffer_offset) as usize..]
    }

    /// Returns the offset of the first intact header from `offset` on, or one that is not below `file_bytes`.
    fn find_header(&mut self, mut offset: u64, file_bytes: u64) -> u64 {
        let seed = self.id.0.into();
        while offset < file_bytes {
            let mut blocks = self.read_from(offset, HEADER_BYTES).windows(HEADER_BYTES);
            let block_count = blocks.len().min((file_bytes - offset) as usize);
            let is_header =
                |block: &[u8]| block[0] != 0 && Header::parse(block).is_some() && compute_syndrome(seed, block) == 0;
            match blocks.by_ref().take(block_count).position(is_header) {
                Some(index) => return offset + index as u64,
                None => offset += block_count as u64,
            }
        }
        offset
    }
}

impl<D: Disk> Log<D> {
    pub(super) fn scan_file(&self, id: SegmentId, file_bytes: u64) -> ScannedFile {
        let mut reader = BufferedReader { log: self, id, buffer_offset: 0, buffer: Vec::new() };
        let (mut records, mut offset, mut last_commit_number) = (Vec::new(), 0, 0);
        while offset < file_bytes {
            // A torn commit can return behind later ones if the fsync of its erasure failed.
            let is_valid =
                |record: &Record| record.end_offset() <= file_bytes && record.header.commit_number > last_commit_number;
            match self.read_record(&mut reader, offset, file_bytes).filter(is_valid) {
                Some(record) => {
                    if record.header.kind == RecordKind::Commit {
                        last_commit_number = record.header.commit_number;
                    }
                    offset = record.end_offset();
                    records.push(record);
                }
                None => offset = reader.find_header(offset + 1, file_bytes),
            }
        }
        ScannedFile { id, file_bytes, written_bytes: records.last().map_or(0, Record::end_offset), records }
    }

    fn read_record(&self, reader: &mut BufferedReader<D>, offset: u64, file_bytes: u64) -> Option<Record> {
        let id = reader.id;
        let mut read_block = |offset, seed, length| {
            // A missing last byte can pass for a flipped bit, whose correction would lengthen the file.
            (offset + length as u64 <= file_bytes).then_some(())?;
            self.verify_block(id.into(), offset, seed, reader.read_from(offset, length)[..length].to_vec())
        };
        let header = Header::parse(&read_block(offset, id.0.into(), HEADER_BYTES)?)?;
        let key_bytes = usize::from(header.key_length) + CHECKSUM_BYTES;
        let key = read_block(offset + HEADER_BYTES as u64, header.commit_number, key_bytes)?;
        Some(Record { header, key: key.into(), offset })
    }

    /// Returns the `length` bytes of data of a block, or `None` if it is corrupt or unreadable.
    pub(super) fn scan_block(&self, file: FileName, offset: u64, seed: u64, length: usize) -> Option<Vec<u8>> {
        self.verify_block(file, offset, seed, self.read_readable_sectors(file, offset, length + CHECKSUM_BYTES))
    }

    pub(super) fn scan_record_value(&self, id: SegmentId, record: &Record) -> Option<Vec<u8>> {
        let offset = Location::new(id, record).get_value_offset(&record.key);
        self.scan_block(id.into(), offset, record.header.commit_number, record.header.value_length as usize)
    }

    /// Of the commits after `synced_commit_number`, keeps those before the first that is incomplete, and returns that one.
    ///
    /// Without the marker, an incomplete commit may be a synced one that was damaged, so its intact irreplaceable rows
    /// stay too.
    pub(super) fn discard_torn_commits(
        &self,
        file: &mut ScannedFile,
        synced_commit_number: u64,
        has_marker: bool,
    ) -> Option<PartialCommit> {
        let mut kept_count = file.count_records_through(synced_commit_number);
        for (index, record) in file.records.iter().enumerate().skip(kept_count) {
            match record.header.kind {
                _ if record.offset != file.get_end_offset(index) => break,
                RecordKind::Put if self.scan_record_value(file.id, record).is_none() => break,
                RecordKind::Commit => kept_count = index + 1,
                RecordKind::Put | RecordKind::Delete => {}
            }
        }
        let incomplete = file.records.split_off(kept_count);
        let mut commits = incomplete.chunk_by(|left, right| left.header.commit_number == right.header.commit_number);
        let (segment, start_offset) = (file.id, file.get_end_offset(kept_count));
        let partial = commits.next().map(|records| PartialCommit { segment, start_offset, records: records.into() });
        file.records.extend(incomplete.into_iter().filter(|record| {
            !has_marker
                && record.header.kind == RecordKind::Put
                && get_table(&record.key).is_some_and(Table::is_irreplaceable)
                && self.scan_record_value(file.id, record).is_some()
        }));
        partial
    }

    /// If the main log has synced the last commit, keeps those rows of the mirror's `partial` one that it has lost since.
    pub(super) fn keep_unique_rows(&self, files: &mut [ScannedFile], partial: &PartialCommit) {
        let is_intact = |id, record: &Record| {
            (record.header.kind, record.header.commit_number) == (RecordKind::Put, self.commit_number)
                && self.scan_record_value(id, record).is_some()
        };
        if partial.segment.side() == Side::Main || self.synced_commits[Side::Main as usize] < self.commit_number {
            return;
        }
        let intact_keys = BTreeSet::from_iter(files.iter().flat_map(|file| {
            file.records.iter().filter(|record| is_intact(file.id, record)).map(|record| record.key.clone())
        }));
        if let Some(file) = files.iter_mut().find(|file| file.id == partial.segment) {
            let missing = partial.records.iter().filter(|record| !intact_keys.contains(&record.key));
            file.records.extend(missing.filter(|record| is_intact(partial.segment, record)).cloned());
        }
    }
}
