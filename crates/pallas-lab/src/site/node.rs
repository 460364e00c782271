//! The coordinator's handle of one server or device: its life cycle and its HTTP API.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::sync::watch;

use super::Site;
use crate::checker::Fault;
use crate::host::{HttpEndpoint, Launch, NodeAction, NodeId, ProcessTimes};
use crate::shard::SiteLayout;

pub struct Node {
    pub id: NodeId,
    pub name: String,
    /// Differs from `name` only for a clone.
    pub credential_name: String,
    /// The host of the live phase.
    pub(super) host: usize,
    /// Held for the whole of an action, so that the steps of two actions do not interleave.
    pub(super) action_lock: tokio::sync::Mutex<()>,
    pub(super) process: Mutex<ProcessState>,
    /// Present while the process listens.
    pub(super) endpoint: watch::Sender<Option<HttpEndpoint>>,
    /// Whether the node is a phone that runs only for scheduled jobs.
    pub(super) is_in_background: AtomicBool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessState {
    /// Whether the node was started and has neither been stopped nor crashed. Its machine may be down.
    pub is_running: bool,
    pub is_paused: bool,
    pub start_count: u64,
    /// How often the scenario has stopped the node. Failures of its machine do not count.
    pub stop_count: u64,
    pub launch: Launch,
    /// The last sample of the current process.
    pub times: ProcessTimes,
}

pub struct Request {
    pub method: Method,
    pub path: String,
    pub body: Option<Bytes>,
    pub content_type: &'static str,
    pub timeout: Duration,
}

impl Request {
    pub fn new_get(path: impl Into<String>, timeout: Duration) -> Self {
        Self::new(Method::GET, path, None, timeout)
    }

    /// Creates a request whose `body`, if any, is JSON.
    pub fn new(method: Method, path: impl Into<String>, body: Option<Bytes>, timeout: Duration) -> Self {
        Self { method, path: path.into(), body, content_type: "application/json", timeout }
    }
}

pub struct Response {
    pub status: u16,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestError {
    /// The request did not reach the node, so it may be sent again.
    NotSent,
    /// The node may or may not have executed the request.
    NoResponse,
}

impl From<reqwest::Error> for RequestError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_connect() { Self::NotSent } else { Self::NoResponse }
    }
}

impl Node {
    pub(super) fn new(id: NodeId, name: String, credential_name: String, host: usize) -> Self {
        let (action_lock, process, endpoint, is_in_background) = Default::default();
        Self { id, name, credential_name, host, action_lock, process, endpoint, is_in_background }
    }

    pub fn get_process(&self) -> ProcessState {
        *self.process.lock()
    }

    /// Returns whether the node takes requests. A phone in the background has no user who could send any.
    pub fn is_listening(&self) -> bool {
        self.endpoint.borrow().is_some() && !self.is_in_background.load(Ordering::Relaxed)
    }

    pub async fn wait_until_listening(&self) {
        let _ = self.endpoint.subscribe().wait_for(Option::is_some).await;
    }
}

impl Site {
    pub async fn send_request(&self, node: &Node, request: &Request) -> Result<Response, RequestError> {
        let read_body = |response: reqwest::Response| async {
            Ok(Response { status: response.status().as_u16(), body: response.bytes().await? })
        };
        self.send_streaming_request(node, request, read_body).await
    }

    /// Has `read_body` read the response. The request's timeout covers that too.
    pub async fn send_streaming_request<T, BodyFuture: Future<Output = reqwest::Result<T>>>(
        &self,
        node: &Node,
        request: &Request,
        read_body: impl FnOnce(reqwest::Response) -> BodyFuture,
    ) -> Result<T, RequestError> {
        let mut endpoint = node.endpoint.subscribe();
        let HttpEndpoint { address, token } = endpoint.borrow_and_update().clone().ok_or(RequestError::NotSent)?;
        let mut builder = self.http_client.request(request.method.clone(), format!("http://{address}{}", request.path));
        if let Some(token) = token {
            builder = builder.bearer_auth(token);
        }
        if let Some(body) = &request.body {
            builder = builder.header(reqwest::header::CONTENT_TYPE, request.content_type).body(body.clone());
        }
        let exchange = async { Ok(read_body(builder.timeout(request.timeout).send().await?).await?) };
        tokio::select! {
            biased;
            result = exchange => result,
            // A machine that loses power does not close its connections.
            _ = endpoint.changed() => Err(RequestError::NoResponse),
        }
    }

    /// Parses `response`. One that the API does not document is recorded as a failure.
    pub fn parse_response<T>(
        &self,
        node: &Node,
        response: &Response,
        parse: impl FnOnce(u16, &[u8]) -> serde_json::Result<T>,
    ) -> Option<T> {
        let Response { status, body } = response;
        let report_error = |error: &serde_json::Error| {
            let body = String::from_utf8_lossy(body);
            self.record_failure(format!("{} sent an undocumented response ({error}): {status} {body:.200}", node.name));
        };
        parse(*status, body).inspect_err(report_error).ok()
    }

    /// The preload pipes the trace into the server, which therefore runs on the coordinator until the live phase.
    pub(super) fn find_host(&self, node: &Node) -> usize {
        if matches!(node.id, NodeId::Server(_)) && !self.is_live() { SiteLayout::COORDINATOR } else { node.host }
    }

    pub(super) async fn execute_step(&self, node: &Node, action: NodeAction) -> Result<()> {
        let result = self.hosts.execute_step(self.find_host(node), node.id, action).await;
        result.with_context(|| format!("an action on {} failed", node.name))
    }

    /// Starts `node` unless it is running.
    pub(super) async fn start_node(&self, node: &Node) -> Result<()> {
        let launch = {
            let mut process = node.process.lock();
            if process.is_running {
                return Ok(());
            }
            let launch = Launch { is_live: self.is_live(), ..process.launch };
            *process = ProcessState {
                is_running: true,
                is_paused: false,
                start_count: process.start_count + 1,
                launch,
                times: ProcessTimes::default(),
                ..*process
            };
            launch
        };
        let credential = self.fleet.read_credential(&node.credential_name)?;
        self.record_fault(node, Fault::Start);
        self.execute_step(node, NodeAction::Start { launch, credential }).await
    }

    /// Kills `node`, applies `disk_action` and records `fault`.
    pub(super) async fn stop_node(&self, node: &Node, fault: Fault, disk_action: Option<NodeAction>) -> Result<()> {
        self.execute_step(node, NodeAction::Kill).await?;
        node.process.lock().is_running = false;
        node.process.lock().stop_count += 1;
        self.detach_node(node);
        self.record_fault(node, fault);
        match disk_action {
            Some(action) => self.execute_step(node, action).await,
            None => Ok(()),
        }
    }

    /// Forgets the addresses and the status of a node whose process has ended.
    pub(super) fn detach_node(&self, node: &Node) {
        node.endpoint.send_replace(None);
        self.link.detach_node(node.id);
        if let NodeId::Server(index) = node.id {
            self.servers[index].clear_observation();
        }
    }
}
