//! Holds the reads of attachments whose stripes the server is still fetching from the devices.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use pallas_codec::hash::Hash;

/// After this time the reader is told that the attachment is being restored. Its holders are probably absent.
const TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

struct PendingRead {
    stripe: Hash,
    deadline: Instant,
    resume: Box<dyn FnOnce() + Send>,
}

/// The state machine bounds the number of unanswered reads.
#[derive(Clone)]
pub(super) struct PendingReads(mpsc::Sender<PendingRead>);

impl PendingReads {
    pub fn start(has_stripe: impl Fn(Hash) -> bool + Send + 'static) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("pending-reads".into()).spawn(move || resume_reads(&receiver, has_stripe))?;
        Ok(Self(sender))
    }

    /// Calls `resume` on its thread once `stripe` is ingested or [`TIMEOUT`] has passed.
    pub fn add_read(&self, stripe: Hash, resume: impl FnOnce() + Send + 'static) {
        let read = PendingRead { stripe, deadline: Instant::now() + TIMEOUT, resume: Box::new(resume) };
        self.0.send(read).expect("the thread runs until its sender is dropped");
    }
}

fn resume_reads(receiver: &mpsc::Receiver<PendingRead>, has_stripe: impl Fn(Hash) -> bool) {
    let mut reads = Vec::new();
    loop {
        match receiver.recv_timeout(if reads.is_empty() { Duration::MAX } else { POLL_INTERVAL }) {
            Ok(read) => reads.extend(std::iter::once(read).chain(receiver.try_iter())),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let now = Instant::now();
        reads.extract_if(.., |read| read.deadline <= now || has_stripe(read.stripe)).for_each(|read| (read.resume)());
    }
}
