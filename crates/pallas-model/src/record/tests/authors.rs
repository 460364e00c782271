//! Which writes an author has seen, by the rules of 0.4.0. The earlier rules keep their outcomes (rule W6).

use pallas_wire::compatibility::FormatLevel;

use pallas_wire::untagged_producers::UntaggedProducers;

use super::*;

/// Every author in these tests has the same device name, except for the producers that end with this byte.
const OTHER_NAME_BYTE: u8 = 0xff;

fn create_producer(store: u8, opening: u8) -> ProducerId {
    ProducerId([opening; 12]).with_store_tag([store; 3])
}

fn create_own_write(operation: Operation, value: &'static str) -> (ProducerId, Change) {
    (create_producer(1, 1), Change { read_version: Some(WritePosition(1)), ..create_change("a", operation, value) })
}

fn create_foreign_write(operation: Operation, value: &'static str) -> (ProducerId, Change) {
    (create_producer(2, OTHER_NAME_BYTE), create_change("a", operation, value))
}

fn create_conditional_put(expected: u64) -> (ProducerId, Change) {
    let version = Some(WritePosition(expected));
    (create_producer(1, 1), Change { if_version: version, read_version: version, ..create_change("a", Put, "{}") })
}

/// Returns the outcome of the last of `writes` at format levels 3 and 4.
fn evaluate_last_write(writes: &[(ProducerId, Change)]) -> [Outcome; 2] {
    evaluate_at_levels(writes, [FormatLevel::V0_3, FormatLevel::V0_4])
}

/// Returns the outcome of the last of `writes` at each of `levels`, which must not depend on their grouping.
fn evaluate_at_levels<const N: usize>(writes: &[(ProducerId, Change)], levels: [FormatLevel; N]) -> [Outcome; N] {
    levels.map(|level| {
        let admitted = Vec::from_iter(writes.iter().enumerate().map(|(index, (producer, change))| {
            let device = if producer.0[11] == OTHER_NAME_BYTE { "other" } else { "tablet" };
            let mut admitted = admit_write(device, vec![change.clone()]);
            let sequence = writes[..=index].iter().filter(|(other, _)| other == producer).count() as u64;
            admitted.write.id = WriteId { producer: *producer, sequence };
            AdmittedWrite { authorization: Authorization::default().upgrade_rules(level), ..admitted }
        }));
        let logs = [1, 3, usize::MAX].map(|group_size| {
            let mut entries = Vec::new();
            admitted.chunks(group_size).for_each(|group| _ = append_writes(&mut entries, group));
            entries
        });
        assert!(logs.iter().all(|log| *log == logs[0]));
        logs[0].last().unwrap().outcome
    })
}

#[test]
fn an_author_is_a_store_and_not_a_name() {
    for (producer, expected_patch, expected_put) in [
        (create_producer(1, 2), Applied, Applied),
        (ProducerId([1; 12]), Applied, Applied),
        (create_producer(2, 2), Overwrote, Conflict),
        (ProducerId([2; 12]), Overwrote, Conflict),
    ] {
        let earlier = [create_foreign_write(Put, "{}"), (producer, create_change("a", Patch, r#"{"a":1}"#))];
        for (last, expected) in
            [(create_own_write(Patch, r#"{"a":2}"#), expected_patch), (create_conditional_put(1), expected_put)]
        {
            assert_eq!(evaluate_last_write(&[&earlier[..], &[last]].concat()), [Applied, expected], "{producer}");
        }
    }
}

#[test]
fn a_store_owns_its_tagged_writes_under_a_former_name() {
    let mut untagged_producer = ProducerId([1; 12]);
    untagged_producer.0[11] = OTHER_NAME_BYTE;
    for (producer, is_own) in [(create_producer(1, OTHER_NAME_BYTE), true), (untagged_producer, false)] {
        let earlier = [
            create_foreign_write(Put, "{}"),
            (producer, create_change("a", Patch, r#"{"a":1}"#)),
            (ProducerId([1; 12]), create_change("a", Patch, r#"{"b":1}"#)),
        ];
        for (last, rejection) in
            [(create_own_write(Patch, r#"{"a":2}"#), Overwrote), (create_conditional_put(1), Conflict)]
        {
            let outcomes = evaluate_last_write(&[&earlier[..], &[last]].concat());
            assert_eq!(outcomes, [rejection, if is_own { Applied } else { rejection }], "{producer}");
        }
    }
}

#[test]
fn a_device_without_store_tags_owns_only_the_untagged_writes_of_its_name() {
    for (producer, expected) in [(ProducerId([2; 12]), Applied), (create_producer(2, 2), Overwrote)] {
        let writes = [
            create_foreign_write(Put, "{}"),
            (producer, create_change("a", Patch, r#"{"a":1}"#)),
            (ProducerId([1; 12]), create_own_write(Put, "{}").1),
        ];
        assert_eq!(evaluate_last_write(&writes), [Applied, expected]);
    }
}

#[test]
fn an_upgraded_store_owns_the_untagged_writes_of_its_name_up_to_its_last_producer() {
    let create_edit = |producer| (producer, create_change("a", Patch, r#"{"a":1}"#));
    let last_untagged_write = (ProducerId([1; 12]), create_change("b", Put, "{}"));
    let own_tagged_edit = create_own_write(Patch, r#"{"b":1}"#);
    for (writes, is_own) in [
        (vec![create_edit(ProducerId([2; 12])), last_untagged_write.clone()], true),
        (vec![last_untagged_write.clone(), create_edit(ProducerId([2; 12])), last_untagged_write.clone()], false),
        (vec![last_untagged_write.clone(), create_edit(ProducerId([2; 12]))], false),
        (vec![create_edit(create_producer(2, 2)), last_untagged_write.clone()], false),
    ] {
        for (last, rejection) in
            [(create_own_write(Patch, r#"{"a":2}"#), Overwrote), (create_conditional_put(1), Conflict)]
        {
            let log = [&[create_foreign_write(Put, "{}")], &writes[..], &[own_tagged_edit.clone(), last]].concat();
            assert_eq!(evaluate_last_write(&log), [Applied, if is_own { Applied } else { rejection }], "{writes:?}");
        }
    }
}

#[test]
fn an_upgraded_store_owns_only_its_listed_producers_and_the_writes_before_an_incomplete_list() {
    for (editors, earlier_bytes, is_complete, expected) in [
        (vec![4, 3, 2], vec![2, 3, 4], true, Applied),
        (vec![9, 4, 3, 2], vec![2, 3, 4], true, Conflict),
        (vec![9, 3, 2], vec![2, 3], false, Applied),
        (vec![3, 9, 2], vec![2, 3], false, Conflict),
        (Vec::from_iter(2..18), Vec::from_iter(2..18), true, Applied),
        (Vec::from_iter(2..255), Vec::from_iter(2..255), true, Applied),
        (Vec::from_iter(2..40), Vec::from_iter(3..40), true, Conflict),
    ] {
        let earlier_tags = earlier_bytes.iter().map(|&byte| [byte; 3]).collect();
        let list = serde_json::to_vec(&UntaggedProducers { store_tag: [1; 3], earlier_tags, is_complete }).unwrap();
        let mut writes = vec![create_foreign_write(Put, "{}")];
        writes.extend(editors.iter().map(|&byte| (ProducerId([byte; 12]), create_change("a", Patch, r#"{"a":1}"#))));
        writes.push((ProducerId([1; 12]), create_change("b", Put, "{}")));
        writes.push((create_producer(2, 2), Change::new(UntaggedProducers::create_key([1; 3], "tablet"), Put, list)));
        writes.push(create_conditional_put(1));
        assert_eq!(evaluate_last_write(&writes), [Applied, expected], "{editors:?}");
    }
}

#[test]
fn a_renamed_store_owns_the_writes_of_its_last_untagged_producer() {
    let renamed = create_producer(1, OTHER_NAME_BYTE);
    for (editors, expected) in [(vec![1], Applied), (vec![2], Overwrote), (vec![2, 1], Overwrote)] {
        let mut writes = vec![create_foreign_write(Put, "{}")];
        writes.extend(editors.iter().map(|&byte| (ProducerId([byte; 12]), create_change("a", Patch, r#"{"a":1}"#))));
        writes.push((renamed, create_own_write(Put, "{}").1));
        assert_eq!(evaluate_at_levels(&writes, [FormatLevel::V0_4, FormatLevel::V0_5]), [Overwrote, expected]);
    }
}

#[test]
fn a_precondition_finds_a_foreign_write_behind_any_number_of_own_puts() {
    for (edit, expected) in [(create_own_write(Patch, "{}"), Applied), (create_foreign_write(Patch, "{}"), Conflict)] {
        let mut writes = vec![create_foreign_write(Put, "{}"), edit];
        writes.extend(vec![create_own_write(Put, "{}"); 40]);
        writes.push(create_conditional_put(1));
        assert_eq!(evaluate_last_write(&writes), [Applied, expected]);
    }
}

#[test]
fn version_0_disregards_only_an_own_creation() {
    let foreign_put = create_foreign_write(Put, "{}");
    for (mut writes, expected) in [
        (vec![], Applied),
        (vec![foreign_put.clone(), create_foreign_write(Delete, "")], Applied),
        (vec![foreign_put.clone(), create_own_write(Delete, "")], Applied),
        (vec![foreign_put], Conflict),
    ] {
        writes.extend([create_own_write(Put, "{}"), create_own_write(Put, "{}"), create_conditional_put(0)]);
        assert_eq!(evaluate_last_write(&writes), [Applied, expected]);
    }
}

#[test]
fn a_patch_overwrites_a_member_that_an_unseen_deletion_removed() {
    let writes = [
        create_foreign_write(Put, r#"{"patient":"Ana","dose":10}"#),
        create_foreign_write(Delete, ""),
        create_foreign_write(Put, r#"{"patient":"Ben"}"#),
        create_own_write(Patch, r#"{"dose":12}"#),
    ];
    assert_eq!(evaluate_last_write(&writes), [Applied, Overwrote]);
}

#[test]
fn an_own_increment_is_no_part_of_an_unseen_put() {
    for (seen, unseen, expected) in [
        ("{}", r#"{"a":1}"#, [Overwrote, Applied]),
        (r#"{"n":1}"#, r#"{"n":1,"a":1}"#, [Overwrote, Applied]),
        (r#"{"n":2}"#, r#"{"n":1}"#, [Applied, Overwrote]),
        (r#"{"n":1}"#, "{}", [Applied, Overwrote]),
    ] {
        let writes = [
            create_foreign_write(Put, seen),
            create_foreign_write(Put, unseen),
            create_own_write(Increment, r#"{"n":1}"#),
            create_own_write(Patch, r#"{"n":5}"#),
        ];
        assert_eq!(evaluate_last_write(&writes), expected, "{seen} {unseen}");
    }
}
