use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::Outcome::{self, Applied, Conflict};
use pallas_codec::entry::{LogEntry, Operation, ProducerId};
use pallas_model::record::{Evaluator, KeyState, LogReader, RecordReplay, append_writes};
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::query::{Page, Query, QueryResult, Record};
use pallas_wire::write::{Change, Receipt, Write};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::register::fork::Fork;
use pallas_wire::write::AdmittedWrite;

use crate::salvage::{QueryFailure, Replay, read_writes};

/// Small, so that atomic batches span pages.
const PAGE_SIZE: usize = 2;

fn append_write(log: &mut Vec<LogEntry>, producer: u8, changes: &[(&str, Operation, &str)]) {
    let id = WriteId { producer: ProducerId([producer; 12]), sequence: log.len() as u64 + 1 };
    let create_change = |&(id, operation, value): &(&str, _, &str)| {
        Change::new(RecordKey { collection: "stock".into(), id: id.into() }, operation, value.to_owned())
    };
    let write =
        Write { id, previous_producer_write: None, time_ms: 0, changes: changes.iter().map(create_change).collect() };
    append_writes(log, &[AdmittedWrite::new(write, "phone".into())]);
}

/// Skips the edits whose record is missing, as the record store does.
struct LogWithGaps<'a>(&'a [LogEntry]);

impl LogReader for LogWithGaps<'_> {
    type Error = std::convert::Infallible;

    fn get_last_position(&self) -> WritePosition {
        self.0.get_last_position()
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState, Self::Error> {
        let entries = self.0.iter().filter(|entry| entry.key == *key && entry.position <= as_of);
        let apply_entry = |replay: RecordReplay, entry| replay.clone().apply_entry(entry).unwrap_or(replay);
        Ok(entries.fold(RecordReplay::default(), apply_entry).into_state())
    }

    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>, Self::Error> {
        self.0.find_conflict(position)
    }

    fn list_descriptor_keys(&self, prefix: &str) -> Result<std::collections::BTreeSet<RecordKey>, Self::Error> {
        self.0.list_descriptor_keys(prefix)
    }

    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>, Self::Error> {
        self.0.find_last_untagged_opening(store_tag)
    }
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
            let Ok(state) = LogWithGaps(log).read_key_state(&key, log.get_last_position());
            QueryResult::Record(state.to_record().map(|state| Record {
                id: key.id,
                value: state.value,
                version: state.version,
            }))
        }
        Query::List { .. } => QueryResult::Records(Page { items: Vec::new(), next: None }),
        query => panic!("a replay does not run {query:?}"),
    })
}

/// Replays the entries of `branch` from `first_position` into `log`, and returns the record id and outcome of each new entry
/// but the origins.
fn replay_branch(
    log: &mut Vec<LogEntry>,
    branch: &[LogEntry],
    fork_position: u64,
    first_position: u64,
) -> Vec<(String, Outcome)> {
    let fork = Fork { branch: 0, position: WritePosition(fork_position) };
    let (mut replay, initial_length, mut next) =
        (Replay::new(fork, FormatLevel::CURRENT), log.len(), Some(first_position));
    while let Some(first) = next {
        let writes =
            read_writes(&|query| run_query(branch, query), &(WritePosition(first)..=WritePosition(99))).unwrap();
        next = writes.last().map(|last| last.positions.as_ref().unwrap().end().0 + 1);
        match next {
            Some(_) => replay.push_writes(writes),
            None => replay.finish_source(true),
        }
        while replay.has_work() {
            let planned = replay.plan_writes(&|query| run_query(log, query)).unwrap();
            for admitted in &planned {
                let reader = LogWithGaps(log);
                let mut evaluator = Evaluator::new(&reader);
                let Ok(_) = evaluator.evaluate_write(admitted, WritePosition(reader.get_last_position().0 + 1));
                log.extend(evaluator.finish().entries);
            }
        }
    }
    let entries = log[initial_length..].iter().filter(|entry| entry.key.collection != ORIGIN_COLLECTION);
    entries.map(|entry| (entry.key.id.clone(), entry.outcome)).collect()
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
    log.retain(|entry| entry.key.collection != ORIGIN_COLLECTION);
    log.iter_mut().zip(1..).for_each(|(entry, position)| entry.position = WritePosition(position));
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

#[test]
fn salvage_of_a_lost_stripe_restores_the_records_that_the_branch_showed() {
    let operations = [
        (Put, r#"{"a":1}"#),
        (Put, r#"{"b":2,"c":{"x":1}}"#),
        (Delete, ""),
        (Patch, r#"{"a":30}"#),
        (Patch, r#"{"a":400,"b":null}"#),
        (Patch, r#"{"b":7,"c":{"y":2}}"#),
        (Patch, r#"{"c":{"x":3,"y":null}}"#),
        (Increment, r#"{"a":5000}"#),
        (Increment, r#"{"a":60000,"b":100}"#),
    ];
    let read_records = |log: &[LogEntry]| {
        ["ors", "gauze"].map(|id| {
            let key = RecordKey { collection: "stock".into(), id: id.into() };
            let Ok(state) = LogWithGaps(log).read_key_state(&key, log.get_last_position());
            state.to_record().map(|state| serde_json::from_slice::<serde_json::Value>(&state.value).unwrap())
        })
    };
    for seed in 0..5000 {
        let (mut rng, mut branch) = (rand::rngs::StdRng::seed_from_u64(seed), Vec::new());
        let mut write_ends = vec![0];
        for _ in 0..10 {
            let changes = Vec::from_iter((0..rng.random_range(1..4)).map(|_| {
                let &(operation, value) = operations.choose(&mut rng).unwrap();
                (*["ors", "gauze"].choose(&mut rng).unwrap(), operation, value)
            }));
            append_write(&mut branch, rng.random_range(0..3), &changes);
            write_ends.push(branch.len());
        }
        let (mut log, start_index) = (branch.clone(), rng.random_range(0..8));
        log.drain(write_ends[start_index]..write_ends[rng.random_range(start_index + 1..10)]);

        replay_branch(&mut log, &branch, branch.len() as u64, 1);
        assert_eq!(read_records(&log), read_records(&branch), "seed {seed}");
        replay_branch(&mut log, &branch, branch.len() as u64, 1);
        assert_eq!(read_records(&log), read_records(&branch), "seed {seed}, second replay");
    }
}

#[test]
fn batch_that_is_logged_as_lost_is_not_salvaged_in_parts() {
    let mut branch = Vec::new();
    append_write(&mut branch, 1, &[("a", Put, "{}"), ("b", Put, "{}")]);
    let mut log = vec![LogEntry { outcome: Outcome::Lost, ..branch[0].clone() }];

    assert_eq!(replay_branch(&mut log, &branch, 0, 1), []);
}
