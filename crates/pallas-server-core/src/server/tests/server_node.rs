//! A server whose disk and record store complete every effect at once.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{Outcome, WriteId, WritePosition};
use pallas_codec::signing::SigningKey;
use pallas_wire::client_message::ReadAnswer;
use pallas_wire::identity::{Peer, Role};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::ServerMessage;
use pallas_wire::query::{Page, Query, QueryAnswer, QueryResult};
use pallas_wire::time::Instant;
use pallas_wire::write::{AdmittedWrite, Receipt};

use super::cluster::create_site;
use crate::archive::memory_workspace::{MemoryFiles, MemoryWorkspace};
use crate::archive::worker::run_work;
use crate::archive::{ArchiveConfig, ArchiveEffect, ArchiveEvent};
use crate::{Effect, Event, GenesisState, Server, ServerConfig, StopReason, StoreEffect, StoreEvent};

const DATA_KEY: DataKey = DataKey([7; 32]);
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
    pub workspace: MemoryWorkspace<AdmittedWrite>,
    pub stop_reason: Option<StopReason>,
}

impl ServerNode {
    pub fn start(now: Instant, index: u8, disk: ServerDisk, max_voter_count: usize) -> Self {
        let signing_key = SigningKey::from_seed(&[200 + index; 32]);
        let peer = Peer::new(signing_key.public_key(), format!("server-{index}"), Role::Server);
        let config = ServerConfig {
            site: create_site(),
            signing_key,
            data_key: DATA_KEY,
            genesis: disk.genesis.clone(),
            archive: ArchiveConfig { max_voter_count, max_ensemble_size: 8, ..ArchiveConfig::default() },
            random_seed: [index; 32],
        };
        let mut workspace = MemoryWorkspace::new(MemoryFiles::default(), ENTRIES_PER_STRIPE);
        // The scenarios test the order of write ids, so no record has a value or a history.
        workspace.run_query = |log, query| {
            Ok(match query {
                Query::Receipt(id) => QueryResult::Receipt(find_receipts(log, &[id]).pop()),
                Query::Get { .. } => QueryResult::Record(None),
                _ => QueryResult::Entries(Page { items: Vec::new(), next: None }),
            })
        };
        Self { machine: Server::new(now, config), peer, disk, workspace, stop_reason: None }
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
            Effect::Store { epoch, effect } => Some(Event::Store { epoch, event: self.run_store_effect(effect) }),
            Effect::Archive(ArchiveEffect::Run { job, work, .. }) => Some(Event::Archive(ArchiveEvent::Finished {
                job,
                result: run_work(&mut self.workspace, &DATA_KEY, work),
            })),
            Effect::Stop(reason) => {
                self.stop_reason = Some(reason);
                None
            }
            effect => panic!("no scenario expects {effect:?}"),
        }
    }

    fn run_store_effect(&mut self, effect: StoreEffect) -> StoreEvent {
        let log = &mut self.workspace.log;
        match effect {
            StoreEffect::RestoreTail { sealed, writes } => {
                log.splice(sealed.0 as usize.., writes);
                let mut ids: Vec<WriteId> = log.iter().map(|admitted| admitted.write.id).collect();
                ids.sort_unstable();
                let last_writes: BTreeMap<_, _> = ids.into_iter().map(|id| (id.producer, id)).collect();
                StoreEvent::TailRestored { last_writes: last_writes.into_values().collect() }
            }
            StoreEffect::Apply { first_position, writes } => {
                assert_eq!(first_position.0, log.len() as u64 + 1);
                let ids: Vec<WriteId> = writes.iter().map(|admitted| admitted.write.id).collect();
                log.extend(writes);
                StoreEvent::Applied(find_receipts(log, &ids))
            }
            StoreEffect::FindReceipts(lookup) => {
                StoreEvent::ReceiptsFound { receipts: find_receipts(log, &lookup.write_ids), lookup }
            }
            StoreEffect::Answer { connection, request, is_confirmed, .. } => {
                let position = WritePosition(log.len() as u64);
                let answer = QueryAnswer { position, included_writes: Vec::new(), result: Ok(QueryResult::Position) };
                StoreEvent::Answered {
                    connection,
                    read_id: request.read_id,
                    answer: ReadAnswer { answer, is_confirmed },
                }
            }
        }
    }
}

fn find_receipts(log: &[AdmittedWrite], ids: &[WriteId]) -> Vec<Receipt> {
    let matches = (1..).zip(log).filter(|(_, admitted)| ids.contains(&admitted.write.id));
    let create_receipt = |(position, admitted): (u64, &AdmittedWrite)| Receipt {
        write_id: admitted.write.id,
        position: WritePosition(position),
        outcome: if admitted.is_refused() { Outcome::Refused } else { Outcome::Applied },
    };
    matches.map(create_receipt).collect()
}
