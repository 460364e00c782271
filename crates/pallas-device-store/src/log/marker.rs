//! The file that shows which commits both logs have lost from their ends.
//!
//! Its first block has the last synced commit of each log. Its second has a third copy of the outbox's head, and is
//! synced together with each new write. Fsyncs that run concurrently complete in any order, so that copy shows that a
//! write was begun, but not that it was acknowledged.

use std::io;

use bytes::Bytes;
use pallas_device_core::storage::{OUTBOX_HEAD_KEY, Table};

use super::Log;
use super::checksum::{CHECKSUM_BYTES, append_block};
use super::record::{SyncedCommits, decode_synced_commits, encode_synced_commits};
use crate::disk::{Disk, FileName, is_disk_full};
use crate::row_key::{RowKey, encode_row_key};

const HEAD_OFFSET: u64 = (size_of::<SyncedCommits>() + CHECKSUM_BYTES) as u64;
/// The commit number, the length of the value in one byte, and the padded value.
const HEAD_BYTES: usize = size_of::<u64>() + 1 + u8::MAX as usize;

/// The head of the outbox, as the last commit with a new write stored it.
pub struct HeadCopy {
    pub commit_number: u64,
    pub value: Bytes,
}

pub fn encode_head_key() -> RowKey {
    encode_row_key(Table::ClientState, OUTBOX_HEAD_KEY)
}

impl<D: Disk> Log<D> {
    pub(super) fn read_marker(&self) -> Option<SyncedCommits> {
        decode_synced_commits(&self.scan_block(FileName::Marker, 0, 0, size_of::<SyncedCommits>())?)
    }

    pub fn write_marker(&self) -> io::Result<()> {
        self.write_marker_block(0, &encode_synced_commits(self.synced_commits))
    }

    pub(super) fn sync_marker(&self) -> io::Result<()> {
        self.write_marker()?;
        self.disk.sync_files(&[FileName::Marker])?;
        self.disk.sync_directory()
    }

    /// Returns the copy of the head if the logs have only an older head, or none.
    pub(super) fn find_missing_head(&self) -> Option<HeadCopy> {
        let block = self.scan_block(FileName::Marker, HEAD_OFFSET, 0, HEAD_BYTES)?;
        let (number_bytes, [length, padded @ ..]) = block.split_first_chunk()? else { return None };
        let commit_number = u64::from_le_bytes(*number_bytes);
        let logged_number = self.index.get_row(&encode_head_key()).map_or(0, |entry| entry.commit_number);
        let value = Bytes::copy_from_slice(&padded[..usize::from(*length)]);
        (commit_number > logged_number).then_some(HeadCopy { commit_number, value })
    }

    /// A `commit_number` of 0 removes the copy.
    pub(super) fn write_head_copy(&self, commit_number: u64, value: &[u8]) -> io::Result<()> {
        let length = u8::try_from(value.len()).map_err(io::Error::other)?;
        let mut data = [&commit_number.to_le_bytes()[..], &[length], value].concat();
        data.resize(HEAD_BYTES, 0);
        match self.write_marker_block(HEAD_OFFSET, &data) {
            // Only the first copy lengthens the file, and the logs already have its write.
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result,
        }
    }

    fn write_marker_block(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut block = Vec::new();
        append_block(&mut block, 0, data);
        self.disk.write_range(FileName::Marker, offset, &block)
    }
}
