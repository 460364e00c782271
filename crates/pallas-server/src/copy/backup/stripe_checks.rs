//! Remembers which stripe files of a backup had the right hash, and decides when to hash them again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use pallas_codec::hash::Hash;

use crate::archive::StripeFiles;

/// Unchanged files are hashed again at this rate, or faster if a pass would otherwise exceed [`MAX_PASS_DURATION`].
const SCRUB_BYTES_PER_SECOND: u64 = 250_000;
const MAX_PASS_DURATION: Duration = Duration::from_secs(24 * 60 * 60);

/// The size and modification time of a file.
type FileVersion = (u64, SystemTime);

pub(super) struct StripeChecks {
    intact_files: BTreeMap<Hash, FileVersion>,
    last_scrubbed: Hash,
    next_scrub_at: Instant,
}

impl StripeChecks {
    pub fn new() -> Self {
        Self { intact_files: BTreeMap::new(), last_scrubbed: Hash::default(), next_scrub_at: Instant::now() }
    }

    /// Forgets the stripes that are not in `listed`, and those whose turn in the scrub has come.
    pub fn expire_checks(&mut self, listed: &BTreeSet<Hash>) {
        self.intact_files.retain(|hash, _| listed.contains(hash));
        let total_bytes: u64 = self.intact_files.values().map(|(size, _)| size).sum();
        let (rate, now) = (SCRUB_BYTES_PER_SECOND.max(total_bytes / MAX_PASS_DURATION.as_secs()), Instant::now());
        while self.next_scrub_at < now {
            let next = self.intact_files.range(self.last_scrubbed..).find(|(hash, _)| **hash != self.last_scrubbed);
            let Some((&hash, &(size, _))) = next.or(self.intact_files.first_key_value()) else {
                self.next_scrub_at = now;
                return;
            };
            self.intact_files.remove(&hash);
            self.last_scrubbed = hash;
            self.next_scrub_at += Duration::from_secs_f64(size as f64 / rate as f64);
        }
    }

    /// Hashes the file, unless it is unchanged since its last check.
    pub fn is_intact(&mut self, files: &StripeFiles, hash: Hash) -> bool {
        let Ok(version) = files.read_metadata(hash).and_then(|metadata| Ok((metadata.len(), metadata.modified()?)))
        else {
            return false;
        };
        let is_intact = self.intact_files.remove(&hash) == Some(version)
            || files.verify_on_disk(hash).is_ok_and(|is_equal| is_equal);
        self.intact_files.extend(is_intact.then_some((hash, version)));
        is_intact
    }
}
