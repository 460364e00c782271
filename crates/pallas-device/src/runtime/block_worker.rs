//! Runs the jobs of the block codec beside the storage thread.

use pallas_device_core::{BlockJob, BlockResult};
use tokio::sync::mpsc;

pub struct BlockWorker {
    sender: mpsc::UnboundedSender<BlockResult>,
    pub results: mpsc::UnboundedReceiver<BlockResult>,
}

impl BlockWorker {
    pub fn new() -> Self {
        let (sender, results) = mpsc::unbounded_channel();
        Self { sender, results }
    }

    pub fn start_job(&self, job: BlockJob) {
        let sender = self.sender.clone();
        let run_job = move || {
            // Only Linux and Android keep a niceness for each thread.
            #[cfg(any(target_os = "linux", target_os = "android"))]
            if job.is_optional() {
                let _ = rustix::process::setpriority_process(None, 10);
            }
            let _ = sender.send(job.run());
        };
        if let Err(error) = std::thread::Builder::new().name("pallas-codec".into()).spawn(run_job) {
            tracing::debug!(%error, "cannot start the thread of a block job");
        }
    }
}
