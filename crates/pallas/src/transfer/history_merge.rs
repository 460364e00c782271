//! Merges two sites' histories of one record. journal/transfer.md has the reasons.
//!
//! Each write that the local site lacks is logged under its author and time, with the changes that it made at its own site.
//! A three-way merge of the two final states then decides the result and the conflicts.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, RecordKey};
use pallas_model::record::apply_operation;
use pallas_server::admin::corrections::UNDO_AUTHOR_PREFIX;
use pallas_wire::write::{Change, IMPORT_DEVICE_NAME};

use super::record::get_device_name;
use crate::correction::history::{State, apply_entries, apply_entry, create_replacement, replay_history};
use crate::correction::merge::{
    Difference, Members, Merge, are_states_equal, format_object, get_text, list_differences, merge_states,
    parse_members, rebase_entry,
};

const EMPTY_OBJECT: State = Some(Bytes::from_static(b"{}"));

#[derive(Debug)]
pub struct MergedWrite {
    pub device: Arc<str>,
    pub time_ms: i64,
    pub change: Change,
    /// Whether it replaces a local value that its author had not seen.
    pub is_conflict: bool,
}

/// Identifies a write of a given record at any site: its device, its time, and how many earlier writes have both.
type WriteIdentity<'a> = (&'a str, i64, usize);

/// A top-level member, or `None` for the whole record.
type MemberName = Option<String>;

struct Side<'a> {
    history: &'a [LogEntry],
    /// For each write, whether the other site has it too.
    is_shared: Vec<bool>,
}

/// One write with the states around it, at the site of its [`Side`].
struct Step<'a> {
    index: usize,
    entry: &'a LogEntry,
    is_shared: bool,
    before: State,
    after: State,
}

pub struct HistoryPair<'a> {
    local: Side<'a>,
    incoming: Side<'a>,
}

impl<'a> HistoryPair<'a> {
    /// `incoming` is not empty.
    pub fn new(local: &'a [LogEntry], incoming: &'a [LogEntry]) -> Self {
        let (mut local, mut incoming) = (Side::new(local, incoming), Side::new(incoming, local));
        local.share_imported_state(&mut incoming);
        incoming.share_imported_state(&mut local);
        Self { local, incoming }
    }

    pub fn has_shared_write(&self) -> bool {
        self.local.is_shared.contains(&true)
    }

    /// Returns false also if a site has deleted the record, and may have used its id for another subject since.
    pub fn is_related(&self) -> bool {
        self.local.has_shared_write_since_creation() && self.incoming.has_shared_write_since_creation()
    }

    /// Returns the writes that continue the local history. The last ones may be corrections of `author` at `time_ms`.
    pub fn merge_histories(&self, author: &Arc<str>, time_ms: i64) -> Vec<MergedWrite> {
        let mut writes = self.merge_unshared_writes(author, time_ms);
        let template = &self.incoming.history[0];
        let entries = writes.iter().map(|MergedWrite { device, time_ms, change, .. }| LogEntry {
            device: device.clone(),
            time_ms: *time_ms,
            operation: change.operation,
            value: change.value.clone(),
            ..template.clone()
        });
        let merged = Vec::from_iter(self.local.history.iter().cloned().chain(entries));
        if let Some(state) = HistoryPair::new(&merged, self.incoming.history).settle_disputes(&template.key) {
            let change = create_replacement(&template.key, &state);
            writes.push(MergedWrite { device: author.clone(), time_ms, change, is_conflict: true });
        }
        writes
    }

    fn merge_unshared_writes(&self, author: &Arc<str>, time_ms: i64) -> Vec<MergedWrite> {
        let (key, local_state) = (&self.incoming.history[0].key, replay_history(self.local.history));
        if let Some(entries) = self.find_continuation(&local_state) {
            let convert_entry = |LogEntry { device, time_ms, key, operation, value, .. }| MergedWrite {
                device,
                time_ms,
                change: Change::new(key, operation, value),
                is_conflict: false,
            };
            return entries.iter().cloned().map(convert_entry).collect();
        }
        let (mut state, mut steps) = (local_state.clone(), Vec::new());
        for step in self.incoming.list_unshared_steps() {
            // Two creations of one subject merge like edits of an empty record.
            let before =
                if step.index == 0 && state.is_some() && step.after.is_some() { EMPTY_OBJECT } else { step.before };
            let merge = match state == before {
                true => Merge { state: step.after, conflicts: Vec::new() },
                false => rebase_entry(step.entry, &before, &step.after, &state),
            };
            let LogEntry { device, time_ms, operation, value, .. } = step.entry.clone();
            let is_verbatim = apply_operation(state.as_ref(), operation, &value)
                .is_ok_and(|result| are_states_equal(&result, &merge.state));
            let change = if is_verbatim {
                Change::new(key.clone(), operation, value)
            } else {
                create_replacement(key, &merge.state)
            };
            steps.push((MergedWrite { device, time_ms, change, is_conflict: false }, merge.conflicts));
            state = merge.state;
        }
        let Merge { state: merged, conflicts: mut unlisted } = self.merge_final_states(key, local_state, &state);
        let mut writes = Vec::new();
        for (write, replaced) in steps {
            let is_replaced =
                |conflict: &mut Difference| replaced.iter().any(|other| conflict.path.starts_with(&other.path));
            writes.push(MergedWrite { is_conflict: unlisted.extract_if(.., is_replaced).count() > 0, ..write });
        }
        let is_conflict = !unlisted.is_empty();
        if is_conflict || !are_states_equal(&state, &merged) {
            let change = create_replacement(key, &merged);
            writes.push(MergedWrite { device: author.clone(), time_ms, change, is_conflict });
        }
        writes
    }

    /// Returns the incoming writes that the local site lacks, if they need no merge.
    fn find_continuation(&self, local_state: &State) -> Option<&'a [LogEntry]> {
        let (shared, later) = self.incoming.history.split_at(self.incoming.count_leading_shared_writes());
        let is_continuation = !self.local.is_shared.contains(&false)
            && self.incoming.count_late_shared_writes() == 0
            && are_states_equal(local_state, &replay_history(shared))
            && apply_entries(local_state, later).is_ok();
        is_continuation.then_some(later)
    }

    /// After files have crossed, the sites differ in members that only shared writes have changed, in another order.
    /// The value that was written last wins at both. Returns `None` if the local site has all such values.
    fn settle_disputes(&self, key: &RecordKey) -> Option<State> {
        let (local, incoming) = (&replay_history(self.local.history), replay_history(self.incoming.history));
        let mut names = list_changed_members(key, local, &incoming);
        for step in self.local.list_unshared_steps() {
            let changed = list_changed_members(key, &step.before, &step.after);
            names.retain(|name| {
                name.is_some() && !changed.contains(name) && !changed.contains(&None) || changed.is_empty()
            });
        }
        names.first()?;
        let [local_times, incoming_times] = [&self.local, &self.incoming].map(|side| side.find_change_times(key));
        let [mut members, incoming_members] = [local, &incoming].map(parse_state);
        let get_rank = |times: &HashMap<_, i64>, members: &Members, state: &State, name: &MemberName| {
            let text = name.as_ref().map_or(state.as_ref().map(get_text), |name| Some(members.get(name)?.get()));
            (times.get(name).or(times.get(&None)).copied(), text.map(str::to_owned))
        };
        names.retain(|name| {
            get_rank(&incoming_times, &incoming_members, &incoming, name)
                > get_rank(&local_times, &members, local, name)
        });
        if names.first()?.is_none() {
            return Some(incoming);
        }
        for name in names.into_iter().flatten() {
            match incoming_members.get(&name) {
                Some(value) => members.insert(name, value),
                None => members.shift_remove(&name),
            };
        }
        Some(Some(format_object(&members).into()))
    }

    /// A member that the sites have only incremented keeps its value of `rebased`, which counts each increment once.
    fn merge_final_states(&self, key: &RecordKey, local: State, rebased: &State) -> Merge {
        let counters = self.list_counters(key);
        let members = parse_state(rebased);
        let sums = Bytes::from(format_object(members.iter().filter(|(name, _)| counters.contains(*name))));
        let set_counters = |state: State| match counters.is_empty() {
            true => state,
            false => apply_operation(state.as_ref(), Operation::Patch, &sums).unwrap_or(state),
        };
        let [local, incoming] = [local, replay_history(self.incoming.history)].map(set_counters);
        let is_created_twice = !self.has_shared_write() && local.is_some() && incoming.is_some();
        // The site that has had all shared writes first has seen how their conflicts ended.
        let side = std::cmp::min_by_key(&self.incoming, &self.local, |side| side.count_late_shared_writes());
        merge_states(key, &if is_created_twice { EMPTY_OBJECT } else { side.replay_shared_writes() }, &local, &incoming)
    }

    /// Lists the members that the writes which only one site has change by nothing but increments.
    fn list_counters(&self, key: &RecordKey) -> BTreeSet<String> {
        let (mut incremented, mut replaced) = (BTreeSet::new(), BTreeSet::new());
        for step in self.local.list_unshared_steps().chain(self.incoming.list_unshared_steps()) {
            let names = if step.entry.operation == Operation::Increment { &mut incremented } else { &mut replaced };
            for name in list_changed_members(key, &step.before, &step.after) {
                let Some(name) = name else { return BTreeSet::new() };
                names.insert(name);
            }
        }
        &incremented - &replaced
    }
}

impl<'a> Side<'a> {
    fn new(history: &'a [LogEntry], other: &[LogEntry]) -> Self {
        let other_identities = HashSet::<WriteIdentity>::from_iter(list_identities(other));
        Self {
            history,
            is_shared: list_identities(history).map(|identity| other_identities.contains(&identity)).collect(),
        }
    }

    /// If this history starts with the import of a state that `other` has had, that write stands for those before it.
    fn share_imported_state(&mut self, other: &mut Side) {
        let is_import = |entry: &&LogEntry| {
            get_device_name(&entry.device) == IMPORT_DEVICE_NAME && entry.operation == Operation::Put
        };
        let Some(first) = self.history.first().filter(is_import).filter(|_| !self.is_shared[0]) else { return };
        let imported = Some(first.value.clone());
        let index = other.list_steps(0).position(|step| are_states_equal(&step.after, &imported));
        if let Some(index) = index {
            self.is_shared[0] = true;
            other.is_shared[..=index].fill(true);
        }
    }

    fn list_steps(&self, first_index: usize) -> impl Iterator<Item = Step<'a>> {
        (first_index..self.history.len()).scan(replay_history(&self.history[..first_index]), |state, index| {
            let (entry, is_shared) = (&self.history[index], self.is_shared[index]);
            let after = apply_entry(state, entry);
            Some(Step { index, entry, is_shared, before: std::mem::replace(state, after.clone()), after })
        })
    }

    fn list_unshared_steps(&self) -> impl Iterator<Item = Step<'a>> {
        self.list_steps(self.count_leading_shared_writes()).filter(|step| !step.is_shared)
    }

    /// A write that only restores the deleted record is no creation.
    fn has_shared_write_since_creation(&self) -> bool {
        let is_creation = |(index, entry): (usize, &LogEntry)| {
            let earlier = &self.history[..index];
            let restores_record = || {
                let end =
                    earlier.iter().rposition(|entry| entry.operation != Operation::Delete).map_or(0, |last| last + 1);
                are_states_equal(&replay_history(&earlier[..end]), &Some(entry.value.clone()))
            };
            entry.operation == Operation::Put
                && earlier.last().is_none_or(|previous| previous.operation == Operation::Delete)
                && !entry.device.starts_with(UNDO_AUTHOR_PREFIX)
                && !restores_record()
        };
        self.is_shared[self.history.iter().enumerate().rposition(is_creation).unwrap_or(0)..].contains(&true)
    }

    /// Returns the time of the last write that changed each member. That of `None` stands for all others.
    fn find_change_times(&self, key: &RecordKey) -> HashMap<MemberName, i64> {
        let mut times = HashMap::new();
        for step in self.list_steps(0) {
            let names = list_changed_members(key, &step.before, &step.after);
            times.retain(|_, _| !names.contains(&None));
            times.extend(names.into_iter().map(|name| (name, step.entry.time_ms)));
        }
        times
    }

    fn count_leading_shared_writes(&self) -> usize {
        self.is_shared.iter().take_while(|&&is_shared| is_shared).count()
    }

    /// Counts the shared writes that follow one which is not shared.
    fn count_late_shared_writes(&self) -> usize {
        self.is_shared[self.count_leading_shared_writes()..].iter().filter(|&&is_shared| is_shared).count()
    }

    fn replay_shared_writes(&self) -> State {
        let leading_count = self.count_leading_shared_writes();
        let late_steps = self.list_steps(leading_count).filter(|step| step.is_shared);
        late_steps.fold(replay_history(&self.history[..leading_count]), |state, step| {
            rebase_entry(step.entry, &step.before, &step.after, &state).state
        })
    }
}

fn list_changed_members(key: &RecordKey, old: &State, new: &State) -> BTreeSet<MemberName> {
    list_differences(key, old, new).into_iter().map(|difference| difference.path.into_iter().next()).collect()
}

fn parse_state(state: &State) -> Members<'_> {
    state.as_ref().and_then(|state| parse_members(get_text(state))).unwrap_or_default()
}

fn list_identities(history: &[LogEntry]) -> impl Iterator<Item = WriteIdentity<'_>> {
    history.iter().scan(HashMap::new(), |counts, entry| {
        let device = get_device_name(&entry.device);
        let count = counts.entry((device, entry.time_ms)).or_insert(0);
        Some((device, entry.time_ms, std::mem::replace(count, *count + 1)))
    })
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
    use pallas_codec::entry::Outcome;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use serde_json::{Value, json};

    use super::*;
    use crate::correction::history::create_test_entry;

    #[derive(Default)]
    struct Fleet {
        sites: [Vec<LogEntry>; 3],
        time_ms: i64,
    }

    impl Fleet {
        /// Creates the record at site 0, and sends it to the others.
        fn new(value: Value) -> Self {
            let mut fleet = Self::default();
            fleet.write(0, Put, value);
            assert_eq!([fleet.send(0, 1), fleet.send(0, 2)], [0, 0]);
            fleet
        }

        fn write(&mut self, site: usize, operation: Operation, value: Value) {
            self.time_ms += 1;
            let text = if value.is_null() { String::new() } else { value.to_string() };
            self.sites[site].push(create_test_entry("tablet", self.time_ms, operation, &text));
        }

        fn read(&self, site: usize) -> Value {
            replay_history(&self.sites[site]).map_or(Value::Null, |text| serde_json::from_slice(&text).unwrap())
        }

        /// Returns the number of conflicts, and asserts that a repeat adds nothing.
        fn import(&mut self, file: &[LogEntry], site: usize) -> usize {
            self.time_ms += 1;
            let writes = HistoryPair::new(&self.sites[site], file).merge_histories(&"transfer".into(), self.time_ms);
            for MergedWrite { device, time_ms, change, is_conflict } in &writes {
                let entry = create_test_entry(device, *time_ms, change.operation, get_text(&change.value));
                assert!(
                    apply_operation(replay_history(&self.sites[site]).as_ref(), entry.operation, &entry.value).is_ok()
                );
                self.sites[site].push(LogEntry {
                    outcome: if *is_conflict { Outcome::Overwrote } else { Outcome::Applied },
                    ..entry
                });
            }
            assert!(HistoryPair::new(&self.sites[site], file).merge_histories(&"transfer".into(), 0).is_empty());
            writes.iter().filter(|write| write.is_conflict).count()
        }

        fn send(&mut self, sender: usize, recipient: usize) -> usize {
            self.import(&self.sites[sender].clone(), recipient)
        }
    }

    #[test]
    fn a_conflict_is_listed_once_and_its_resolution_travels() {
        let mut fleet = Fleet::new(json!({"ward": 1, "name": "Ana", "visits": 1}));
        fleet.write(0, Patch, json!({"ward": 2, "phone": "1"}));
        fleet.write(0, Increment, json!({"visits": 1}));
        fleet.write(1, Put, json!({"ward": 3, "name": "Ana R", "visits": 1}));
        fleet.write(1, Increment, json!({"visits": 1}));
        assert_eq!(fleet.send(1, 0), 1);
        assert_eq!(fleet.read(0), json!({"ward": 3, "name": "Ana R", "visits": 3, "phone": "1"}));
        assert_eq!((fleet.send(0, 1), fleet.read(1)), (0, fleet.read(0)));
        fleet.write(0, Patch, json!({"ward": 2}));
        assert_eq!((fleet.send(0, 1), fleet.send(1, 0), fleet.read(1)), (0, 0, fleet.read(0)));
        assert_eq!(fleet.read(0)["ward"], 2);
    }

    #[test]
    fn an_increment_conflicts_with_a_new_value_and_an_edit_with_a_deletion() {
        let mut fleet = Fleet::new(json!({"count": 5}));
        fleet.write(0, Patch, json!({"count": 100}));
        fleet.write(1, Increment, json!({"count": 1}));
        fleet.write(2, Delete, Value::Null);
        assert_eq!([fleet.send(1, 0), fleet.send(1, 2)], [1, 1]);
        assert_eq!([fleet.read(0), fleet.read(2)], [json!({"count": 6}), json!({"count": 6})]);
    }

    #[test]
    fn an_imported_copy_is_related_to_its_source_and_two_creations_are_not() {
        let mut fleet = Fleet::default();
        fleet.write(0, Put, json!({"a": 1, "n": 1}));
        fleet.write(0, Increment, json!({"n": 1}));
        fleet.sites[1].push(create_test_entry(IMPORT_DEVICE_NAME, 0, Put, r#"{"n": 2, "a": 1}"#));
        fleet.write(2, Put, json!({"a": 9, "b": 2}));
        (0..2).for_each(|site| fleet.write(site, Increment, json!({"n": 10})));
        assert!(!HistoryPair::new(&fleet.sites[0], &fleet.sites[2]).is_related());
        assert_eq!([fleet.send(1, 0), fleet.send(0, 1), fleet.send(2, 0), fleet.send(0, 2)], [0, 0, 1, 0]);
        assert_eq!([fleet.read(1), fleet.read(2)], [json!({"a": 1, "n": 22}), json!({"a": 9, "n": 22, "b": 2})]);
    }

    #[test]
    fn an_id_that_is_used_again_names_another_subject_and_a_restored_record_does_not() {
        for (name, expected) in [("Ben", false), ("Ana", true)] {
            let mut fleet = Fleet::new(json!({"name": "Ana"}));
            fleet.write(0, Delete, Value::Null);
            fleet.write(0, Put, json!({"name": name}));
            fleet.write(1, Patch, json!({"allergy": "penicillin"}));
            for (local, incoming) in [(0, 1), (1, 0)] {
                assert_eq!(HistoryPair::new(&fleet.sites[local], &fleet.sites[incoming]).is_related(), expected);
            }
        }
    }

    #[test]
    fn sites_whose_files_have_crossed_agree_on_the_later_edit() {
        let mut fleet = Fleet::new(json!({"dose": 1}));
        fleet.write(0, Patch, json!({"dose": 2}));
        fleet.write(1, Patch, json!({"dose": 3}));
        for expected_conflicts in [[1, 1], [0, 1], [0, 0]] {
            let files = fleet.sites.clone();
            assert_eq!([fleet.import(&files[1], 0), fleet.import(&files[0], 1)], expected_conflicts);
        }
        assert_eq!([fleet.read(0), fleet.read(1)], [json!({"dose": 3}), json!({"dose": 3})]);
    }

    #[test]
    fn conflicting_edits_converge_on_any_route() {
        for seed in 0..200 {
            let (mut rng, mut fleet) = (StdRng::seed_from_u64(seed), Fleet::new(json!({"a": 0, "b": 0})));
            let mut files = vec![fleet.sites[0].clone()];
            for step in 0..30 {
                let (site, name) = (rng.random_range(0..3), if rng.random() { "a" } else { "b" });
                match rng.random_range(0..5) {
                    0 => fleet.write(site, Increment, json!({name: 1})),
                    1 => fleet.write(site, Patch, json!({name: 100 * step})),
                    2 => files.push(fleet.sites[site].clone()),
                    _ => _ = fleet.import(&files[rng.random_range(0..files.len())], site),
                }
            }
            // A correction is a write too, and may need a round of its own.
            let is_quiet_round = |_| {
                let before = fleet.sites.clone();
                [(1, 0), (2, 0), (0, 1), (0, 2)].into_iter().for_each(|(from, to)| _ = fleet.send(from, to));
                fleet.sites == before
            };
            assert!((0..5).any(is_quiet_round), "seed {seed}");
            let state = fleet.read(0);
            assert_eq!([fleet.read(1), fleet.read(2)], [state.clone(), state.clone()], "seed {seed}");
            files
                .iter()
                .for_each(|file| assert_eq!((fleet.import(file, 0), fleet.read(0)), (0, state.clone()), "seed {seed}"));
        }
    }

    /// Each site edits its own member and all increment one counter. Files arrive late, out of order, and repeatedly.
    #[test]
    fn edits_of_different_members_merge_without_conflict_on_any_route() {
        for seed in 0..300 {
            let (mut rng, mut expected) = (StdRng::seed_from_u64(seed), json!({"count": 0}));
            let (mut fleet, mut files) = (Fleet::new(expected.clone()), Vec::new());
            for step in 0..40 {
                let site = rng.random_range(0..3);
                let (name, value) = (format!("site-{site}"), json!(step % 3));
                match rng.random_range(0..5) {
                    0 => {
                        fleet.write(site, Increment, json!({"count": 1}));
                        expected["count"] = (expected["count"].as_u64().unwrap() + 1).into();
                    }
                    1 => {
                        let (operation, mut edit) =
                            if rng.random() { (Put, fleet.read(site)) } else { (Patch, json!({})) };
                        (edit[&name], expected[&name]) = (value.clone(), value);
                        fleet.write(site, operation, edit);
                    }
                    _ if files.is_empty() || rng.random_ratio(1, 3) => files.push(fleet.sites[site].clone()),
                    _ => assert_eq!(fleet.import(&files[rng.random_range(0..files.len())], site), 0, "seed {seed}"),
                }
            }
            assert_eq!([(1, 0), (2, 0), (0, 1), (0, 2)].map(|(from, to)| fleet.send(from, to)), [0; 4], "seed {seed}");
            (0..3).for_each(|site| assert_eq!(fleet.read(site), expected, "seed {seed}"));
        }
    }
}
