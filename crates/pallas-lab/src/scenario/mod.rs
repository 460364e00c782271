//! Scenario files: parsing, validation and expansion into a timeline. README.md describes the format.

mod app;
mod event;
mod fleet;
mod link;
mod other_binary;
mod random;
#[cfg(test)]
mod tests;
mod timeline;
mod units;
mod validation;

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use bytesize::ByteSize;
use serde::Deserialize;

use crate::checker::IndexedField;
pub use app::CollectionShare;
pub use event::{Action, Backlog, DeviceAction, Event, Selection, SelectorKeyword, SelectorTerm, ServerAction};
pub use fleet::{Fleet, SiteSpec};
pub use link::{LinkConfig, LossScope, MediumKind};
pub use units::{BitRate, Interval, TimeOffset};

/// A device's name is this prefix and its number.
pub const DEVICE_NAME_PREFIX: &str = "device-";

/// The name of the server that a site starts with.
pub const PRIMARY_NAME: &str = "primary";
/// The value of `server` that selects the server that is serving when the event is due.
pub const SERVING_ALIAS: &str = "serving";

const DEFAULT_PHOTO_BYTES: u64 = 1_000_000;

/// The scenario of one site.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The upper bound on the live phase.
    pub duration: Interval,
    /// The time after the last event in which the site must settle. `duration` applies in any case.
    pub settle_timeout: Option<Interval>,
    /// Keeps the devices from connecting to each other, which shows what that costs.
    #[serde(default)]
    pub no_relay: bool,
    #[serde(default)]
    pub workload: Workload,
    #[serde(default)]
    pub server: ServerOptions,
    /// Kept as a table so that `set_link` can override single keys; see [`LinkConfig::from_keys`].
    #[serde(default)]
    pub link: toml::Table,
    #[serde(default)]
    pub other_binary: other_binary::OtherBinary,
    pub devices: Vec<DeviceGroup>,
    #[serde(default)]
    pub events: Vec<Event>,
    random: Option<random::RandomFaults>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub records: u64,
    pub history_bytes: ByteSize,
    /// The share of the history, at its end, that is preloaded one seal at a time, with the upkeep that follows each.
    pub grown_share: f64,
    /// The size of the photos that the lab attaches to records of the history, in addition to `history_bytes`.
    pub attachment_bytes: ByteSize,
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    pub searches_per_second: f64,
    pub photos_per_second: f64,
    /// The mean size of the photos, live and preloaded.
    photo_bytes: Option<ByteSize>,
    pub downloads_per_photo: usize,
    /// Whether the live photos are uploaded with `background=true`.
    pub background_photos: bool,
    /// The generator's profile, as in `pallas lab generate --profile`.
    pub profile: crate::workload::Profile,
    /// Replaces the run's seed for the trace and the preload, so that runs with different seeds can share a preload.
    pub seed: Option<u64>,
    /// An index that is defined before the history, and searched after each rebuild.
    pub index: Option<IndexedField>,
}

impl Workload {
    pub fn get_mean_photo_bytes(&self) -> u64 {
        self.photo_bytes.map_or(DEFAULT_PHOTO_BYTES, |size| size.0)
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServerOptions {
    pub cores: Option<std::num::NonZeroUsize>,
    pub memory: Option<ByteSize>,
    /// Further arguments of `pallas serve`.
    pub arguments: Vec<String>,
    /// The argument of `pallas site set restore-policy`, which runs before the live phase.
    pub restore_policy: Option<String>,
}

impl ServerOptions {
    /// Returns whether the restore policy changes how the history is stored.
    pub fn has_outlines(&self) -> bool {
        self.restore_policy.as_deref() == Some("on-demand")
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceGroup {
    pub group: String,
    pub count: usize,
    pub storage_cap: Option<ByteSize>,
    pub rate: Option<BitRate>,
    pub online: Option<Interval>,
    pub offline: Option<Interval>,
    pub absent_since: Option<TimeOffset>,
    #[serde(default)]
    pub replaced: f64,
    /// Without it, the device is always awake and its radio saves no power.
    pub power: Option<PowerState>,
    /// The shortest sleep that the operating system allows between two scheduled jobs.
    pub min_sleep: Option<Interval>,
    /// The range of the time that is added to each fsync.
    pub fsync: Option<[Interval; 2]>,
    /// The subscriptions of each device, which are loaded before the live phase.
    #[serde(default)]
    pub subscribe: Vec<CollectionShare>,
    /// The change streams of each device.
    #[serde(default)]
    pub follow: Vec<CollectionShare>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PowerState {
    Charging,
    /// Awake on battery. The radio saves power, and receives broadcasts only under the multicast lock.
    InUse,
    /// Like `InUse`, but frozen except for the scheduled jobs and wake locks that the device asks for.
    Asleep,
}

impl Scenario {
    /// Parses and validates `text`. `seed` determines the events of a `[random]` table.
    pub fn parse(text: &str, seed: u64) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        let Some(faults) = scenario.random.take() else { return Ok(scenario) };
        let events = faults.generate_events(&scenario, seed)?;
        let mut scenario = scenario.with_events(events)?;
        faults.apply_conditions(&mut scenario, seed)?;
        scenario.validate()?;
        Ok(scenario)
    }

    fn with_events(mut self, events: Vec<Event>) -> Result<Self> {
        self.events.extend(events);
        self.validate()?;
        Ok(self)
    }

    pub fn count_devices(&self) -> usize {
        self.devices.iter().map(|group| group.count).sum()
    }

    /// Describes the settings that a `[random]` table can draw.
    pub fn describe_conditions(&self) -> String {
        let mut parts = vec![format!("link: {}", toml::Value::from(self.link.clone()))];
        parts.extend(self.devices.iter().map(|DeviceGroup { group, storage_cap, rate, power, .. }| {
            format!("{group}: storage_cap {storage_cap:?}, rate {rate:?}, power {power:?}")
        }));
        parts.extend(self.other_binary.get_preload_path().map(|_| format!("{:?}", self.other_binary)));
        parts.join("; ")
    }

    /// Returns each group with its device numbers.
    pub fn list_groups(&self) -> impl Iterator<Item = (&DeviceGroup, Range<usize>)> {
        self.devices.iter().scan(0, |end, group| {
            *end += group.count;
            Some((group, *end - group.count..*end))
        })
    }

    pub fn find_group_devices(&self, name: &str) -> Option<Range<usize>> {
        self.list_groups().find(|(group, _)| group.group == name).map(|(_, numbers)| numbers)
    }

    /// Returns the collections that subscriptions or searches list.
    pub fn list_queried_collections(&self) -> BTreeSet<String> {
        let event_shares = self.events.iter().filter_map(|event| match &event.action {
            Action::Subscribe { share, .. } => Some(share),
            _ => None,
        });
        let shares = self.devices.iter().flat_map(|group| &group.subscribe).chain(event_shares);
        let indexed = self.workload.index.iter().map(|index| &index.collection);
        shares.map(|share| &share.collection).chain(indexed).cloned().collect()
    }

    /// Returns the name of every server that the scenario starts, the primary first.
    pub fn list_server_names(&self) -> Vec<String> {
        let mut names = vec![PRIMARY_NAME.to_owned()];
        for event in &self.events {
            if let Action::Server { name, action: ServerAction::Start { .. } } = &event.action
                && name != SERVING_ALIAS
                && !names.contains(name)
            {
                names.push(name.clone());
            }
        }
        names
    }
}
