//! Compares the pages and totals of an index on several fields with a naive model, online and offline.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::RecordKey;
use pallas_model::record::apply_operation;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection, SortOrder};
use pallas_wire::totals::{Aggregation, GroupTotals, TotalsQuery};
use pallas_wire::write::Change;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, create_change};
use crate::storage::{Storage, Table};
use crate::{ClientError, Consistency, Read, ReadOutput, ReadValue, Source};

const FIELDS: [&str; 3] = ["ward", "status", "stay.date"];

/// The records that the device must show, by id.
type Records = BTreeMap<String, Value>;

/// Equality on the first fields, and a range on the next.
#[derive(Debug)]
struct Condition {
    leading_values: Vec<Value>,
    min: Value,
    max: Value,
}

fn choose_scalar(rng: &mut impl Rng, field_index: usize) -> Value {
    let values = match field_index {
        0 => json!([3, 3, 3, -1, 30, true]),
        1 => json!(["in", "in", "IN", "", "in\u{1}", "inside", null]),
        _ => json!(["2026-01", "2026-01-05", "2026-02", 7, 7.5, null]),
    };
    values.as_array().unwrap().choose(rng).unwrap().clone()
}

fn create_random_change(rng: &mut impl Rng) -> Change {
    let id = format!("p{}", rng.random_range(0..40));
    let operation = *[Put, Put, Patch, Patch, Patch, Increment, Delete].choose(rng).unwrap();
    let [ward, status, date] = [0, 1, 2].map(|index| match rng.random_bool(0.1) {
        true => json!([choose_scalar(rng, index), choose_scalar(rng, index)]),
        false => choose_scalar(rng, index),
    });
    let mut value = match operation {
        Delete => Value::Null,
        Increment => json!({"ward": ([27, -27, 4].choose(rng)), "cents": 5}),
        Put | Patch => {
            json!({"ward": ward, "status": status, "stay": {"date": date}, "cents": rng.random_range(-50..900)})
        }
    };
    if let Some(members) = value.as_object_mut() {
        members.retain(|_, _| rng.random_bool(if operation == Put { 0.9 } else { 0.4 }));
    }
    create_change(&id, operation, value)
}

fn apply_change(records: &mut Records, change: &Change) {
    let current = records.get(&change.key.id).map(|value| value.to_string().into());
    match apply_operation(current.as_ref(), change.operation, &change.value) {
        Ok(Some(value)) => _ = records.insert(change.key.id.clone(), serde_json::from_slice(&value).unwrap()),
        Ok(None) => _ = records.remove(&change.key.id),
        Err(_) => {}
    }
}

fn compare_values(left: &Value, right: &Value) -> Ordering {
    let create_key = |value: &Value| {
        (value.as_str().map(str::to_lowercase), value.as_f64().map(|n| (n * 2.0) as i64), value.as_bool())
    };
    create_key(left).cmp(&create_key(right))
}

/// Returns the distinct values of a field in ascending order, or null.
fn list_values(record: &Value, field: &str) -> Vec<Value> {
    let value = field.split('.').fold(record, |value, name| &value[name]);
    let mut values = value.as_array().cloned().unwrap_or(vec![value.clone()]);
    values.retain(|value| !value.is_null());
    values.sort_by(compare_values);
    values.dedup_by(|left, right| compare_values(left, right).is_eq());
    if values.is_empty() { vec![Value::Null] } else { values }
}

impl Condition {
    fn create_random(rng: &mut impl Rng, first_value: Option<Value>) -> Self {
        let last_index = rng.random_range(0..FIELDS.len());
        let mut leading_values = Vec::from_iter((0..=last_index).map(|index| choose_scalar(rng, index)));
        let is_range = rng.random_bool(0.5) && (last_index > 0 || first_value.is_none());
        first_value.into_iter().for_each(|value| leading_values[0] = value);
        let min = leading_values.pop().unwrap();
        let max = if is_range { choose_scalar(rng, last_index) } else { min.clone() };
        Self { leading_values, min, max }
    }

    fn to_index_condition(&self) -> IndexCondition {
        let format_operand = |last| Value::from_iter(self.leading_values.iter().chain([last]).cloned()).to_string();
        match self.min == self.max {
            true => IndexCondition::Equal(format_operand(&self.min)),
            false => {
                IndexCondition::Range { min: Some(format_operand(&self.min)), max: Some(format_operand(&self.max)) }
            }
        }
    }

    /// Returns the lowest values of each field of `record` that match.
    fn find_row(&self, record: &Value) -> Option<Vec<Value>> {
        let find_value = |(index, field)| {
            list_values(record, field).into_iter().find(|value| match self.leading_values.get(index) {
                Some(expected) => compare_values(value, expected).is_eq(),
                None if index > self.leading_values.len() => true,
                None => compare_values(&self.min, value).is_le() && compare_values(value, &self.max).is_le(),
            })
        };
        FIELDS.into_iter().enumerate().map(find_value).collect()
    }

    fn list_ids(&self, records: &Records) -> Vec<String> {
        let rows = records.iter().filter_map(|(id, record)| Some((self.find_row(record)?, id.clone())));
        let compare_rows = |left: &[Value], right: &[Value]| {
            left.iter().zip(right).fold(Ordering::Equal, |order, (left, right)| order.then(compare_values(left, right)))
        };
        rows.sorted_by(|left, right| compare_rows(&left.0, &right.0)).map(|(_, id)| id).collect()
    }
}

fn define_index(fixture: &mut Fixture, name: &str, field: Value) {
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: name.into() };
    fixture.server.save_change(Change::new(key, Put, json!({"collection": COLLECTION, "field": field}).to_string()));
}

/// Offline, an answer is older than its subscription if an own edit applies to an older copy from outside it.
fn is_current(fixture: &Fixture, output: &ReadOutput) -> bool {
    let subscriptions = fixture.client.list_subscriptions();
    let is_as_new = subscriptions.iter().all(|subscription| subscription.position <= Some(output.position));
    output.is_complete && (output.source != Source::Local || is_as_new)
}

/// Returns the ids of all pages, or `None` if one is not current.
fn list_all_pages(fixture: &mut Fixture, condition: IndexCondition, order: SortOrder) -> Option<Vec<String>> {
    let (mut ids, mut after) = (Vec::new(), None);
    loop {
        let query = Query::Index { name: "list".into(), condition: condition.clone(), after, limit: 3, order };
        let output = fixture.read_output(query).unwrap();
        let is_current = is_current(fixture, &output);
        let ReadValue::Records(page) = output.value else { panic!("unexpected result {:?}", output.value) };
        is_current.then_some(())?;
        ids.extend(page.items.into_iter().map(|record| record.id));
        let Some(next) = page.next else { return Some(ids) };
        after = Some(next.parse().unwrap());
    }
}

/// Runs random writes of two devices, and calls `check_query` between them, online and offline. It returns whether the
/// answer was current and not empty.
fn run_model(mut check_query: impl FnMut(&mut Fixture, &Records, &Condition) -> bool) {
    let mut answer_counts = [0; 2];
    for seed in 0..48 {
        let (mut fixture, rng) = (Fixture::create_online(), &mut ChaCha8Rng::seed_from_u64(seed));
        fixture.server.needs_level_4 = true;
        fixture.storage.slice_row_count = Some(rng.random_range(2..9));
        define_index(&mut fixture, "list", json!(FIELDS));
        define_index(&mut fixture, "ward", json!("ward"));
        let select_ward =
            |name: &str| Selection::Index { name: name.into(), condition: IndexCondition::Equal("3".into()) };
        let selections = [
            Some(Selection::Prefix { collection: COLLECTION.into(), prefix: String::new() }),
            Some(select_ward("list")),
            Some(select_ward("ward")),
            None,
        ];
        let selection = selections[seed as usize % selections.len()].clone();
        let first_value = matches!(selection, Some(Selection::Index { .. })).then(|| json!(3));
        fixture.client.set_subscription(&mut fixture.storage, "ward", selection.clone()).unwrap();
        let (mut records, mut pending_changes) = (Records::new(), Vec::new());
        for round in 0..6 {
            // The other device's writes precede those that this one has made offline.
            for _ in 0..if round == 0 { 80 } else { 15 } {
                let change = create_random_change(rng);
                apply_change(&mut records, &change);
                fixture.server.save_change(change);
            }
            pending_changes.drain(..).for_each(|change| apply_change(&mut records, &change));
            fixture.connect();
            fixture.exchange_messages();
            if rng.random() {
                fixture.seal_log();
            }
            let is_offline = selection.is_some() && rng.random();
            if is_offline {
                fixture.disconnect();
            }
            if is_offline && rng.random() {
                fixture.restart();
            }
            let mut shown_records = records.clone();
            for _ in 0..8 {
                let change = create_random_change(rng);
                apply_change(&mut shown_records, &change);
                fixture.submit_changes(vec![change.clone()]).unwrap();
                pending_changes.push(change);
                let condition = Condition::create_random(rng, first_value.clone());
                answer_counts[usize::from(is_offline)] +=
                    usize::from(check_query(&mut fixture, &shown_records, &condition));
            }
            if !is_offline {
                records = shown_records;
                pending_changes.clear();
            }
        }
    }
    assert!(answer_counts.iter().all(|&count| count > 200), "too few answers online and offline: {answer_counts:?}");
}

#[test]
fn the_pages_of_an_index_on_several_fields_equal_those_of_a_naive_model() {
    run_model(|fixture, records, condition| {
        let order = *[SortOrder::Ascending, SortOrder::Descending].choose(&mut fixture.rng).unwrap();
        let Some(mut ids) = list_all_pages(fixture, condition.to_index_condition(), order) else { return false };
        if order == SortOrder::Descending {
            ids.reverse();
        }
        assert_eq!(ids, condition.list_ids(records), "{condition:?}");
        !ids.is_empty()
    });
}

#[test]
fn a_record_whose_arrays_have_too_many_combinations_is_found_last() {
    let mut fixture = Fixture::create_online();
    define_index(&mut fixture, "list", json!(["x", "y", "z"]));
    let numbers = Vec::from_iter(0..2000);
    fixture.server.save_change(create_change("arrays", Put, json!({"x": numbers, "y": numbers, "z": numbers})));
    fixture.server.save_change(create_change("scalars", Put, json!({"x": 5, "y": 1999})));
    super::subscriptions::subscribe_to_prefix(&mut fixture, "");
    fixture.exchange_messages();
    for _ in 0..2 {
        let mut list_ids =
            |operand: &str| list_all_pages(&mut fixture, IndexCondition::Equal(operand.into()), SortOrder::Ascending);
        assert_eq!(list_ids("[5, 1999]").unwrap(), ["scalars", "arrays"]);
        assert_eq!(list_ids("[5, 1999, null]").unwrap(), ["scalars"]);
        fixture.disconnect();
    }
}

fn create_totals_query(condition: IndexCondition, group_by: Option<&str>) -> Query {
    let aggregation = Aggregation { group_by: group_by.map(String::from), sum_fields: vec!["cents".into()] };
    Query::Totals(TotalsQuery { name: "list".into(), condition, aggregation }.into())
}

fn create_sum_query() -> Query {
    create_totals_query(IndexCondition::Range { min: None, max: None }, None)
}

/// Returns the key in lower case, the count and the sum of each group.
fn convert_groups(value: ReadValue) -> Vec<(String, u64, i64)> {
    let ReadValue::Totals(groups) = value else { panic!("unexpected result {value:?}") };
    let convert_group =
        |group: GroupTotals| (group.key.to_lowercase(), group.record_count, group.sums[0].parse().unwrap());
    groups.into_iter().map(convert_group).collect()
}

fn read_page(fixture: &mut Fixture, condition: &Condition) -> Records {
    let (condition, order) = (condition.to_index_condition(), SortOrder::Ascending);
    let query = Query::Index { name: "list".into(), condition, after: None, limit: 100, order };
    let ReadValue::Records(page) = fixture.read_output(query).unwrap().value else { panic!("expected records") };
    page.items.into_iter().map(|record| (record.id, serde_json::from_slice(&record.value).unwrap())).collect()
}

#[test]
fn totals_equal_those_of_a_naive_model() {
    run_model(|fixture, records, condition| {
        let field = *FIELDS.choose(&mut fixture.rng).unwrap();
        let output = fixture.read_output(create_totals_query(condition.to_index_condition(), Some(field))).unwrap();
        // An answer that is not current must still add up what a page shows.
        let is_current = is_current(fixture, &output);
        let records = if is_current { records.clone() } else { read_page(fixture, condition) };
        let matches = records.values().filter(|record| condition.find_row(record).is_some());
        let rows = matches.flat_map(|record| list_values(record, field).into_iter().map(move |key| (key, record)));
        let rows = rows.sorted_by(|left, right| compare_values(&left.0, &right.0)).collect_vec();
        let sum_group = |rows: &[(Value, &Value)]| {
            let sum = rows.iter().filter_map(|(_, record)| record["cents"].as_i64()).sum::<i64>();
            (rows[0].0.to_string().to_lowercase(), rows.len() as u64, sum)
        };
        let expected = rows.chunk_by(|left, right| compare_values(&left.0, &right.0).is_eq()).map(sum_group);
        assert_eq!(convert_groups(output.value), expected.collect_vec(), "{condition:?}");
        is_current && !rows.is_empty()
    });
}

/// Returns a device beside 100 records with 10 cents each.
fn create_stock(server_release: Release, is_subscribed: bool) -> Fixture {
    let mut fixture = Fixture::create_online_with(server_release);
    fixture.storage.slice_row_count = Some(4);
    define_index(&mut fixture, "list", json!("ward"));
    for number in 0..100 {
        fixture.server.save_change(create_change(&format!("p{number}"), Put, json!({"ward": 3, "cents": 10})));
    }
    if is_subscribed {
        super::subscriptions::subscribe_to_prefix(&mut fixture, "");
    }
    fixture.send_notice();
    fixture.exchange_messages();
    fixture
}

#[test]
fn totals_see_each_transfer_whole_and_finish_while_transfers_continue() {
    for transfer_count in [1, 5, 20, 60, 1000] {
        let mut fixture = create_stock(Release::CURRENT, true);
        fixture.disconnect();
        let read_id = fixture.start_read(create_sum_query(), Consistency::Available);
        let mut slice_count = 0;
        while fixture.find_result(read_id).is_none() {
            fixture.take_requests();
            slice_count += 1;
            assert!(slice_count < 1000, "the read never finishes");
            let create_increment = |cents| {
                create_change(&format!("p{}", fixture.rng.random_range(0..100)), Increment, json!({"cents": cents}))
            };
            let changes = [7, -7].map(create_increment);
            if slice_count <= transfer_count {
                fixture.submit_changes(changes.into()).unwrap();
            }
        }
        assert!(slice_count > 10);
        assert_eq!(convert_groups(fixture.find_result(read_id).unwrap().unwrap().value), [("null".into(), 100, 1000)]);
    }
}

#[test]
fn totals_of_a_server_wait_for_the_pending_writes_of_their_collection() {
    let mut fixture = create_stock(Release::CURRENT, false);
    fixture.submit_write("p0", Increment, json!({"cents": 1}));
    let offers = fixture.take_requests();
    let read_ids =
        [Consistency::Available, Consistency::Confirmed].map(|mode| fixture.start_read(create_sum_query(), mode));
    fixture.run_round_trip();
    assert_eq!(convert_groups(fixture.find_result(read_ids[1]).unwrap().unwrap().value)[0].2, 1000);
    fixture.now = fixture.now + Read::DEFAULT_TIMEOUT / 2;
    assert!(!fixture.take_requests().iter().any(|request| matches!(request, ClientRequest::Read(_))));
    fixture.advance_time(Read::DEFAULT_TIMEOUT);
    assert_eq!(fixture.find_result(read_ids[0]), Some(Err(ClientError::PendingWrites)));

    let read_id = fixture.start_read(create_sum_query(), Consistency::Available);
    fixture.run_round_trip();
    for offer in offers {
        fixture.server.create_reply(offer).into_iter().for_each(|reply| fixture.deliver_reply(reply));
    }
    fixture.exchange_messages();
    assert_eq!(convert_groups(fixture.find_result(read_id).unwrap().unwrap().value)[0].2, 1001);
}

#[test]
fn only_a_subscription_answers_totals_offline_or_with_a_server_of_release_0_4() {
    for is_subscribed in [false, true] {
        let mut fixture = create_stock(Release::V0_4, is_subscribed);
        for expected_code in ["invalid_request", "offline"] {
            let result = fixture.read_output(create_sum_query());
            let result = result.map(|output| convert_groups(output.value)[0].1).map_err(|error| error.get_code());
            assert_eq!(result, if is_subscribed { Ok(100) } else { Err(expected_code) });
            fixture.disconnect();
        }
    }
}

#[test]
fn totals_after_a_restart_decode_no_pack_again() {
    let mut fixture = create_stock(Release::CURRENT, true);
    fixture.disconnect();
    let expected = fixture.read_output(create_sum_query()).unwrap();
    fixture.restart();
    let is_pack_body = |key: &[u8]| key.len() == 8 && key.starts_with(&[0xff, 0xff, 0xff, 0]);
    let keys = fixture.storage.list_keys(Table::Subscribed, &[], usize::MAX).unwrap();
    assert!(keys.iter().any(|key| is_pack_body(key)));
    keys.iter().filter(|key| is_pack_body(key)).for_each(|key| fixture.storage.delete(Table::Subscribed, key).unwrap());
    assert_eq!(fixture.read_output(create_sum_query()).unwrap().value, expected.value);
}
