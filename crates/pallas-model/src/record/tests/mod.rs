//! The meaning of each operation, precondition and batch.

mod attachments;
mod authors;
mod conflicts;
mod limits;

use bytes::Bytes;
use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::Outcome::{Applied, Conflict, Lost, Overwrote, Refused};
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, MAX_WRITE_BYTES, Permission, Rules, Write};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::Value;

use super::*;

fn create_key(id: &str) -> RecordKey {
    RecordKey { collection: "stock".to_owned(), id: id.to_owned() }
}

fn create_change(id: &str, operation: Operation, value: &'static str) -> Change {
    Change::new(create_key(id), operation, value)
}

fn edit_text(current: &str, operation: Operation, value: &str) -> Result<String, OperationConflict> {
    let [current, value] = [current, value].map(|text| Bytes::from(text.to_owned()));
    Ok(String::from_utf8(apply_operation(Some(&current), operation, &value)?.unwrap().into()).unwrap())
}

fn admit_write(device: &str, changes: Vec<Change>) -> AdmittedWrite {
    let id = WriteId { producer: ProducerId([0; 12]), sequence: 1 };
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, device.into())
}

#[derive(Default)]
struct Log {
    entries: Vec<LogEntry>,
    writes: Vec<AdmittedWrite>,
    /// That of the next writes, if it is not the default.
    authorization: Option<Authorization>,
}

impl Log {
    fn append_write(&mut self, device: &str, changes: impl Into<Vec<Change>>) -> Outcome {
        let authorization = self.authorization.clone().unwrap_or_default();
        let admitted = [AdmittedWrite { authorization, ..admit_write(device, changes.into()) }];
        let receipt = append_writes(&mut self.entries, &admitted)[0];
        self.writes.extend(admitted);
        assert_eq!(receipt.position.0, self.get_position());
        receipt.outcome
    }

    fn get_position(&self) -> u64 {
        self.entries.len() as u64
    }

    fn get_record(&self, id: &str) -> Option<(Bytes, u64)> {
        let state = self.entries.read_key_state(&create_key(id), self.entries.get_last_position()).ok()?.to_record()?;
        Some((state.value, state.version.0))
    }
}

#[test]
fn edits_keep_member_order_and_the_text_of_numbers() {
    let current = r#"{"z":1.50,"n":{"b":1e3,"a":-0},"id":12345678901234567890123,"count":7}"#;
    let patched = edit_text(current, Patch, r#"{"new":0.10,"n":{"a":null,"c":[1.0]},"z":2.00}"#).unwrap();
    assert_eq!(patched, r#"{"z":2.00,"n":{"b":1e3,"c":[1.0]},"id":12345678901234567890123,"count":7,"new":0.10}"#);
    let incremented = edit_text(current, Increment, r#"{"count":-9,"id":1,"absent":2}"#).unwrap();
    assert_eq!(incremented, r#"{"z":1.50,"n":{"b":1e3,"a":-0},"id":12345678901234567890124,"count":-2,"absent":2}"#);
}

#[test]
fn an_escaped_member_name_equals_its_plain_form() {
    assert_eq!(edit_text(r#"{ "\u0061" : 1 }"#, Increment, r#"{"a": 1}"#).unwrap(), r#"{"a":2}"#);
}

#[test]
fn decimals_are_incremented_exactly() {
    for (number, delta, expected) in [
        ("40.00", "-1", "39.00"),
        ("0.1", "0.2", "0.3"),
        ("0.25", "-1", "-0.75"),
        ("-0.05", "0.05", "0.00"),
        ("1E+2", "1e-7", "100.0000001"),
        ("12345678901234567890.5", "1", "12345678901234567891.5"),
    ] {
        let [number, delta, expected] = [number, delta, expected].map(|text| format!(r#"{{"a":{text}}}"#));
        assert_eq!(edit_text(&number, Increment, &delta), Ok(expected));
    }
}

#[test]
fn only_numbers_of_bounded_length_can_be_incremented() {
    for member in ["\"1\"", "1e39", "1e-39", "1e-2147483648", "null", "true", "[]", "{}", &i128::MAX.to_string()] {
        let result = edit_text(&format!(r#"{{"a":{member}}}"#), Increment, r#"{"a":1}"#);
        assert_eq!(result, Err(OperationConflict::NotANumber), "{member}");
    }
}

#[test]
fn edits_of_a_missing_or_deleted_record_conflict() {
    let mut log = Log::default();
    assert_eq!(log.append_write("ana", [create_change("a", Patch, "{}")]), Conflict);
    assert_eq!(log.append_write("ana", [create_change("a", Put, "{}")]), Applied);
    assert_eq!(log.append_write("ana", [create_change("a", Delete, "")]), Applied);
    assert_eq!(log.append_write("ana", [create_change("a", Increment, r#"{"n":1}"#)]), Conflict);
    assert_eq!(log.get_record("a"), None);
}

#[test]
fn a_precondition_compares_the_position_of_the_last_effective_write() {
    let mut log = Log::default();
    for (version, expected) in [(1, Conflict), (0, Applied), (0, Conflict), (3, Conflict), (2, Applied)] {
        let change = Change { if_version: Some(WritePosition(version)), ..create_change("a", Put, "{}") };
        assert_eq!(log.append_write("ana", [change]), expected, "if_version {version}");
    }
    assert_eq!(log.get_record("a"), Some(("{}".into(), 5)));
}

#[test]
fn a_batch_sees_its_own_changes_and_takes_effect_as_a_whole() {
    let mut log = Log::default();
    let increment = create_change("a", Increment, r#"{"n":1}"#);
    assert_eq!(log.append_write("ana", [create_change("a", Put, r#"{"n":1}"#), increment.clone()]), Applied);
    assert_eq!(log.append_write("ana", [increment, create_change("missing", Patch, "{}")]), Conflict);
    assert_eq!((log.get_record("a"), log.get_position()), (Some((r#"{"n":2}"#.into(), 2)), 4));
}

#[test]
fn a_put_overwrites_only_unread_versions_of_other_devices() {
    for (editors, expected) in [(&["ana"][..], Applied), (&["bo"], Overwrote), (&["bo", "ana"], Overwrote)] {
        let mut log = Log::default();
        log.append_write("bo", [create_change("a", Put, "{}")]);
        for editor in editors {
            log.append_write(editor, [create_change("a", Patch, r#"{"n":1}"#)]);
        }
        let put = Change { read_version: Some(WritePosition(1)), ..create_change("a", Put, r#"{"n":9}"#) };
        assert_eq!(log.append_write("ana", [put]), expected, "{editors:?}");
        assert_eq!(log.get_record("a"), Some((r#"{"n":9}"#.into(), log.get_position())));
    }
}

#[test]
fn a_put_overwrites_an_unread_delete_of_another_device() {
    for (deleter, read_version, expected) in [("bo", 1, Overwrote), ("bo", 0, Applied), ("ana", 1, Applied)] {
        let mut log = Log::default();
        log.append_write("ana", [create_change("a", Put, "{}")]);
        log.append_write(deleter, [create_change("a", Delete, "")]);
        let put = Change { read_version: Some(WritePosition(read_version)), ..create_change("a", Put, "{}") };
        assert_eq!(log.append_write("ana", [put]), expected, "deleter {deleter}, read_version {read_version}");
    }
}

#[test]
fn lost_invalid_and_refused_writes_take_a_position_and_change_nothing() {
    let mut log = Log::default();
    assert_eq!(log.append_write("ana", []), Lost);
    assert_eq!(log.append_write("ana", [create_change("a", Put, "[1]")]), Conflict);
    log.authorization = Some(Authorization::create_rejection(Outcome::Refused));
    assert_eq!(log.append_write("ana", [create_change("a", Put, "{}")]), Refused);
    assert_eq!((log.get_record("a"), log.get_position()), (None, 3));
}

#[test]
fn validation_accepts_each_limit_and_refuses_one_more() {
    let validate_put = |id: &str, value: &str| validate_change(&create_key(id), Put, value.as_bytes());
    let nest_objects = |depth| format!("{}1{}", r#"{"a":"#.repeat(depth), "}".repeat(depth));
    let pad_object = |size: usize| format!(r#"{{"a":"{}"}}"#, "[".repeat(size - 8));
    assert_eq!(validate_put(&"é".repeat(256), &nest_objects(MAX_NESTING_DEPTH)), Ok(()));
    assert_eq!(validate_put("a", &pad_object(MAX_WRITE_BYTES)), Ok(()));
    assert_eq!(validate_put(&"a".repeat(513), "{}"), Err(InvalidChange::IdLength(513)));
    assert_eq!(validate_put("a", &nest_objects(MAX_NESTING_DEPTH + 1)), Err(InvalidChange::TooDeep));
    assert_eq!(validate_put("a", &pad_object(MAX_WRITE_BYTES + 1)), Err(InvalidChange::TooLarge(MAX_WRITE_BYTES + 1)));
    assert_eq!(validate_collection("a\0b"), Err(InvalidChange::NulInCollection));
    let deepest = nest_objects(MAX_NESTING_DEPTH);
    assert_eq!(edit_text(&deepest, Patch, &deepest).unwrap(), deepest);
}

/// The algorithm of RFC 7396, on trees.
fn merge_trees(target: Value, patch: &Value) -> Value {
    let Value::Object(patch) = patch else { return patch.clone() };
    let mut members = target.as_object().cloned().unwrap_or_default();
    for (name, value) in patch {
        if value.is_null() {
            members.shift_remove(name);
        } else {
            members.insert(name.clone(), merge_trees(members.get(name).cloned().unwrap_or_default(), value));
        }
    }
    members.into()
}

fn generate_object() -> impl Strategy<Value = Value> {
    let wrap_in_object = |member| prop::collection::vec(("[ab\"é]", member), 0..4).prop_map(Value::from_iter);
    let scalar = prop_oneof![Just(Value::Null), any::<i8>().prop_map(Value::from), ".{0,3}".prop_map(Value::from)];
    let member = scalar.prop_recursive(3, 16, 4, move |inner| {
        prop_oneof![prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from), wrap_in_object(inner)]
    });
    wrap_in_object(member.boxed())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::with_cases(1000) })]

    #[test]
    fn patch_follows_rfc_7396(current in generate_object(), patch in generate_object()) {
        let actual = edit_text(&current.to_string(), Patch, &patch.to_string()).unwrap();
        prop_assert_eq!(actual, merge_trees(current, &patch).to_string());
    }

    #[test]
    fn any_value_conflicts_or_leaves_a_json_object(
        value in r#" ?\{("(a|b|\\ud800)" ?: ?(-?[01]{1,2}|null|"\\ud800"|\{("(a|\\ud800)":(1|null))?\}|\[\]?),?){0,2}\}"#,
        operation in prop::sample::select(&[Put, Patch, Increment][..]),
    ) {
        let mut log = Log::default();
        log.append_write("ana", [create_change("a", Put, r#"{"a":{"a":2},"b":1}"#)]);
        let outcome = log.append_write("ana", [Change::new(create_key("a"), operation, value)]);
        let (text, version) = log.get_record("a").unwrap();
        prop_assert_eq!(version, if outcome == Conflict { 1 } else { 2 });
        prop_assert_eq!(validate_change(&create_key("a"), Put, &text), Ok(()));
    }
}

#[test]
fn an_upload_with_a_missing_part_is_not_published() {
    use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey};
    for (chunk_indexes, expected) in
        [([0, 1, 2], Applied), ([0, 0, 1], Applied), ([0, 2, 3], Conflict), ([1, 2, 3], Conflict)]
    {
        let mut log = Log { authorization: Some(Authorization::with_rules(Rules::V0_3)), ..Log::default() };
        let outcomes = chunk_indexes.map(|index| {
            let (key, size) = (AttachmentKey::new("cards", "1", "scan"), (index + 1) * ATTACHMENT_CHUNK_BYTES);
            let upload = Attachment { key, content_type: String::new(), size, upload_id: "upload".into() };
            let chunk = Change::new(upload.create_chunk_key(size - 1), Put, vec![0; ATTACHMENT_CHUNK_BYTES]);
            log.append_write("ana", [chunk, upload.create_change(upload.create_progress_key())])
        });
        assert_eq!(outcomes[2], expected, "{chunk_indexes:?}");
    }
}
