//! The asynchronous runtime of a lab process, and the signals that end it.

use anyhow::{Error, Result, anyhow};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Enough for the load of one site, without taking many cores from the system under test.
pub const COORDINATOR_THREADS: usize = 3;

/// Runs `future` to its end on `thread_count` worker threads.
pub fn run_async<T>(thread_count: usize, future: impl Future<Output = Result<T>>) -> Result<T> {
    crate::host::process::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(future);
    // After an interruption, a blocking thread may still be reading standard input.
    runtime.shutdown_background();
    result
}

pub struct Signals {
    interrupt: Signal,
    terminate: Signal,
}

impl Signals {
    pub fn register() -> Result<Self> {
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }

    pub async fn wait_for_interruption(&mut self) -> Error {
        let name = tokio::select! {
            _ = self.interrupt.recv() => "SIGINT",
            _ = self.terminate.recv() => "SIGTERM",
        };
        anyhow!("interrupted by {name}; all servers and devices were stopped")
    }
}
