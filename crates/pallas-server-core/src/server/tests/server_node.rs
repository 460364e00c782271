//! A server whose disk and record store complete every effect at once.

use std::collections::VecDeque;

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_codec::keyring::Keyring;
use pallas_codec::signing::SigningKey;
use pallas_model::execution::answer_from_log;
use pallas_wire::identity::{Peer, Role};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::ServerMessage;
use pallas_wire::time::Instant;

use super::cluster::create_site;
use crate::archive::memory_workspace::{MemoryFiles, MemoryWorkspace};
use crate::archive::worker::run_work;
use crate::archive::{ArchiveConfig, ArchiveEffect, ArchiveEvent, Work, WorkOutput, Workspace};
use crate::{Effect, Event, GenesisState, Server, ServerConfig, StopReason, StoreEffect, run_store_effect};

pub const KEYRING: Keyring = Keyring::new(DataKey([7; 32]));
const ENTRIES_PER_STRIPE: usize = 4;

#[derive(Clone, Default)]
pub struct ServerDisk {
    pub genesis: GenesisState,
    pub batches: Vec<Bytes>,
    pub fails_genesis_write: bool,
}

pub struct ServerNode {
    pub machine: Server,
    pub peer: Peer,
    pub disk: ServerDisk,
    /// Its log has one entry for each write, because the scenarios' writes have one change each.
    pub workspace: MemoryWorkspace<LogEntry>,
    salvage_workspace: MemoryWorkspace<LogEntry>,
    pub stop_reason: Option<StopReason>,
    pub closed_connections: Vec<ConnectionId>,
    /// If set, the results of the jobs of snapshots wait here until the scenario passes them.
    pub snapshot_results: Option<Vec<Event>>,
    /// The same for the receipts of applied batches.
    pub apply_results: Option<Vec<Event>>,
}

pub fn create_signing_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[200 + index; 32])
}

fn create_workspace(keyring: &Keyring) -> MemoryWorkspace<LogEntry> {
    let mut workspace = MemoryWorkspace::<LogEntry>::new(MemoryFiles::default(), ENTRIES_PER_STRIPE);
    workspace.keyring = keyring.clone();
    workspace.run_query = |log, query| Ok(answer_from_log(log, &query, &[], &Default::default()).result.unwrap());
    workspace
}

/// Repeats the next entry at each position that an order gave up, because `run_store_effect` indexes `log` by position.
fn fill_log_gaps(log: &mut Vec<LogEntry>) {
    while let Some(index) = (0..log.len()).find(|&index| log[index].position.0 > index as u64 + 1) {
        log.insert(index, LogEntry { position: WritePosition(index as u64 + 1), ..log[index].clone() });
    }
}

impl ServerNode {
    pub fn start(now: Instant, index: u8, disk: ServerDisk, max_voter_count: usize) -> Self {
        let signing_key = create_signing_key(index);
        let keyring =
            Keyring::for_holder(KEYRING.get_initial_key().clone(), create_site().create_key_holder(&signing_key), &[]);
        let peer = Peer::new(signing_key.public_key(), format!("server-{index}"), Role::Server);
        let config = ServerConfig {
            site: create_site(),
            signing_key,
            keyring: keyring.clone(),
            genesis: disk.genesis.clone(),
            archive: ArchiveConfig { max_voter_count, max_ensemble_size: 8, ..ArchiveConfig::default() },
            random_seed: [index; 32],
        };
        Self {
            machine: Server::new(now, config),
            peer,
            disk,
            workspace: create_workspace(&keyring),
            salvage_workspace: create_workspace(&keyring),
            stop_reason: None,
            closed_connections: Vec::new(),
            snapshot_results: None,
            apply_results: None,
        }
    }

    /// Handles `event` and the completions that follow from it, and returns the messages to send.
    pub fn handle_event(&mut self, now: Instant, event: Event) -> Vec<(ConnectionId, ServerMessage)> {
        let (mut events, mut messages) = (VecDeque::from([event]), Vec::new());
        while let Some(event) = events.pop_front() {
            self.machine.handle(now, event);
            while let Some(effect) = self.machine.poll_effect() {
                match effect {
                    Effect::Send { connection, message } => messages.push((connection, message)),
                    effect => events.extend(self.run_effect(effect)),
                }
            }
        }
        messages
    }

    fn run_effect(&mut self, effect: Effect) -> Option<Event> {
        let keyring = self.workspace.keyring.clone();
        match effect {
            Effect::StoreGenesis(_) if self.disk.fails_genesis_write => Some(Event::DiskFailed("no space left".into())),
            Effect::StoreGenesis(genesis) => {
                self.disk.genesis = GenesisState::Stored(genesis);
                Some(Event::GenesisStored)
            }
            Effect::AppendBatch { hash, ciphertext, .. } => {
                self.disk.batches.push(ciphertext);
                Some(Event::BatchDurable(hash))
            }
            Effect::StoreValue(_) => None,
            Effect::LoadBatches => Some(Event::BatchesLoaded(self.disk.batches.clone())),
            Effect::Store { epoch, effect } => {
                fill_log_gaps(&mut self.workspace.log);
                let results = match effect {
                    StoreEffect::Snapshot(_) => self.snapshot_results.as_mut(),
                    StoreEffect::Apply { .. } => self.apply_results.as_mut(),
                    _ => None,
                };
                let event = Event::Store { epoch, event: run_store_effect(&mut self.workspace.log, effect).unwrap() };
                let Some(results) = results else { return Some(event) };
                results.push(event);
                None
            }
            Effect::Archive(ArchiveEffect::Run { job, workspace: Workspace::Salvage, work }) => {
                let result = if matches!(work, Work::DiscardScratch) {
                    self.salvage_workspace = create_workspace(&keyring);
                    Ok(WorkOutput::Done)
                } else {
                    run_work(&mut self.salvage_workspace, &keyring, work)
                };
                Some(Event::Archive(ArchiveEvent::Finished { job, result }))
            }
            Effect::Archive(ArchiveEffect::Run { job, work, .. }) => Some(Event::Archive(ArchiveEvent::Finished {
                job,
                result: run_work(&mut self.workspace, &keyring, work),
            })),
            Effect::Close(connection) => {
                self.closed_connections.push(connection);
                None
            }
            Effect::Stop(reason) => {
                self.stop_reason = Some(reason);
                None
            }
            effect => panic!("no scenario expects {effect:?}"),
        }
    }
}
