//! Feeds events to the state machine, and hands each of its effects to the worker that performs it.

use anyhow::Result;
use pallas_net::Endpoint;
use pallas_server_core::{Effect, Event, Server, StoreEvent};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::DeviceMessage;
use pallas_wire::time::Instant;
use tokio::sync::mpsc;

use super::genesis_file::GenesisFile;
use super::store_worker::StoreWorker;
use crate::archive::ArchiveExecutor;
use crate::copy::{CopyCommand, CopyWriter};
use crate::disk_watchdog::{CHECK_INTERVAL, DiskWatchdog};
use crate::handle::Call;
use crate::timing::run_timed_step;

pub(super) struct Inputs {
    pub network_events: mpsc::Receiver<pallas_net::Event>,
    pub completions: mpsc::UnboundedReceiver<Event>,
    pub calls: mpsc::Receiver<Call>,
}

pub(super) struct EventLoop {
    pub server: Server,
    /// The origin of the state machine's time.
    pub start_time: tokio::time::Instant,
    pub endpoint: Endpoint,
    pub genesis_file: GenesisFile,
    pub copy: CopyWriter,
    pub store_worker: StoreWorker,
    pub disk_watchdog: DiskWatchdog,
    pub archive: ArchiveExecutor,
}

impl EventLoop {
    /// Returns only when the server must stop.
    pub async fn run(mut self, mut inputs: Inputs) -> Result<()> {
        let mut disk_checks = tokio::time::interval(CHECK_INTERVAL);
        disk_checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            self.endpoint.apply_link_plan(self.start_time, self.server.take_link_plan());
            while let Some(effect) = self.server.poll_effect() {
                self.dispatch_effect(effect)?;
            }
            let event = tokio::select! {
                Some(event) = inputs.completions.recv() => Some(event),
                Some(event) = inputs.network_events.recv() => self.decode_network_event(event),
                Some(call) = inputs.calls.recv() => {
                    let now = self.get_time();
                    run_timed_step("status or admin call", || call(&mut self.server, now));
                    None
                }
                _ = disk_checks.tick() => {
                    let is_waiting = self.server.is_site_waiting(self.get_time());
                    self.disk_watchdog.check_disk(is_waiting).map(Event::DiskFailed)
                }
                () = tokio::time::sleep_until(self.start_time + self.server.next_deadline().0) => Some(Event::Timer),
            };
            if let Some(Event::Store { event: StoreEvent::Answered { connection, .. }, .. }) = event {
                self.server.set_link_saturated(self.endpoint.is_saturated() || self.endpoint.is_backlogged(connection));
            }
            if let Some(event) = event {
                self.server.record_link_load(self.get_time(), self.endpoint.take_link_load());
                run_timed_step("state machine", || self.server.handle(self.get_time(), event));
            }
        }
    }

    fn get_time(&self) -> Instant {
        Instant(self.start_time.elapsed())
    }

    fn decode_network_event(&mut self, event: pallas_net::Event) -> Option<Event> {
        match event {
            pallas_net::Event::Connected { id, peer, .. } => Some(Event::Connected { connection: id, peer: *peer }),
            pallas_net::Event::Burst { id, progress } => {
                self.record_measurements(id);
                self.server.record_burst_progress(self.get_time(), id, progress);
                Some(Event::Timer)
            }
            pallas_net::Event::Disconnected { id } => Some(Event::Disconnected { connection: id }),
            pallas_net::Event::Message { id, bytes } => match DeviceMessage::decode(&bytes) {
                Ok(message) => {
                    self.record_measurements(id);
                    Some(Event::Message { connection: id, message })
                }
                Err(error) => {
                    // The protocol assumes that a message is lost only together with its connection.
                    tracing::warn!(connection = id.0, %error, "closing a connection after an undecodable message");
                    self.endpoint.close(id);
                    None
                }
            },
        }
    }

    fn record_measurements(&mut self, id: ConnectionId) {
        if let Some(measurements) = self.endpoint.take_measurements(id) {
            self.server.record_measurements(self.get_time(), id, measurements);
        }
    }

    fn dispatch_effect(&mut self, effect: Effect) -> Result<()> {
        match effect {
            Effect::Send { connection, message } => self.endpoint.send_message(connection, message.to_outgoing()),
            Effect::Close(connection) => self.endpoint.close(connection),
            Effect::StoreGenesis(genesis) => {
                self.genesis_file.store(Some(&genesis))?;
                self.server.handle(self.get_time(), Event::GenesisStored);
            }
            Effect::AppendBatch { position, hash, ciphertext } => {
                self.copy.submit(CopyCommand::AppendBatch { position, hash, ciphertext });
            }
            Effect::StoreValue(local) => self.copy.submit(CopyCommand::StoreValue(local)),
            Effect::LoadBatches => {
                let (genesis, epoch) = self.server.get_followed_epoch();
                self.copy.submit(CopyCommand::LoadBatches { genesis, epoch });
            }
            Effect::Store { epoch, effect } => self.store_worker.submit(epoch, effect),
            Effect::Archive(effect) => self.archive.execute(effect),
            Effect::Stop(reason) => return Err(reason.into()),
        }
        Ok(())
    }
}
