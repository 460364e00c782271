//! A record store that is only its log. Every read replays it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use pallas_codec::entry::{LogEntry, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_server_core::{StoreEffect, StoreEvent};
use pallas_wire::client_message::ReadAnswer;
use pallas_wire::query::{Page, Query, QueryAnswer, QueryError, QueryResult, Record, RecordUpdate, Selection};
use pallas_wire::record::{KeyState, RecordReplay, evaluate_write};
use pallas_wire::write::{AdmittedWrite, Receipt};

/// Returns `None` if the writes of `effect` do not continue `log`.
pub(super) fn run_store_effect(log: &mut Vec<LogEntry>, effect: StoreEffect) -> Option<StoreEvent> {
    Some(match effect {
        StoreEffect::RestoreTail { sealed, writes } => {
            log.truncate(sealed.0 as usize);
            apply_writes(log, WritePosition(sealed.0 + 1), &writes)?;
            StoreEvent::TailRestored { last_writes: list_last_writes(log, |_| true) }
        }
        StoreEffect::Apply { first_position, writes } => {
            StoreEvent::Applied(apply_writes(log, first_position, &writes)?)
        }
        StoreEffect::FindReceipts(lookup) => {
            let receipts = lookup.write_ids.iter().filter_map(|&write_id| find_receipt(log, write_id)).collect();
            StoreEvent::ReceiptsFound { lookup, receipts }
        }
        StoreEffect::Answer { connection, request, is_confirmed, .. } => {
            let answer = QueryAnswer {
                position: WritePosition(log.len() as u64),
                included_writes: list_last_writes(log, |producer| request.producers.contains(producer)),
                result: run_query(log, request.query),
            };
            StoreEvent::Answered {
                connection,
                read_id: request.read_id,
                result: Ok(ReadAnswer { answer, is_confirmed }),
            }
        }
    })
}

/// Returns the state of the record `key` at the end of `log`.
pub(crate) fn replay_record(log: &[LogEntry], key: &RecordKey) -> KeyState {
    let replay =
        log.iter().filter(|entry| entry.key == *key).try_fold(RecordReplay::default(), RecordReplay::apply_entry);
    replay.unwrap_or_default().into_state()
}

fn apply_writes(
    log: &mut Vec<LogEntry>,
    first_position: WritePosition,
    writes: &[AdmittedWrite],
) -> Option<Vec<Receipt>> {
    (first_position.0 == log.len() as u64 + 1).then_some(())?;
    let apply_write = |admitted| {
        let position = WritePosition(log.len() as u64 + 1);
        let Ok(evaluated) = evaluate_write(admitted, position, |key| Ok::<_, Infallible>(replay_record(log, key)));
        log.extend(evaluated.entries);
        evaluated.receipt
    };
    Some(writes.iter().map(apply_write).collect())
}

fn find_receipt(log: &[LogEntry], write_id: WriteId) -> Option<Receipt> {
    let mut entries = log.iter().rev().filter(|entry| entry.write_id == write_id);
    let last = entries.next()?;
    let has_overwritten = entries.any(|entry| entry.outcome == Outcome::Overwrote);
    Some(Receipt {
        write_id,
        position: last.position,
        outcome: if has_overwritten { Outcome::Overwrote } else { last.outcome },
    })
}

fn list_last_writes(log: &[LogEntry], is_included: impl Fn(&ProducerId) -> bool) -> Vec<WriteId> {
    let mut last_writes = BTreeMap::new();
    for id in log.iter().map(|entry| entry.write_id).filter(|id| is_included(&id.producer)) {
        last_writes.entry(id.producer).and_modify(|last| *last = id.max(*last)).or_insert(id);
    }
    last_writes.into_values().collect()
}

pub(super) fn run_query(log: &[LogEntry], query: Query) -> Result<QueryResult, QueryError> {
    let read_record = |key: &RecordKey| {
        replay_record(log, key).to_record().map(|state| Record {
            id: key.id.clone(),
            value: state.value,
            version: state.version,
        })
    };
    let get_entries_after = |after: WritePosition| &log[log.partition_point(|entry| entry.position <= after)..];
    let list_entries = |after, is_listed: &dyn Fn(&RecordKey) -> bool| {
        let items = get_entries_after(after).iter().filter(|entry| is_listed(&entry.key)).cloned().collect();
        QueryResult::Entries(Page { items, next: None })
    };
    let list_changed_keys = |collection: &str, prefix: &str, after: WritePosition| {
        let keys = get_entries_after(after).iter().map(|entry| &entry.key);
        BTreeSet::from_iter(keys.filter(|key| key.collection == collection && key.id.starts_with(prefix))).into_iter()
    };
    Ok(match query {
        Query::Get { key } => QueryResult::Record(read_record(&key)),
        Query::Changes { filter, after, .. } => list_entries(after, &|key| filter.matches_key(key)),
        Query::History { key, after, .. } => list_entries(after, &|other| *other == key),
        Query::Receipt(write_id) => QueryResult::Receipt(find_receipt(log, write_id)),
        Query::List { collection, prefix, after: None, as_of: None, .. } => {
            let keys = list_changed_keys(&collection, &prefix, WritePosition(0));
            QueryResult::Records(Page { items: keys.filter_map(read_record).collect(), next: None })
        }
        Query::Updates { selection: Selection::Prefix { collection, prefix }, after, .. } => {
            let create_update = |key: &RecordKey| {
                read_record(key).map_or(RecordUpdate::Removed { id: key.id.clone() }, RecordUpdate::Selected)
            };
            let keys = list_changed_keys(&collection, &prefix, after);
            QueryResult::Updates(Page { items: keys.map(create_update).collect(), next: None })
        }
        _ => return Err(QueryError::Invalid("the simulated record store does not implement this query".into())),
    })
}
