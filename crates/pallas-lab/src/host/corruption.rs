//! Damages a stopped device's files, as failing flash memory would.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::TOKEN_FILE;
use crate::files;

const BYTES_PER_FLIP: u64 = 64 * 1024;
const SECTOR_BYTES: u64 = 4096;

/// Flips one random bit per [`BYTES_PER_FLIP`] in each file, except in the token that the lab itself needs.
pub fn flip_bits(data_directory: &Path, seed: u64) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    for (path, metadata) in files::list_files(data_directory).filter(|(path, _)| !path.ends_with(TOKEN_FILE)) {
        let file = File::options().read(true).write(true).open(path)?;
        for _ in 0..metadata.len().div_ceil(BYTES_PER_FLIP) {
            let (offset, mut byte) = (rng.random_range(0..metadata.len()), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
        }
    }
    Ok(())
}

/// Overwrites one sector of a random file, truncates it or removes it.
pub fn damage_file(data_directory: &Path, seed: u64) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let files =
        files::list_files(data_directory).filter(|(path, metadata)| !path.ends_with(TOKEN_FILE) && metadata.len() > 0);
    let Some((path, metadata)) = files.choose(&mut rng) else { return Ok(()) };
    let (file, offset) = (File::options().write(true).open(&path)?, rng.random_range(0..metadata.len()));
    let sector_offset = offset - offset % SECTOR_BYTES;
    let garbage = vec![0xAA; SECTOR_BYTES.min(metadata.len() - sector_offset) as usize];
    Ok(match rng.random_range(0..3) {
        0 => file.write_all_at(&garbage, sector_offset),
        1 => file.set_len(offset),
        _ => std::fs::remove_file(path),
    }?)
}
