//! The driver of a simulated server.

mod administration;
mod backup;
mod disk;
mod partial_copies;
mod partial_log;

use std::time::Duration;

use pallas_server_core::archive::ArchiveConfig;
use pallas_server_core::archive::ArchiveEffect;
use pallas_server_core::archive::status::ReadinessReport;
use pallas_server_core::{Effect, EncryptedBatch, Event, GenesisState, Server, ServerConfig, ServerState};
use pallas_wire::identity::Role;
use rand::Rng;

pub(crate) use self::backup::SiteBackup;
pub(crate) use self::disk::ServerDisk;
use self::disk::Workers;
use super::process::ProcessClock;
use super::rekeys::create_keyring;
use super::{Credential, World};
use crate::action::{Action, NetworkAction, ServerTask, Side};
use crate::checks::{SpaceMonitor, StallMonitor};
use crate::environment::{Counter, Environment};
use crate::fault::Fault;
use crate::phase::Phase;
use crate::settings::choose_value;
use crate::violation::Check;

/// A phase's fault strikes after fewer effects than this, which covers one message to each member.
const MAX_EFFECTS_BEFORE_FAULT: u32 = 16;

pub(crate) struct ServerNode {
    pub credential: Credential,
    pub disk: ServerDisk,
    pub old_disk: Option<ServerDisk>,
    /// Until this time, disk operations may fail.
    pub disk_failure_end: Duration,
    pub process: Option<ServerProcess>,
    /// When the server starts, if it is stopped.
    pub start_time: Option<Duration>,
    pub is_revoked: bool,
}

pub(crate) struct ServerProcess {
    pub machine: Server,
    pub clock: ProcessClock,
    workers: Workers,
    pub stall_monitor: StallMonitor,
    space_monitor: SpaceMonitor,
    /// The reply to the last `CheckReadiness`.
    pub readiness: Option<ReadinessReport>,
    /// The last epoch in which the operator has set the restore policy.
    policy_epoch: Option<pallas_wire::ids::Epoch>,
    /// The fault of a phase that the server has entered, and the number of effects before it strikes.
    pending_fault: Option<((Phase, Fault), u32)>,
}

impl ServerNode {
    pub(super) fn new(environment: &mut Environment, index: usize) -> Self {
        let genesis = if index == 0 { GenesisState::Pending } else { GenesisState::Absent };
        Self {
            credential: Credential::generate(&mut environment.rng, format!("s{index}"), Role::Server),
            disk: ServerDisk::new(genesis),
            old_disk: None,
            disk_failure_end: Duration::ZERO,
            process: None,
            start_time: (index == 0).then_some(Duration::ZERO),
            is_revoked: false,
        }
    }

    pub fn get_process_id(&self) -> Option<u64> {
        self.process.as_ref().map(|process| process.clock.process_id)
    }

    pub fn get_state(&self) -> Option<ServerState> {
        self.process.as_ref().map(|process| process.machine.get_state())
    }
}

impl World {
    pub fn start_server(&mut self, index: usize) {
        let chain = self.create_chain(&self.servers[index].credential);
        let (node, environment) = (&mut self.servers[index], &mut self.environment);
        node.start_time = None;
        if node.process.is_some() {
            return;
        }
        environment.print_trace(format_args!("s{index} starts"));
        let max_format_level = self.release_plan.get_server_release(index).get_format_level();
        let keyring = create_keyring(&self.site, &node.credential.signing_key);
        let config = ServerConfig {
            site: self.site.clone(),
            signing_key: node.credential.signing_key.clone(),
            keyring: keyring.clone(),
            genesis: node.disk.genesis.clone(),
            archive: ArchiveConfig { max_format_level, ..environment.settings.archive.clone() },
            random_seed: environment.rng.random(),
        };
        let clock = ProcessClock::start(environment);
        let mut machine = Server::new(clock.get_local_time(environment.now), config);
        machine.set_chain(chain);
        node.disk.values.iter().for_each(|local| machine.add_local_value(local.clone()));
        if let Some(backup) = self.backup.as_ref().filter(|_| self.is_backup_seed) {
            backup.seed_disk(&mut node.disk);
            machine.add_local_value(backup.value.clone());
        }
        let workers = Workers::new(&environment.settings, keyring);
        node.process = Some(ServerProcess {
            machine,
            clock,
            workers,
            stall_monitor: StallMonitor::default(),
            space_monitor: SpaceMonitor::default(),
            readiness: None,
            policy_epoch: None,
            pending_fault: None,
        });
        self.pass_server_event(index, Event::Timer);
    }

    /// Cuts the server's power. It stays stopped until it gets a start time.
    pub fn crash_server(&mut self, index: usize) {
        if self.servers[index].has_partial_copy() {
            self.environment.record_situation(crate::environment::Situation::ServerDiedDuringCopy);
        }
        let node = &mut self.servers[index];
        node.start_time = None;
        if node.process.take().is_some() {
            self.environment.print_trace(format_args!("s{index} crashes"));
            node.disk.lose_unsynced_writes(&mut self.environment);
            self.close_all_connections(Side::Server, index);
        }
    }

    pub(super) fn run_server_task(&mut self, index: usize, process_id: u64, task: Box<ServerTask>) {
        let process = self.servers[index].process.as_mut();
        let Some(process) = process.filter(|process| process.clock.process_id == process_id) else { return };
        if let Some(pause) = process.clock.get_remaining_pause(self.environment.now) {
            return self.environment.schedule_action(pause, Action::Server { index, process_id, task });
        }
        match *task {
            ServerTask::Timer if !process.clock.take_expired_timer(self.environment.now) => {}
            ServerTask::Timer => self.pass_server_event(index, Event::Timer),
            ServerTask::Execute(effect) => self.execute_disk_effect(index, effect),
            ServerTask::Complete(event) => self.pass_server_event(index, event),
        }
    }

    pub fn schedule_server_task(&mut self, index: usize, delay: Duration, task: ServerTask) {
        if let Some(process) = &self.servers[index].process {
            let (process_id, task) = (process.clock.process_id, Box::new(task));
            self.environment.schedule_action(delay, Action::Server { index, process_id, task });
        }
    }

    pub(super) fn pass_server_event(&mut self, index: usize, event: Event) {
        let Some(process) = &mut self.servers[index].process else { return };
        let (now, previous_state) = (self.environment.now, process.machine.get_state());
        process.stall_monitor.observe_event(process.clock.get_local_time(now), &event);
        process.space_monitor.observe_event(&event);
        // While faults last, the link is saturated in every other second.
        process.machine.set_link_saturated(self.environment.is_faulty && now.as_secs() % 2 == 1);
        process.machine.handle(process.clock.get_local_time(now), event);
        process.stall_monitor.observe_waiting_writes(
            process.clock.get_local_time(now),
            &self.history,
            &process.machine,
        );
        process.space_monitor.check_invariant(&mut self.environment, &process.machine);
        if process.machine.get_state() != previous_state {
            self.environment.print_trace(format_args!("s{index} is {:?}", process.machine.get_state()));
        }
        if let Some(delay) = process.clock.set_timer(now, process.machine.next_deadline()) {
            self.schedule_server_task(index, delay, ServerTask::Timer);
        }
        while let Some(effect) =
            self.servers[index].process.as_mut().and_then(|process| process.machine.poll_unabridged_effect())
        {
            let fault = self.poll_phase_fault(index, &effect);
            if let Some((phase, Fault::ServerCrash)) = fault {
                self.environment.print_trace(format_args!("fault: s{index} dies in phase {phase:?}"));
                self.environment.increment_counter(Counter::DeathIn(phase));
                return self.replace_server(index);
            }
            self.start_effect(index, effect);
            if let Some((_, fault)) = fault.filter(|_| self.environment.is_faulty) {
                self.set_step_interrupted(index, true);
                self.inject_fault(fault);
                self.set_step_interrupted(index, false);
            }
        }
    }

    fn set_step_interrupted(&mut self, index: usize, is_interrupted: bool) {
        if let Some(process) = &mut self.servers[index].process {
            process.space_monitor.is_step_interrupted = is_interrupted;
        }
    }

    /// Returns the fault that strikes at `effect`, and the phase that has triggered it.
    fn poll_phase_fault(&mut self, index: usize, effect: &Effect) -> Option<(Phase, Fault)> {
        let pending_fault = &mut self.servers[index].process.as_mut()?.pending_fault;
        if pending_fault.is_none() && !self.fault_plan.phase_faults.is_empty() {
            let phase = Phase::classify_effect(effect, self.monitor.register.get_committed_value())?;
            let fault = self
                .fault_plan
                .phase_faults
                .remove(self.fault_plan.phase_faults.iter().position(|&(other, _)| other == phase)?);
            let max_count = choose_value(&mut self.environment.rng, &[2, MAX_EFFECTS_BEFORE_FAULT]);
            *pending_fault = Some((fault, self.environment.rng.random_range(0..max_count)));
        }
        let (fault, remaining_count) = pending_fault.take()?;
        *pending_fault = remaining_count.checked_sub(1).map(|count| (fault, count));
        pending_fault.is_none().then_some(fault)
    }

    fn start_effect(&mut self, index: usize, mut effect: Effect) {
        self.monitor.observe_effect(&mut self.environment, &self.history, &effect);
        self.observe_content(&effect);
        self.check_partial_copy(index, &effect);
        if let Effect::AppendBatch { ciphertext, .. } = &effect {
            self.check_batch_key(index, ciphertext);
        }
        if let Some(process) = &mut self.servers[index].process {
            process.stall_monitor.observe_effect(&effect);
            process.space_monitor.observe_effect(&effect);
            if let Effect::AppendBatch { ciphertext, .. } = &effect {
                let batch = EncryptedBatch::decrypt(&self.environment.keyring, ciphertext.clone())
                    .expect("a new batch decodes");
                process.stall_monitor.observe_batch(&batch);
                process.space_monitor.observe_batch(&batch);
            }
            effect = process.machine.abridge_effect(effect);
        }
        self.fuzz_stored_formats(&effect);
        match effect {
            Effect::Send { connection, message } => self.send_message(connection, Side::Device, message.encode()),
            Effect::Close(connection) => {
                let action = NetworkAction::Close(connection, Side::Server);
                self.environment.schedule_action(Duration::ZERO, Action::Network(action));
            }
            Effect::Stop(reason) => {
                self.environment.require(Check::Progress, false, format_args!("s{index} stops: {reason}"))
            }
            Effect::Archive(ArchiveEffect::Reply { request, result }) => {
                self.handle_admin_reply(index, request, result)
            }
            effect => self.queue_disk_effect(index, effect),
        }
    }
}
