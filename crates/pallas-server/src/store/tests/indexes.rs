//! Secondary indexes and subscriptions.

use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::{Operation, WritePosition};
use pallas_model::index::IndexEvaluation;
use pallas_model::record::parse_index_definition;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, QueryError, QueryResult, Record, RecordUpdate, Selection, SortOrder};

use super::fixture::{Fixture, read_all_pages};
use super::writes::{create_change, create_key, generate_change};
use crate::store::SegmentLayout;

pub fn define_index(fixture: &mut Fixture, name: &str, field: &str) {
    let definition = format!(r#"{{"collection":"patients","field":"{field}","text":"words"}}"#);
    fixture.apply_write([create_change(INDEX_COLLECTION, name, Operation::Put, definition)]);
}

fn list_conditions() -> [(&'static str, IndexCondition); 5] {
    [
        ("name", IndexCondition::Equal(r#""ana perez""#.into())),
        ("name", IndexCondition::Prefix("AN".into())),
        ("name", IndexCondition::Range { min: None, max: None }),
        ("count", IndexCondition::Equal("2".into())),
        ("count", IndexCondition::Range { min: Some("-1".into()), max: None }),
    ]
}

fn compute_matches(fixture: &Fixture, name: &str, condition: &IndexCondition) -> Vec<Record> {
    let state = fixture.states[&create_key(INDEX_COLLECTION, name)].to_record().unwrap();
    let definition = parse_index_definition(&state.value).unwrap();
    let terms = definition.resolve_condition(condition).unwrap();
    let mut records = fixture.compute_records("patients", fixture.get_position());
    records.retain(|record| definition.find_matching_term(&record.value, &terms).is_some());
    records.sort_by_cached_key(|record| definition.find_matching_term(&record.value, &terms));
    records
}

pub fn assert_indexes_match_model(fixture: &Fixture) {
    assert_conditions_match_model(fixture, list_conditions());
}

fn assert_conditions_match_model(
    fixture: &Fixture,
    conditions: impl IntoIterator<Item = (&'static str, IndexCondition)>,
) {
    for (name, condition) in conditions {
        let mut expected = compute_matches(fixture, name, &condition);
        for order in [SortOrder::Ascending, SortOrder::Descending] {
            let actual = read_all_pages!(fixture, Matches, |after| {
                Query::Index { name: name.into(), condition: condition.clone(), after, limit: 5, order }
            });
            assert_eq!(actual, expected, "{name} {condition:?} {order:?}");
            expected.reverse();
        }
    }
}

fn create_indexed_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    (0..3).for_each(|_| fixture.run_random_step());
    define_index(&mut fixture, "name", "name");
    define_index(&mut fixture, "count", "count");
    fixture
}

#[test]
fn matches_the_model_through_seals_merges_and_rebuilds() {
    for seed in 0..4 {
        let mut fixture = create_indexed_fixture(seed);
        let definition = r#"{"collection":"patients","field":["name","count"]}"#;
        fixture.apply_write([create_change(INDEX_COLLECTION, "both", Operation::Put, definition)]);
        for _ in 0..15 {
            assert_indexes_match_model(&fixture);
            let ranges = [None, Some("[null, 1]".into())].map(|min| ("both", IndexCondition::Range { min, max: None }));
            assert_conditions_match_model(&fixture, ranges);
            fixture.run_random_step();
        }
        assert!(compute_matches(&fixture, "name", &IndexCondition::Prefix("an".into())).len() > 5);
    }
}

#[test]
fn follows_a_changed_or_deleted_definition() {
    let mut fixture = create_indexed_fixture(0);
    assert_indexes_match_model(&fixture);
    define_index(&mut fixture, "name", "note");
    assert_indexes_match_model(&fixture);
    fixture.apply_write([create_change(INDEX_COLLECTION, "name", Operation::Delete, "")]);
    let query = Query::Index {
        name: "name".into(),
        condition: IndexCondition::Prefix("".into()),
        after: None,
        limit: 1,
        order: SortOrder::Ascending,
    };
    assert_eq!(fixture.run_query(query), Err(QueryError::UnknownIndex("name".into())));
}

#[test]
fn rebuilds_damaged_index_files() {
    let mut fixture = Fixture::new(0);
    define_index(&mut fixture, "name", "name");
    define_index(&mut fixture, "count", "count");
    fixture.apply_random_writes(300);
    fixture.seal_tail();
    let paths = fixture.list_files("indexes");
    assert_eq!(paths.len(), 2);
    paths.iter().for_each(|path| std::fs::write(path, "damaged").unwrap());
    assert_indexes_match_model(&fixture);
}

/// The records that a device holds for one subscription.
struct Subscriber {
    selection: Selection,
    records: BTreeMap<String, Record>,
    position: WritePosition,
}

impl Subscriber {
    /// Returns whether more pages follow.
    fn fetch_page(&mut self, fixture: &Fixture) -> bool {
        let query = Query::Updates { selection: self.selection.clone(), after: self.position, limit: 2 };
        let Ok(QueryResult::Updates(page, index)) = fixture.run_query(query) else { panic!("expected updates") };
        let is_selected = |record: &Record| match (&self.selection, &index) {
            (Selection::Index { condition, .. }, Some(index)) => {
                index.find_matching_term(&record.value, &index.resolve_condition(condition).unwrap()).is_some()
            }
            _ => true,
        };
        for update in page.items {
            match update {
                RecordUpdate::Changed(record) if is_selected(&record) => self.records.insert(record.id.clone(), record),
                RecordUpdate::Changed(Record { id, .. }) | RecordUpdate::Deleted { id } => self.records.remove(&id),
            };
        }
        self.position = page.next.unwrap_or(fixture.get_position());
        page.next.is_some()
    }

    fn compute_expected_records(&self, fixture: &Fixture) -> Vec<Record> {
        let mut records = match &self.selection {
            Selection::Index { name, condition } => compute_matches(fixture, name, condition),
            Selection::Prefix { collection, prefix } => {
                let records = fixture.compute_records(collection, fixture.get_position());
                records.into_iter().filter(|record| record.id.starts_with(prefix)).collect()
            }
        };
        records.sort_by(|left, right| left.id.cmp(&right.id));
        records
    }
}

#[test]
fn subscribers_converge_although_writes_arrive_between_their_pages() {
    let mut fixture = create_indexed_fixture(0);
    let mut subscribers = list_conditions()
        .into_iter()
        .map(|(name, condition)| Selection::Index { name: name.into(), condition })
        .chain([Selection::Prefix { collection: "stock".into(), prefix: "p-1".into() }])
        .map(|selection| Subscriber { selection, records: BTreeMap::new(), position: WritePosition(0) })
        .collect_vec();
    for _ in 0..20 {
        fixture.run_random_step();
        subscribers.iter_mut().for_each(|subscriber| _ = subscriber.fetch_page(&fixture));
        fixture.apply_random_writes(30);
        for subscriber in &mut subscribers {
            while subscriber.fetch_page(&fixture) {}
            let actual = subscriber.records.values().cloned().collect_vec();
            assert_eq!(actual, subscriber.compute_expected_records(&fixture), "{:?}", subscriber.selection);
        }
    }
}

fn put_name(fixture: &mut Fixture, id: &str, name: &str) {
    fixture.apply_write([create_change("patients", id, Operation::Put, format!(r#"{{"name":"{name}"}}"#))]);
}

#[test]
fn long_texts_have_bounded_rows_and_match_by_their_whole_value() {
    let (mut fixture, prefix) = (create_indexed_fixture(0), "\u{fdfa}".repeat(2_000));
    let definition = r#"{"collection":"patients","field":"name"}"#;
    fixture.apply_write([create_change(INDEX_COLLECTION, "name", Operation::Put, definition)]);
    for (id, suffix) in [("a", "z"), ("b", "xy"), ("c", "x")] {
        put_name(&mut fixture, id, &format!("{prefix}{suffix}"));
    }
    fixture.seal_tail();
    let quote_text = |suffix| format!(r#""{prefix}{suffix}""#);

    assert_eq!(fixture.search_ids("name", IndexCondition::Equal(quote_text("x"))), ["c"]);
    let condition = IndexCondition::Range { min: Some(quote_text("xa")), max: Some(quote_text("z")) };
    assert_eq!(fixture.search_ids("name", condition.clone()), ["a", "b"]);
    let query = Query::Index { name: "name".into(), condition, after: None, limit: 1, order: SortOrder::Ascending };
    let Ok(QueryResult::Matches(page, _)) = fixture.run_query(query) else { panic!("expected a page of matches") };
    assert!(page.next.unwrap().to_string().len() < 61_000);
    assert_indexes_match_model(&fixture);
}

#[test]
fn the_words_of_a_large_write_are_found_although_applying_it_does_not_index_them() {
    let mut fixture = create_indexed_fixture(0);
    let count_tail_rows = |fixture: &Fixture| fixture.store.shared.get_view().indexes["name"].tail_candidates.size();
    let row_count = count_tail_rows(&fixture);

    put_name(&mut fixture, "large", &format!("Ana{}Perez zebra", " ".repeat(600_000)));

    assert_eq!(count_tail_rows(&fixture), row_count);
    assert_eq!(fixture.search_ids("name", IndexCondition::Prefix("zeb".into())), ["large"]);
    assert_indexes_match_model(&fixture);
}

#[test]
fn the_words_of_a_large_text_under_a_long_id_are_sorted_in_several_runs() {
    let (mut fixture, id) = (Fixture::new(0), "i".repeat(512));
    define_index(&mut fixture, "note", "note");
    let text = (0..150_000).map(|index| format!("w{index}")).join(" ");
    fixture.apply_write([create_change("patients", &id, Operation::Put, format!(r#"{{"note":"{text}"}}"#))]);
    let assert_words_are_found = |fixture: &Fixture| {
        for word in ["w0", "w99999"] {
            assert_eq!(fixture.search_ids("note", IndexCondition::Equal(format!("{word:?}"))), [id.as_str()]);
        }
    };
    assert_words_are_found(&fixture);

    fixture.seal_tail();

    assert_words_are_found(&fixture);
    let paths = fixture.list_files("indexes");
    assert_eq!(paths.len(), 2);
    for path in paths {
        std::fs::remove_file(path).unwrap();
        fixture.reopen_store();
        fixture.store.install_segments(&fixture.listings).unwrap();
        assert_words_are_found(&fixture);
    }
}

#[test]
fn a_bulk_load_indexes_its_records_although_it_has_deleted_its_runs() {
    let mut fixture = Fixture::new(0);
    ["name", "count"].into_iter().for_each(|field| define_index(&mut fixture, field, field));
    fixture.seal_tail();
    let changes = Vec::from_iter((0..1_500).map(|_| generate_change(&mut fixture.rng)));
    let writes = Vec::from_iter(changes.into_iter().map(|change| fixture.admit_write(vec![change])));
    let generation = fixture.store.get_staging_generation();
    fixture.store.stage_writes(generation, writes).unwrap();
    let segments = fixture.store.plan_staged_segments(generation, &Default::default(), SegmentLayout::Single).unwrap();
    let temporary_directory = fixture.directory.path().join("temporary");

    fixture.commit_build(segments[0].clone(), |store, sink| {
        let built = store.build_segment(segments[0].clone(), sink).unwrap();
        assert_eq!(std::fs::read_dir(&temporary_directory).unwrap().count(), 0);
        built
    });

    assert_indexes_match_model(&fixture);
}
