//! Encodes the blocks of a long backlog beside the storage thread.

use pallas_device_core::{BlockJob, EncodedBlock};
use tokio::sync::mpsc;

pub struct BlockEncoder {
    sender: mpsc::UnboundedSender<EncodedBlock>,
    pub results: mpsc::UnboundedReceiver<EncodedBlock>,
}

impl BlockEncoder {
    pub fn new() -> Self {
        let (sender, results) = mpsc::unbounded_channel();
        Self { sender, results }
    }

    pub fn start_job(&self, job: BlockJob) {
        let sender = self.sender.clone();
        let encode_block = move || {
            // Only Linux and Android keep a niceness for each thread.
            #[cfg(any(target_os = "linux", target_os = "android"))]
            let _ = rustix::process::setpriority_process(None, 10);
            let _ = sender.send(job.encode_block());
        };
        if let Err(error) = std::thread::Builder::new().name("pallas-encoder".into()).spawn(encode_block) {
            tracing::debug!(%error, "cannot start the thread that encodes a block");
        }
    }
}
