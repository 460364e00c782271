//! Gives a site its history through the product's own import, with the link unlimited.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::attachments::AttachmentSample;
use super::import::Importer;
use crate::files;
use crate::load::HistorySample;
use crate::load::api::set_suspended;
use crate::polling::require_within;
use crate::scenario::{Action, DeviceAction, TimeOffset};
use crate::site::{Device, DeviceSettings, Member, Site};
use crate::workload::{Key, TraceReader};

/// How long the site may take to adapt to devices that came or went. It replaces an absent member after a minute.
const ADAPTATION_TIMEOUT: Duration = Duration::from_secs(180);
/// If a device's closing packet takes longer to cross the relay, the server's idle timeout applies after all.
const CLOSE_DELIVERY_TIME: Duration = Duration::from_millis(500);
const UPKEEP_TIMEOUT: Duration = Duration::from_secs(3600);
const UPKEEP_POLL_PERIOD: Duration = Duration::from_millis(300);
/// A server merges nothing for this long after an import.
const MERGE_DELAY: Duration = Duration::from_secs(10);
/// Any two voter quorums share this many members (rule R2).
const QUORUM_OVERLAP: usize = 3;

/// What the live phase needs to know about a preloaded site, beside its files.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreloadSummary {
    pub write_count: u64,
    /// Uniformly sampled, for the reads that decide whether a server is ready.
    pub sampled_keys: Vec<Key>,
    pub history_sample: HistorySample,
    /// The operands of searches.
    pub search_texts: Vec<Arc<str>>,
    pub attachments: AttachmentSample,
    /// The part of `write_count` that is chunks and descriptors.
    pub attachment_write_count: u64,
    pub devices: Vec<DeviceSettings>,
    /// The archive status of the primary at the end.
    pub archive: Option<serde_json::Value>,
}

/// Creates and preloads `site`, and leaves all its nodes stopped. Returns the reader at the first live write too.
pub async fn preload_site(
    site: &Arc<Site>,
    output_directory: &std::path::Path,
) -> Result<(PreloadSummary, TraceReader)> {
    let scenario = &site.spec.scenario;
    let (mut importer, span_ms) =
        run_blocking(Importer::new(site.clone())?, Importer::estimate_history_span_ms).await?;
    for (group_index, (group, numbers)) in scenario.list_groups().enumerate() {
        numbers.for_each(|number| drop(site.add_device(DeviceSettings::new(number, group_index, group))));
    }
    site.print_message(&format!("creating a site of one server and {} devices", scenario.count_devices()));
    site.print_message(&scenario.describe_conditions());
    site.fleet.initialize_site(site.list_devices().iter().map(|device| device.node.name.clone()))?;
    site.start_nodes().await?;
    wait_until_presence_is_current(site).await?;
    // The import then writes the outlines, which would otherwise take a rewrite of the whole history.
    if scenario.server.has_outlines() {
        set_restore_policy(site).await?;
    }

    *site.rng.lock() = ChaCha8Rng::seed_from_u64(site.spec.get_workload_seed());
    let actions = scenario.list_preload_actions(span_ms, &mut *site.rng.lock());
    for (time, action) in actions {
        importer = import_interval(site, importer, Some(time)).await?;
        if let Action::Devices { selection, action, .. } = action {
            let devices = site.select_devices(&selection, Some(action));
            site.print_message(&format!("preload: {action:?} of {} devices", devices.len()));
            apply_action(site, devices, action).await.context("the site did not adapt to a preload event")?;
        } else if let Action::Server { action, .. } = action {
            site.apply_server_action(&site.servers[0], &action).await?;
        }
    }
    importer = import_interval(site, importer, None).await?;
    let Importer { reader, model, sample, attachments, attachment_write_count, .. } = importer;
    tokio::task::block_in_place(|| model.save(output_directory))?;
    wait_until_members_are_connected(site).await?;
    // The primary is about to leave this machine, and such a site is never cached.
    if site.has_followers() {
        set_restore_policy(site).await?;
    }
    let archive = site.servers[0].get_observation().map(|observation| observation.archive.details.clone());
    site.kill_nodes().await?;
    if site.has_followers() {
        // The coordinator needs that space for the record, and that memory if its output is on a memory file system.
        files::remove_directory(&site.directories.get_data_directory(&site.servers[0].node.name))?;
    }

    let summary = PreloadSummary {
        write_count: model.get_last_position(),
        sampled_keys: model.list_sampled_keys(),
        search_texts: sample.list_indexed_texts(&model.catalog),
        history_sample: sample,
        attachments,
        attachment_write_count,
        archive,
        devices: site.list_devices().iter().map(|device| device.get_settings()).collect(),
    };
    Ok((summary, reader))
}

/// Sets the scenario's policy, and waits until the site's stripes have the digests that it needs.
pub async fn set_restore_policy(site: &Site) -> Result<()> {
    let Some(policy) = &site.spec.scenario.server.restore_policy else { return Ok(()) };
    let mut command = site.fleet.create_command(&["site", "set", "restore-policy", policy, "--data-dir"]);
    command.arg(site.directories.get_data_directory(&site.servers[0].node.name));
    let output = tokio::task::block_in_place(|| command.output())?;
    anyhow::ensure!(output.status.success(), "cannot set the policy: {}", String::from_utf8_lossy(&output.stderr));
    let has_digests = || {
        policy == "full"
            || site.servers[0].get_observation().is_some_and(|last| last.archive.details["undigested_bytes"] == 0)
    };
    require_within(UPKEEP_TIMEOUT, "every stripe has digests", has_digests).await
}

/// Ends once the server has used the idle airtime that the trace's days and nights would have given it.
async fn import_interval(site: &Site, mut importer: Importer, until: Option<TimeOffset>) -> Result<Importer> {
    let mut is_complete = false;
    while !is_complete {
        (importer, is_complete) = run_blocking(importer, move |importer| importer.import_interval(until)).await?;
        let upkeep = tokio::time::timeout(UPKEEP_TIMEOUT, wait_for_upkeep(site, importer.is_growing()));
        upkeep.await.context("the primary did not finish its background jobs")?;
    }
    Ok(importer)
}

async fn wait_for_upkeep(site: &Site, includes_merges: bool) {
    let is_busy = |status: serde_json::Value| {
        status["archive"]["is_spreading"] == true || includes_merges && !status["archive"]["jobs"][0].is_null()
    };
    let (mut idle_count, required_idle_count) = (0, if includes_merges { 3 } else { 1 });
    tokio::time::sleep(if includes_merges { MERGE_DELAY } else { Duration::ZERO }).await;
    while idle_count < required_idle_count {
        tokio::time::sleep(UPKEEP_POLL_PERIOD).await;
        idle_count =
            if site.fetch_status(&site.servers[0].node).await.is_none_or(is_busy) { 0 } else { idle_count + 1 };
    }
}

/// Runs `operation` on a blocking thread, so that a signal can end the run meanwhile.
async fn run_blocking<T: Send + 'static>(
    mut importer: Importer,
    operation: impl FnOnce(&mut Importer) -> Result<T> + Send + 'static,
) -> Result<(Importer, T)> {
    tokio::task::spawn_blocking(move || operation(&mut importer).map(|value| (importer, value))).await?
}

async fn apply_action(site: &Arc<Site>, devices: Vec<Arc<Device>>, action: DeviceAction) -> Result<()> {
    use DeviceAction::{Connect, Destroy, Disconnect, Kill, PowerLoss, Replace, Wipe};
    let mut leaving = devices.clone();
    leaving.retain(|device| {
        device.is_connected() && matches!(action, Disconnect | Kill | PowerLoss | Destroy | Wipe | Replace)
    });
    disconnect_gradually(site, leaving.clone()).await?;

    site.apply_to_devices(&devices, action).await?;
    if action != Disconnect {
        site.apply_to_devices(&leaving, Connect).await?;
    }
    wait_until_presence_is_current(site).await
}

/// Disconnects `devices` no faster than the server replaces voters. In the trace's time they leave over hours; all at
/// once, they could take the voter quorum with them.
async fn disconnect_gradually(site: &Arc<Site>, mut devices: Vec<Arc<Device>>) -> Result<()> {
    while !devices.is_empty() {
        let mut next_devices = Vec::new();
        let select_next_devices = || {
            let Some(observation) = site.servers[0].get_observation() else { return false };
            let is_voter =
                |device: &Device| observation.voters.iter().any(|voter| voter.name == device.node.credential_name);
            let connected_count = count_connected_members(site, &observation.voters);
            let margin = connected_count.saturating_sub((observation.voters.len() + QUORUM_OVERLAP).div_ceil(2));
            devices.sort_by_key(|device| is_voter(device));
            let count = devices.len().min(devices.partition_point(|device| !is_voter(device)) + margin);
            next_devices = devices.drain(..count).collect();
            count > 0
        };
        require_within(ADAPTATION_TIMEOUT, "the server replaces absent voters", select_next_devices).await?;
        futures_util::future::try_join_all(next_devices.iter().map(|device| disconnect_with_notice(site, device)))
            .await?;
        wait_until_presence_is_current(site).await?;
    }
    Ok(())
}

/// Has `device` close its connections first, which saves the preload the server's idle timeout of over a minute.
async fn disconnect_with_notice(site: &Arc<Site>, device: &Device) -> Result<()> {
    set_suspended(site, device, true).await?;
    tokio::time::sleep(CLOSE_DELIVERY_TIME).await;
    site.apply_device_action(device, DeviceAction::Disconnect).await?;
    set_suspended(site, device, false).await
}

/// Waits until the primary serves, and sees exactly the devices that are connected.
pub async fn wait_until_presence_is_current(site: &Site) -> Result<()> {
    let is_current = || {
        let devices = site.filter_devices(|device| {
            let settings = device.get_settings();
            !settings.is_absent && !settings.is_stopped && settings.original == device.number
        });
        let expected_counts = devices.len()..=devices.len() + site.count_devices() - site.spec.scenario.count_devices();
        let primary = &site.servers[0];
        primary.is_serving()
            && primary
                .get_observation()
                .is_some_and(|observation| expected_counts.contains(&observation.connected_device_count))
    };
    require_within(ADAPTATION_TIMEOUT, "the primary serves exactly the connected devices", is_current).await
}

/// Counts the members that are online in the view of both the server and the lab.
fn count_connected_members(site: &Site, members: &[Member]) -> usize {
    let connected = site.filter_devices(Device::is_connected);
    let is_connected = |member: &Member| connected.iter().any(|device| device.node.credential_name == member.name);
    members.iter().filter(|member| member.is_online && is_connected(member)).count()
}

async fn wait_until_members_are_connected(site: &Site) -> Result<()> {
    let are_connected = |members: &[Member]| count_connected_members(site, members) == members.len();
    let has_no_absent_member = || {
        site.servers[0]
            .get_observation()
            .is_some_and(|last| are_connected(&last.voters) && are_connected(&last.ensemble))
    };
    require_within(ADAPTATION_TIMEOUT, "no voter or ensemble member is absent", has_no_absent_member).await
}
