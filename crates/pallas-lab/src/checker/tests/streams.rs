use super::*;

/// Saves a1, b1, a2 and a3 at the positions 1 to 4, and judges `positions` as the stream of the prefix `a`.
#[track_caller]
fn assert_stream(after: u64, positions: &[usize], mutate_item: fn(&mut LogItem), expected: &[Check]) {
    let mut script = Script::new();
    for id in ["a1", "b1", "a2", "a3"] {
        script.save_write("writer", Put, id, 1);
    }
    let mut items: Vec<_> = positions.iter().map(|position| script.log[position - 1].clone()).collect();
    mutate_item(&mut items[0]);
    let keys = KeyPrefix { collection: "c".into(), prefix: "a".into() };
    script.record(Event::Stream(StreamBatch::new("reader".into(), keys, after, &Vec::from_iter(&items))));
    script.assert_violations(expected);
}

#[test]
fn stream_may_deliver_its_changes_in_several_runs() {
    for (after, positions) in [(0, &[1, 3, 4][..]), (0, &[1]), (1, &[3, 4])] {
        assert_stream(after, positions, |_| {}, &[]);
    }
}

#[test]
fn skipped_repeated_reordered_or_foreign_change_is_caught() {
    for (after, positions) in [(0, &[1, 4][..]), (0, &[3]), (0, &[1, 1]), (1, &[1]), (1, &[4, 3]), (0, &[1, 2, 3])] {
        assert_stream(after, positions, |_| {}, &[Check::StreamedChanges]);
    }
}

#[test]
fn altered_change_is_caught() {
    assert_stream(0, &[1, 3], |item| item.value = Some(ValueDigest::compute("{}")), &[Check::StreamedChanges]);
    assert_stream(0, &[1, 3], |item| item.outcome = Outcome::Conflict, &[Check::StreamedChanges]);
}
