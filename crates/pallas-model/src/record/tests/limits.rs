//! The size limits of writes, and shapes that would not finish if their cost were quadratic.

use super::*;

const MEMBER_COUNT: usize = 200_000;

fn create_wide_object(value: &str) -> String {
    format!("{{{}}}", Vec::from_iter((0..MEMBER_COUNT).map(|index| format!(r#""i{index}":{value}"#))).join(","))
}

fn create_padded_object(name: &str, size: usize) -> String {
    format!(r#"{{"{name}":"{}"}}"#, "x".repeat(size - name.len() - 7))
}

#[test]
fn a_patch_removes_many_members() {
    assert_eq!(edit_text(&create_wide_object("1"), Patch, &create_wide_object("null")).unwrap(), "{}");
}

#[test]
fn many_small_edits_of_a_large_record_apply_as_a_batch_and_as_single_writes() {
    let mut log = Log::default();
    log.append_write("bo", [Change::new(create_key("a"), Put, create_wide_object("0"))]);
    let increment = create_change("a", Increment, r#"{"i0":1}"#);
    let conditional = Change { if_version: Some(WritePosition(1)), ..increment.clone() };
    assert_eq!(log.append_write("ana", vec![conditional; 10_000]), Applied);
    append_writes(&mut log.entries, &vec![admit_write("ana", vec![increment]); 10_000]);
    assert!(log.get_record("a").unwrap().0.starts_with(br#"{"i0":20000,"i1":0,"#));
}

#[test]
fn a_patch_reaches_a_large_value_at_the_greatest_depth() {
    let nest_object = |object: &str| {
        format!("{}{object}{}", r#"{"a":"#.repeat(MAX_NESTING_DEPTH - 1), "}".repeat(MAX_NESTING_DEPTH - 1))
    };
    let mut log = Log::default();
    log.append_write("bo", [Change::new(create_key("a"), Put, nest_object(&create_wide_object("1")))]);
    let patch = Change::new(create_key("a"), Patch, nest_object(&create_wide_object("2")));
    assert_eq!(log.append_write("ana", [Change { read_version: Some(WritePosition(0)), ..patch.clone() }]), Overwrote);
    assert!(log.get_record("a").unwrap().0 == patch.value);
}

#[test]
fn edits_grow_a_record_up_to_its_limit_and_no_further() {
    let mut log = Log::default();
    log.append_write("ana", [Change::new(create_key("a"), Put, create_padded_object("text", MAX_RECORD_BYTES - 6))]);
    for (operation, value, expected) in [
        (Patch, r#"{"n":8}"#, Applied),
        (Increment, r#"{"n":1}"#, Applied),
        (Increment, r#"{"n":1}"#, Conflict),
        (Patch, r#"{"m":1}"#, Conflict),
    ] {
        assert_eq!(log.append_write("ana", [create_change("a", operation, value)]), expected, "{value}");
    }
    assert_eq!(log.get_record("a").unwrap().0.len(), MAX_RECORD_BYTES);
}

#[test]
fn the_records_that_one_batch_edits_have_a_limited_total_size() {
    let (mut log, value) = (Log::default(), Bytes::from(create_padded_object("text", MAX_RECORD_BYTES)));
    let keys = Vec::from_iter((0..=MAX_RESULT_BYTES / MAX_RECORD_BYTES).map(|index| create_key(&index.to_string())));
    keys.iter().for_each(|key| _ = log.append_write("ana", [Change::new(key.clone(), Put, value.clone())]));
    let patches = Vec::from_iter(keys.into_iter().map(|key| Change::new(key, Patch, "{}")));
    assert_eq!(log.append_write("ana", &patches[1..]), Applied);
    assert_eq!(log.append_write("ana", patches), Conflict);
}

#[test]
fn a_write_with_too_many_changes_does_not_decode() {
    for (change_count, expected) in
        [(pallas_wire::write::MAX_BATCH_CHANGES, true), (pallas_wire::write::MAX_BATCH_CHANGES + 1, false)]
    {
        let encoded = postcard::to_stdvec(&admit_write("ana", vec![create_change("", Delete, ""); change_count]).write);
        assert_eq!(postcard::from_bytes::<Write>(&encoded.unwrap()).is_ok(), expected);
    }
}
