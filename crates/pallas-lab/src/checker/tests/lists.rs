use std::borrow::Cow;

use serde_json::value::RawValue;

use super::*;
use crate::workload::{Operation, TraceLine};

/// A record on a page: its id, its JSON text and its version.
type Item = (&'static str, String, u64);

fn create_page(items: &[Item], source: Source, position: u64) -> RecordPage {
    let create_record = |(id, text, version): &Item| ListedRecord {
        id: id.to_string(),
        value: ValueDigest::compute(text),
        version: Some(*version),
    };
    RecordPage { items: items.iter().map(create_record).collect(), next: None, complete: true, source, position }
}

fn record_page(script: &mut Script, node: &str, query: ListQuery, page: RecordPage) {
    let sent_us = script.advance_time();
    script.record(Event::List { node: node.into(), sent_us, query, page });
}

fn create_script(lines: &[TraceLine]) -> Script {
    let index = IndexedField { collection: "c".into(), field: "name".into() };
    let mut preload = PreloadModel::new(0).with_catalog(Catalog::new([], Some(index)));
    preload.apply_lines(lines);
    Script::with_preload(preload)
}

/// At position 5, the records under the prefix `a` are a1 = 1 and a2 = 2. The record a3 is deleted.
fn create_counter_script() -> Script {
    let puts = [("a1", 1), ("a2", 2), ("a3", 3), ("b1", 4)].map(|(id, number)| create_line(Put, id, number));
    create_script(&[&puts[..], &[create_line(Delete, "a3", 0)]].concat())
}

fn create_counter_page(items: &[(&'static str, i64, u64)], position: u64) -> RecordPage {
    let items: Vec<_> = items.iter().map(|&(id, number, version)| (id, format_counter(number), version)).collect();
    create_page(&items, Source::Local, position)
}

#[track_caller]
fn assert_subscription(mut script: Script, after_id: Option<&str>, page: RecordPage, is_correct: bool) {
    let keys = KeyPrefix { collection: "c".into(), prefix: "a".into() };
    record_page(&mut script, "reader", ListQuery::Subscription { keys, after_id: after_id.map(str::to_owned) }, page);
    script.assert_violations(if is_correct { &[] } else { &[Check::SubscribedRecord] });
}

#[test]
fn subscription_must_hold_exactly_the_preloaded_records() {
    for (items, is_correct) in [
        (&[("a1", 1, 1), ("a2", 2, 2)][..], true),
        (&[("a1", 1, 1)], false),
        (&[("a2", 2, 2)], false),
        (&[("a1", 1, 1), ("a2", 9, 2)], false),
        (&[("a1", 1, 1), ("a2", 2, 4)], false),
        (&[("a2", 2, 2), ("a1", 1, 1)], false),
        (&[("a1", 1, 1), ("a2", 2, 2), ("a2", 2, 2)], false),
        (&[("a1", 1, 1), ("a2", 2, 2), ("a3", 3, 3)], false),
        (&[("a1", 1, 1), ("a2", 2, 2), ("a4", 1, 1)], false),
        (&[("a1", 1, 1), ("a2", 2, 2), ("b1", 4, 4)], false),
    ] {
        assert_subscription(create_counter_script(), None, create_counter_page(items, 5), is_correct);
    }
}

#[test]
fn page_may_omit_only_the_records_of_other_pages() {
    let create_first_page = |item| RecordPage { next: Some("cursor".into()), ..create_counter_page(&[item], 5) };
    assert_subscription(create_counter_script(), None, create_first_page(("a1", 1, 1)), true);
    assert_subscription(create_counter_script(), None, create_first_page(("a2", 2, 2)), false);
    assert_subscription(create_counter_script(), Some("a1"), create_counter_page(&[("a2", 2, 2)], 5), true);
    assert_subscription(create_counter_script(), Some("a1"), create_counter_page(&[], 5), false);
}

#[test]
fn subscription_may_lag_only_as_far_as_its_position() {
    let old_items = [("a1", 1, 1), ("a2", 2, 2)];
    for (op, id, new_items) in [
        (Put, "a0", &[("a0", 7, 6), ("a1", 1, 1), ("a2", 2, 2)][..]),
        (Increment, "a2", &[("a1", 1, 1), ("a2", 9, 6)]),
        (Delete, "a1", &[("a2", 2, 2)]),
    ] {
        for (items, position, is_correct) in [(&old_items[..], 5, true), (new_items, 6, true), (&old_items, 6, false)] {
            let mut script = create_counter_script();
            script.save_write("writer", op, id, 7);
            assert_subscription(script, None, create_counter_page(items, position), is_correct);
        }
    }
}

#[test]
fn offline_subscription_must_include_own_pending_writes_once() {
    for (items, is_correct) in [
        (&[("a0", 7, 0), ("a1", 1, 1), ("a2", 3, 2)][..], true),
        (&[("a1", 1, 1), ("a2", 3, 2)], false),
        (&[("a0", 7, 0), ("a1", 1, 1), ("a2", 2, 2)], false),
        (&[("a0", 7, 0), ("a1", 1, 1), ("a2", 4, 2)], false),
    ] {
        let mut script = create_counter_script();
        script.accept_write("reader", Put, "a0", 7);
        script.accept_write("reader", Increment, "a2", 1);
        assert_subscription(script, None, create_counter_page(items, 5), is_correct);
    }
}

fn format_name(name: &str) -> String {
    format!(r#"{{"name":"{name}"}}"#)
}

/// At position 6, p1 and p3 have the name `ana`, p2 has `bo` instead, and p4 has `ána`.
fn create_name_script() -> Script {
    let create_line = |(op, id, name): (Operation, _, _)| TraceLine {
        value: Some(Cow::Owned(RawValue::from_string(format_name(name)).unwrap())),
        ..create_line(op, id, 0)
    };
    let lines = [
        (Put, "p1", "ana"),
        (Put, "p2", "ana"),
        (Put, "p3", "bo"),
        (Put, "p4", "ána"),
        (Patch, "p2", "bo"),
        (Patch, "p3", "ana"),
    ];
    create_script(&lines.map(create_line))
}

fn search_name(script: &mut Script, items: &[(&'static str, &str, u64)], position: u64) {
    let items: Vec<_> = items.iter().map(|&(id, name, version)| (id, format_name(name), version)).collect();
    let page = create_page(&items, Source::Confirmed, position);
    record_page(script, "reader", ListQuery::Search { text: "ana".into() }, page);
}

#[test]
fn search_must_find_exactly_the_matching_records() {
    for (items, is_correct) in [
        (&[("p1", "ana", 1), ("p3", "ana", 6)][..], true),
        (&[("p1", "ana", 1), ("p3", "ana", 6), ("p4", "ána", 4)], true),
        (&[("p1", "ana", 1)], false),
        (&[("p3", "ana", 6), ("p1", "ana", 1)], false),
        (&[("p1", "ana", 1), ("p2", "ana", 2), ("p3", "ana", 6)], false),
        (&[("p1", "ana", 1), ("p2", "bo", 5), ("p3", "ana", 6)], false),
        (&[("p1", "ana", 1), ("p3", "ana", 6), ("p4", "ána", 3)], false),
    ] {
        let mut script = create_name_script();
        search_name(&mut script, items, 6);
        script.assert_violations(if is_correct { &[] } else { &[Check::SearchedRecord] });
    }
}

#[test]
fn search_must_reflect_the_writes_that_were_saved_before_it() {
    let (old_items, new_items) = ([("p1", "ana", 1), ("p3", "ana", 6)], [("p3", "ana", 6)]);
    for op in [Put, Delete] {
        for (items, position, expected) in [
            (&new_items[..], 7, &[][..]),
            (&old_items, 7, &[Check::SearchedRecord]),
            (&old_items, 6, &[Check::CurrentSearch]),
        ] {
            let mut script = create_name_script();
            script.save_write("writer", op, "p1", 0);
            search_name(&mut script, items, position);
            script.assert_violations(expected);
        }
    }
}

#[test]
fn search_must_find_a_record_whose_live_edit_keeps_its_name() {
    let mut script = create_name_script();
    script.save_write("writer", Patch, "p1", 0);
    search_name(&mut script, &[("p3", "ana", 6)], 7);
    script.assert_violations(&[Check::SearchedRecord]);
}
