//! One site as its coordinator sees it: the nodes, the link between them and the run record.

mod credentials;
mod device;
mod host_app;
mod host_events;
mod host_usage;
mod node;
mod observer;
mod selection;
mod server;
mod tasks;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use futures_util::FutureExt;
use parking_lot::{Mutex, RwLock};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::sync::SetOnce;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::checker::{Event, Fault, Recorder};
use crate::host::process::ProcessGroup;
use crate::host::{HostConfig, NodeId, SiteDirectories};
use crate::link::Link;
use crate::polling::{POLL_PERIOD, require_within};
use crate::ports::draw_loopback_ip;
use crate::scenario::SiteSpec;
use crate::shard::SiteLayout;
use crate::shard::coordinator::Hosts;
use credentials::Fleet;
pub use device::{Device, DeviceSettings};
pub use host_usage::HostUsage;
pub use node::{Node, Request, RequestError, Response};
pub use observer::{LinkSample, Observer};
pub use server::{EpochStart, Member, RestoreProgress, Server};
use tasks::TaskGroup;

/// Later failures are dropped: they are almost always repetitions.
const MAX_RECORDED_FAILURES: usize = 100;
const MAX_WARNINGS: usize = 100;
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(900);

/// Present if the site spans several shards.
#[derive(Clone, Copy, Debug)]
pub struct Coordination {
    /// Where this process answers its followers.
    pub address: SocketAddr,
    pub host_count: usize,
    pub fingerprint: u64,
}

pub struct Site {
    pub spec: SiteSpec,
    pub directories: SiteDirectories,
    pub link: Link,
    pub fleet: Fleet,
    pub tasks: TaskGroup,
    pub recorder: Recorder,
    pub observer: Arc<dyn Observer>,
    pub servers: Vec<Arc<Server>>,
    pub epochs: Mutex<Vec<EpochStart>>,
    pub warnings: Mutex<Vec<String>>,
    /// Indexed by host.
    pub host_usage: Mutex<Vec<HostUsage>>,
    /// Draws the devices of events.
    pub rng: Mutex<ChaCha8Rng>,
    /// The origin of the scenario's times.
    pub load_start: SetOnce<Instant>,
    devices: RwLock<Vec<Arc<Device>>>,
    layout: SiteLayout,
    hosts: Arc<Hosts>,
    http_client: reqwest::Client,
    last_serving_observation: Mutex<Option<Arc<server::Observation>>>,
    is_live: AtomicBool,
    failure_count: AtomicUsize,
    /// Cancelled when the phones stop sleeping.
    sleep_end: CancellationToken,
}

impl Site {
    /// Starts the link and the hosts. The site has no devices yet, and no node is running.
    pub async fn create(
        spec: SiteSpec,
        output_directory: &Path,
        coordination: Option<Coordination>,
        observer: Arc<dyn Observer>,
    ) -> Result<Arc<Self>> {
        let ip = coordination.map_or_else(draw_loopback_ip, |coordination| coordination.address.ip());
        let server_names = spec.scenario.list_server_names();
        let layout =
            SiteLayout::new(coordination.map_or(1, |coordination| coordination.host_count), server_names.len());
        let link = Link::start(ip, spec.seed)?;
        let directories = SiteDirectories::new(output_directory);
        let (binary, process_group) = (std::env::current_exe()?, Arc::new(ProcessGroup::create()?));
        let preload_binary = spec.scenario.other_binary.get_preload_path().unwrap_or(&binary).to_owned();
        let host_config = HostConfig {
            scenario: spec.scenario.clone(),
            binary,
            process_group: process_group.clone(),
            directories: directories.clone(),
            ip,
            beacon_target: SocketAddr::new(ip, link.beacon_port),
        };
        let (hosts, host_events) = Hosts::start(host_config, layout.host_count)?;
        let hosts = Arc::new(hosts);
        if let Some(Coordination { address, fingerprint, .. }) = coordination {
            hosts.serve_followers(address, fingerprint, link.beacon_port).await?;
        }

        let create_server = |(id, name): (NodeId, String)| {
            Arc::new(Server::new(Node::new(id, name.clone(), name, layout.find_host(id))))
        };
        let site = Arc::new(Self {
            recorder: Recorder::create(output_directory, crate::checker::Shard::default())?,
            servers: (0..).map(NodeId::Server).zip(server_names).map(create_server).collect(),
            host_usage: Mutex::new(vec![HostUsage::default(); layout.host_count]),
            rng: Mutex::new(ChaCha8Rng::seed_from_u64(spec.seed)),
            http_client: crate::http::create_client()?,
            fleet: Fleet::new(spec.name.clone(), directories.clone(), preload_binary, process_group),
            spec,
            directories,
            link,
            observer,
            layout,
            hosts,
            epochs: Mutex::default(),
            warnings: Mutex::default(),
            load_start: SetOnce::new(),
            devices: RwLock::default(),
            last_serving_observation: Mutex::default(),
            is_live: AtomicBool::new(false),
            failure_count: AtomicUsize::new(0),
            sleep_end: CancellationToken::new(),
            tasks: TaskGroup::default(),
        });
        site.spawn_task(site.clone().process_host_events(host_events));
        for server in &site.servers {
            site.spawn_task(site.clone().monitor_server(server.clone()));
        }
        Ok(site)
    }

    pub fn has_followers(&self) -> bool {
        self.layout.host_count > 1
    }

    pub async fn wait_for_followers(&self) -> Result<()> {
        let list_missing = || self.hosts.list_missing_followers();
        let result = require_within(FOLLOWER_TIMEOUT, "all shards have started", || list_missing().is_empty()).await;
        result.map_err(|error| error.context(format!("the site's hosts {:?} made no contact", list_missing())))
    }

    pub fn get_device(&self, number: usize) -> Arc<Device> {
        self.devices.read()[number].clone()
    }

    /// Counts clones and destroyed devices too.
    pub fn count_devices(&self) -> usize {
        self.devices.read().len()
    }

    pub fn list_devices(&self) -> Vec<Arc<Device>> {
        self.devices.read().clone()
    }

    pub fn filter_devices(&self, predicate: impl Fn(&Device) -> bool) -> Vec<Arc<Device>> {
        self.list_devices().into_iter().filter(|device| predicate(device)).collect()
    }

    fn list_nodes(&self) -> Vec<Arc<Node>> {
        let servers = self.servers.iter().map(|server| server.node.clone());
        servers.chain(self.list_devices().iter().map(|device| device.node.clone())).collect()
    }

    /// Starts the devices that the scenario has not stopped, then the primary.
    pub async fn start_nodes(&self) -> Result<()> {
        let devices = self.filter_devices(|device| !device.get_settings().is_stopped);
        futures_util::future::try_join_all(devices.iter().map(|device| self.start_node(&device.node))).await?;
        let is_listening = || devices.iter().all(|device| device.node.is_listening());
        require_within(FOLLOWER_TIMEOUT, "all devices listen", is_listening).await?;
        self.start_node(&self.servers[0].node).await
    }

    pub async fn kill_nodes(&self) -> Result<()> {
        let nodes = self.list_nodes();
        futures_util::future::try_join_all(nodes.iter().map(|node| self.stop_node(node, Fault::Kill, None))).await?;
        Ok(())
    }

    /// Ends the preload: from now on, faults and statuses are recorded and servers have their limits.
    pub fn enter_live_phase(&self) {
        self.epochs.lock().clear();
        self.is_live.store(true, Ordering::Relaxed);
    }

    fn is_live(&self) -> bool {
        self.is_live.load(Ordering::Relaxed)
    }

    /// Returns the time since the start of live load, or zero before it.
    pub fn get_live_time(&self) -> Duration {
        self.load_start.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn record_live_event(&self, event: Event) {
        if self.is_live() {
            self.recorder.record(event);
        }
    }

    fn record_fault(&self, node: &Node, fault: Fault) {
        self.record_live_event(Event::Fault { node: node.name.clone(), fault });
    }

    /// Records a failure of the product, which the checker reports as a violation. The run continues.
    pub fn record_failure(&self, message: String) {
        if self.failure_count.fetch_add(1, Ordering::Relaxed) < MAX_RECORDED_FAILURES {
            self.print_message(&format!("failure: {message}"));
            self.recorder.record(Event::Failure { message });
        }
    }

    /// Notes in the report that the run differed from what the scenario asked for.
    pub fn add_warning(&self, message: String) {
        let mut warnings = self.warnings.lock();
        if warnings.len() < MAX_WARNINGS && !warnings.contains(&message) {
            self.print_message(&format!("warning: {message}"));
            warnings.push(message);
        }
    }

    pub fn print_message(&self, message: &str) {
        self.observer.on_message(self, message);
    }

    /// Spawns a task that ends at [`Self::shut_down`] at the latest.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<Option<()>> {
        self.tasks.spawn_fallible_task(task.map(Ok))
    }

    pub async fn wait_for_fatal_error(&self) -> Error {
        loop {
            if let Some(error) = self.link.check_health().err().or_else(|| self.tasks.take_error()) {
                return error;
            }
            tokio::time::sleep(4 * POLL_PERIOD).await;
        }
    }

    /// Ends all tasks and processes.
    pub async fn shut_down(&self) {
        self.tasks.cancel_tasks().await;
        self.hosts.stop_nodes().await;
    }
}
