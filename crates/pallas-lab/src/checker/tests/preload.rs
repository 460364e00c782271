use super::*;
use crate::checker::model::Content;

/// Preloads `x` = 1, then increments it by 2.
fn create_preloaded_script() -> (Script, Vec<LogItem>) {
    let lines = [create_line(Put, "x", 1), create_line(Increment, "x", 2)];
    let mut preload = PreloadModel::new(0);
    preload.apply_lines(&lines);
    let items = (1..).zip(&lines).map(|(position, line)| LogItem {
        position,
        write_id: None,
        device: "device-0".into(),
        time_ms: 0,
        key: None,
        op: Some(line.op),
        value: line.get_value_text().map(ValueDigest::compute),
        outcome: Outcome::Applied,
    });
    (Script::with_preload(preload), items.collect())
}

/// Preloads the keys 0 to 2,999, each with its number, and keeps no text outside the sample.
fn create_evicted_preload(seed: u64) -> PreloadModel {
    let mut preload = PreloadModel::with_text_budget(seed, 0);
    preload.apply_lines(&(0..3000).map(|number| create_line(Put, &number.to_string(), number)).collect::<Vec<_>>());
    preload
}

#[test]
fn preloaded_value_is_checked_exactly() {
    for (number, expected) in [(3, &[][..]), (1, &[Check::ConfirmedRead, Check::FinalRecord])] {
        let (mut script, _) = create_preloaded_script();
        script.read_confirmed("a", "x", number, 2);
        script.assert_violations(expected);
    }
}

#[test]
fn serving_without_the_whole_preload_is_caught() {
    let (mut script, _) = create_preloaded_script();
    script.sample_server_at("spare", ServerState::Serving, 2, 1);
    script.assert_violations(&[Check::WholeHistoryServed]);
}

#[test]
fn missing_or_altered_old_version_is_caught() {
    let mutations: [fn(&mut Vec<LogItem>); 7] = [
        |_| {},
        |items| drop(items.remove(0)),
        |items| drop(items.remove(1)),
        |items| drop(items.remove(2)),
        |items| items[0].time_ms = 1,
        |items| items[1].device = "device-1".into(),
        |items| items[2].value = None,
    ];
    for (index, mutate_items) in mutations.into_iter().enumerate() {
        let (mut script, mut items) = create_preloaded_script();
        script.save_write("a", Put, "x", 4);
        script.save_write("a", Delete, "x", 0);
        items.extend(script.log.clone());
        mutate_items(&mut items);
        script.record(Event::History { key: create_key("x"), page: LogPage { items, next: None } });
        script.assert_violations(if index == 0 { &[] } else { &[Check::RecordHistory] });
    }
}

#[test]
fn sample_is_uniform_seeded_and_exact_despite_eviction() {
    let mut preload = create_evicted_preload(1);
    preload.apply_lines(&(0..3000).map(|number| create_line(Increment, &number.to_string(), 1)).collect::<Vec<_>>());
    let keys = preload.list_sampled_keys();
    let numbers: Vec<i64> = keys.iter().map(|key| key.id.parse().unwrap()).collect();
    assert_eq!(keys.len(), 1000);
    assert_ne!(keys, create_evicted_preload(2).list_sampled_keys());
    assert!((440..560).contains(&numbers.iter().filter(|&&number| number < 1500).count()));
    for (key, number) in keys.iter().zip(numbers) {
        assert_eq!(preload.get_state(key).content, Content::Text(format_counter(number + 1).into()));
    }
}

#[test]
fn evicted_record_is_checked_by_digest_and_after_a_patch_by_agreement() {
    for (first_error, last_number, is_correct) in [(0, 5, true), (1, 5, false), (0, 6, false)] {
        let preload = create_evicted_preload(1);
        let is_unsampled = |number: &i64| preload.get_sampled_record(&create_key(&number.to_string())).is_none();
        let number = (0..3000).find(is_unsampled).unwrap();
        let (id, mut script) = (number.to_string(), Script::with_preload(preload));
        script.read_confirmed("a", &id, number + first_error, number as u64 + 1);
        script.save_write("b", Patch, &id, 5);
        script.read_confirmed("a", &id, 5, 3001);
        script.read_confirmed("a", &id, last_number, 3001);
        script.save_write("b", Put, "y", 1);
        let verdict = script.assert_violations(if is_correct { &[] } else { &[Check::ConfirmedRead] });
        assert!(get_report(&verdict, Check::ConfirmedRead).undecided > 0);
    }
}
