//! The background tasks of a run.

use std::sync::Arc;

use anyhow::{Error, Result};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Clone, Default)]
pub struct TaskGroup {
    tracker: TaskTracker,
    cancellation: CancellationToken,
    first_error: Arc<Mutex<Option<Error>>>,
}

impl TaskGroup {
    /// Spawns a task whose error aborts the run.
    pub fn spawn_fallible_task(
        &self,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) -> JoinHandle<Option<()>> {
        let group = self.clone();
        let task = async move { task.await.unwrap_or_else(|error| group.abort_run(error)) };
        self.tracker.spawn(self.cancellation.clone().run_until_cancelled_owned(task))
    }

    /// Reports an error after which the run cannot continue.
    pub fn abort_run(&self, error: Error) {
        self.first_error.lock().get_or_insert(error);
    }

    pub(super) fn take_error(&self) -> Option<Error> {
        self.first_error.lock().take()
    }

    pub(super) async fn cancel_tasks(&self) {
        self.cancellation.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}
