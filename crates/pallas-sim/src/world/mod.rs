//! One simulated site: servers and devices that run the production state machines, and the network between them.

mod app;
mod device;
mod erasure;
mod faults;
mod network;
mod peers;
mod process;
mod rekeys;
mod releases;
mod server;
mod uploads;
mod workload;

use std::time::Duration;

use pallas_codec::signing::SigningKey;
use pallas_server_core::ServerState;
use pallas_wire::identity::{Peer, Role, Site, SiteId};
use rand::Rng;

pub(crate) use self::device::DeviceNode;
use self::faults::FaultPlan;
pub(crate) use self::network::{Cut, Network};
pub(crate) use self::peers::FAULTY_CARRIER;
use self::peers::PeerNetwork;
use self::rekeys::{RekeyPlan, create_keyring};
use self::releases::ReleasePlan;
pub(crate) use self::server::{ServerDisk, ServerNode, SiteBackup};
pub(crate) use self::workload::LARGE_WRITE_COMPRESSED_BYTES;
use crate::action::Action;
use crate::checks::{History, Monitor};
use crate::environment::{Environment, Situation};
use crate::settings::{Options, SERVER_COUNT};
use crate::violation::{Check, Violation};

/// The period of discovery and of restarts.
const TICK_INTERVAL: Duration = Duration::from_millis(400);
/// About 200 times the steps of an average seed.
const MAX_STEP_COUNT: u64 = 2_000_000;

#[derive(Clone)]
pub(crate) struct Credential {
    pub signing_key: SigningKey,
    pub peer: Peer,
    /// The key of the first credential that was replaced, which a device's data directory keeps.
    pub original_key: Option<SigningKey>,
}

impl Credential {
    fn generate(rng: &mut impl Rng, name: String, role: Role) -> Self {
        let signing_key = SigningKey::from_seed(&rng.random());
        Self { peer: Peer::new(signing_key.public_key(), name, role), signing_key, original_key: None }
    }
}

pub(crate) struct World {
    pub environment: Environment,
    pub network: Network,
    pub peers: PeerNetwork,
    pub servers: Vec<ServerNode>,
    /// The site's devices, followed by their clones.
    pub devices: Vec<DeviceNode>,
    pub history: History,
    pub monitor: Monitor,
    pub fleet_key: SigningKey,
    pub site: Site,
    pub fault_plan: FaultPlan,
    release_plan: ReleasePlan,
    rekey_plan: RekeyPlan,
    pub backup: Option<SiteBackup>,
    /// Whether servers start with `backup` as their seed directory.
    pub is_backup_seed: bool,
    pub has_workload: bool,
    pub step_count: u64,
    /// A digest of all messages and their times, by which two runs of one seed are compared.
    pub fingerprint: u64,
}

impl World {
    /// Returns a site whose devices and first server start at time 0.
    pub fn new(seed: u64, options: Options) -> Self {
        let mut environment = Environment::new(seed, options);
        environment.print_trace(format_args!("{:?}", environment.settings));
        let release_plan = ReleasePlan::generate(seed, &environment.settings);
        environment.print_trace(format_args!("{release_plan:?}"));
        environment.schedule_action(Duration::ZERO, Action::Tick);
        environment.schedule_action(Duration::ZERO, Action::ClientRequest);
        let fleet_key = SigningKey::from_seed(&environment.rng.random());
        let site = Site { fleet_key: fleet_key.public_key(), id: SiteId([1; 16]), name: "simulated".into() };
        environment.keyring = create_keyring(&site, &fleet_key);
        Self {
            network: Network::default(),
            peers: PeerNetwork::default(),
            servers: (0..SERVER_COUNT).map(|index| ServerNode::new(&mut environment, index)).collect(),
            devices: (0..environment.settings.device_count)
                .map(|index| DeviceNode::new(&mut environment, index))
                .collect(),
            history: History::default(),
            monitor: Monitor::default(),
            site,
            fleet_key,
            fault_plan: FaultPlan::default(),
            release_plan,
            rekey_plan: RekeyPlan::generate(seed, &environment.settings),
            backup: None,
            is_backup_seed: false,
            has_workload: true,
            step_count: 0,
            fingerprint: 0,
            environment,
        }
    }

    /// Runs every action of the next `duration`, and one more.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.environment.now + duration;
        while self.environment.now < end && self.environment.violation.is_none() {
            self.step_count += 1;
            self.environment.require(
                Check::NoLivelock,
                self.step_count < MAX_STEP_COUNT,
                format_args!("the seed exceeds {MAX_STEP_COUNT} steps, which indicates a livelock"),
            );
            match self.environment.pop_action() {
                Action::Server { index, process_id, task } => self.run_server_task(index, process_id, task),
                Action::Device { index, process_id, task } => self.run_device_task(index, process_id, task),
                Action::Network(action) => self.run_network_action(action),
                Action::PeerMessage(connection, end) => self.deliver_peer_message(connection, end),
                Action::PeerClosure(connection, index) => self.report_peer_closure(connection, index),
                Action::ClientRequest => self.issue_random_request(),
                Action::Tick => self.run_tick(),
            }
        }
        self.environment.violation.clone().map_or(Ok(()), Err)
    }

    fn run_tick(&mut self) {
        let is_due = |start_time: Option<Duration>, now| start_time.is_some_and(|start_time| start_time <= now);
        for index in 0..self.servers.len() {
            if is_due(self.servers[index].start_time, self.environment.now) {
                self.start_server(index);
            }
        }
        for index in 0..self.devices.len() {
            if is_due(self.devices[index].start_time, self.environment.now) {
                self.start_device(index);
            }
        }
        if self.count_serving_servers() > 1 {
            self.environment.record_situation(Situation::TwoServersServing);
        }
        for process in self.servers.iter().flat_map(|node| &node.process) {
            let local_time = process.clock.get_local_time(self.environment.now);
            process.stall_monitor.check_status(&mut self.environment, &self.history, local_time, &process.machine);
        }
        self.run_due_upgrades();
        self.set_restore_policy();
        self.run_due_rekeys();
        self.discover_servers(TICK_INTERVAL);
        if self.environment.options.has_relay {
            self.update_peer_network();
        }
        self.environment.schedule_action(TICK_INTERVAL, Action::Tick);
    }

    pub fn count_serving_servers(&self) -> usize {
        self.servers.iter().filter(|server| server.get_state() == Some(ServerState::Serving)).count()
    }
}
