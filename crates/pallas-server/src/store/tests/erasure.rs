//! Reads and rewrites of segments that hold erased values.

use pallas_codec::block::PhraseSet;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_model::erasure::remove_value;
use pallas_server_core::erasure::ErasureSurvey;
use pallas_wire::erasure::{ErasureMarker, ErasureReason};

use super::fixture::Fixture;
use super::writes::{create_change, create_key};
use crate::store::BuiltSegment;
use crate::store::dictionary::read_dictionary;

pub const NAME: &str = "Zyxwombat Quorleone";
const PASSAGE: &str = "she said that the man who came to the camp at night was the one who took the cart and the goat and then went to the river";

/// Logs a marker for `keys`, and removes their values from the model.
pub fn erase_keys(fixture: &mut Fixture, keys: &[RecordKey]) {
    fixture.apply_write(ErasureMarker::create_changes(fixture.log.len().to_string(), ErasureReason::Record, keys));
    for entry in fixture.log.iter_mut().filter(|entry| keys.contains(&entry.key)) {
        *entry = remove_value(entry.clone());
    }
}

pub fn survey_erasures(fixture: &Fixture) -> ErasureSurvey {
    fixture.store.survey_erasures(WritePosition(0), [0; 32]).unwrap()
}

/// Returns one segment of several blocks, in which the records `cases/a` and `visits/a` alone have `text`.
pub fn create_segment_with_text(text: &str) -> Fixture {
    let mut fixture = Fixture::new(0);
    for collection in ["cases", "visits"] {
        let value = format!(r#"{{"note":"{collection} of {text}"}}"#);
        fixture.apply_write([create_change(collection, "a", Operation::Put, value)]);
        for _ in 0..40 {
            fixture.apply_write([create_change(collection, "a", Operation::Increment, r#"{"count":1}"#)]);
        }
    }
    let common_words = Vec::from_iter(PASSAGE.split(' ').rev()).join(" ");
    fixture.apply_write([create_change("cases", "b", Operation::Put, format!(r#"{{"note":"of {common_words}"}}"#))]);
    fixture.apply_random_writes(1300);
    fixture.max_block_bytes = 8 << 10;
    fixture.rebuild_store();
    fixture
}

fn count_blocks(fixture: &Fixture) -> usize {
    fixture.store.shared.get_view().segments[0].list_blocks().count()
}

/// Rewrites the first segment one block at a time, with a rebuild after each, and returns the result of each step.
fn rewrite_until_clean(fixture: &mut Fixture) -> Vec<BuiltSegment> {
    let (positions, mut steps) = (WritePosition(1)..=fixture.listings[0].last_position, Vec::new());
    loop {
        fixture.rebuild_store();
        fixture.connect_stripe_source();
        let values = survey_erasures(fixture).stored_values;
        if values.is_empty() {
            return steps;
        }
        let block_count = count_blocks(fixture);
        assert!(steps.len() < block_count, "{} steps have not rewritten {block_count} blocks", steps.len());
        steps.push(fixture.commit_build(positions.clone(), |store, sink| {
            store.rewrite_segment(positions.clone(), &values, 0, sink).unwrap()
        }));
    }
}

pub fn has_dictionary_with_text(fixture: &Fixture, text: &str) -> bool {
    let (shared, mut phrases) = (&fixture.store.shared, PhraseSet::default());
    phrases.add_text(text.as_bytes());
    phrases.remove_text(&fixture.read_value("cases", "b").unwrap());
    fixture
        .log
        .iter()
        .filter(|entry| entry.key.id != "a" && entry.value.len() < 1 << 20)
        .for_each(|entry| phrases.remove_text(&entry.value));
    shared.get_view().segments[0].dictionary_parts.iter().filter(|part| part.summary.header.part_index == 0).any(
        |part| {
            let dictionary = read_dictionary(&shared.files, part.summary.header.dictionary_hash).unwrap().unwrap();
            !dictionary.find_phrases(&phrases).is_empty()
        },
    )
}

#[test]
fn a_rewrite_replaces_one_block_unless_the_dictionary_has_text_that_no_other_record_has() {
    for text in [NAME, PASSAGE] {
        let mut fixture = create_segment_with_text(text);
        assert!(has_dictionary_with_text(&fixture, text));
        assert!(count_blocks(&fixture) > 1);

        erase_keys(&mut fixture, &[create_key("cases", "a")]);
        let [step] = &rewrite_until_clean(&mut fixture)[..] else { panic!("expected one step") };
        assert_eq!(step.stripes.iter().filter(|stripe| !stripe.is_reused).count(), 1);

        erase_keys(&mut fixture, &[create_key("visits", "a")]);
        let step_count = rewrite_until_clean(&mut fixture).len();
        assert!(!has_dictionary_with_text(&fixture, text), "text {text:?}");
        assert_eq!(step_count, count_blocks(&fixture), "text {text:?}");
        fixture.assert_store_matches_model();
    }
}

#[test]
fn no_query_returns_an_erased_value_before_the_rewrite() {
    let mut fixture = Fixture::new(0);
    fixture.apply_random_writes(200);
    fixture.seal_tail();
    fixture.apply_random_writes(50);
    let keys =
        Vec::from_iter(fixture.log[..20].iter().filter(|entry| !entry.value.is_empty()).map(|entry| entry.key.clone()));

    erase_keys(&mut fixture, &keys);

    assert!(!survey_erasures(&fixture).stored_values.is_empty());
    fixture.assert_store_matches_model();
}

#[test]
fn a_log_equals_its_copy_from_before_an_erasure() {
    let [mut live, restored, other] = [NAME, NAME, PASSAGE].map(create_segment_with_text);
    erase_keys(&mut live, &[create_key("cases", "a")]);
    rewrite_until_clean(&mut live);

    assert!(live.store.contains_log(&restored.store).unwrap());
    assert!(!live.store.contains_log(&other.store).unwrap());
}
