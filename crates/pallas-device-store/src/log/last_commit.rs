//! Completes a last commit of which each log has only a part.
//!
//! A power loss may leave the marker behind, so that damage to the last commit in both logs looks like a torn append.

use std::collections::BTreeMap;

use super::Log;
use super::record::{Record, RecordBuffer, RecordKind};
use crate::disk::{Disk, SegmentId, Side};
use crate::row_key::is_mirrored;

/// The records that one file has of its first incomplete commit.
pub struct PartialCommit {
    pub segment: SegmentId,
    pub start_offset: u64,
    pub records: Vec<Record>,
}

impl<D: Disk> Log<D> {
    /// Returns the whole commit of the mirror log, if `parts` prove that they have an intact copy of each of its rows.
    pub(super) fn merge_partial_commits(&self, parts: &[PartialCommit]) -> Option<RecordBuffer> {
        let find_part = |side| parts.iter().rfind(|part| part.segment.side() == side);
        let (main, mirror) = (find_part(Side::Main)?, find_part(Side::Mirror)?);
        let commit_number = main.records[0].header.commit_number;
        (mirror.records[0].header.commit_number == commit_number).then_some(())?;
        let mut rows = BTreeMap::new();
        for part in [main, mirror] {
            for record in part.records.iter().filter(|record| record.header.kind != RecordKind::Commit) {
                let (_, value) = rows.entry(&record.key).or_insert((record.header, None));
                *value = value.take().or_else(|| match record.header.kind {
                    RecordKind::Put => self.scan_record_value(part.segment, record),
                    _ => Some(Vec::new()),
                });
            }
        }
        // No row is missing if the known ones fill the range before a commit record.
        let commit = [main, mirror].into_iter().find_map(|part| {
            let is_in_log = |key: &[u8]| part.segment.side() == Side::Main || is_mirrored(key);
            let sizes = rows.iter().filter(|(key, _)| is_in_log(key)).map(|(_, (header, _))| header.record_bytes());
            let end_offset = part.start_offset + sizes.sum::<u64>();
            part.records.last().filter(|last| (last.header.kind, last.offset) == (RecordKind::Commit, end_offset))
        })?;
        let mut buffer = RecordBuffer::new(mirror.segment, mirror.start_offset);
        for (key, (header, value)) in rows.into_iter().filter(|(key, _)| is_mirrored(key)) {
            buffer.append_record(header.kind, commit_number, key, &value?);
        }
        buffer.append_record(RecordKind::Commit, commit_number, &commit.key, &[]);
        // The write must leave the intact records as they are, even if it is interrupted.
        let is_unchanged =
            |old: &Record| buffer.records.iter().any(|new| (new.offset, &new.key) == (old.offset, &old.key));
        mirror.records.iter().all(is_unchanged).then_some(buffer)
    }
}
