//! Reads of a seed directory, whose disk may hang. The server then goes on without the seed (rule S7).

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;

/// The timeout of one stripe, or of their listing.
pub const STRIPE_TIMEOUT: Duration = Duration::from_secs(25);
/// The timeout of all values and batches together.
pub const STATE_TIMEOUT: Duration = Duration::from_secs(120);

/// The reads that have timed out, with their directories. Each further read of those would leave another thread blocked.
static OVERDUE_READS: Mutex<Vec<(PathBuf, JoinHandle<()>)>> = Mutex::new(Vec::new());

/// Returns `None` if `read` takes longer than `timeout`, or an earlier read of `directory` has and is still running.
pub fn read_with_timeout<T: Send + 'static>(
    directory: &Path,
    timeout: Duration,
    read: impl FnOnce(&Path) -> T + Send + 'static,
) -> Option<T> {
    {
        let overdue_reads = &mut *OVERDUE_READS.lock();
        overdue_reads.retain(|(_, thread)| !thread.is_finished());
        if overdue_reads.iter().any(|(other, _)| other == directory) {
            return None;
        }
    }
    let ((sender, receiver), path) = (mpsc::channel(), directory.to_owned());
    let thread = std::thread::Builder::new().name("seed-read".into()).spawn(move || drop(sender.send(read(&path))));
    let thread =
        thread.inspect_err(|error| tracing::warn!(%error, "cannot start a read of the seed directory")).ok()?;
    let result = receiver.recv_timeout(timeout);
    if matches!(result, Err(RecvTimeoutError::Timeout)) {
        tracing::warn!(path = %directory.display(), "ignoring the seed directory until a blocked read of it finishes");
        OVERDUE_READS.lock().push((directory.to_owned(), thread));
    }
    result.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_is_ignored_for_as_long_as_a_read_of_it_blocks() {
        let (directory, (sender, receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel::<()>());
        let read_constant = || read_with_timeout(directory.path(), STRIPE_TIMEOUT, |_| 1);

        assert_eq!(read_with_timeout(directory.path(), Duration::ZERO, move |_| receiver.recv()), None);
        assert_eq!(read_constant(), None);

        drop(sender);
        while read_constant().is_none() {
            std::thread::yield_now();
        }
    }
}
