//! Detects a database that has lost acknowledged commits (rule S5).
//!
//! SQLite takes a truncated or damaged write-ahead log for a torn append, and silently drops its end. The database
//! therefore counts its durable commits, and a second file repeats each count after the commit's fsync. That file is
//! never ahead of an intact database.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::row_codec::{append_checksum, strip_checksum};

/// A commit number and its checksum.
const COPY_BYTES: usize = 12;
/// All copies fit into one sector. They keep a bit flip in the marker from costing the device its membership.
const COPY_COUNT: usize = 8;

pub struct CommitMarker(File);

impl CommitMarker {
    pub fn open(directory: &Path) -> io::Result<Self> {
        File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(directory.join("commit-marker"))
            .map(Self)
    }

    /// Commit numbers wrap around. A marker without an intact copy may have been ahead, and so counts as ahead.
    pub fn is_ahead_of(&mut self, commit_number: i32) -> io::Result<bool> {
        let mut contents = Vec::new();
        self.0.read_to_end(&mut contents)?;
        if contents.is_empty() && commit_number == 0 {
            return self.record_commit_durably(0).map(|()| false);
        }
        let mut copies = contents.chunks(COPY_BYTES).filter_map(|copy| strip_checksum(0, copy)?.try_into().ok());
        Ok(copies.next().is_none_or(|copy| i32::from_le_bytes(copy).wrapping_sub(commit_number) > 0))
    }

    pub fn record_commit_durably(&self, commit_number: i32) -> io::Result<()> {
        self.record_commit(commit_number)?;
        self.0.sync_data()
    }

    /// Has no fsync of its own, which would double the latency of every write.
    pub fn record_commit(&self, commit_number: i32) -> io::Result<()> {
        self.0.write_all_at(&append_checksum(0, &commit_number.to_le_bytes()).repeat(COPY_COUNT), 0)
    }
}
