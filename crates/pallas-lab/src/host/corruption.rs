//! Damages a stopped device's files, as failing flash memory would.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::TOKEN_FILE;
use crate::files;

const BYTES_PER_FLIP: u64 = 64 * 1024;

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
