//! The `[[events]]` tables.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::app::CollectionShare;
use super::link::LinkConfig;
use super::units::{BitRate, Interval, TimeOffset};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Event {
    /// Counts from the start of live load. A negative time falls in the preload.
    pub at: TimeOffset,
    pub every: Option<Duration>,
    /// The end of the repetition; by default the scenario's duration.
    pub until: Option<TimeOffset>,
    pub action: Action,
    /// The action's name and parameters as the file has them, for logs and reports.
    pub description: String,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Server { name: String, action: ServerAction },
    Devices { selection: Selection, spread: Duration, action: DeviceAction },
    Subscribe { selection: Selection, spread: Duration, share: CollectionShare },
    Partition { segments: BTreeMap<String, Vec<SelectorTerm>>, one_way: Option<String> },
    Heal,
    SetLink(toml::Table),
    SetLoad { writes_per_second: Option<f64>, reads_per_second: Option<f64>, selection: Option<Selection> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum ServerAction {
    Start {
        segment: Option<String>,
        clock_offset: Option<TimeOffset>,
        site: Option<String>,
    },
    Kill,
    PowerLoss,
    Destroy,
    Pause,
    Resume,
    /// Replaces the site's data key.
    Rekey,
    Snapshot,
    /// Kills the server and puts its last snapshot in place of its disk. A later `start` runs it.
    Rollback,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DeviceAction {
    Connect,
    Disconnect,
    Kill,
    PowerLoss,
    Start,
    Destroy,
    Wipe,
    /// Swaps in an empty device with a new key. The group key `replaced` expands to this action.
    Replace,
    Snapshot,
    Rollback,
    Clone,
    Corrupt,
    DamageFile,
    FillDisk,
    ChangeAddress,
    Configure {
        rate: Option<BitRate>,
        online: Option<Interval>,
        offline: Option<Interval>,
    },
    Enqueue(Backlog),
}

/// What an `enqueue` action adds to each device's outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// This many writes of the trace.
    TraceWrites(u64),
    /// Writes of the trace, until their lines have this many bytes.
    TraceBytes(u64),
    /// Writes of random text, each with a value of `write_bytes`.
    RandomWrites { count: u64, write_bytes: u64 },
}

/// The keys `devices` and `count`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    pub terms: Vec<SelectorTerm>,
    pub count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(untagged, expecting = "expected a name or a device number")]
pub enum SelectorTerm {
    Number(usize),
    Keyword(SelectorKeyword),
    /// A group, or in a partition also a server.
    Name(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SelectorKeyword {
    All,
    Connected,
    Ensemble,
    Voters,
}

impl TryFrom<toml::Table> for Event {
    type Error = Error;

    fn try_from(table: toml::Table) -> Result<Self> {
        let mut keys = EventKeys(table);
        let at = keys.take_required("at")?;
        let every = keys.take_optional::<Interval>("every")?.map(|interval| interval.0);
        ensure!(every.is_none_or(|period| period.as_millis() > 0), "`every` must be at least 1ms");
        let until = if every.is_some() { keys.take_optional("until")? } else { None };
        let name: String = keys.take_required("action")?;
        let description = keys.0.iter().fold(name.clone(), |text, (key, value)| format!("{text} {key}={value}"));
        let action = keys.take_action(&name)?;
        if let Some(key) = keys.0.keys().next() {
            bail!("unknown key `{key}` for action {name:?}");
        }
        Ok(Self { at, every, until, action, description: description.replace('"', "") })
    }
}

/// The keys of an event that have not been parsed yet. Any that remain at the end are unknown.
struct EventKeys(toml::Table);

impl EventKeys {
    fn take_optional<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>> {
        let value = self.0.remove(key).map(toml::Value::try_into).transpose();
        value.map_err(|error| anyhow!("invalid `{key}`: {}", error.message()))
    }

    fn take_required<T: DeserializeOwned>(&mut self, key: &str) -> Result<T> {
        self.take_optional(key)?.with_context(|| format!("missing key `{key}`"))
    }

    fn take_action(&mut self, name: &str) -> Result<Action> {
        Ok(match name {
            "heal" => Action::Heal,
            "partition" => self.take_partition()?,
            "set_link" => {
                LinkConfig::from_keys(&self.0)?;
                Action::SetLink(std::mem::take(&mut self.0))
            }
            "set_load" => Action::SetLoad {
                writes_per_second: self.take_optional("writes_per_second")?,
                reads_per_second: self.take_optional("reads_per_second")?,
                selection: self.take_selection()?,
            },
            "subscribe" => Action::Subscribe {
                selection: self.take_selection()?.context("missing key `devices`")?,
                spread: self.take_spread()?,
                share: CollectionShare {
                    collection: self.take_required("collection")?,
                    share: self.take_required("share")?,
                },
            },
            _ if self.0.contains_key("server") => {
                Action::Server { name: self.take_required("server")?, action: self.take_server_action(name)? }
            }
            _ => Action::Devices {
                selection: self
                    .take_selection()?
                    .with_context(|| format!("action {name:?} is unknown, or lacks the key `server` or `devices`"))?,
                spread: self.take_spread()?,
                action: self.take_device_action(name)?,
            },
        })
    }

    fn take_spread(&mut self) -> Result<Duration> {
        Ok(self.take_optional::<Interval>("spread")?.unwrap_or_default().0)
    }

    fn take_partition(&mut self) -> Result<Action> {
        let segments: BTreeMap<String, _> = self.take_required("segments")?;
        let one_way: Option<String> = self.take_optional("one_way")?;
        if let Some(name) = &one_way {
            ensure!(segments.contains_key(name), "one_way = {name:?} is not one of the `segments`");
        }
        Ok(Action::Partition { segments, one_way })
    }

    fn take_selection(&mut self) -> Result<Option<Selection>> {
        let terms = match self.0.get("devices") {
            None => return Ok(None),
            Some(toml::Value::Array(_)) => self.take_required("devices")?,
            Some(_) => vec![self.take_required("devices")?],
        };
        Ok(Some(Selection { terms, count: self.take_optional("count")? }))
    }

    fn take_server_action(&mut self, name: &str) -> Result<ServerAction> {
        Ok(match name {
            "start" => ServerAction::Start {
                segment: self.take_optional("segment")?,
                clock_offset: self.take_optional("clock_offset")?,
                site: self.take_optional("site")?,
            },
            "kill" => ServerAction::Kill,
            "power_loss" => ServerAction::PowerLoss,
            "destroy" => ServerAction::Destroy,
            "pause" => ServerAction::Pause,
            "resume" => ServerAction::Resume,
            "rekey" => ServerAction::Rekey,
            "snapshot" => ServerAction::Snapshot,
            "rollback" => ServerAction::Rollback,
            _ => bail!("unknown server action {name:?}"),
        })
    }

    fn take_device_action(&mut self, name: &str) -> Result<DeviceAction> {
        Ok(match name {
            "connect" => DeviceAction::Connect,
            "disconnect" => DeviceAction::Disconnect,
            "kill" => DeviceAction::Kill,
            "power_loss" => DeviceAction::PowerLoss,
            "start" => DeviceAction::Start,
            "destroy" => DeviceAction::Destroy,
            "wipe" => DeviceAction::Wipe,
            "snapshot" => DeviceAction::Snapshot,
            "rollback" => DeviceAction::Rollback,
            "clone" => DeviceAction::Clone,
            "damage_file" => DeviceAction::DamageFile,
            "corrupt" => DeviceAction::Corrupt,
            "fill_disk" => DeviceAction::FillDisk,
            "change_address" => DeviceAction::ChangeAddress,
            "set_devices" => DeviceAction::Configure {
                rate: self.take_optional("rate")?,
                online: self.take_optional("online")?,
                offline: self.take_optional("offline")?,
            },
            "enqueue" => DeviceAction::Enqueue(self.take_backlog()?),
            _ => bail!("unknown device action {name:?}"),
        })
    }

    fn take_backlog(&mut self) -> Result<Backlog> {
        Ok(match (self.take_optional("writes")?, self.take_optional("bytes")?, self.take_optional("write_size")?) {
            (Some(count), None, None) => Backlog::TraceWrites(count),
            (None, Some(ByteSize(bytes)), None) => Backlog::TraceBytes(bytes),
            (Some(count), None, Some(ByteSize(write_bytes))) => Backlog::RandomWrites { count, write_bytes },
            _ => bail!("action \"enqueue\" takes either `bytes`, or `writes` with an optional `write_size`"),
        })
    }
}
