//! The files of a log, and the operations on them.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

pub const SECTOR_BYTES: usize = 4096;

/// See [`Disk::read_range`].
pub const BAD_SECTOR: io::ErrorKind = io::ErrorKind::InvalidData;

/// One of the two logs. They share no file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Main,
    Mirror,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::Main, Self::Mirror];
}

/// Even in the main log and odd in the mirror log. It seeds the checksums of the segment's record headers, so renaming
/// a file invalidates all its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId(pub u32);

impl SegmentId {
    pub fn side(self) -> Side {
        Side::BOTH[self.0 as usize % 2]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    Marker,
    Segment(SegmentId),
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
        let id = name.strip_suffix(".segment").and_then(|id| id.parse().ok());
        Some(id.map_or(Self::Marker, |id| Self::Segment(SegmentId(id)))).filter(|file| file.to_string() == name)
    }
}

impl From<SegmentId> for FileName {
    fn from(id: SegmentId) -> Self {
        Self::Segment(id)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Marker => formatter.write_str("sync-marker"),
            Self::Segment(id) => write!(formatter, "{:010}.segment", id.0),
        }
    }
}

/// A directory. A power loss may undo any part of a write that is not synced, but changes no byte outside of it.
pub trait Disk {
    /// Returns each file with its length.
    fn list_files(&self) -> io::Result<Vec<(FileName, u64)>>;

    /// Bytes beyond the end of the file or of a missing file read as zeros. The error of a sector that stays unreadable
    /// has the kind [`BAD_SECTOR`]; any other may be transient.
    fn read_range(&self, file: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Asks the operating system to drop its cached copy of every file.
    fn evict_cached_pages(&self) {}

    /// Creates `file` if it is missing.
    fn write_range(&self, file: FileName, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes the contents of `files` durable, in any order.
    fn sync_files(&self, files: &[FileName]) -> io::Result<()>;

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()>;

    /// Succeeds if `file` is missing.
    fn remove_file(&self, file: FileName) -> io::Result<()>;

    /// Makes the creation, renaming and removal of files durable.
    fn sync_directory(&self) -> io::Result<()>;
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
