//! The host app's events, and what the device needs from the host.

use std::time::Duration;

use pallas_device_core::storage::StorageError;
use pallas_device_core::{Input, PeerInput};
use pallas_wire::access_point::AccessPoint;
use pallas_wire::time::Instant;
use pallas_wire::transport::DiscoveryMode;

use super::Driver;
use crate::PowerNeeds;

/// The device stays awake this long after a round, so that its sockets send the end of each connection.
const CLOSE_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum HostEvent {
    Charging(bool),
    Suspended(bool),
    NetworkChange,
    AccessPoint(AccessPoint),
    StartRound,
    Close,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RunState {
    Foreground,
    /// Suspended, but the network is open for a round of scheduled work.
    InRound,
    Asleep {
        since: Instant,
    },
}

impl Driver<'_> {
    pub(super) fn handle_host_event(&mut self, event: HostEvent) -> Result<(), StorageError> {
        match event {
            HostEvent::Charging(is_charging) => {
                self.status.is_charging = is_charging;
                self.handle_input(Input::PowerChanged { is_charging })?;
            }
            HostEvent::Suspended(true) => {
                if self.run_state == RunState::Foreground {
                    self.observe_power_state(self.get_time());
                    self.power.end_use(self.get_time());
                }
                self.enter_state(RunState::Asleep { since: self.get_time() })?;
            }
            HostEvent::Suspended(false) => self.enter_state(RunState::Foreground)?,
            HostEvent::StartRound if !self.is_network_allowed() => self.enter_state(RunState::InRound)?,
            HostEvent::NetworkChange if !self.is_network_allowed() => self.power.interrupt_work(),
            HostEvent::StartRound | HostEvent::NetworkChange => {
                self.network.notify_change();
                self.enter_state(self.run_state)?;
            }
            HostEvent::AccessPoint(access_point) => self.access_point = access_point,
            HostEvent::Close => self.commands.close(),
        }
        Ok(())
    }

    pub(super) fn is_network_allowed(&self) -> bool {
        !matches!(self.run_state, RunState::Asleep { .. })
    }

    /// A new state needs new connections, because a server learns in the handshake whether the device will sleep.
    fn enter_state(&mut self, state: RunState) -> Result<(), StorageError> {
        if std::mem::replace(&mut self.run_state, state) != state {
            self.close_network()?;
        }
        self.status.is_suspended = state != RunState::Foreground;
        if self.is_network_allowed() {
            self.power.start_round(self.get_time(), &mut rand::rng());
            self.reopen()?;
        }
        Ok(())
    }

    fn close_network(&mut self) -> Result<(), StorageError> {
        self.handle_input(Input::Peer(PeerInput::NetworkClosed))?;
        self.network.stop().into_iter().try_for_each(|connection| self.handle_input(Input::Disconnected { connection }))
    }

    /// After the process was frozen, its sockets may be reclaimed and its server replaced, so it trusts neither.
    pub(super) fn handle_wake_up(&mut self) -> Result<(), StorageError> {
        self.close_network()?;
        self.enter_state(self.run_state)
    }

    /// Returns when the round or the need for the wake lock ends, unless that time has passed.
    pub(super) fn get_power_deadline(&self, now: Instant) -> Option<Instant> {
        let deadline = match self.run_state {
            RunState::Asleep { since } => since + CLOSE_DURATION,
            RunState::Foreground | RunState::InRound => self.power.get_sleep_time(),
        };
        (now < deadline).then_some(deadline)
    }

    pub(super) fn end_finished_round(&mut self) -> Result<(), StorageError> {
        let now = self.get_time();
        self.observe_power_state(now);
        if self.run_state == RunState::InRound && self.get_power_deadline(now).is_none() {
            self.enter_state(RunState::Asleep { since: now })?;
        }
        Ok(())
    }

    fn observe_power_state(&mut self, now: Instant) {
        let status = self.engine.as_ref().map(|engine| engine.machine.get_status()).unwrap_or_default();
        if let Some(elapsed) = self.network.get_endpoint().and_then(|endpoint| endpoint.get_time_since_transfer()) {
            self.power.observe_transfer(Instant(now.0.saturating_sub(elapsed)));
        }
        self.power.observe_status(now, status, self.status.storage.fragment_bytes > 0, self.is_network_allowed());
    }

    pub(super) fn compute_power_needs(&mut self) -> PowerNeeds {
        let now = self.get_time();
        self.observe_power_state(now);
        let is_always_on = self.status.is_charging && self.run_state == RunState::Foreground;
        let is_searching =
            self.engine.as_ref().is_ok_and(|engine| engine.machine.discovery_mode() == DiscoveryMode::Searching);
        self.power_deadline = self.get_power_deadline(now).or((self.run_state == RunState::InRound).then_some(now));
        PowerNeeds {
            needs_wake_lock: is_always_on || self.power_deadline.is_some(),
            needs_multicast_lock: is_always_on || (is_searching && self.is_network_allowed()),
            next_run_in_ms: (self.power.get_next_run_time() - now).as_millis() as u64,
        }
    }
}
