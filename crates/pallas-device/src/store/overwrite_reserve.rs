//! A file that only holds space. On a copy-on-write file system, even an overwrite of a segment needs a free block.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rand::RngCore;

pub const FILE_NAME: &str = "overwrite-reserve";

/// Creates the reserve in `directory` unless it already has `byte_count` bytes.
pub fn provide_reserve(directory: &Path, byte_count: u64) {
    let path = directory.join(FILE_NAME);
    if path.metadata().is_ok_and(|metadata| metadata.len() == byte_count) {
        return;
    }
    // A file system that compresses would reserve nothing for zeros.
    let mut contents = vec![0; byte_count as usize];
    rand::rng().fill_bytes(&mut contents);
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    if let Err(error) = file.and_then(|mut file| file.write_all(&contents)) {
        tracing::debug!(%error, "cannot reserve space for overwrites");
    }
}

/// Runs `write`. If it lacks space although it `is_overwrite`, deletes the reserve in `directory` and runs it again.
pub fn write_with_reserve(
    directory: &Path,
    is_overwrite: impl FnOnce() -> bool,
    write: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    write().or_else(|error| {
        let lacks_space = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if lacks_space && is_overwrite() && fs::remove_file(directory.join(FILE_NAME)).is_ok() {
            write()
        } else {
            Err(error)
        }
    })
}
