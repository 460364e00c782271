use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::Outcome::{self, Applied, Conflict};
use pallas_wire::query::{Page, Record};
use pallas_wire::record::append_writes;
use pallas_wire::write::{Authorization, Receipt};

use super::*;

/// Small, so that atomic batches span pages.
const PAGE_SIZE: usize = 2;

fn append_write(log: &mut Vec<LogEntry>, producer: u8, changes: &[(&str, Operation, &str)]) {
    let id = WriteId { producer: ProducerId([producer; 12]), sequence: log.len() as u64 + 1 };
    let create_change = |&(id, operation, value): &(&str, _, &str)| {
        Change::new(RecordKey { collection: "stock".into(), id: id.into() }, operation, value.to_owned())
    };
    let write =
        Write { id, previous_producer_write: None, time_ms: 0, changes: changes.iter().map(create_change).collect() };
    append_writes(log, &[AdmittedWrite { write, device: "phone".into(), authorization: Authorization::Permitted }]);
}

fn run_query(log: &[LogEntry], query: Query) -> Result<QueryResult, QueryFailure> {
    let list_entries = |after, is_listed: &dyn Fn(&RecordKey) -> bool| {
        let entries = log.iter().filter(|entry| entry.position > after && is_listed(&entry.key));
        let items = Vec::from_iter(entries.take(PAGE_SIZE).cloned());
        QueryResult::Entries(Page { next: items.get(PAGE_SIZE - 1).map(|entry| entry.position), items })
    };
    Ok(match query {
        Query::Changes { filter, after, .. } => list_entries(after, &|key| filter.matches_key(key)),
        Query::History { key, after, .. } => list_entries(after, &|other| *other == key),
        Query::Receipt(write_id) => {
            let last = log.iter().rfind(|entry| entry.write_id == write_id);
            QueryResult::Receipt(last.map(|entry| Receipt {
                write_id,
                position: entry.position,
                outcome: entry.outcome,
            }))
        }
        Query::Get { key } => {
            let last = log.iter().rfind(|entry| entry.key == key && entry.outcome.is_effective());
            let last = last.filter(|entry| entry.operation != Delete);
            QueryResult::Record(last.map(|entry| Record {
                id: key.id,
                value: entry.value.clone(),
                version: entry.position,
            }))
        }
        query => panic!("a replay does not run {query:?}"),
    })
}

/// Replays the entries of `branch` from `first_position` into `log`, and returns the record id and outcome of each new entry.
fn replay_branch(
    log: &mut Vec<LogEntry>,
    branch: &[LogEntry],
    fork_position: u64,
    first_position: u64,
) -> Vec<(String, Outcome)> {
    let (mut replay, initial_length, mut next) = (Replay::new(WritePosition(fork_position)), log.len(), first_position);
    loop {
        let writes =
            read_writes(&|query| run_query(branch, query), &(WritePosition(next)..=WritePosition(99))).unwrap();
        let Some(last) = writes.last() else { break };
        next = last.positions.as_ref().unwrap().end().0 + 1;
        replay.queue.extend(writes);
        while !replay.queue.is_empty() {
            let planned = replay.plan_writes(&|query| run_query(log, query)).unwrap();
            append_writes(log, &planned);
        }
    }
    log[initial_length..].iter().map(|entry| (entry.key.id.clone(), entry.outcome)).collect()
}

#[test]
fn salvaged_write_conflicts_exactly_if_it_does_not_commute_with_a_rival() {
    let operations =
        [(Put, "{}"), (Delete, ""), (Patch, r#"{"a":1}"#), (Increment, r#"{"a":1}"#), (Patch, r#"{"b":1}"#)];
    let commuting_pairs = [(2, 4), (3, 3), (3, 4), (4, 2), (4, 3)];
    for (rival_index, rival) in operations.into_iter().enumerate() {
        for (index, salvaged) in operations.into_iter().enumerate() {
            let mut log = Vec::new();
            append_write(&mut log, 1, &[("ors", Put, r#"{"a":0}"#)]);
            let mut branch = log.clone();
            append_write(&mut log, 2, &[("ors", rival.0, rival.1)]);
            append_write(&mut branch, 3, &[("ors", salvaged.0, salvaged.1)]);

            let expected = if commuting_pairs.contains(&(rival_index, index)) { Applied } else { Conflict };
            assert_eq!(
                replay_branch(&mut log, &branch, 1, 2),
                [("ors".into(), expected)],
                "{salvaged:?} after {rival:?}"
            );
        }
    }
}

#[test]
fn interrupted_replay_continues_without_duplicates_or_conflicts() {
    let (mut log, mut branch) = (Vec::new(), Vec::new());
    (1..=4).for_each(|producer| append_write(&mut branch, producer, &[("ors", Put, "{}")]));

    assert_eq!(replay_branch(&mut log, &branch[..2], 0, 1).len(), 2);
    assert_eq!(replay_branch(&mut log, &branch, 0, 1).len(), 2);
    assert_eq!(log, branch);
}

#[test]
fn rest_of_a_partly_salvaged_batch_is_added_once() {
    let (mut log, mut branch) = (Vec::new(), Vec::new());
    append_write(&mut branch, 1, &["a", "b", "c", "d", "e"].map(|id| (id, Put, "{}")));
    let mut partial_branch = branch.clone();
    partial_branch.remove(2);

    assert_eq!(replay_branch(&mut log, &partial_branch, 0, 1).len(), 4);
    assert_eq!(replay_branch(&mut log, &branch, 0, 1), [("c".into(), Applied)]);
    assert_eq!(replay_branch(&mut log, &branch, 0, 1), []);
}
