//! The `[random]` table: a seeded schedule of overlapping faults.
//!
//! Every fault is undone later, and the damage to stores stays within the fault model, so that a correct system both
//! keeps every promise and finishes.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use toml::{Table, Value, toml};

use super::{BitRate, Event, Interval, PRIMARY_NAME, PowerState, Scenario};

/// The fault bound f: how many stores may lose or forget data in one run.
const MAX_DAMAGED_DEVICES: usize = 2;
/// A fault lasts up to this long, which is twice the time in which the product detects an absence.
const MAX_FAULT_MS: u64 = 12_000;
const MIN_MEAN_GAP_MS: u64 = 100;
const MAX_SERVER_COUNT: usize = 3;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RandomFaults {
    /// No fault begins after this time.
    until: Interval,
    /// The mean time from the beginning of one fault to that of the next.
    mean_gap: Interval,
    /// By the name of a device group.
    #[serde(default)]
    conditions: BTreeMap<String, Conditions>,
    /// In half of the seeds, one value of each list replaces the key of `[link]`.
    #[serde(default)]
    link: BTreeMap<String, Vec<Value>>,
    /// If `other_binary.path` is set, half of the seeds run it on one of these shares, and on random servers.
    #[serde(default)]
    other_binary_shares: Vec<f64>,
    /// Whether each device whose store may be damaged also gets a `damage_file` event in half of the seeds.
    #[serde(default)]
    damage_file: bool,
}

/// In half of the seeds, one value of each list replaces the group's key of the same name.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Conditions {
    storage_cap: Vec<ByteSize>,
    rate: Vec<BitRate>,
    power: Vec<PowerState>,
}

fn draw_condition<T: Clone>(rng: &mut ChaCha8Rng, values: &[T]) -> Option<T> {
    values.choose(rng).cloned().filter(|_| rng.random())
}

impl RandomFaults {
    /// Uses a random stream of its own, so that the conditions do not change the events of `seed`.
    pub(super) fn apply_conditions(&self, scenario: &mut Scenario, seed: u64) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        for (name, conditions) in &self.conditions {
            let group = scenario.devices.iter_mut().find(|group| group.group == *name);
            let group = group.with_context(|| format!("random.conditions names the unknown group {name:?}"))?;
            group.storage_cap = draw_condition(&mut rng, &conditions.storage_cap).or(group.storage_cap);
            group.rate = draw_condition(&mut rng, &conditions.rate).or(group.rate);
            group.power = draw_condition(&mut rng, &conditions.power).or(group.power);
        }
        for (key, values) in &self.link {
            scenario.link.extend(draw_condition(&mut rng, values).map(|value| (key.clone(), value)));
        }
        if scenario.other_binary.path.is_some()
            && let Some(share) = draw_condition(&mut rng, &self.other_binary_shares)
        {
            scenario.other_binary.device_share = share;
            scenario.other_binary.servers = scenario.list_server_names().into_iter().filter(|_| rng.random()).collect();
        }
        Ok(())
    }

    pub(super) fn generate_events(&self, scenario: &Scenario, seed: u64) -> Result<Vec<Event>> {
        let mean_gap_ms = self.mean_gap.0.as_millis() as u64;
        let until_ms = self.until.0.as_millis() as u64;
        ensure!(mean_gap_ms >= MIN_MEAN_GAP_MS, "random.mean_gap is below {MIN_MEAN_GAP_MS}ms");
        let has_time_to_undo = u128::from(until_ms + MAX_FAULT_MS) <= scenario.duration.0.as_millis();
        ensure!(has_time_to_undo, "random.until must be at least {MAX_FAULT_MS}ms below `duration`");

        let mut schedule = Schedule::new(scenario, seed);
        let damageable_devices = schedule.damageable_devices.clone();
        loop {
            schedule.start_ms += schedule.rng.random_range(1..=2 * mean_gap_ms);
            if schedule.start_ms > until_ms {
                break;
            }
            schedule.add_fault();
        }
        if self.damage_file {
            damageable_devices.into_iter().for_each(|device| schedule.add_file_damage(device, until_ms));
        }
        schedule.events.into_iter().map(Event::try_from).collect()
    }
}

struct Schedule<'a> {
    scenario: &'a Scenario,
    rng: ChaCha8Rng,
    events: Vec<Table>,
    /// When the fault that is being added begins and ends.
    start_ms: u64,
    end_ms: u64,
    /// The servers that have not been destroyed, each with the end of its latest fault.
    servers: Vec<(String, u64)>,
    spare_count: usize,
    damageable_devices: Vec<u32>,
}

impl<'a> Schedule<'a> {
    fn new(scenario: &'a Scenario, seed: u64) -> Self {
        let mut schedule = Self {
            scenario,
            rng: ChaCha8Rng::seed_from_u64(seed),
            events: Vec::new(),
            start_ms: 0,
            end_ms: 0,
            servers: vec![(PRIMARY_NAME.to_owned(), 0)],
            spare_count: 0,
            damageable_devices: Vec::new(),
        };
        schedule.damageable_devices = schedule.shuffle_devices()[..MAX_DAMAGED_DEVICES].to_vec();
        schedule
    }

    fn add_event(&mut self, at_ms: u64, mut keys: Table) {
        keys.insert("at".to_owned(), format!("{at_ms}ms").into());
        self.events.push(keys);
    }

    fn add_event_with_undo(&mut self, fault: Table, undo: Table) {
        self.add_event(self.start_ms, fault);
        self.add_event(self.end_ms, undo);
    }

    fn choose_option<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("`options` is not empty")
    }

    fn shuffle_devices(&mut self) -> Vec<u32> {
        let mut devices: Vec<u32> = (0..self.scenario.count_devices() as u32).collect();
        devices.shuffle(&mut self.rng);
        devices
    }

    /// Draws between one device and all of them.
    fn draw_devices(&mut self) -> Vec<u32> {
        let mut devices = self.shuffle_devices();
        devices.truncate(self.rng.random_range(1..=devices.len()));
        devices
    }

    fn add_fault(&mut self) {
        self.end_ms = self.start_ms + self.rng.random_range(1..=MAX_FAULT_MS);
        match self.rng.random_range(0..11) {
            0..4 => self.add_server_fault(),
            4..6 => self.add_partition(),
            6..9 => self.add_device_fault(),
            9 => self.add_store_damage(),
            _ => self.add_link_fault(),
        }
    }

    fn add_server_fault(&mut self) {
        let index = self.rng.random_range(0..self.servers.len());
        let (name, busy_until_ms) = self.servers[index].clone();
        let name = name.as_str();
        if busy_until_ms >= self.start_ms || self.rng.random_bool(0.2) {
            if self.servers.len() < MAX_SERVER_COUNT {
                self.add_spare(self.start_ms);
            }
            return;
        }
        let action = self.choose_option(&["kill", "power_loss", "destroy", "pause"]);
        self.add_event(self.start_ms, toml! { action = action server = name });
        if action == "destroy" {
            self.servers.remove(index);
            self.add_spare(self.end_ms);
        } else {
            let undo = if action == "pause" { "resume" } else { "start" };
            self.add_event(self.end_ms, toml! { action = undo server = name });
            self.servers[index].1 = self.end_ms;
        }
    }

    fn add_spare(&mut self, at_ms: u64) {
        self.spare_count += 1;
        let name = format!("spare-{}", self.spare_count);
        self.servers.push((name.clone(), at_ms));
        let clock_offset = self.choose_option(&["0s", "0s", "-20y", "20y"]);
        self.add_event(at_ms, toml! { action = "start" server = name clock_offset = clock_offset });
    }

    fn add_partition(&mut self) {
        let mut members: Vec<Value> = self.draw_devices().into_iter().map(Value::from).collect();
        let servers = self.servers.iter().filter(|_| self.rng.random());
        members.extend(servers.map(|(name, _)| name.as_str().into()));
        let mut partition = toml! { action = "partition" segments = { isolated = members } };
        if self.rng.random_bool(0.3) {
            partition.insert("one_way".to_owned(), "isolated".into());
        }
        self.add_event_with_undo(partition, toml! { action = "heal" });
    }

    fn add_device_fault(&mut self) {
        let devices: Value = match self.rng.random_range(0..4) {
            0 => "ensemble".into(),
            1 => "voters".into(),
            _ => self.draw_devices().into(),
        };
        let (action, undo) = self.choose_option(&[
            ("disconnect", "connect"),
            ("kill", "start"),
            ("power_loss", "start"),
            ("fill_disk", "start"),
            ("change_address", "change_address"),
        ]);
        self.add_event_with_undo(toml! { action = action devices = devices }, toml! { action = undo devices = "all" });
    }

    fn add_store_damage(&mut self) {
        let Some(device) = self.damageable_devices.pop() else { return };
        let action = self.choose_option(&["destroy", "wipe", "rollback", "clone", "corrupt"]);
        if action == "rollback" {
            self.add_event(self.start_ms / 2, toml! { action = "snapshot" devices = device });
        }
        self.add_event(self.start_ms, toml! { action = action devices = device });
    }

    fn add_file_damage(&mut self, device: u32, until_ms: u64) {
        // Together with `corrupt`, it could destroy both copies of a write on a device that is stopped in between.
        let is_corrupted =
            self.events.iter().any(|event| event["action"] == "corrupt".into() && event["devices"] == device.into());
        if !is_corrupted && self.rng.random() {
            let at_ms = self.rng.random_range(0..=until_ms);
            self.add_event(at_ms, toml! { action = "damage_file" devices = device });
        }
    }

    fn add_link_fault(&mut self) {
        let mut fault = toml! { action = "set_link" };
        let mut undo = fault.clone();
        for key in ["loss", "duplicate", "reorder"] {
            fault.insert(key.to_owned(), (f64::from(self.rng.random_range(0..30)) / 100.0).into());
            undo.insert(key.to_owned(), self.scenario.link.get(key).cloned().unwrap_or(Value::Float(0.0)));
        }
        self.add_event_with_undo(fault, undo);
    }
}
