//! Counts the bytes that the off-site backup puts on the uplink in each day of UTC.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::SystemTime;

use pallas_status::report::convert_to_unix_time;
use parking_lot::Mutex;

use super::{OffsiteError, Result};

const DAY_SECONDS: u64 = 24 * 60 * 60;
/// TLS, TCP and IP add about 4% to a transfer, and the acknowledgements 2%.
const OVERHEAD_PERCENT: u64 = 7;
/// The size of a response is known only afterwards, so requests leave this share of the budget to the last ones.
const RESERVE_PERCENT: u64 = 5;

pub(super) struct DailyBudget {
    limit_bytes: u64,
    /// Holds `usage` in decimal, so that a restart grants no new budget.
    path: PathBuf,
    /// The day, and its bytes.
    usage: Mutex<(u64, u64)>,
}

impl DailyBudget {
    pub fn open(path: PathBuf, limit_bytes: Option<u64>) -> Self {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        let parse_usage = |(day, bytes): (&str, &str)| Some((day.parse().ok()?, bytes.parse().ok()?));
        let usage = text.split_once(' ').and_then(parse_usage).unwrap_or_default();
        Self { limit_bytes: limit_bytes.unwrap_or(u64::MAX), path, usage: usage.into() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        let (day, used_bytes) = *self.usage.lock();
        if day == get_day() { used_bytes } else { 0 }
    }

    /// Returns whether `byte_count` more bytes would leave half of the budget, which is for new writes.
    pub fn has_spare_bytes(&self, byte_count: u64) -> bool {
        self.get_used_bytes() + add_overhead(byte_count) <= self.limit_bytes / 2
    }

    /// Counts `byte_count` if it fits.
    pub fn reserve_bytes(&self, byte_count: u64) -> Result<()> {
        let upload_limit = self.limit_bytes - self.limit_bytes / 100 * RESERVE_PERCENT;
        let error = OffsiteError::BudgetExhausted { limit_bytes: self.limit_bytes, needed_bytes: byte_count };
        self.add_bytes(byte_count, upload_limit).then_some(()).ok_or(error)
    }

    pub fn record_bytes(&self, byte_count: u64) {
        self.add_bytes(byte_count, u64::MAX);
    }

    fn add_bytes(&self, byte_count: u64, max_bytes: u64) -> bool {
        let (mut usage, day) = (self.usage.lock(), get_day());
        let used_bytes = add_overhead(byte_count) + if usage.0 == day { usage.1 } else { 0 };
        if used_bytes > max_bytes {
            return false;
        }
        *usage = (day, used_bytes);
        // An overwrite of constant size needs no space, and is never seen in part.
        let _ = self.path.parent().map(pallas_net::files::create_directory_if_absent);
        let file = std::fs::File::options().write(true).create(true).truncate(false).open(&self.path);
        if let Err(error) = file.and_then(|file| file.write_all_at(format!("{day:010} {used_bytes:020}").as_bytes(), 0))
        {
            tracing::debug!(%error, "cannot store the usage of the daily budget");
        }
        true
    }
}

fn add_overhead(byte_count: u64) -> u64 {
    byte_count + byte_count * OVERHEAD_PERCENT / 100
}

fn get_day() -> u64 {
    convert_to_unix_time(SystemTime::now()) / DAY_SECONDS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usage_survives_a_restart_but_not_its_day() {
        let directory = tempfile::tempdir().unwrap();
        let open_budget = || DailyBudget::open(directory.path().join("usage"), Some(10_000));
        let day = get_day();
        open_budget().reserve_bytes(6_000).unwrap();

        let budget = open_budget();
        assert!(budget.reserve_bytes(4_000).is_err() && !budget.has_spare_bytes(0) || get_day() != day);

        budget.usage.lock().0 -= 1;
        assert!(budget.has_spare_bytes(4_000) && budget.reserve_bytes(8_000).is_ok());
    }
}
