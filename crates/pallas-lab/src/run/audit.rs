//! The end of a run: undoes every fault, lets all devices drain, and reads back the state for the checker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::attachments::download_attachments;
use super::device_choice::choose_connected_device;
use super::live::LiveRun;
use super::rebuild::read_confirmed_keys;
use crate::checker::{DeviceState, Event, LogPage, WriteReply};
use crate::load::api;
use crate::polling::POLL_PERIOD;
use crate::scenario::{DeviceAction, Interval, ServerAction};
use crate::site::{Server, Site};

/// How long a healthy site may show no progress in restoring or draining.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const READ_BACK_TIMEOUT: Duration = Duration::from_secs(600);
const DRAIN_POLL_PERIOD: Duration = Duration::from_millis(500);
const CONCURRENT_HISTORY_READS: usize = 16;
const CHANGES_PER_PAGE: usize = 1000;
const HISTORY_ITEMS_PER_PAGE: usize = 100;
const MAX_NAMED_DEVICES: usize = 5;
const MAX_AUDITED_PHOTOS: usize = 500;
/// The change feed has these collections' entries only if a request names them.
const UNLISTED_COLLECTIONS: [&str; 3] = ["_attachment_chunks", "_attachment_placeholders", "_salvage_origins"];

#[derive(Deserialize)]
struct PositionPage {
    items: Vec<PositionItem>,
    next: Option<u64>,
}

#[derive(Deserialize)]
struct PositionItem {
    position: u64,
}

impl LiveRun {
    /// Fails if the site does not recover although every fault has been undone.
    pub async fn audit_site(&self) -> Result<()> {
        self.site.print_message("undoing all faults, draining all devices and reading back the log");
        let undo = tokio::time::timeout(STALL_TIMEOUT, undo_faults(&self.site));
        undo.await.context("a shard of the site is down; restart every shard before the run ends")??;
        let server = self.wait_for_recovery().await?;
        self.site.link.bypass_medium();
        // The checker decides whether a write that does not arrive has lost all its copies.
        let _ = tokio::time::timeout(STALL_TIMEOUT, self.wait_for_carriers(&server)).await;
        if let Err(error) = self.audit_followers(STALL_TIMEOUT).await {
            self.site.record_failure(format!("{error:#}"));
        }
        let read_back = tokio::time::timeout(READ_BACK_TIMEOUT, self.read_back_state(&server));
        read_back.await.context("the site did not answer the final reads")
    }

    /// Waits until a server serves and every running device is online without a pending write.
    async fn wait_for_recovery(&self) -> Result<Arc<Server>> {
        let (mut last_progress, mut last_progress_time) = (None, Instant::now());
        loop {
            let mut busy_devices = self.list_busy_devices().await;
            let leader = self.site.find_leading_server();
            if let Some(server) = leader.filter(|server| server.is_serving() && busy_devices.is_empty()) {
                return Ok(server.clone());
            }
            let verified_bytes = self.site.find_restore_progress().map(|restore| restore.verified_bytes);
            let progress = Some((self.load.counters.lock().saved_writes, verified_bytes));
            if progress > last_progress {
                (last_progress, last_progress_time) = (progress, Instant::now());
            }
            let busy_count = busy_devices.len();
            busy_devices.truncate(MAX_NAMED_DEVICES);
            ensure!(
                last_progress_time.elapsed() < STALL_TIMEOUT,
                "the site made no progress for {STALL_TIMEOUT:?} after all faults were undone: the leading server is \
                 {:?}, and {busy_count} devices are offline or have pending writes, such as {busy_devices:?}",
                leader.map(|server| (&server.node.name, server.get_state())),
            );
            tokio::time::sleep(DRAIN_POLL_PERIOD).await;
        }
    }

    /// Waits until the log has the copied writes that their authors have not seen saved.
    async fn wait_for_carriers(&self, server: &Server) {
        let clients = self.load.filter_clients(|_| true);
        for write_id in clients.iter().flat_map(|client| client.copies.list_last_copied_ids()) {
            loop {
                let (device, path) =
                    (choose_connected_device(&self.site, server).await, format!("/v1/writes/{write_id}"));
                if let Some(WriteReply::Saved { .. }) = api::fetch_optional(&self.site, &device, path).await {
                    break;
                }
                tokio::time::sleep(DRAIN_POLL_PERIOD).await;
            }
        }
    }

    async fn list_busy_devices(&self) -> Vec<String> {
        let clients = self.load.filter_clients(|device| device.node.get_process().is_running);
        let checks = clients.iter().map(async |client| {
            let is_idle = client.count_unsettled_writes() == 0;
            let status = self.site.record_device_status(&client.device).await;
            let is_drained =
                status.is_some_and(|status| status.state == DeviceState::Online && status.pending_writes == 0);
            (!is_idle || !is_drained).then(|| format!("{} {status:?}", client.device.node.name))
        });
        futures_util::future::join_all(checks).await.into_iter().flatten().collect()
    }

    async fn read_back_state(&self, server: &Server) {
        let (site, sampled_keys) = (&self.site, &self.preload.sampled_keys);
        self.load.wait_for_reads().await;
        let mut keys = BTreeSet::from_iter(self.load.list_recent_keys());
        keys.extend(sampled_keys.iter().cloned().chain(self.preload.history_sample.list_keys_if_complete()));
        read_confirmed_keys(site, server, keys.into_iter().collect()).await;

        let mut attachments = self.preload.attachments.list_attachments();
        attachments
            .extend(self.load.saved_photos.lock().choose_multiple(&mut site.rng.lock(), MAX_AUDITED_PHOTOS).cloned());
        download_attachments(site, server, attachments).await;
        let histories = stream::iter(sampled_keys.clone()).for_each_concurrent(CONCURRENT_HISTORY_READS, async |key| {
            let path = format!("{}/history?limit={HISTORY_ITEMS_PER_PAGE}", api::format_record_path(&key));
            site.recorder.record(Event::History { page: fetch_page(site, server, &path, LogPage::parse).await, key });
        });
        histories.await;

        let mut next_position = Some(self.preload.write_count);
        while let Some(after) = next_position {
            let sent_us = site.recorder.get_time_us();
            let path = format!("/v1/changes?after={after}&limit={CHANGES_PER_PAGE}");
            let page = fetch_page(site, server, &path, LogPage::parse).await;
            next_position = page.next;
            site.recorder.record(Event::Changes { sent_us, page });
        }
        for collection in UNLISTED_COLLECTIONS {
            self.record_unlisted_positions(server, collection).await;
        }
    }

    async fn record_unlisted_positions(&self, server: &Server, collection: &str) {
        let mut next_position = Some(self.preload.write_count);
        while let Some(after) = next_position {
            let path = format!("/v1/changes?collection={collection}&after={after}&limit={CHANGES_PER_PAGE}");
            let page: PositionPage = fetch_page(&self.site, server, &path, |body| serde_json::from_slice(body)).await;
            next_position = page.next;
            let positions = page.items.iter().map(|item| item.position).collect();
            self.site.recorder.record(Event::UnlistedChanges { positions });
        }
    }
}

async fn undo_faults(site: &Arc<Site>) -> Result<()> {
    site.link.lock_topology().heal_partition();
    let end_cycle = DeviceAction::Configure { rate: None, online: None, offline: Some(Interval::default()) };
    for action in [end_cycle, DeviceAction::Connect, DeviceAction::Start] {
        site.apply_to_devices(&site.list_devices(), action).await?;
    }
    for server in site.servers.iter().filter(|server| server.node.get_process().is_paused) {
        site.apply_server_action(server, &ServerAction::Resume).await?;
    }
    if site.find_leading_server().is_none() {
        let start = ServerAction::Start { segment: None, clock_offset: None, site: None };
        site.apply_server_action(&site.servers[0], &start).await?;
    }
    Ok(())
}

async fn fetch_page<T>(site: &Site, server: &Server, path: &str, parse: fn(&[u8]) -> serde_json::Result<T>) -> T {
    loop {
        let device = choose_connected_device(site, server).await;
        if let Some(page) = api::fetch_page(site, &device, path.to_owned(), parse).await {
            return page;
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
