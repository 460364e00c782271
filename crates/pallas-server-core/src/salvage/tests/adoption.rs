use pallas_codec::entry::Operation::{self, Delete, Increment, Patch, Put};
use pallas_codec::entry::{Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::record::LogReader;
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::hash_key;
use pallas_wire::query::{ChangeFilter, Query, QueryResult};
use pallas_wire::register::fork::Fork;
use pallas_wire::write::{AdmittedWrite, Change, MAX_WRITE_BYTES, Write};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::{adopt_branch, read_stripes, salvage_source};
use crate::annotation::create_closing_write;
use crate::erasure::test_log::{TestLog, create_key, create_photo_changes};
use crate::salvage::history::create_resolution_key;
use crate::salvage::{AdoptionOptions, AdoptionReport, Replay, SalvagedWrite};

/// A branch, and the log that a forced recovery has continued from its start.
struct Site {
    log: TestLog,
    branch: TestLog,
    fork_position: WritePosition,
    format_level: FormatLevel,
}

fn create_change(id: &str, operation: Operation, value: &str) -> Change {
    Change::new(create_key(id), operation, value.to_owned())
}

fn create_write(device: &str, sequence: u64, changes: Vec<Change>) -> AdmittedWrite {
    let id = WriteId { producer: ProducerId([device.as_bytes()[0]; 12]), sequence };
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, device.into())
}

fn list_conflicts(log: &TestLog) -> Vec<(String, Outcome, Option<bytes::Bytes>)> {
    let query = Query::Conflicts { filter: ChangeFilter::default(), after: WritePosition(0), limit: 100 };
    let QueryResult::Conflicts(page) = log.run_query(query) else { unreachable!() };
    let conflicts = page.items.into_iter().map(|item| (item.entry, item.previous.map(|record| record.value)));
    conflicts.map(|(entry, previous)| (entry.key.id, entry.outcome, previous)).collect()
}

impl Site {
    fn new(log: TestLog) -> Self {
        Self { branch: log.clone(), fork_position: log.get_position(), log, format_level: FormatLevel::CURRENT }
    }

    fn with_count(count: u32) -> Self {
        let mut log = TestLog::default();
        log.save_change("1", Put, &format!(r#"{{"count":{count}}}"#));
        Self::new(log)
    }

    /// Saves a write in the branch, and returns it as a batch has it.
    fn save_in_branch(&mut self, device: &str, changes: Vec<Change>) -> SalvagedWrite {
        let position = WritePosition(self.branch.get_position().0 + 1);
        let admitted = create_write(device, position.0, changes);
        self.branch.append_writes(std::slice::from_ref(&admitted));
        SalvagedWrite::from_batch(admitted, position)
    }

    fn read_stripes(&self) -> Vec<SalvagedWrite> {
        read_stripes(&self.branch, self.fork_position.0 + 1..=self.branch.get_position().0)
    }

    fn salvage_source(&mut self, writes: Vec<SalvagedWrite>) {
        salvage_source(&mut self.log, self.fork_position, writes, self.format_level);
    }

    fn adopt_branch(&mut self) -> AdoptionReport {
        adopt_branch(&mut self.log, self.fork_position, AdoptionOptions::default())
    }

    #[track_caller]
    fn assert_log_matches_branch(&self) {
        let read_state = |log: &TestLog| (["1", "2"].map(|id| log.read_value(create_key(id))), list_conflicts(log));
        assert_eq!(read_state(&self.log), read_state(&self.branch));
    }
}

#[test]
fn stripes_batches_and_outboxes_may_return_in_any_order() {
    for (are_stripes_first, has_outbox) in [(true, false), (false, false), (false, true)] {
        let mut site = Site::with_count(100);
        site.save_in_branch("ana", vec![create_change("1", Put, r#"{"count":500}"#)]);
        site.save_in_branch("ana", vec![create_change("2", Put, r#"{"dose":10}"#)]);
        let stripes = site.read_stripes();
        let batches = [("1", Increment, r#"{"count":-10}"#), ("2", Patch, r#"{"dose":20}"#)]
            .map(|(id, operation, value)| site.save_in_branch("ben", vec![create_change(id, operation, value)]));
        if has_outbox {
            site.log.append_writes(&batches.clone().map(|salvaged| salvaged.admitted));
        }

        let sources =
            if are_stripes_first || has_outbox { [stripes, batches.into()] } else { [batches.into(), stripes] };
        sources.into_iter().for_each(|writes| site.salvage_source(writes));
        assert_eq!(site.adopt_branch().adopted_count, if are_stripes_first { 0 } else { 2 });

        site.assert_log_matches_branch();
    }
}

#[test]
fn a_precondition_is_met_by_a_version_inside_a_batch_or_by_own_writes() {
    let mut site = Site::with_count(0);
    let mut batches = vec![site.save_in_branch("ana", ["1", "2"].map(|id| create_change(id, Put, "{}")).into())];
    let version = Some(WritePosition(2));
    for (value, read_version) in [(r#"{"a":1}"#, None), (r#"{"a":2}"#, version)] {
        let change = Change { if_version: version, read_version, ..create_change("1", Put, value) };
        batches.push(site.save_in_branch("ana", vec![change]));
    }
    assert_eq!(list_conflicts(&site.branch), []);

    site.salvage_source(batches);

    site.assert_log_matches_branch();
}

#[test]
fn the_positions_of_batches_are_aligned_with_the_writes_that_the_log_shares() {
    let mut site = Site::with_count(0);
    let shared = site.save_in_branch("ana", vec![create_change("2", Put, "{}")]);
    let mut site = Site::new(site.branch);
    let first = site.save_in_branch("ana", vec![create_change("1", Put, "{}")]);
    let change = Change { if_version: Some(site.branch.get_position()), ..create_change("1", Put, r#"{"a":1}"#) };
    let second = site.save_in_branch("ben", vec![change]);

    let batches = [shared, first, second].into_iter().zip(site.fork_position.0 + 1..);
    site.salvage_source(
        batches.map(|(write, position)| SalvagedWrite::from_batch(write.admitted, WritePosition(position))).collect(),
    );

    site.assert_log_matches_branch();
}

#[test]
fn no_list_of_origins_is_larger_than_a_record_while_space_is_short() {
    let mut site = Site::with_count(0);
    let batches = (0..50).map(|_| site.save_in_branch("ana", vec![create_change("1", Put, "{}")])).collect();
    let mut replay = Replay::new(Fork { branch: 0, position: site.fork_position }, site.format_level);
    replay.push_writes(batches);
    replay.is_space_short = true;

    let lists = replay.plan_writes(&|query| Ok(site.log.run_query(query))).unwrap();

    let sizes = Vec::from_iter(lists.iter().map(|list| list.write.compute_max_segment_bytes()));
    assert!(sizes.iter().max().is_some_and(|&size| size <= 1024), "{sizes:?}");
}

#[test]
fn an_attachment_replaces_one_that_is_hidden() {
    let mut log = TestLog::default();
    log.save_patient("old");
    log.save_change("1", Delete, "");
    let mut site = Site::new(log);
    site.branch.save_photo("new");
    site.branch.save_change("1", Put, "{}");

    site.salvage_source(site.read_stripes());

    assert!(site.log.has_photo("new"));
}

#[test]
fn a_salvaged_deletion_hides_no_attachment_of_this_log() {
    let mut site = Site::with_count(0);
    site.branch.save_change("1", Delete, "");
    site.log.save_photo("new");

    site.salvage_source(site.read_stripes());
    site.adopt_branch();

    assert!(site.log.has_photo("new"));
    assert_eq!(list_conflicts(&site.log).len(), 1);
}

#[test]
fn conflicts_stay_open_or_resolved() {
    for (format_level, is_sealed) in
        [FormatLevel::V0_4, FormatLevel::CURRENT].into_iter().flat_map(|level| [(level, false), (level, true)])
    {
        let mut site = Site { format_level, ..Site::with_count(0) };
        let overwrite = Change { read_version: Some(WritePosition(1)), ..create_change("1", Put, r#"{"a":2}"#) };
        let rejected = Change { if_version: Some(WritePosition(1)), ..create_change("2", Put, "{}") };
        let changes = [
            create_change("1", Put, r#"{"a":1}"#),
            overwrite,
            rejected,
            Change::new(create_resolution_key(WritePosition(4)), Put, "{}"),
        ];
        let batches = ["ana", "ben"]
            .into_iter()
            .cycle()
            .zip(changes)
            .map(|(device, change)| site.save_in_branch(device, vec![change]))
            .collect();
        assert_eq!(list_conflicts(&site.branch), [("1".into(), Outcome::Overwrote, Some(r#"{"a":1}"#.into()))]);

        site.salvage_source(if is_sealed { site.read_stripes() } else { batches });

        site.assert_log_matches_branch();
    }
}

#[test]
fn a_rival_of_one_record_fails_the_whole_batch() {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", ["1", "2"].map(|id| create_change(id, Put, "{}")).into());
    site.log.save_change("1", Put, r#"{"count":1}"#);

    site.salvage_source(site.read_stripes());
    site.adopt_branch();

    assert_eq!(["1", "2"].map(|id| site.log.read_value(create_key(id))), [Some(r#"{"count":1}"#.into()), None]);
    assert_eq!(list_conflicts(&site.log).len(), 2);
}

#[test]
fn a_batch_that_a_rival_has_failed_resolves_no_conflict() {
    for is_conflict_shared in [false, true] {
        let mut site = Site::with_count(0);
        site.save_in_branch("ana", vec![create_change("2", Patch, "{}")]);
        if is_conflict_shared {
            site = Site::new(site.branch);
        }
        let resolution = Change::new(create_resolution_key(site.branch.get_position()), Put, "{}");
        site.save_in_branch("ana", vec![resolution, create_change("1", Put, "{}")]);
        site.log.save_change("1", Put, r#"{"count":1}"#);

        site.salvage_source(site.read_stripes());
        site.adopt_branch();

        assert_eq!(list_conflicts(&site.log).len(), 2);
    }
}

/// Each batch increments a member of its own in two records. No write removes a member.
#[test]
fn no_position_of_the_log_has_a_part_of_a_batch() {
    const IDS: [&str; 4] = ["1", "2", "3", "4"];
    for seed in 0..300 {
        let (mut rng, mut site) = (ChaCha8Rng::seed_from_u64(seed), Site::with_count(0));
        let create_guard = |id: &str| Change { if_version: Some(WritePosition(0)), ..create_change(id, Put, "{}") };
        let mut writes = Vec::from_iter((0..10).map(|index| {
            let mut ids = IDS.choose_multiple(&mut rng, 2);
            if index < 4 {
                return site.save_in_branch("ana", vec![create_guard(ids.next().unwrap())]);
            }
            let mut changes =
                Vec::from_iter(ids.map(|id| create_change(id, Increment, &format!(r#"{{"m{index}":1}}"#))));
            changes.push(create_guard(&format!("guard-{}", rng.random_range(0..6))));
            site.save_in_branch("ana", changes)
        }));
        writes.shuffle(&mut rng);
        for salvaged in writes.iter().chain(&writes) {
            match rng.random_range(0..20) {
                0 => site.log.save_change(&format!("guard-{}", rng.random_range(0..6)), Put, "{}"),
                1 => site.log.save_change(IDS.choose(&mut rng).unwrap(), Increment, r#"{"own":1}"#),
                _ => {}
            }
            site.salvage_source(vec![salvaged.clone()]);
            site.adopt_branch();
        }

        for write in site.log.entries.chunk_by(|left, right| left.write_id == right.write_id) {
            let position = write[write.len() - 1].position;
            let records = IDS.map(|id| site.log.entries.read_key_state(&create_key(id), position).unwrap().to_record());
            let text = format!("{:?}", records.map(|record| record.map(|record| record.value)));
            let is_atomic = |index| [0, 2].contains(&text.matches(&format!("m{index}")).count());
            assert!((4..10).all(is_atomic), "seed {seed}, {position:?}: {text}");
        }
    }
}

#[test]
fn a_rejected_batch_that_cannot_be_undone_excludes_the_batch_that_it_lost_to() {
    let mut site = Site::with_count(100);
    let [_, rejected] = ["ana", "ben"].map(|device| {
        let order = Change { if_version: Some(WritePosition(0)), ..create_change("2", Put, "{}") };
        site.save_in_branch(
            device,
            vec![order, create_change("1", Increment, r#"{"count":-30}"#), create_change(device, Put, "{}")],
        )
    });
    site.log.append_writes(&[rejected.admitted]);
    site.log.save_change("ben", Patch, r#"{"note":1}"#);

    site.salvage_source(site.read_stripes());
    site.adopt_branch();

    assert_eq!(site.log.read_value(create_key("1")).unwrap(), r#"{"count":70}"#);
    assert_eq!(list_conflicts(&site.log).len(), 3);
}

#[test]
fn a_batch_is_applied_if_only_its_resolutions_exceed_one_write() {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", vec![create_change("2", Put, "{}")]);
    let value = format!(r#"{{"text":"{}"}}"#, "x".repeat(MAX_WRITE_BYTES - 400));
    let mut changes = vec![create_change("1", Put, &value), create_change("2", Patch, r#"{"a":1}"#)];
    changes.extend((0..20).map(|index| create_change(&format!("line-{index}"), Put, "{}")));
    let (stripes, batch) = (site.read_stripes(), site.save_in_branch("ben", changes));
    site.log.append_writes(std::slice::from_ref(&batch.admitted));

    [stripes, vec![batch]].into_iter().for_each(|writes| site.salvage_source(writes));
    site.adopt_branch();

    assert_eq!(
        (site.log.read_value(create_key("2")).unwrap(), list_conflicts(&site.log).len()),
        (r#"{"a":1}"#.into(), 0)
    );
}

#[test]
fn linked_batches_that_exceed_one_write_are_applied_in_several() {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", vec![create_change("2", Put, "{}")]);
    let (stripes, value) = (site.read_stripes(), format!(r#"{{"text":"{}"}}"#, "x".repeat(MAX_WRITE_BYTES / 4)));
    let batches = Vec::from_iter((0..MAX_WRITE_BYTES / value.len() + 1).map(|index| {
        let line = create_change(&format!("line-{index}"), Put, &value);
        site.save_in_branch("ben", vec![create_change("2", Increment, r#"{"count":1}"#), line])
    }));
    batches.iter().for_each(|salvaged| site.log.append_writes(std::slice::from_ref(&salvaged.admitted)));

    [stripes, batches].into_iter().for_each(|writes| site.salvage_source(writes));
    site.adopt_branch();

    site.assert_log_matches_branch();
    for write in site.log.entries.chunk_by(|left, right| left.write_id == right.write_id) {
        assert!(write.iter().map(|entry| entry.value.len()).sum::<usize>() <= MAX_WRITE_BYTES);
    }
}

#[test]
fn an_outbox_that_has_overwritten_a_value_of_this_log_stays_listed() {
    let mut site = Site::with_count(0);
    let change = Change { read_version: Some(WritePosition(1)), ..create_change("1", Put, r#"{"allergy":"none"}"#) };
    let batch = site.save_in_branch("ben", vec![change]);
    site.log.save_change("1", Put, r#"{"allergy":"penicillin"}"#);
    site.log.append_writes(std::slice::from_ref(&batch.admitted));

    site.salvage_source(vec![batch]);
    site.adopt_branch();

    assert_eq!(
        list_conflicts(&site.log),
        [("1".into(), Outcome::Overwrote, Some(r#"{"allergy":"penicillin"}"#.into()))]
    );
}

#[test]
fn a_guarded_batch_that_both_branches_have_takes_effect_once() {
    let mut site = Site::with_count(100);
    let creation = Change { if_version: Some(WritePosition(0)), ..create_change("2", Put, "{}") };
    let changes = vec![creation, create_change("1", Increment, r#"{"count":-30}"#)];
    site.save_in_branch("ana", changes.clone());
    site.log.save_changes(changes);

    (0..2).for_each(|_| site.salvage_source(site.read_stripes()));
    site.adopt_branch();

    assert_eq!(site.log.read_value(create_key("1")).unwrap(), r#"{"count":70}"#);
    assert_eq!(list_conflicts(&site.log).len(), 2);
}

#[test]
fn a_resolution_that_both_branches_have_takes_effect_once() {
    for is_conflict_shared in [false, true] {
        let mut site = Site::with_count(100);
        let increment = create_change("1", Increment, r#"{"count":-30}"#);
        site.save_in_branch("ana", vec![Change { if_version: Some(WritePosition(0)), ..increment.clone() }]);
        if is_conflict_shared {
            site = Site::new(site.branch);
        }
        site.salvage_source(site.read_stripes());
        for log in [&mut site.branch, &mut site.log] {
            let resolution = Change::new(create_resolution_key(log.get_position()), Put, "{}");
            log.save_changes(vec![resolution, increment.clone()]);
        }

        (0..2).for_each(|_| site.salvage_source(site.read_stripes()));
        site.adopt_branch();

        assert_eq!(site.log.read_value(create_key("1")).unwrap(), r#"{"count":70}"#);
    }
}

#[test]
fn a_rejected_creation_that_returns_out_of_order_hides_no_attachment() {
    let mut site = Site::new(TestLog::default());
    site.branch.save_photo("kept");
    site.save_in_branch("ana", vec![create_change("2", Put, "{}")]);
    let stripes = site.read_stripes();
    let conditional = Change { if_version: Some(WritePosition(0)), ..create_change("2", Put, "{}") };
    let rejected = site.save_in_branch("ben", vec![create_change("1", Put, "{}"), conditional]);

    site.salvage_source(vec![rejected]);
    site.salvage_source(stripes);
    site.adopt_branch();

    assert!(site.log.has_photo("kept"));
}

#[test]
fn an_overwrite_that_returns_out_of_order_lists_the_value_that_it_overwrote() {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", vec![create_change("1", Put, r#"{"a":1}"#)]);
    let stripes = site.read_stripes();
    let overwrite = Change { read_version: Some(WritePosition(1)), ..create_change("1", Put, r#"{"a":2}"#) };
    let batch = site.save_in_branch("ben", vec![overwrite]);

    site.salvage_source(vec![batch]);
    site.salvage_source(stripes);
    site.adopt_branch();

    assert_eq!(site.log.read_value(create_key("1")), site.branch.read_value(create_key("1")));
    assert_eq!(list_conflicts(&site.log), [("1".into(), Outcome::Conflict, Some(r#"{"a":2}"#.into()))]);
    let conflict = site.log.entries.iter().rfind(|entry| entry.outcome == Outcome::Conflict).unwrap();
    assert_eq!(
        (&conflict.value[..], site.log.read_value(create_resolution_key(conflict.position))),
        (&br#"{"a":1}"#[..], None)
    );
}

#[test]
fn a_write_that_was_not_logged_when_its_predecessors_returned_is_evaluated_again() {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", vec![create_change("2", Put, "{}")]);
    let stripes = site.read_stripes();
    let change = Change { if_version: Some(site.branch.get_position()), ..create_change("2", Put, r#"{"a":1}"#) };
    let batch = site.save_in_branch("ben", vec![change]);
    let mut interrupted = Replay::new(Fork { branch: 0, position: site.fork_position }, site.format_level);
    interrupted.push_writes(vec![batch.clone()]);
    let origin_lists = interrupted.plan_writes(&|query| Ok(site.log.run_query(query))).unwrap();
    site.log.append_writes(&origin_lists);

    site.salvage_source(stripes);
    site.log.append_writes(std::slice::from_ref(&batch.admitted));
    site.salvage_source(vec![batch]);
    site.adopt_branch();

    site.assert_log_matches_branch();
}

#[test]
fn an_adopted_batch_resolves_a_shared_conflict_whose_value_is_erased() {
    let mut log = TestLog::default();
    log.save_change("1", Patch, "{}");
    log.erase_patient();
    let mut site = Site::new(log);
    let creation = site.save_in_branch("ana", vec![create_change("2", Put, "{}")]);
    let resolution = Change::new(create_resolution_key(WritePosition(1)), Put, "{}");
    let batch = site.save_in_branch("ben", vec![resolution, create_change("2", Patch, r#"{"a":1}"#)]);
    site.log.append_writes(std::slice::from_ref(&batch.admitted));

    site.salvage_source(vec![creation, batch]);
    site.adopt_branch();

    site.assert_log_matches_branch();
}

#[test]
fn an_edit_that_is_logged_again_is_evaluated_with_its_value() {
    let mut site = Site::with_count(0);
    site.branch.erase_patient();
    let erasure = site.read_stripes();
    site.save_in_branch("ana", vec![create_change("1", Put, r#"{"a":1}"#)]);
    let creation = site.read_stripes();
    let edit = Change { read_version: Some(WritePosition(1)), ..create_change("1", Patch, r#"{"a":2}"#) };
    let batch = site.save_in_branch("ben", vec![edit]);

    [vec![batch], erasure, creation].into_iter().for_each(|writes| site.salvage_source(writes));
    site.adopt_branch();

    assert_eq!(list_conflicts(&site.branch).len(), 1);
    assert_eq!(site.log.read_value(create_key("1")), site.branch.read_value(create_key("1")));
    assert_eq!(list_conflicts(&site.log), [("1".into(), Outcome::Conflict, Some(r#"{"a":1}"#.into()))]);
}

#[test]
fn a_batch_that_resolves_an_overwrite_keeps_its_effect_after_the_erasure_of_that_record() {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", vec![create_change("3", Put, "{}")]);
    let stripes = site.read_stripes();
    let mut batches = vec![site.save_in_branch("ana", vec![create_change("1", Put, r#"{"a":1}"#)])];
    let overwrite = Change { read_version: Some(WritePosition(1)), ..create_change("1", Patch, r#"{"a":2}"#) };
    batches.push(site.save_in_branch("ben", vec![overwrite]));
    let resolution = Change::new(create_resolution_key(site.branch.get_position()), Put, "{}");
    batches.push(site.save_in_branch("ben", vec![resolution, create_change("2", Put, "{}")]));
    site.salvage_source(batches);
    site.log.erase_patient();

    site.salvage_source(stripes);
    site.adopt_branch();

    assert!(site.log.read_value(create_key("2")).is_some());
}

/// Returns a site whose record 1 is edited in both logs, and whose branch has changed it and record 2 in one batch.
fn create_edited_site() -> Site {
    let mut site = Site::with_count(0);
    site.save_in_branch("ana", ["1", "2"].map(|id| create_change(id, Put, "{}")).into());
    site.log.save_change("1", Put, r#"{"count":1}"#);
    site.salvage_source(site.read_stripes());
    site
}

#[test]
fn an_edited_record_is_adopted_only_on_request_and_then_lists_its_value() {
    let mut site = create_edited_site();
    let report = site.adopt_branch();
    assert_eq!((report.adopted_count, report.edited_keys), (0, ["1", "2"].map(create_key).into()));

    let options = AdoptionOptions { is_dry_run: false, includes_edited: true };
    assert_eq!(adopt_branch(&mut site.log, site.fork_position, options).adopted_count, 2);

    assert_eq!(["1", "2"].map(|id| site.log.read_value(create_key(id)).unwrap()), ["{}"; 2]);
    assert_eq!(list_conflicts(&site.log), [("1".into(), Outcome::Overwrote, Some(r#"{"count":1}"#.into()))]);
    site.log.save_change("1", Put, r#"{"count":2}"#);
    assert_eq!(adopt_branch(&mut site.log, site.fork_position, options), AdoptionReport::default());
}

#[test]
fn an_adoption_keeps_the_decision_of_an_app_that_has_resolved_the_conflict() {
    let mut site = Site::with_count(0);
    let creation = site.save_in_branch("ana", vec![create_change("2", Put, r#"{"count":0}"#)]);
    let increment = site.save_in_branch("ben", vec![create_change("2", Increment, r#"{"count":1}"#)]);
    site.log.append_writes(std::slice::from_ref(&increment.admitted));
    site.log.save_changes(vec![Change::new(create_resolution_key(site.log.get_position()), Put, "{}")]);

    site.salvage_source(vec![creation, increment]);
    site.adopt_branch();

    assert_eq!(site.log.read_value(create_key("2")).unwrap(), r#"{"count":0}"#);
}

#[test]
fn a_write_of_a_closed_branch_is_listed_and_never_adopted() {
    let mut site = Site::with_count(100);
    site.save_in_branch("ana", vec![create_change("1", Increment, r#"{"count":-30}"#)]);
    site.log.append_writes(&[create_closing_write(0)]);

    site.salvage_source(site.read_stripes());

    assert_eq!(site.adopt_branch(), AdoptionReport::default());
    assert_eq!(list_conflicts(&site.log), [("1".into(), Outcome::Conflict, Some(r#"{"count":100}"#.into()))]);
}

#[test]
fn an_increment_that_an_import_may_have_restored_is_a_conflict() {
    let (mut site, increment) = (Site::with_count(100), create_change("1", Increment, r#"{"count":-30}"#));
    site.save_in_branch("ana", vec![increment.clone()]);
    site.log.save_write(
        "ana",
        WriteId { producer: ProducerId::create_for_import([1; 12]), sequence: 1 },
        vec![increment],
    );

    site.salvage_source(site.read_stripes());
    site.adopt_branch();

    assert_eq!(site.log.read_value(create_key("1")).unwrap(), r#"{"count":70}"#);
}

/// Release 0.4.0 has logged an edit ahead of its creation, and then the creation with the edit's effect appended.
#[test]
fn a_salvage_that_release_0_4_has_started_continues() {
    let mut site = Site { format_level: FormatLevel::V0_4, ..Site::with_count(0) };
    let batches = [(Put, r#"{"count":1}"#), (Increment, r#"{"count":2}"#), (Increment, r#"{"count":4}"#)]
        .map(|(operation, value)| site.save_in_branch("ana", vec![create_change("1", operation, value)]));
    let create_origin = |index: usize, operation| {
        let id = json!({"key_digest": hash_key(&create_key("1")), "write_id": batches[index].admitted.write.id, "occurrence": 0});
        let conditions =
            json!({"if_version": null, "read_version": null, "authorization": "Permitted", "is_outcome_stale": true});
        json!([id, {"rank": {"position": index + 2}, "operation": operation, "outcome": Outcome::Applied, "conditions": conditions}])
    };
    let list = json!({"origins": [create_origin(1, Increment), create_origin(0, Put)], "aliases": []}).to_string();
    site.log.save_changes(vec![Change::new(
        RecordKey { collection: ORIGIN_COLLECTION.into(), id: "0/a".into() },
        Put,
        list,
    )]);
    let mut creation = batches[0].admitted.clone();
    creation.write.changes.push(create_change("1", Put, r#"{"count":3}"#));
    site.log.append_writes(&[batches[1].admitted.clone(), creation]);

    site.salvage_source(batches[2..].into());

    site.assert_log_matches_branch();
    assert_eq!(site.adopt_branch(), AdoptionReport::default());
}

#[test]
fn a_batch_supplies_the_part_of_its_write_that_a_lost_stripe_has_taken() {
    let mut site = Site::with_count(0);
    let batch = site.save_in_branch("ana", create_photo_changes("scan").into());
    let mut site = Site::new(site.branch);
    site.log.entries.remove(1);

    site.salvage_source(vec![batch]);

    assert!(site.log.has_photo("scan"));
}
