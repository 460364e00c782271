//! Holds the reads whose data the server is still fetching from the devices.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::store::MissingData;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

struct PendingRead {
    missing: MissingData,
    deadline: Instant,
    resume: Box<dyn FnOnce() + Send>,
}

/// The state machine bounds the number of unanswered reads.
#[derive(Clone)]
pub(super) struct PendingReads(mpsc::Sender<PendingRead>);

impl PendingReads {
    pub fn start(has_data: impl Fn(MissingData) -> bool + Send + 'static) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("pending-reads".into()).spawn(move || resume_reads(&receiver, has_data))?;
        Ok(Self(sender))
    }

    /// Calls `resume` on its thread once `missing` has arrived, or at `deadline`.
    pub fn add_read(&self, missing: MissingData, deadline: Instant, resume: impl FnOnce() + Send + 'static) {
        let read = PendingRead { missing, deadline, resume: Box::new(resume) };
        self.0.send(read).expect("the thread runs until its sender is dropped");
    }
}

fn resume_reads(receiver: &mpsc::Receiver<PendingRead>, has_data: impl Fn(MissingData) -> bool) {
    let mut reads = Vec::new();
    loop {
        match receiver.recv_timeout(if reads.is_empty() { Duration::MAX } else { POLL_INTERVAL }) {
            Ok(read) => reads.extend(std::iter::once(read).chain(receiver.try_iter())),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let now = Instant::now();
        reads.extract_if(.., |read| read.deadline <= now || has_data(read.missing)).for_each(|read| (read.resume)());
    }
}
