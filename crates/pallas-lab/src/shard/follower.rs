//! A shard that holds nodes of a site. Its only state is their data directories, so it may be restarted at any time.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use super::coordinator::EVENT_QUEUE_CAPACITY;
use super::protocol::{RUN_PATH, RunDescription, SYNC_PATH, SyncRequest, SyncResponse};
use crate::files;
use crate::host::process::ProcessGroup;
use crate::host::{Host, HostConfig, HostEvent, SiteDirectories};
use crate::http::create_client;
use crate::scenario::Scenario;

/// A follower gives up after this long without an answer. It exceeds any partition that a test would use.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(900);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a follower waits for an event before it polls again.
const EVENT_TIMEOUT: Duration = Duration::from_millis(50);

pub struct FollowerOptions {
    pub scenario: Scenario,
    pub fingerprint: u64,
    pub host: usize,
    pub ip: IpAddr,
    pub coordinator: SocketAddr,
    pub directories: SiteDirectories,
    pub keep_data: bool,
}

/// Runs this shard's nodes until the coordinator ends the run.
pub async fn run_follower(options: FollowerOptions) -> Result<()> {
    let FollowerOptions { scenario, fingerprint, host, ip, coordinator, mut directories, keep_data } = options;
    let client = create_client()?;
    let run: RunDescription = send_until_answered(|| client.get(format!("http://{coordinator}{RUN_PATH}"))).await?;
    ensure!(
        run.fingerprint == fingerprint,
        "the coordinator at {coordinator} has another scenario, seed or shard count; give all shards the same"
    );

    let work_root = directories.work.clone();
    directories.work.push(format!("{:08x}", run.run_id));
    let events =
        vec![HostEvent::ShardStarted { surviving_nodes: list_entry_names(&directories.get_nodes_directory()) }];
    let mut request = SyncRequest {
        run_id: run.run_id,
        host,
        incarnation: rand::random(),
        request_number: 1,
        last_sequence: 0,
        events,
    };

    let (binary, process_group) = (std::env::current_exe()?, Arc::new(ProcessGroup::create()?));
    let beacon_target = SocketAddr::new(coordinator.ip(), run.beacon_port);
    let config = HostConfig { scenario, binary, process_group, directories, ip, beacon_target };
    let (event_sender, mut event_receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
    let host = Host::start(config, move |event| drop(event_sender.blocking_send(event)))?;

    let sync_url = format!("http://{coordinator}{SYNC_PATH}");
    while let SyncResponse::Steps(steps) = send_until_answered(|| client.post(&sync_url).json(&request)).await? {
        for step in steps {
            request.last_sequence = step.sequence;
            host.submit_step(step);
        }
        request.request_number += 1;
        request.events.clear();
        let next_events = event_receiver.recv_many(&mut request.events, EVENT_QUEUE_CAPACITY);
        let _ = tokio::time::timeout(EVENT_TIMEOUT, next_events).await;
    }
    drop(event_receiver);
    host.stop_nodes();
    if keep_data { Ok(()) } else { files::remove_directory(&work_root) }
}

fn list_entry_names(directory: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect()
}

async fn send_until_answered<T: DeserializeOwned>(create_request: impl Fn() -> reqwest::RequestBuilder) -> Result<T> {
    let deadline = Instant::now() + COORDINATOR_TIMEOUT;
    let send_request =
        async || create_request().timeout(REQUEST_TIMEOUT).send().await?.error_for_status()?.json().await;
    loop {
        match send_request().await {
            Err(error) if !error.is_status() && Instant::now() < deadline => tokio::time::sleep(RETRY_DELAY).await,
            result => return result.context("the site's coordinator does not answer; check its shard's output"),
        }
    }
}
