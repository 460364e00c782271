//! A store that has only the outlines of some blocks (rule S12).

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::{Operation, WritePosition};
use pallas_codec::hash::Hash;
use pallas_server_core::archive::{StripeRange, Urgency};
use pallas_wire::collection::{INDEX_COLLECTION, SCHEMA_COLLECTION};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{ChangeFilter, Query, QueryError, Selection, SortOrder};
use pallas_wire::snapshot::SnapshotQuery;
use pallas_wire::stripe::StripeContent;
use pallas_wire::totals::{Aggregation, TotalsQuery};
use parking_lot::Mutex;
use rand::Rng;

use super::erasure::{NAME, erase_keys, survey_erasures};
use super::fixture::{Fixture, KEYRING};
use super::indexes::{assert_indexes_match_model, define_index};
use super::writes::{create_change, create_key, generate_change};
use crate::store::outlined_stripe::open_outline;
use crate::store::{HistoryScan, RecordStore, StoreError, get_next_position};

/// Returns two segments with outlines. In the first, a counter spans several sections and blocks.
fn create_outlined_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.store.set_outline_writing(true);
    fixture.max_block_bytes = 6 << 10;
    define_index(&mut fixture, "name", "name");
    define_index(&mut fixture, "count", "count");
    fixture.apply_write([create_change("patients", "p-1é", Operation::Put, format!(r#"{{"name":"{NAME}"}}"#))]);
    for _ in 0..40 {
        fixture.apply_write(vec![create_change("patients", "p-1é", Operation::Increment, r#"{"count":1}"#); 50]);
    }
    for _ in 0..2 {
        let previous_count = fixture.list_outlined_stripes().len();
        fixture.apply_random_writes(1600);
        fixture.seal_tail();
        assert!(fixture.list_outlined_stripes().len() > previous_count + 2);
    }
    fixture
}

impl Fixture {
    /// Lists the stripes with outlines.
    pub(super) fn list_outlined_stripes(&self) -> Vec<(StripeContent, Bytes)> {
        let stripes = self.stripes.lock();
        let hashes = self.listings.iter().flat_map(|listing| &listing.stripes);
        let contents = hashes.map(|&hash| (StripeContent::from_stripe(hash, &stripes[&hash]), stripes[&hash].clone()));
        contents.filter(|(content, _)| content.outline_size > 0).collect()
    }

    pub(super) fn ingest_outlines(&self) {
        for (content, stripe) in self.list_outlined_stripes() {
            self.store.ingest_outline(content, &stripe[..content.outline_size as usize]).unwrap();
        }
    }

    /// Has the store's requests for sections answered at once.
    pub(super) fn connect_range_source(&self) {
        let (store, stripes) = (Arc::downgrade(&self.store), self.stripes.clone());
        self.store.set_range_source(move |ranges, _| {
            let sections = ranges.into_iter().map(|range| (range, read_range(&stripes.lock()[&range.hash], range)));
            assert!(store.upgrade().is_none_or(|store| store.store_ranges(sections.collect()).unwrap().is_empty()));
        });
    }

    /// Has them collected instead.
    fn collect_range_requests(&self) -> Arc<Mutex<Vec<StripeRange>>> {
        let (requests, sink) = std::iter::repeat_n(Arc::<Mutex<Vec<_>>>::default(), 2).collect_tuple().unwrap();
        self.store.set_range_source(move |ranges, _| sink.lock().extend(ranges));
        requests
    }

    /// Replaces the store by one that has only the outlines of the blocks that `is_remote` accepts. Returns the previous.
    fn restore_on_demand(&mut self, is_remote: impl Fn(Hash) -> bool) -> (Arc<RecordStore>, tempfile::TempDir) {
        let remote =
            self.list_outlined_stripes().into_iter().map(|(content, _)| content.hash).filter(|&hash| is_remote(hash));
        let (remote, previous) = (remote.collect_vec(), self.store.clone());
        let directory = std::mem::replace(&mut self.directory, tempfile::tempdir().unwrap());
        self.ingest_into_empty_store(|hash| !remote.contains(&hash));
        self.ingest_outlines();
        self.connect_range_source();
        self.store.install_segments(&self.listings).unwrap();
        assert!(self.store.has_remote_blocks());
        (previous, directory)
    }

    fn copy_blocks(&self) {
        self.list_outlined_stripes().iter().for_each(|(_, stripe)| self.store.ingest_stripe(stripe).unwrap());
    }

    /// Repeats `read` until it succeeds, and supplies only what it has asked for. Returns how often that was necessary.
    fn run_with_misses<T>(&self, read: impl Fn() -> Result<T, StoreError>) -> (T, usize) {
        let requests = self.collect_range_requests();
        for round_count in 0.. {
            match RecordStore::run_without_waiting(Urgency::Interactive, &read) {
                Ok(output) => return (output, round_count),
                Err(StoreError::Pending(missing)) => {
                    let (stripes, ranges) = (self.stripes.lock().clone(), std::mem::take(&mut *requests.lock()));
                    let sections = ranges.into_iter().map(|range| (range, read_range(&stripes[&range.hash], range)));
                    self.store.store_ranges(sections.collect()).unwrap();
                    if missing.section.is_none() {
                        self.store.ingest_stripe(&stripes[&missing.hash]).unwrap();
                    }
                    assert!(self.store.has_data(missing));
                }
                Err(error) => panic!("{error}"),
            }
        }
        unreachable!("the loop has no end")
    }
}

fn read_range(stripe: &Bytes, range: StripeRange) -> Bytes {
    stripe.slice(range.offset as usize..).slice(..range.length as usize)
}

fn assert_is_pending<T>(read: impl FnOnce() -> Result<T, StoreError>) {
    assert!(matches!(RecordStore::run_without_waiting(Urgency::Interactive, read), Err(StoreError::Pending(_))));
}

#[test]
fn answers_match_the_model_before_during_and_after_the_copy() {
    for seed in 0..3 {
        let mut fixture = create_outlined_fixture(seed);
        let collections_query = Query::Collections { after: None, limit: 100 };
        let expected_collections = fixture.run_query(collections_query.clone());
        fixture.restore_on_demand(|hash| seed == 0 || hash.0[0] % 3 > 0);
        fixture.assert_records_match();
        fixture.assert_lists_match();
        assert_eq!(fixture.run_query(collections_query.clone()), expected_collections);
        assert_indexes_match_model(&fixture);
        fixture.apply_random_writes(200);
        fixture.seal_tail();

        // The segment keeps its outlines as long as one block is missing.
        let blocks =
            fixture.list_outlined_stripes().into_iter().filter(|(content, _)| !fixture.store.has_stripe(content.hash));
        blocks.skip(1).for_each(|(_, stripe)| fixture.store.ingest_stripe(&stripe).unwrap());
        fixture.store.shared.files.caches.clear();
        assert_indexes_match_model(&fixture);

        fixture.copy_blocks();
        assert!(!fixture.store.has_remote_blocks() && !fixture.directory.path().join("sections").exists());
        fixture.assert_store_matches_model();
        fixture.merge_segments(0..3);
        assert_indexes_match_model(&fixture);
    }
}

#[test]
fn every_query_fails_until_it_has_its_data_and_then_gives_the_whole_answer() {
    let mut fixture = create_outlined_fixture(3);
    let (key, after, limit, filter) = (create_key("patients", "p-1é"), WritePosition(5), 1000, ChangeFilter::default());
    let (collection, prefix, order) = ("patients".to_owned(), "p-1".to_owned(), SortOrder::Descending);
    let (name, condition) = ("name".to_owned(), IndexCondition::Prefix("an".into()));
    let aggregation = Aggregation { group_by: Some("name".into()), sum_fields: vec!["count".into()] };
    let queries = [
        Query::Get { key: key.clone() },
        Query::History { key, after, limit },
        Query::List { collection: collection.clone(), prefix: prefix.clone(), after: None, limit, order, as_of: None },
        Query::Index { name: name.clone(), condition: condition.clone(), after: None, limit, order },
        Query::Receipt(fixture.receipts[700].write_id),
        Query::Changes { filter: filter.clone(), after, limit },
        Query::Conflicts { filter, after, limit },
        Query::Totals(TotalsQuery { name: name.clone(), condition: condition.clone(), aggregation }.into()),
    ];
    let selections = [Selection::Prefix { collection, prefix }, Selection::Index { name, condition }];
    let subscription_queries = selections.into_iter().flat_map(|selection| {
        let query = SnapshotQuery { selection: selection.clone(), since: None, after: None, limit, size_limits: None };
        let changed_query = Query::Snapshot(SnapshotQuery { since: Some(after), ..query.clone() }.into());
        [Query::Updates { selection, after, limit }, Query::Snapshot(query.into()), changed_query]
    });
    for query in queries.into_iter().chain(subscription_queries) {
        fixture.rebuild_store();
        let expected = (fixture.run_query(query.clone()), fixture.store.list_last_writes());
        fixture.restore_on_demand(|_| true);
        assert_eq!(fixture.store.list_last_writes(), expected.1);

        let (actual, round_count) =
            std::iter::repeat_with(|| fixture.run_with_misses(|| fixture.store.run_query(&query, &[])))
                .find(|(answer, _)| !matches!(answer.result, Err(QueryError::IndexBuilding(_))))
                .unwrap();

        assert!(round_count > 0 && actual.result == expected.0, "{query:?} after {round_count} rounds");
        // All sections of one record and one segment arrive together.
        assert!(round_count <= 6 || !matches!(query, Query::Get { .. }), "{round_count} rounds");
    }
}

#[test]
fn an_export_a_drill_a_merge_and_a_rewrite_fail_while_a_block_is_remote() {
    let mut fixture = create_outlined_fixture(4);
    let missing_hash = fixture.list_outlined_stripes()[2].0.hash;
    let (complete_store, _directory) = fixture.restore_on_demand(|hash| hash == missing_hash);
    let (store, positions) = (&fixture.store, WritePosition(1)..=fixture.get_position());
    let sink = &|_, _| Ok(());

    assert_is_pending(|| {
        HistoryScan::new(ChangeFilter::default(), WritePosition(0), *positions.end()).read_page(store)
    });
    assert_is_pending(|| store.contains_log(&complete_store));
    assert_is_pending(|| store.build_segment(positions.clone(), sink));
    assert_is_pending(|| store.merge_key_range(positions.clone(), 1 << 10, u64::MAX, sink));
}

#[test]
fn a_write_whose_records_are_fetched_is_applied_without_any_holder() {
    let mut fixture = create_outlined_fixture(5);
    fixture.restore_on_demand(|_| true);
    let mut waiting_count = 0;
    for _ in 0..20 {
        let first_position = get_next_position(fixture.get_position());
        let writes = [(); 10].map(|()| {
            let changes = (0..fixture.rng.random_range(1..3)).map(|_| generate_change(&mut fixture.rng)).collect();
            fixture.admit_write(changes)
        });
        for remaining in (0..writes.len()).map(|start| &writes[start..]) {
            waiting_count += fixture.run_with_misses(|| fixture.store.fetch_records(remaining)).1;
        }

        let requests = fixture.collect_range_requests();
        let receipts = fixture.store.apply(first_position, &writes).unwrap();

        assert!(fixture.receipts.ends_with(&receipts) && requests.lock().is_empty());
    }
    assert!(waiting_count > 3, "{waiting_count}");
}

#[test]
fn the_receipt_of_a_remote_write_is_found_by_its_keys_and_never_taken_for_absent() {
    let mut fixture = create_outlined_fixture(6);
    let first_position = get_next_position(fixture.get_position());
    let changes = ["p-1", "p-190"].map(|id| create_change("stock", id, Operation::Put, "{}"));
    let admitted = fixture.admit_write(changes.into());
    let expected = fixture.store.apply(first_position, std::slice::from_ref(&admitted)).unwrap();
    fixture.seal_tail();
    fixture.merge_segments(0..3);
    fixture.restore_on_demand(|_| true);

    assert_is_pending(|| fixture.store.find_receipts(&[admitted.write.id]));
    assert_eq!(fixture.store.find_receipt_by_keys(&admitted.write).unwrap().as_ref(), expected.first());
    let mut altered = admitted.write.clone();
    altered.changes[1].key.id = "p-191".into();
    assert_eq!(fixture.store.find_receipt_by_keys(&altered).unwrap(), None);
}

#[test]
fn a_wrong_section_is_rejected_and_a_right_one_survives_a_restart() {
    let mut fixture = create_outlined_fixture(7);
    fixture.restore_on_demand(|_| true);
    let (requests, query) = (fixture.collect_range_requests(), Query::Get { key: create_key("stock", "p-1") });
    assert_is_pending(|| fixture.store.run_query(&query, &[]));
    let range = requests.lock()[0];
    let stripe = fixture.stripes.lock()[&range.hash].clone();
    let flipped =
        read_range(&stripe, range).iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == 9)).collect();
    for wrong in [flipped, read_range(&stripe, StripeRange { offset: range.offset - 2, ..range }), Bytes::new()] {
        assert_eq!(fixture.store.store_ranges(vec![(range, wrong)]).unwrap(), [range.hash].into());
        assert_is_pending(|| fixture.store.run_query(&query, &[]));
    }
    let (expected, _) = fixture.run_with_misses(|| fixture.store.run_query(&query, &[]));

    let path = fixture.directory.path().join("sections");
    std::fs::write(&path, [std::fs::read(&path).unwrap(), vec![0xff; 40]].concat()).unwrap();
    fixture.reopen_store();
    fixture.ingest_outlines();
    fixture.store.install_segments(&fixture.listings).unwrap();

    assert_eq!(fixture.run_with_misses(|| fixture.store.run_query(&query, &[])), (expected, 0));
}

#[test]
fn a_marker_in_a_remote_block_hides_its_record_and_the_rewrite_removes_its_terms() {
    let mut fixture = create_outlined_fixture(8);
    erase_keys(&mut fixture, &[create_key("patients", "p-1é")]);
    fixture.apply_random_writes(1600);
    fixture.seal_tail();
    let has_term = |fixture: &Fixture| {
        let outlines =
            fixture.list_outlined_stripes().into_iter().map(|(_, stripe)| open_outline(&KEYRING, &stripe).unwrap().1);
        let has_term = |term: &[u8]| term.ends_with(b"quorleone");
        outlines
            .flat_map(|outline| outline.indexes)
            .any(|index| (0..index.count_rows()).any(|row| has_term(index.get_row(row).0)))
    };
    assert!(has_term(&fixture));

    fixture.restore_on_demand(|_| true);
    assert_eq!(fixture.read_value("patients", "p-1é"), None);
    fixture.assert_records_match();

    fixture.copy_blocks();
    fixture.connect_stripe_source();
    fixture.store.set_outline_writing(true);
    let positions = WritePosition(1)..=fixture.listings[0].last_position;
    while let Some(values) = Some(survey_erasures(&fixture).stored_values).filter(|values| !values.is_empty()) {
        fixture.commit_build(positions.clone(), |store, sink| {
            store.rewrite_segment(positions.clone(), &values, u64::MAX, sink).unwrap()
        });
    }
    assert!(!has_term(&fixture));
    fixture.restore_on_demand(|_| true);
    assert_indexes_match_model(&fixture);
}

#[test]
fn an_index_that_the_outlines_lack_is_building_until_the_copy_is_complete() {
    let mut fixture = create_outlined_fixture(9);
    fixture.apply_write([create_change(
        INDEX_COLLECTION,
        "later",
        Operation::Put,
        r#"{"collection":"stock","field":"count"}"#,
    )]);
    fixture.seal_tail();
    let condition = IndexCondition::Equal("2".into());
    let expected = fixture.search_ids("later", condition.clone());
    fixture.restore_on_demand(|_| true);
    assert_indexes_match_model(&fixture);

    let query = Query::Index {
        name: "later".into(),
        condition: condition.clone(),
        after: None,
        limit: 9,
        order: Default::default(),
    };
    assert!(matches!(fixture.store.run_query(&query, &[]).unwrap().result, Err(QueryError::IndexBuilding(_))));

    fixture.copy_blocks();
    assert!(!expected.is_empty() && fixture.search_ids("later", condition) == expected);
}

#[test]
fn merges_by_key_range_add_the_outlines_and_later_indexes_and_each_step_can_be_served() {
    let mut fixture = Fixture::new(10);
    fixture.max_block_bytes = 3 << 10;
    define_index(&mut fixture, "name", "name");
    fixture.apply_random_writes(1500);
    fixture.seal_tail();
    let (positions, mut step_counts) = (WritePosition(1)..=fixture.get_position(), [0, 0]);
    assert!(fixture.store.find_unmerged_segment().is_none() && fixture.list_outlined_stripes().is_empty());

    for step_count in &mut step_counts {
        fixture.store.set_outline_writing(true);
        while fixture.store.find_unmerged_segment().is_some() {
            fixture.commit_build(positions.clone(), |store, sink| {
                store.merge_key_range(positions.clone(), 6 << 10, 3 << 10, sink).unwrap()
            });
            *step_count += 1;
            assert!(*step_count < 30, "the rewrite does not end");
            fixture.restore_on_demand(|_| true);
            fixture.assert_lists_match();
            let last_writes = fixture.store.list_last_writes().into_iter().map(|id| (id.producer, id.sequence));
            assert!(last_writes.eq(fixture.last_sequences.clone()));
            fixture.rebuild_store();
            fixture.store.set_outline_writing(true);
        }
        define_index(&mut fixture, "count", "count");
        fixture.seal_tail();
    }

    assert!(step_counts.iter().all(|&count| count > 1), "{step_counts:?}");
    fixture.restore_on_demand(|_| true);
    assert_indexes_match_model(&fixture);
}

#[test]
fn the_changes_of_a_collection_without_entries_need_no_whole_stripe() {
    let mut fixture = create_outlined_fixture(11);
    fixture.restore_on_demand(|_| true);
    let filter = ChangeFilter { collection: Some(SCHEMA_COLLECTION.into()), ..ChangeFilter::default() };
    let query = Query::Changes { filter, after: WritePosition(0), limit: 10 };

    fixture.run_with_misses(|| fixture.store.run_query(&query, &[]));

    assert!(fixture.list_outlined_stripes().iter().all(|(content, _)| !fixture.store.has_stripe(content.hash)));
}
