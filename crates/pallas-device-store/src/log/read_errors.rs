//! Unreadable is not corrupt: the bytes behind a read error may be intact.
//!
//! A read error fails the operation, unless the other log has the row. Only a bad sector counts as damage, and only if
//! that loses no mirrored row.

use std::collections::BTreeSet;
use std::io;

use super::Log;
use crate::disk::{BAD_SECTOR, Disk, FileName, SECTOR_BYTES, Side};

/// Marks the error of a read, after which the caller can open the log again.
#[derive(Debug, thiserror::Error)]
#[error("{file}: {cause}")]
pub struct ReadError {
    file: FileName,
    cause: io::Error,
}

/// The file and offset of each sector whose read has failed.
#[derive(Default)]
pub struct UnreadableSectors(BTreeSet<(FileName, u64)>);

impl<D: Disk> Log<D> {
    pub(super) fn read_range(&self, file: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let result = self.disk.read_range(file, offset, length);
        result.map_err(|cause| io::Error::new(cause.kind(), ReadError { file, cause }))
    }

    /// Returns zeros for unreadable sectors. No write may depend on them before [`Self::verify_bad_sectors`].
    pub(super) fn read_readable_sectors(&self, file: FileName, offset: u64, length: usize) -> Vec<u8> {
        let mut data = self.disk.read_range(file, offset, length).unwrap_or_default();
        while data.len() < length {
            let position = offset + data.len() as u64;
            let sector_offset = position - position % SECTOR_BYTES as u64;
            let sector = self.disk.read_range(file, sector_offset, SECTOR_BYTES).unwrap_or_else(|_| {
                self.record_bad_sector(file, sector_offset);
                vec![0; SECTOR_BYTES]
            });
            data.extend_from_slice(&sector[(position - sector_offset) as usize..]);
        }
        data.truncate(length);
        data
    }

    /// Fails unless each unreadable sector is a bad one, and none can hide the only record of a mirrored row.
    pub(super) fn verify_bad_sectors(&self, is_intact: [bool; 2]) -> io::Result<()> {
        let sectors = &self.unreadable_sectors.borrow().0;
        // The list has the record count of a sealed segment, but nothing shows where any other ends.
        let has_all_records = |side| {
            let is_sealed = |id| self.segments.iter_sealed().any(|(sealed, _)| sealed == id);
            is_intact[side as usize]
                && !sectors
                    .iter()
                    .any(|&(file, _)| matches!(file, FileName::Segment(id) if id.side() == side && !is_sealed(id)))
        };
        let has_mirrored_rows =
            Side::BOTH.into_iter().any(has_all_records) || sectors.iter().all(|&(file, _)| file == FileName::Marker);
        sectors.iter().try_for_each(|&(file, offset)| match self.read_range(file, offset, SECTOR_BYTES) {
            Err(error) if error.kind() == BAD_SECTOR && has_mirrored_rows => Ok(()),
            Err(error) => Err(error),
            Ok(_) => Err(io::Error::other(ReadError { file, cause: io::Error::other("transient read error") })),
        })
    }

    pub(super) fn record_bad_sector(&self, file: FileName, offset: u64) {
        self.unreadable_sectors.borrow_mut().0.insert((file, offset));
    }

    pub(super) fn has_any_bad_sector(&self) -> bool {
        !self.unreadable_sectors.borrow().0.is_empty()
    }

    pub(super) fn has_bad_sector(&self, file: impl Into<FileName>) -> bool {
        let file = file.into();
        self.unreadable_sectors.borrow().0.range((file, 0)..=(file, u64::MAX)).next().is_some()
    }
}
