//! The nodes of a site, and the phases of a run.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pallas_codec::entry::{Operation, RecordKey};
use pallas_lab::emulator::LinkConfig;
use pallas_net::Credential;
use pallas_net::fleet::FleetDirectory;
use pallas_server_core::ServerState;
use pallas_wire::access_point::AccessPoint;
use pallas_wire::identity::{Access, Role};
use pallas_wire::write::Change;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::device::{SharedDevice, start_device};
use crate::load::{ReadTargets, draw_exponential, generate_load};
use crate::network::{Network, SharedNetwork, get_device_address, get_server_address};
use crate::photos::generate_photos;
use crate::report::RebuildTimes;
use crate::server::{SharedServer, import_history, start_server};
use crate::subscribers::start_subscriptions;
use crate::{Options, wait_until};

const REFERENCE_SCENARIO: &str = include_str!("../../../../scenarios/reference.toml");
/// The criteria of the lab's time to ready.
const READY_DEVICE_SHARE: f64 = 0.95;
const READY_READ_COUNT: usize = 1_000;
const CONCURRENT_READ_COUNT: usize = 250;
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const DESTROYED_MEMBER_COUNT: usize = 2;
/// A roaming device leaves after the first time, on average, and returns after the second.
const MEAN_ONLINE_TIME: Duration = Duration::from_mins(20);
const MEAN_OFFLINE_TIME: Duration = Duration::from_secs(15);
const ROAM_POLL_PERIOD: Duration = Duration::from_secs(1);

pub struct Site {
    pub options: Options,
    pub network: SharedNetwork,
    /// The present devices, followed by the absent ones.
    pub devices: Vec<SharedDevice>,
    pub server: Mutex<Option<SharedServer>>,
    pub requests_per_second: Mutex<f64>,
    pub read_targets: Mutex<ReadTargets>,
    spare_credential: Credential,
}

impl Site {
    /// Creates the site and places its history on an ideal link. Then the link is limited, and the load starts.
    pub async fn start(network: SharedNetwork, options: Options) -> Arc<Self> {
        let directory = tempfile::tempdir().unwrap();
        let fleet = FleetDirectory::create(directory.path()).unwrap();
        fleet.create_site("site").unwrap();
        let issue_credential =
            |role, name: &str| fleet.issue_credential("site", role, name, Access::default()).unwrap();
        let primary = start_server(&network, 0, &issue_credential(Role::Server, "primary"), options.stripe_kb);
        let devices = Vec::from_iter((0..options.devices + options.absent_devices).map(|index| {
            network.lock().medium.add_station();
            start_device(&network, index, &issue_credential(Role::Device, &format!("device-{index}")))
        }));
        wait_until(|| primary.lock().machine.list_holders().len() == devices.len()).await;
        import_history(&primary, options.history_mb * 1_000_000).await;
        start_subscriptions(&options, &devices).await;
        network.lock().unreachable.extend((options.devices..devices.len()).map(get_device_address));
        // The server replaces its absent voters.
        sleep(Duration::from_secs(30)).await;
        limit_link(&mut network.lock(), &options);
        let site = Arc::new(Self {
            requests_per_second: Mutex::new(options.load),
            spare_credential: issue_credential(Role::Server, "spare"),
            options,
            network,
            devices,
            server: Mutex::new(Some(primary)),
            read_targets: Mutex::default(),
        });
        tokio::spawn(generate_load(site.clone()));
        site.options.photos.inspect(|&rate| _ = tokio::spawn(generate_photos(site.clone(), rate)));
        (0..site.options.roaming_devices).for_each(|index| _ = tokio::spawn(site.clone().move_device(index)));
        (0..site.options.devices).for_each(|index| _ = tokio::spawn(site.clone().report_access_points(index)));
        site
    }

    async fn report_access_points(self: Arc<Self>, index: usize) {
        sleep(ROAM_POLL_PERIOD.mul_f64(rand::random())).await;
        loop {
            let report = self.network.lock().medium.poll_access_point(index, ROAM_POLL_PERIOD);
            let access_point = AccessPoint::parse(report.frequency_mhz, report.bssid.as_deref()).unwrap();
            self.devices[index].lock().set_access_point(access_point);
            sleep(ROAM_POLL_PERIOD).await;
        }
    }

    async fn move_device(self: Arc<Self>, index: usize) {
        loop {
            sleep(draw_exponential(MEAN_ONLINE_TIME)).await;
            if !self.network.lock().unreachable.insert(get_device_address(index)) {
                return;
            }
            sleep(draw_exponential(MEAN_OFFLINE_TIME)).await;
            self.network.lock().unreachable.remove(&get_device_address(index));
        }
    }

    pub fn is_in_range(&self, index: usize) -> bool {
        !self.network.lock().unreachable.contains(&get_device_address(index))
    }

    pub fn draw_device_in_range(&self) -> usize {
        let mut indexes = std::iter::repeat_with(|| rand::random_range(0..self.options.devices));
        indexes.find(|&index| self.is_in_range(index)).expect("the draws are endless")
    }

    pub fn iter_devices_in_range(&self) -> impl Iterator<Item = &SharedDevice> {
        self.devices.iter().enumerate().filter(|&(index, _)| self.is_in_range(index)).map(|(_, device)| device)
    }

    pub fn get_server_state(&self) -> Option<ServerState> {
        Some(self.server.lock().as_ref()?.lock().machine.get_state())
    }

    /// Destroys the server, and members of its ensemble.
    pub fn destroy_primary(&self) {
        let primary = self.server.lock().take().expect("the primary runs");
        let value = primary.lock().machine.get_followed_value().expect("the primary has served");
        let members = &value.extents.last().expect("the primary has served").ensemble.members;
        let is_member = |&index: &usize| members.contains(&self.devices[index].lock().machine.acceptor().member());
        let destroyed = (0..self.devices.len()).filter(is_member).take(DESTROYED_MEMBER_COUNT);
        let addresses = Vec::from_iter(destroyed.map(get_device_address).chain([get_server_address(0)]));
        self.network.lock().unreachable.extend(addresses);
    }

    /// Starts an empty spare, and enters each time in `times` when it is reached.
    pub async fn rebuild_server(&self, times: &mut RebuildTimes) {
        let start_time = Instant::now();
        *self.server.lock() = Some(start_server(&self.network, 1, &self.spare_credential, self.options.stripe_kb));
        wait_until(|| self.get_server_state() == Some(ServerState::Serving)).await;
        times.serving = Some(start_time.elapsed());
        let serving_time = Instant::now();
        tokio::join!(
            async {
                tokio::join!(self.wait_for_saves(serving_time), self.read_keys());
                times.ready = Some(start_time.elapsed());
            },
            async {
                let is_drained = |device: &SharedDevice| {
                    let device = device.lock();
                    device.pending_writes.values().all(|&index| device.writes[index].0 > serving_time)
                };
                if !self.options.skip_drain {
                    wait_until(|| self.iter_devices_in_range().all(is_drained)).await;
                    times.drain = Some(serving_time.elapsed());
                    self.wait_for_subscribers().await;
                    times.current = (self.options.subscribers > 0).then(|| start_time.elapsed());
                }
            }
        );
    }

    async fn wait_for_saves(&self, serving_time: Instant) {
        for (index, device) in self.iter_devices_in_range().enumerate() {
            let mut device = device.lock();
            if device.pending_writes.is_empty() {
                let key = RecordKey { collection: "lab".into(), id: index.to_string() };
                device.submit_write(Change::new(key, Operation::Put, "{}"));
            }
        }
        wait_until(|| {
            let has_saved = |device: &&SharedDevice| device.lock().last_saved_time >= Some(serving_time);
            let saved_count = self.iter_devices_in_range().filter(has_saved).count();
            saved_count as f64 >= READY_DEVICE_SHARE * self.iter_devices_in_range().count() as f64
        })
        .await;
    }

    async fn read_keys(&self) {
        let read_key = async |_| loop {
            let (_, key) = self.read_targets.lock().draw_target().expect("the load has written records");
            let device = &self.devices[self.draw_device_in_range()];
            let index = device.lock().start_read(key);
            if timeout(READ_RETRY_TIMEOUT, wait_until(|| device.lock().reads[index].1.is_some())).await.is_ok() {
                return;
            }
        };
        stream::iter(0..READY_READ_COUNT).for_each_concurrent(CONCURRENT_READ_COUNT, read_key).await;
    }
}

fn limit_link(network: &mut Network, options: &Options) {
    let scenario: toml::Table = REFERENCE_SCENARIO.parse().unwrap();
    let mut keys: toml::Table = scenario["link"].clone().try_into().unwrap();
    keys.extend(options.link.iter().flat_map(toml::Table::clone));
    network.medium.set_config(LinkConfig::from_keys(&keys).unwrap());
    let rates = options.slow.iter().flat_map(|&(count, rate)| std::iter::repeat_n(rate, count));
    for (station, rate) in network.medium.stations[..options.devices].iter_mut().rev().zip(rates) {
        station.rate = rate;
    }
}
