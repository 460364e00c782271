//! Which writes are conflicts, and how they are resolved.

use pallas_wire::collection::RESOLVED_CONFLICT_COLLECTION;
use pallas_wire::compatibility::FormatLevel;

use super::*;

fn create_edit(operation: Operation, value: &'static str, read_version: u64) -> Change {
    Change { read_version: Some(WritePosition(read_version)), ..create_change("a", operation, value) }
}

fn create_marker(position: u64) -> Change {
    Change::new(RecordKey { collection: RESOLVED_CONFLICT_COLLECTION.into(), id: position.to_string() }, Put, "{}")
}

#[test]
fn a_write_overwrites_exactly_the_unseen_values_that_it_changes() {
    for (unseen_operation, unseen_value, operation, value, expected) in [
        (Patch, r#"{"a":2}"#, Patch, r#"{"a":3}"#, Overwrote),
        (Patch, r#"{"a":2}"#, Patch, r#"{"a":1}"#, Overwrote),
        (Patch, r#"{"a":2}"#, Patch, r#"{"a":null}"#, Overwrote),
        (Patch, r#"{"a":2}"#, Patch, r#"{"a":2,"b":2}"#, Applied),
        (Patch, r#"{"a":2,"b":1}"#, Patch, r#"{"b":2}"#, Applied),
        (Patch, r#"{"a":2}"#, Increment, r#"{"a":1}"#, Applied),
        (Patch, r#"{"a":2}"#, Delete, "", Overwrote),
        (Patch, r#"{"a":null}"#, Patch, r#"{"a":3}"#, Overwrote),
        (Patch, r#"{"a":null}"#, Patch, r#"{"a":null}"#, Applied),
        (Patch, r#"{"n":{"x":2}}"#, Patch, r#"{"n":{"y":2}}"#, Applied),
        (Patch, r#"{"n":{"x":2}}"#, Patch, r#"{"n":{"x":3}}"#, Overwrote),
        (Patch, r#"{"n":{"x":2}}"#, Patch, r#"{"n":null}"#, Overwrote),
        (Patch, r#"{"m":{"x":2}}"#, Patch, r#"{"m":{"y":2}}"#, Applied),
        (Patch, r#"{"m":{"x":2}}"#, Patch, r#"{"m":{"x":3}}"#, Overwrote),
        (Increment, r#"{"a":1}"#, Patch, r#"{"a":9}"#, Overwrote),
        (Increment, r#"{"a":1}"#, Increment, r#"{"a":1}"#, Applied),
        (Put, r#"{"a":2,"b":1}"#, Patch, r#"{"a":3}"#, Overwrote),
        (Put, r#"{"a":2,"b":1}"#, Patch, r#"{"b":3,"c":1}"#, Applied),
        (Put, r#"{"a":2,"b":1}"#, Patch, r#"{"n":{"x":2}}"#, Overwrote),
        (Put, r#"{"a":2,"b":1}"#, Put, r#"{"b": 1, "a": 2}"#, Overwrote),
        (Delete, "", Delete, "", Applied),
    ] {
        for (author, read_version, expected) in [("ana", 1, expected), ("ana", 2, Applied), ("bo", 1, Applied)] {
            let mut log = Log::default();
            log.append_write("cy", [create_change("a", Put, r#"{"a":1,"b":1,"n":{"x":1,"y":1}}"#)]);
            log.append_write("bo", [create_change("a", unseen_operation, unseen_value)]);
            let outcome = log.append_write(author, [create_edit(operation, value, read_version)]);
            assert_eq!(outcome, expected, "{operation:?} {value} by {author} from {read_version} over {unseen_value}");
        }
    }
}

#[test]
fn a_second_creation_overwrites_unless_it_is_equal() {
    for (value, expected) in [(r#"{"b": 1, "a": 2}"#, Applied), (r#"{"a":2}"#, Overwrote)] {
        let mut log = Log::default();
        log.append_write("bo", [create_edit(Put, r#"{"a":2,"b":1}"#, 0)]);
        assert_eq!(log.append_write("ana", [create_edit(Put, value, 0)]), expected);
    }
}

#[test]
fn an_unseen_edit_is_found_behind_later_writes() {
    let mut log = Log::default();
    log.append_write("ana", [create_change("a", Put, r#"{"a":1,"b":1,"n":0}"#)]);
    log.append_write("bo", [create_change("a", Patch, r#"{"a":2}"#)]);
    log.append_write("cy", [create_change("a", Put, r#"{"a":2,"b":1,"n":0,"c":1}"#)]);
    for author in ["bo", "ana"] {
        log.append_write(author, [create_change("a", Increment, r#"{"n":1}"#)]);
    }
    for (patch, expected) in
        [(r#"{"b":2}"#, Applied), (r#"{"a":3}"#, Overwrote), (r#"{"a":4}"#, Applied), (r#"{"n":7}"#, Overwrote)]
    {
        assert_eq!(log.append_write("ana", [create_edit(Patch, patch, 1)]), expected, "{patch}");
    }
}

#[test]
fn a_precondition_can_disregard_only_the_authors_own_writes() {
    for (editor, follows_own_writes, expected) in
        [("ana", true, Applied), ("ana", false, Conflict), ("bo", true, Conflict)]
    {
        let mut log = Log::default();
        log.append_write("bo", [create_change("a", Put, "{}")]);
        log.append_write(editor, [create_change("a", Patch, r#"{"a":1}"#)]);
        log.append_write("ana", [create_change("a", Patch, r#"{"b":1}"#)]);
        let if_version = Some(WritePosition(1));
        let change = Change {
            if_version,
            read_version: if_version.filter(|_| follows_own_writes),
            ..create_change("a", Patch, "{}")
        };
        assert_eq!(log.append_write("ana", [change]), expected, "{editor} {follows_own_writes}");
    }
}

#[test]
fn an_own_put_does_not_hide_a_foreign_write_from_a_precondition() {
    for (editor, expected) in [("ana", Applied), ("bo", Conflict)] {
        let mut log = Log::default();
        for author in ["bo", editor, "ana", "ana"] {
            log.append_write(author, [create_change("a", Put, "{}")]);
        }
        let version = Some(WritePosition(1));
        let change = Change { if_version: version, read_version: version, ..create_change("a", Put, "{}") };
        assert_eq!(log.append_write("ana", [change]), expected, "{editor}");
    }
}

#[test]
fn only_an_existing_conflict_is_resolved_only_once_and_only_by_a_role_that_could_write_it() {
    let mut log = Log::default();
    log.append_write("ana", [create_change("a", Put, r#"{"n":0}"#)]);
    log.append_write("ana", [create_change("missing", Patch, "{}")]);
    for (position, collection, expected) in [
        (1, "stock", Conflict),
        (99, "stock", Conflict),
        (2, "patients", Refused),
        (2, "stock", Applied),
        (2, "stock", Conflict),
    ] {
        log.authorization = Some(Authorization {
            permission: Permission::ResolvesWithin([collection.to_owned()].into()),
            ..Authorization::default()
        });
        let outcome = log.append_write("bo", [create_marker(position), create_change("a", Increment, r#"{"n":1}"#)]);
        assert_eq!(outcome, expected, "position {position}, role for {collection}");
    }
    assert_eq!(log.get_record("a").unwrap().0, r#"{"n":1}"#);
}

#[test]
fn a_write_of_batch_format_1_keeps_its_outcome() {
    let decode_flag = |is_refused: bool| postcard::from_bytes(&postcard::to_stdvec(&is_refused).unwrap()).ok();
    assert_eq!(decode_flag(true), Some(Authorization::create_rejection(Refused)));
    let mut log = Log { authorization: decode_flag(false), ..Log::default() };
    log.append_write("bo", [create_change("a", Put, r#"{"a":1,"n":1.5}"#)]);
    for (change, expected) in [
        (create_change("a", Increment, r#"{"n":1}"#), Conflict),
        (create_change("a", Increment, r#"{"a":1}"#), Applied),
        (create_edit(Patch, r#"{"a":3}"#, 0), Applied),
        (create_edit(Put, r#"{"a":3,"n":1.5}"#, 0), Overwrote),
        (create_marker(2), Applied),
        (create_marker(2), Applied),
    ] {
        assert_eq!(log.append_write("ana", [change.clone()]), expected, "{change:?}");
    }
}

/// Returns the outcomes at format levels 3 and 4 of a patch by "ana", who has read only the first of `writes`.
fn evaluate_nested_patch(writes: &[(&str, Operation, &'static str)]) -> [Outcome; 2] {
    [FormatLevel::V0_3, FormatLevel::V0_4].map(|level| {
        let mut log = Log { authorization: Some(Authorization::default().upgrade_rules(level)), ..Log::default() };
        for &(device, operation, value) in writes {
            log.append_write(device, [create_change("a", operation, value)]);
        }
        log.append_write("ana", [create_edit(Patch, r#"{"a":{"b":{"dose":3}}}"#, 1)])
    })
}

const OBJECT_WITH_DOSE: &str = r#"{"a":{"b":{"dose":1}}}"#;
const OBJECT_WITHOUT_DOSE: &str = r#"{"a":{"b":{"drug":2}}}"#;

#[test]
fn a_patch_overwrites_a_member_that_was_removed_with_its_object() {
    let removals = [(Patch, r#"{"a":null}"#), (Patch, r#"{"a":{"b":null}}"#), (Patch, r#"{"a":0}"#), (Put, "{}")];
    for ((operation, removal), creation) in removals.into_iter().flat_map(|removal| [(removal, Patch), (removal, Put)])
    {
        for has_later_put in [false, true] {
            let mut writes = vec![("bo", Put, OBJECT_WITH_DOSE), ("bo", operation, removal)];
            writes.push(("bo", creation, OBJECT_WITHOUT_DOSE));
            writes.extend(has_later_put.then_some(("bo", Put, OBJECT_WITHOUT_DOSE)));
            let legacy_outcome = if (operation, creation) == (Put, Put) { Overwrote } else { Applied };
            assert_eq!(evaluate_nested_patch(&writes), [legacy_outcome, Overwrote], "{writes:?}");
        }
    }
}

#[test]
fn a_patch_adds_a_member_to_a_new_object_without_a_conflict() {
    let (put, own_removal) = (("bo", Put, OBJECT_WITH_DOSE), ("ana", Patch, r#"{"a":null}"#));
    for mut writes in
        [vec![("bo", Put, "{}")], vec![("bo", Put, "{}"); 2], vec![put, own_removal], vec![put, put, own_removal]]
    {
        writes.push(("bo", Patch, OBJECT_WITHOUT_DOSE));
        assert_eq!(evaluate_nested_patch(&writes), [Applied, Applied], "{writes:?}");
    }
}

#[test]
fn a_patch_of_a_scalar_that_has_become_an_object_overwrites_only_if_it_replaces_a_member() {
    for (unseen, expected) in [(OBJECT_WITH_DOSE, Overwrote), (OBJECT_WITHOUT_DOSE, Applied)] {
        for operation in [Patch, Put] {
            let writes = [("bo", Put, r#"{"a":{"b":0}}"#), ("bo", operation, unseen)];
            assert_eq!(evaluate_nested_patch(&writes)[1], expected, "{writes:?}");
        }
    }
}

/// Returns whether the patch at `index` changes a top-level member whose value last changed in an unseen write.
fn has_overwritten_in_model(entries: &[LogEntry], index: usize, read_version: u64) -> bool {
    let read_member = |count: usize, name: &str| {
        let record = entries.read_key_state(&entries[index].key, WritePosition(count as u64)).ok()?.to_record()?;
        serde_json::from_slice::<Value>(&record.value).unwrap().get(name).cloned()
    };
    let is_own_put = |entry: &LogEntry| entry.operation == Put && entry.device == entries[index].device;
    let has_changed = |index: usize, name| read_member(index, name) != read_member(index + 1, name);
    ["a", "b"].into_iter().filter(|name| has_changed(index, name)).any(|name| {
        let last_change = (0..index)
            .rfind(|&earlier| has_changed(earlier, name) || is_own_put(&entries[earlier]))
            .map(|earlier| &entries[earlier]);
        last_change.is_some_and(|last| last.device != entries[index].device && last.position.0 > read_version)
    })
}

fn generate_change(operations: &'static [Operation], ids: &'static str) -> impl Strategy<Value = Change> {
    let value = r#"\{("a":(1|2|null),"b":(1|2)|"[ab]":(1|2|null))?\}"#;
    (prop::sample::select(operations), ids, value, 1..12u64).prop_map(|(operation, id, value, read_version)| Change {
        read_version: Some(WritePosition(read_version)),
        ..Change::new(create_key(&id), operation, if operation == Delete { String::new() } else { value })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::with_cases(500) })]

    #[test]
    fn a_patch_overwrites_as_the_whole_history_says(
        writes in prop::collection::vec(("[xyz]", generate_change(&[Put, Patch, Patch], "a")), 1..16),
    ) {
        let mut log = Log::default();
        for (index, (device, change)) in writes.into_iter().enumerate() {
            let outcome = log.append_write(&device, [change.clone()]);
            if change.operation == Patch {
                let expected = has_overwritten_in_model(&log.entries, index, change.read_version.unwrap().0);
                prop_assert_eq!(outcome == Overwrote, expected, "entry {}", index);
            }
        }
    }

    #[test]
    fn outcomes_do_not_depend_on_how_writes_are_grouped(
        writes in prop::collection::vec(
            ("[xyz]", prop::collection::vec(generate_change(&[Put, Put, Patch, Patch, Increment, Delete], "[ab]"), 1..4)),
            1..40,
        ),
        group_size in 2..40usize,
    ) {
        let (mut log, mut entries) = (Log::default(), Vec::new());
        writes.into_iter().for_each(|(device, changes)| _ = log.append_write(&device, changes));
        log.writes.chunks(group_size).for_each(|group| _ = append_writes(&mut entries, group));
        prop_assert_eq!(entries, log.entries);
    }
}
