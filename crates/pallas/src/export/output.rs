//! The file of an export.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use pallas_net::files::sync_parent;

/// The limit of Linux.
const MAX_SYMLINK_COUNT: usize = 40;

/// As [`write_plain_file`], but compresses the content if the extension of `path` says so.
pub fn write_file<T>(path: &Path, write_content: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
    write_plain_file(path, |file| write_compressed(path, file, write_content))
}

/// Atomically and durably replaces the file that `path` names or links to with an owner-only file, unless
/// `write_content` fails. A device or pipe is written as is.
pub fn write_plain_file<T>(path: &Path, write_content: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return write_content(&File::create(path)?);
    }
    let target = resolve_symlinks(path)?;
    let file = tempfile::NamedTempFile::new_in(target.parent().unwrap_or(&target))?;
    let output = write_content(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist(&target)?;
    sync_parent(&target)?;
    Ok(output)
}

/// Unlike [`Path::canonicalize`], this accepts a target that does not exist yet.
fn resolve_symlinks(path: &Path) -> Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MAX_SYMLINK_COUNT {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = path.with_file_name("").join(path.read_link()?);
    }
    bail!("the path has over {MAX_SYMLINK_COUNT} levels of symbolic links")
}

fn write_compressed<T>(
    path: &Path,
    mut file: &File,
    write_content: impl FnOnce(&mut dyn Write) -> Result<T>,
) -> Result<T> {
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("gz") => {
            let mut encoder = flate2::write::GzEncoder::new(file, Default::default());
            let output = write_content(&mut encoder)?;
            Ok(encoder.finish().map(|_| output)?)
        }
        Some("zst") => {
            let mut encoder = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
            let output = write_content(&mut encoder)?;
            Ok(encoder.finish().map(|_| output)?)
        }
        _ => write_content(&mut file),
    }
}
