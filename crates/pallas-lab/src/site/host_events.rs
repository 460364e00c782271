//! Applies what the hosts report to the coordinator's view of the site.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::anyhow;
use tokio::sync::mpsc;

use super::{Node, Site};
use crate::checker::{Event, Fault};
use crate::host::{HostEvent, NodeId};

impl Site {
    pub(super) async fn process_host_events(self: Arc<Self>, mut events: mpsc::Receiver<(usize, HostEvent)>) {
        while let Some((host, event)) = events.recv().await {
            match event {
                HostEvent::StepFinished { sequence, error } => self.hosts.finish_step(host, sequence, error),
                HostEvent::Started { node, addresses } => self.link.attach_node(node, addresses),
                HostEvent::Listening { node, endpoint } => {
                    drop(self.get_node(node).endpoint.send_replace(Some(endpoint)))
                }
                HostEvent::Crashed { node, reason } => self.handle_crash(&self.get_node(node), &reason),
                HostEvent::ServerUsage { server, peak_rss_bytes } => {
                    self.servers[server].peak_rss_bytes.store(peak_rss_bytes, Ordering::Relaxed);
                }
                HostEvent::Times { node, times } => self.get_node(node).process.lock().times = times,
                HostEvent::StorageUse { device, bytes } => self.record_storage_use(device, bytes),
                HostEvent::Load(load) => self.host_usage.lock()[host].add_sample(load, self.load_start.initialized()),
                HostEvent::ShardStarted { surviving_nodes } => self.handle_shard_start(host, &surviving_nodes),
            }
        }
    }

    fn get_node(&self, id: NodeId) -> Arc<Node> {
        match id {
            NodeId::Server(index) => self.servers[index].node.clone(),
            NodeId::Device(number) => self.get_device(number).node.clone(),
        }
    }

    fn handle_crash(&self, node: &Node, reason: &str) {
        node.process.lock().is_running = false;
        self.detach_node(node);
        let message = format!("{} {reason}", node.name);
        if self.load_start.initialized() {
            self.record_failure(message)
        } else {
            self.tasks.abort_run(anyhow!(message))
        }
    }

    fn record_storage_use(&self, number: usize, used_bytes: u64) {
        let device = self.get_device(number);
        let is_new_peak = device.peak_storage_bytes.fetch_max(used_bytes, Ordering::Relaxed) < used_bytes;
        if is_new_peak && let Some(cap) = self.spec.scenario.devices[device.get_settings().group].storage_cap {
            self.recorder.record(Event::StorageUse { node: device.node.name.clone(), used_bytes, cap_bytes: cap.0 });
        }
    }

    /// Records what a machine's failure did to its nodes, and starts those that should be running.
    fn handle_shard_start(self: &Arc<Self>, host: usize, surviving_nodes: &[String]) {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| self.find_host(node) == host && node.get_process().start_count > 0);
        if !nodes.is_empty() {
            let disk = if surviving_nodes.is_empty() { "an empty" } else { "its" };
            self.print_message(&format!("host {host} of the site restarted with {disk} disk"));
            self.host_usage.lock()[host].restart_count += 1;
        }
        for node in nodes {
            self.detach_node(&node);
            let has_survived = surviving_nodes.contains(&node.name);
            self.record_fault(&node, if has_survived { Fault::PowerLoss } else { Fault::Wipe });
            if !has_survived && let NodeId::Device(number) = node.id {
                self.forget_snapshot(number);
            }
            let site = self.clone();
            self.tasks.spawn_fallible_task(async move {
                let _guard = node.action_lock.lock().await;
                let should_run = std::mem::take(&mut node.process.lock().is_running);
                if should_run { site.start_node(&node).await } else { Ok(()) }
            });
        }
    }
}
