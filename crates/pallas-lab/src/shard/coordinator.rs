//! The coordinator's view of a site's hosts: its own machine and the followers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use tokio::sync::{mpsc, oneshot, watch};

use super::SiteLayout;
use super::protocol::{RUN_PATH, RunDescription, SYNC_PATH, SyncRequest, SyncResponse};
use crate::host::{Host, HostConfig, HostEvent, NodeAction, NodeId, Step};

pub(super) const EVENT_QUEUE_CAPACITY: usize = 1 << 16;
/// How long a request waits for a step. A follower's events wait this long at most.
const LONG_POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the coordinator waits for followers to learn that the run is over.
const DISMISSAL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: usize = 64 << 20;

#[derive(Default)]
struct HostState {
    /// The steps that have not finished, at most one per node. A restarted follower receives them again.
    pending_steps: BTreeMap<u64, (Step, oneshot::Sender<Option<String>>)>,
    last_sequence: u64,
    /// Every incarnation of the follower so far, the current one last.
    incarnations: Vec<u64>,
    last_request_number: u64,
    is_run_finished: bool,
    is_dismissed: bool,
}

impl HostState {
    /// Returns whether `request` is new, rather than a repetition or a delayed request of an earlier incarnation.
    fn accept_request(&mut self, request: &SyncRequest) -> bool {
        if !self.incarnations.contains(&request.incarnation) {
            self.incarnations.push(request.incarnation);
            self.last_request_number = 0;
        }
        let is_new = self.is_current(request) && request.request_number > self.last_request_number;
        if is_new {
            self.last_request_number = request.request_number;
        }
        is_new
    }

    fn is_current(&self, request: &SyncRequest) -> bool {
        self.incarnations.last() == Some(&request.incarnation)
    }
}

pub struct Hosts {
    local_host: Host,
    /// Indexed by host.
    states: Vec<watch::Sender<HostState>>,
    events: mpsc::Sender<(usize, HostEvent)>,
}

impl Hosts {
    /// Starts the local host. Returns the events of all hosts too, each with its host index.
    pub fn start(config: HostConfig, host_count: usize) -> Result<(Self, mpsc::Receiver<(usize, HostEvent)>)> {
        let (events, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let local_events = events.clone();
        let local_host = Host::start(config, move |event| {
            let _ = local_events.blocking_send((SiteLayout::COORDINATOR, event));
        })?;
        let states = (0..host_count).map(|_| watch::Sender::default()).collect();
        Ok((Self { local_host, states, events }, receiver))
    }

    /// Answers followers at `address` until the runtime ends.
    pub async fn serve_followers(
        self: &Arc<Self>,
        address: SocketAddr,
        fingerprint: u64,
        beacon_port: u16,
    ) -> Result<()> {
        let run = RunDescription { run_id: rand::random(), fingerprint, beacon_port };
        let handle_sync = async move |State(hosts): State<Arc<Self>>, Json(request): Json<SyncRequest>| {
            let is_member = request.run_id == run.run_id && (1..hosts.states.len()).contains(&request.host);
            Json(if is_member { hosts.synchronize_follower(request).await } else { SyncResponse::Finished })
        };
        let router = Router::new()
            .route(RUN_PATH, get(Json(run)))
            .route(SYNC_PATH, post(handle_sync))
            .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
            .with_state(self.clone());
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}; check the host list"))?;
        tokio::spawn(axum::serve(listener, router).into_future());
        Ok(())
    }

    async fn synchronize_follower(&self, mut request: SyncRequest) -> SyncResponse {
        let state = &self.states[request.host];
        if state.send_if_modified(|state| state.accept_request(&request)) {
            // A task of its own, so that a closed connection cannot cancel the delivery halfway.
            let (sender, host, events) = (self.events.clone(), request.host, std::mem::take(&mut request.events));
            let _ = tokio::spawn(async move {
                for event in events {
                    let _ = sender.send((host, event)).await;
                }
            })
            .await;
        }
        // While a step is pending, the response is immediate, so that the follower can report its end promptly.
        let has_news = |state: &HostState| state.is_run_finished || !state.pending_steps.is_empty();
        let _ = tokio::time::timeout(LONG_POLL_TIMEOUT, state.subscribe().wait_for(has_news)).await;

        let mut response = SyncResponse::Finished;
        state.send_modify(|state| {
            state.is_dismissed = state.is_run_finished;
            if !state.is_run_finished && state.is_current(&request) {
                let new_steps = state.pending_steps.range(request.last_sequence.saturating_add(1)..);
                response = SyncResponse::Steps(new_steps.map(|(_, (step, _))| step.clone()).collect());
            }
        });
        response
    }

    /// Returns the hosts whose follower has never made contact.
    pub fn list_missing_followers(&self) -> Vec<usize> {
        (1..self.states.len()).filter(|host| self.states[*host].borrow().incarnations.is_empty()).collect()
    }

    /// Returns once `host` has executed the step, which takes as long as its machine is down.
    pub async fn execute_step(&self, host: usize, node: NodeId, action: NodeAction) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.states[host].send_modify(|state| {
            state.last_sequence += 1;
            let step = Step { sequence: state.last_sequence, node, action };
            if host == SiteLayout::COORDINATOR {
                self.local_host.submit_step(step.clone());
            }
            state.pending_steps.insert(step.sequence, (step, sender));
        });
        receiver.await?.map_or(Ok(()), |error| Err(anyhow!(error)))
    }

    /// Handles [`HostEvent::StepFinished`].
    pub fn finish_step(&self, host: usize, sequence: u64, error: Option<String>) {
        self.states[host].send_modify(|state| {
            if let Some((_, sender)) = state.pending_steps.remove(&sequence) {
                let _ = sender.send(error);
            }
        });
    }

    /// Kills the local nodes, and tells the followers to end.
    pub async fn stop_nodes(&self) {
        tokio::task::block_in_place(|| self.local_host.stop_nodes());
        let deadline = tokio::time::Instant::now() + DISMISSAL_TIMEOUT;
        self.states.iter().for_each(|state| state.send_modify(|state| state.is_run_finished = true));
        for state in &self.states[1..] {
            let _ = tokio::time::timeout_at(deadline, state.subscribe().wait_for(|state| state.is_dismissed)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_superseded_requests_are_not_accepted() {
        let mut state = HostState::default();
        let actual = [(7, 1), (7, 1), (7, 2), (3, 1), (7, 3), (3, 2)].map(|(incarnation, request_number)| {
            let events = Vec::new();
            state.accept_request(&SyncRequest {
                run_id: 0,
                host: 1,
                incarnation,
                request_number,
                last_sequence: 0,
                events,
            })
        });
        assert_eq!(actual, [true, false, true, true, false, true]);
    }
}
