//! Reads that wait for their confirmation round or for the record store (rule T4).

use std::collections::{BTreeMap, VecDeque};

use pallas_wire::client_message::{ClientReply, ReadAnswer, ReadRefusal, ReadRequest};
use pallas_wire::compatibility::Release;
use pallas_wire::ids::ConnectionId;
use pallas_wire::index::IndexDefinition;
use pallas_wire::message::measure_client_bytes;
use pallas_wire::query::{Query, QueryError, QueryResult};
use pallas_wire::simulation::{Mutation, RareState};

use super::authorization::{is_query_permitted, is_result_permitted};
use super::snapshots::Snapshots;
use crate::context::Context;
use crate::membership::roster::Roster;
use crate::{Effect, StoreEffect};

const MAX_READS: usize = 16_384;
const MAX_READS_PER_CONNECTION: usize = 1_024;

/// The compressed size from which a saturated link carries no answer.
const LARGE_ANSWER_BYTES: usize = 16 << 10;

#[derive(Debug)]
struct WaitingRead {
    /// The first round that began after the read arrived.
    round: u64,
    connection: ConnectionId,
    request: ReadRequest,
}

#[derive(Debug, Default)]
pub struct Reads {
    waiting: VecDeque<WaitingRead>,
    /// The unanswered reads of each connection, including those in the record store.
    unanswered_counts: BTreeMap<ConnectionId, usize>,
    unanswered_total: usize,
    has_quorum: bool,
    pub snapshots: Snapshots,
}

impl Reads {
    /// Queues a read until `round` is confirmed.
    pub fn push_read(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        round: u64,
        connection: ConnectionId,
        request: ReadRequest,
    ) {
        let unanswered_count = self.unanswered_counts.entry(connection).or_default();
        *unanswered_count += 1;
        self.unanswered_total += 1;
        if *unanswered_count > MAX_READS_PER_CONNECTION || self.unanswered_total > MAX_READS {
            return self.finish_read(context, roster, connection, request.read_id, Err(ReadRefusal::Overloaded));
        }
        if context
            .sessions
            .get(&connection)
            .is_some_and(|session| !is_query_permitted(&session.peer.access, &request.query))
        {
            return self.finish_read(context, roster, connection, request.read_id, Err(ReadRefusal::Forbidden));
        }
        let round = if Mutation::UnconfirmedRead.is_enabled() { 0 } else { round };
        self.waiting.push_back(WaitingRead { round, connection, request });
        self.set_quorum(context, roster, self.has_quorum);
    }

    /// Returns whether a read waits for a later round than `last_started`.
    pub fn needs_round(&self, last_started: u64) -> bool {
        self.waiting.back().is_some_and(|read| read.round > last_started)
    }

    pub fn answer_confirmed(&mut self, context: &mut Context, roster: &Roster, confirmed_round: u64) {
        while let Some(read) = self.waiting.pop_front_if(|read| read.round <= confirmed_round) {
            self.run_query(context, roster, read, true);
        }
    }

    /// Without a quorum, reads that allow it are answered unconfirmed, and the others are refused.
    pub fn set_quorum(&mut self, context: &mut Context, roster: &Roster, has_quorum: bool) {
        self.has_quorum = has_quorum;
        while let Some(read) = self.waiting.pop_front_if(|_| !has_quorum) {
            if read.request.allow_stale {
                self.run_query(context, roster, read, false);
            } else {
                self.finish_read(context, roster, read.connection, read.request.read_id, Err(ReadRefusal::NoQuorum));
            }
        }
    }

    fn run_query(&mut self, context: &mut Context, roster: &Roster, read: WaitingRead, is_confirmed: bool) {
        let WaitingRead { connection, request, .. } = read;
        let Some(session) = context.sessions.get(&connection) else { return self.release_slot(connection) };
        if matches!(request.query, Query::Snapshot(_)) {
            let read_id = request.read_id;
            let result = if is_confirmed {
                self.snapshots.start_snapshot(connection, request)
            } else {
                Err(ReadRefusal::NoQuorum)
            };
            return match result {
                Ok(()) => self.release_slot(connection),
                Err(refusal) => self.finish_read(context, roster, connection, read_id, Err(refusal)),
            };
        }
        let effect = StoreEffect::Answer { connection, request, access: session.peer.access.clone(), is_confirmed };
        context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
    }

    /// Sends the record store's answer. A large one is refused while the link is saturated: readers that time out and
    /// retry would otherwise queue answers without end, and no write would be saved.
    pub fn on_answered(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        read_id: u64,
        mut answer: ReadAnswer,
    ) {
        let Some(session) = context.sessions.get(&connection) else { return self.release_slot(connection) };
        let index = answer.answer.result.as_ref().ok().and_then(QueryResult::get_index);
        if session.peer.release < Release::V0_5 && index.is_some_and(IndexDefinition::has_several_fields) {
            let reason = "an index on several fields needs release 0.5; upgrade this device";
            answer.answer.result = Err(QueryError::Invalid(reason.into()));
        }
        let result = match &answer.answer.result {
            Ok(result) if !is_result_permitted(&session.peer.access, result) => Err(ReadRefusal::Forbidden),
            Ok(result) if context.is_link_saturated && measure_client_bytes(result) > LARGE_ANSWER_BYTES => {
                RareState::LargeAnswerRefused.record();
                Err(ReadRefusal::Overloaded)
            }
            _ => Ok(answer),
        };
        self.finish_read(context, roster, connection, read_id, result);
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        read_id: u64,
        result: Result<ReadAnswer, ReadRefusal>,
    ) {
        self.release_slot(connection);
        roster.send_reply(context, connection, ClientReply::Read { read_id, result });
    }

    fn release_slot(&mut self, connection: ConnectionId) {
        let Some(unanswered_count) = self.unanswered_counts.remove(&connection) else { return };
        self.unanswered_total -= 1;
        if unanswered_count > 1 {
            self.unanswered_counts.insert(connection, unanswered_count - 1);
        }
    }
}
