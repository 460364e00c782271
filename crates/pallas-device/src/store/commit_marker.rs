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

    /// Commit numbers wrap around.
    pub fn is_ahead_of(&mut self, commit_number: i32) -> io::Result<bool> {
        let mut contents = Vec::new();
        self.0.read_to_end(&mut contents)?;
        let marked_number =
            strip_checksum(0, &contents).and_then(|bytes| bytes.try_into().ok()).map(i32::from_le_bytes);
        Ok(marked_number.is_some_and(|marked_number| marked_number.wrapping_sub(commit_number) > 0))
    }

    /// Has no fsync of its own, which would double the latency of every write.
    pub fn record_commit(&self, commit_number: i32) -> io::Result<()> {
        self.0.write_all_at(&append_checksum(0, &commit_number.to_le_bytes()), 0)
    }
}
