//! Checks of a scenario that span several keys, so that a mistake is reported before any process starts.

use anyhow::{Context, Result, ensure};

use super::{
    Action, CollectionShare, DeviceAction, DeviceGroup, Event, LinkConfig, SERVING_ALIAS, Scenario, SelectorTerm,
    ServerAction, Workload,
};

/// A site's first server waits for this many devices (rule I3).
const MIN_DEVICE_COUNT: usize = 7;
const MAX_DEVICE_COUNT: usize = 100_000;
const MAX_REQUESTS_PER_SECOND: f64 = 1e6;
const PHOTO_BYTES_RANGE: std::ops::RangeInclusive<u64> = 10..=10_000_000;

impl Scenario {
    pub(super) fn validate(&self) -> Result<()> {
        LinkConfig::from_keys(&self.link).context("invalid [link]")?;
        validate_workload(&self.workload)?;
        for (index, group) in self.devices.iter().enumerate() {
            let name = &group.group;
            ensure!(self.devices[..index].iter().all(|other| other.group != *name), "group {name:?} is listed twice");
            validate_group(group).with_context(|| format!("invalid group {name:?}"))?;
        }
        let device_count = self.count_devices();
        ensure!(device_count >= MIN_DEVICE_COUNT, "a site needs {MIN_DEVICE_COUNT} devices, but has {device_count}");
        let server_names = self.list_server_names();
        self.other_binary.validate(&server_names).context("invalid [other_binary]")?;
        self.events.iter().try_for_each(|event| {
            self.validate_event(event, &server_names).with_context(|| format!("invalid event `{}`", event.description))
        })
    }

    fn validate_event(&self, event: &Event, server_names: &[String]) -> Result<()> {
        ensure!(event.at <= self.duration.0.into(), "`at` exceeds the scenario's duration");
        let is_live = event.at.0 >= 0;
        let is_server = |name: &String| name == SERVING_ALIAS || server_names.contains(name);
        match &event.action {
            Action::Devices { selection, action, .. } => {
                ensure!(is_live || !matches!(action, DeviceAction::Enqueue(_)), "`at` must not be negative");
                self.validate_terms(&selection.terms, |_| false)
            }
            Action::Server { name, action: ServerAction::Snapshot } if name == super::PRIMARY_NAME => Ok(()),
            _ if !is_live => {
                anyhow::bail!("only device actions and a snapshot of the primary can have a negative `at`")
            }
            Action::Server { name, action } => {
                validate_name(name)?;
                ensure!(is_server(name), "no event starts server {name:?}");
                match action {
                    ServerAction::Start { segment: Some(segment), .. } => self.validate_segment(segment),
                    _ => Ok(()),
                }
            }
            Action::Subscribe { selection, share, .. } => {
                share.validate()?;
                self.validate_terms(&selection.terms, |_| false)
            }
            Action::Partition { segments, .. } => {
                segments.values().try_for_each(|terms| self.validate_terms(terms, is_server))
            }
            Action::SetLoad { writes_per_second, reads_per_second, selection } => {
                validate_rate("writes_per_second", writes_per_second.unwrap_or_default())?;
                validate_rate("reads_per_second", reads_per_second.unwrap_or_default())?;
                selection.iter().try_for_each(|selection| self.validate_terms(&selection.terms, |_| false))
            }
            Action::Heal | Action::SetLink(_) => Ok(()),
        }
    }

    fn validate_segment(&self, segment: &str) -> Result<()> {
        let is_defined = self
            .events
            .iter()
            .any(|event| matches!(&event.action, Action::Partition { segments, .. } if segments.contains_key(segment)));
        ensure!(is_defined, "no partition has a segment {segment:?}");
        Ok(())
    }

    fn validate_terms(&self, terms: &[SelectorTerm], is_server: impl Fn(&String) -> bool) -> Result<()> {
        let device_count = self.count_devices();
        for term in terms {
            match term {
                SelectorTerm::Number(number) => {
                    ensure!(*number < device_count, "device number {number} is not below {device_count}");
                }
                SelectorTerm::Name(name) => {
                    ensure!(is_server(name) || self.find_group_devices(name).is_some(), "unknown name {name:?}");
                }
                SelectorTerm::Keyword(_) => {}
            }
        }
        Ok(())
    }
}

fn validate_group(group: &DeviceGroup) -> Result<()> {
    ensure!(group.count <= MAX_DEVICE_COUNT, "count = {} exceeds {MAX_DEVICE_COUNT}", group.count);
    ensure!((0.0..=1.0).contains(&group.replaced), "replaced = {} is not between 0 and 1", group.replaced);
    ensure!(group.online.is_some() == group.offline.is_some(), "`online` and `offline` must be given together");
    ensure!(group.absent_since.is_none_or(|time| time.0 <= 0), "`absent_since` must not be positive");
    group.subscribe.iter().chain(&group.follow).try_for_each(CollectionShare::validate)
}

fn validate_workload(workload: &Workload) -> Result<()> {
    validate_rate("writes_per_second", workload.writes_per_second)?;
    validate_rate("reads_per_second", workload.reads_per_second)?;
    validate_rate("searches_per_second", workload.searches_per_second)?;
    validate_rate("photos_per_second", workload.photos_per_second)?;
    ensure!(
        workload.searches_per_second == 0.0 || workload.index.is_some(),
        "searches_per_second needs workload.index"
    );
    let (grown_share, photo_bytes) = (workload.grown_share, workload.get_mean_photo_bytes());
    ensure!((0.0..=1.0).contains(&grown_share), "workload.grown_share = {grown_share} is not between 0 and 1");
    ensure!(PHOTO_BYTES_RANGE.contains(&photo_bytes), "photo_bytes = {photo_bytes} is not in {PHOTO_BYTES_RANGE:?}");
    Ok(())
}

fn validate_rate(key: &str, rate: f64) -> Result<()> {
    let is_in_range = (0.0..=MAX_REQUESTS_PER_SECOND).contains(&rate);
    ensure!(is_in_range, "{key} = {rate} is not between 0 and {MAX_REQUESTS_PER_SECOND}");
    Ok(())
}

/// Checks the name of a server or site, which becomes a file name beside those of the devices.
pub(super) fn validate_name(name: &str) -> Result<()> {
    let has_valid_characters = name.starts_with(char::is_alphanumeric)
        && name.chars().all(|character| character.is_alphanumeric() || "-_".contains(character));
    ensure!(has_valid_characters, "name {name:?} must consist of letters, digits, '-' and '_'");
    ensure!(!name.starts_with(super::DEVICE_NAME_PREFIX), "name {name:?} is reserved for devices");
    Ok(())
}
