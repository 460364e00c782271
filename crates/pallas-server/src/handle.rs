//! Access to the state machine from other tasks and threads.

use std::time::Duration;

use pallas_server_core::{Server, ServerStatus};
use pallas_wire::time::Instant;
use tokio::sync::{mpsc, oneshot};

const MAX_QUEUED_CALLS: usize = 64;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) type Call = Box<dyn FnOnce(&mut Server, Instant) + Send>;

#[derive(Debug, serde::Serialize, serde::Deserialize, thiserror::Error)]
#[error("the server is shutting down")]
pub struct ServerStopped;

#[derive(Clone)]
pub struct ServerHandle(mpsc::Sender<Call>);

impl ServerHandle {
    pub(crate) fn create() -> (Self, mpsc::Receiver<Call>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        (Self(sender), receiver)
    }

    /// Runs `function` on the event loop, between two events. It must not block.
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Server, Instant) -> T + Send + 'static,
    ) -> Result<T, ServerStopped> {
        let (sender, receiver) = oneshot::channel();
        let call: Call = Box::new(move |server, now| drop(sender.send(function(server, now))));
        self.0.send(call).await.map_err(|_| ServerStopped)?;
        receiver.await.map_err(|_| ServerStopped)
    }

    pub async fn get_status(&self) -> Result<ServerStatus, ServerStopped> {
        self.call(|server, now| server.get_status(now)).await
    }

    /// Returns whether the status satisfies `is_committed` within [`COMMIT_TIMEOUT`].
    pub(crate) async fn wait_for_commit(
        &self,
        is_committed: impl Fn(&ServerStatus) -> bool,
    ) -> Result<bool, ServerStopped> {
        poll_until_timeout(async || Ok(is_committed(&self.get_status().await?))).await
    }

    /// The same for a condition that the status does not show.
    pub(crate) async fn wait_until(
        &self,
        is_committed: impl Fn(&mut Server, Instant) -> bool + Copy + Send + 'static,
    ) -> Result<bool, ServerStopped> {
        poll_until_timeout(async || self.call(is_committed).await).await
    }
}

async fn poll_until_timeout(is_done: impl AsyncFn() -> Result<bool, ServerStopped>) -> Result<bool, ServerStopped> {
    let poll_condition = async {
        while !is_done().await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(true)
    };
    tokio::time::timeout(COMMIT_TIMEOUT, poll_condition).await.unwrap_or(Ok(false))
}
