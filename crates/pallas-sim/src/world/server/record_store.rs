//! A record store that is only its log. Every read replays it.

use std::collections::BTreeMap;

use pallas_codec::entry::{LogEntry, RecordKey, WriteId, WritePosition};
use pallas_server_core::{StoreEffect, StoreEvent};
use pallas_wire::client_message::ReadAnswer;
use pallas_wire::execution::{QuerySource, answer_from_log};
use pallas_wire::query::{Query, QueryError, QueryResult};
use pallas_wire::record::{KeyState, LogReader, append_writes};
use pallas_wire::write::{AdmittedWrite, Receipt};

/// Returns `None` if the writes of `effect` do not continue `log`.
pub(super) fn run_store_effect(log: &mut Vec<LogEntry>, effect: StoreEffect) -> Option<StoreEvent> {
    Some(match effect {
        StoreEffect::RestoreTail { sealed, writes } => {
            log.truncate(sealed.0 as usize);
            apply_writes(log, WritePosition(sealed.0 + 1), &writes)?;
            StoreEvent::TailRestored { last_writes: list_last_writes(log) }
        }
        StoreEffect::Apply { first_position, writes } => {
            StoreEvent::Applied(apply_writes(log, first_position, &writes)?)
        }
        StoreEffect::FindReceipts(lookup) => {
            let receipts = lookup.write_ids.iter().filter_map(|&write_id| log.find_receipt(write_id).ok()?).collect();
            StoreEvent::ReceiptsFound { lookup, receipts }
        }
        StoreEffect::Answer { connection, request, access, is_confirmed } => {
            let answer = answer_from_log(log, &request.query, &request.producers, &access);
            StoreEvent::Answered { connection, read_id: request.read_id, answer: ReadAnswer { answer, is_confirmed } }
        }
    })
}

/// Returns the state of the record `key` at the end of `log`.
pub(crate) fn replay_record(log: &[LogEntry], key: &RecordKey) -> KeyState {
    let Ok(state) = log.read_key_state(key, log.get_last_position());
    state
}

fn apply_writes(
    log: &mut Vec<LogEntry>,
    first_position: WritePosition,
    writes: &[AdmittedWrite],
) -> Option<Vec<Receipt>> {
    (first_position.0 == log.len() as u64 + 1).then(|| append_writes(log, writes))
}

fn list_last_writes(log: &[LogEntry]) -> Vec<WriteId> {
    let mut last_writes = BTreeMap::new();
    for id in log.iter().map(|entry| entry.write_id) {
        last_writes.entry(id.producer).and_modify(|last| *last = id.max(*last)).or_insert(id);
    }
    last_writes.into_values().collect()
}

pub(super) fn run_query(log: &[LogEntry], query: Query) -> Result<QueryResult, QueryError> {
    answer_from_log(log, &query, &[], &Default::default()).result
}
