//! Static sections decode by themselves, and share what the dictionary holds.

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::history::{create_entry, create_uuid};
use super::*;
use crate::property_testing::create_config;

/// Returns the static dictionary of `entries`, and its size.
fn train_static_dictionary(entries: &[LogEntry]) -> (Dictionary, usize) {
    let encoded = train_dictionary(entries, true);
    (Dictionary::decode(&encoded).unwrap(), encoded.len())
}

fn sum_column_bits(dictionary: &Dictionary, entries: &[LogEntry], is_counted: fn(&ColumnReport) -> bool) -> f64 {
    dictionary.report_columns(entries).into_iter().filter(is_counted).map(|column| 8.0 * column.bytes).sum()
}

proptest! {
    #![proptest_config(create_config(60))]

    #[test]
    fn round_trips_the_entries_that_trained_the_dictionary(seed: u64, entry_count in 0..150u64, has_sections: bool, is_dense: bool) {
        let mut entries = [create_history(seed, entry_count), create_notes(seed, entry_count / 4)].concat();
        if is_dense {
            entries.iter_mut().zip(1..).for_each(|(entry, position)| entry.position.0 = position * 7 % 191);
        }
        assert_round_trip(&Dictionary::decode(&train_dictionary(&entries, has_sections)).unwrap(), &entries);
    }
}

#[test]
fn decodes_each_section_and_its_headers_alone() {
    let sections = split_sections(&STATIC_DICTIONARY.encode_block(&TRAINING_ENTRIES)).unwrap().unwrap();
    assert!(sections.len() > 3, "{} sections", sections.len());
    let mut remaining = &TRAINING_ENTRIES[..];
    for section in sections.iter().rev() {
        let (mut entries, mut headers) = (Vec::new(), Vec::new());
        STATIC_DICTIONARY.visit_section(section, &mut |entry| entries.push(entry)).unwrap();
        STATIC_DICTIONARY.visit_section_headers(section, &mut |header| headers.push(header.clone())).unwrap();
        assert!(entries == remaining.split_off(remaining.len() - entries.len()..).unwrap());
        assert!(headers.into_iter().eq(entries.into_iter().map(|entry| LogEntry { value: Bytes::new(), ..entry })));
    }
    assert!(remaining.is_empty());
}

#[test]
fn small_sections_of_a_small_dictionary_join_into_a_block() {
    let builder = DictionaryBuilder::new(1 << 20).with_sections(true).with_small_tables();
    builder.add_entries(&TRAINING_ENTRIES);
    let dictionary = Dictionary::decode(&builder.finish()).unwrap();
    let (counts, sections): (Vec<_>, Vec<_>) = dictionary.encode_small_sections(&TRAINING_ENTRIES).into_iter().unzip();
    assert!(sections.len() > split_sections(&dictionary.encode_block(&TRAINING_ENTRIES)).unwrap().unwrap().len());
    assert_eq!(counts.iter().sum::<usize>(), TRAINING_ENTRIES.len());

    let block = join_sections(dictionary.get_static_hash().unwrap(), &sections).unwrap();
    assert!(dictionary.decode_block(&block).unwrap() == *TRAINING_ENTRIES);
    assert_eq!(split_sections(&block).unwrap(), Some(sections));
}

#[test]
fn offers_no_sections_of_other_layouts() {
    for block in [DICTIONARY.encode_block(&TRAINING_ENTRIES), encode_rows(&TRAINING_ENTRIES)] {
        assert_eq!(split_sections(&block), Ok(None));
    }
}

#[test]
fn splits_a_long_history_of_one_record() {
    let entries = Vec::from_iter((1..=30_000).map(|position| create_entry(position, "id", format!("[{position}]"))));
    let dictionary = train_static_dictionary(&entries).0;
    assert_round_trip(&dictionary, &entries);
    assert!(split_sections(&dictionary.encode_block(&entries)).unwrap().unwrap().len() > 5);
}

#[test]
fn stores_a_repeated_passage_once() {
    let entries = create_notes(1, 600);
    let (dictionary, dictionary_size) = train_static_dictionary(&entries);
    let size = dictionary_size + entries.chunks(30).map(|block| assert_round_trip(&dictionary, block)).sum::<usize>();
    let zstd_size = zstd::bulk::compress(&postcard::to_stdvec(&entries).unwrap(), 19).unwrap().len();
    assert!(size < zstd_size, "{size} bytes in 20 blocks, {zstd_size} in one zstd frame");
}

#[test]
fn codes_a_reference_to_a_recent_record_in_few_bits() {
    let rng = &mut StdRng::seed_from_u64(1);
    let create_record = |position: u64| {
        let parent = create_uuid(position.saturating_sub(rng.random_range(1..=8)));
        create_entry(position, create_uuid(position), format!(r#"{{"parent":"{parent}"}}"#))
    };
    let mut entries = Vec::from_iter((1..=4_000).map(create_record));
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    let dictionary = train_static_dictionary(&entries).0;
    assert_round_trip(&dictionary, &entries);
    let sum_bits = |block| sum_column_bits(&dictionary, block, |column| column.path == "records.parent");
    let bits: f64 = entries.chunks(50).map(sum_bits).sum();
    assert!((2.0..4.0).contains(&(bits / entries.len() as f64)), "{bits} bits");
}

#[test]
fn stores_no_time_or_sequence_that_the_timeline_holds() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut entries = create_referencing_records(1, 2_000);
    entries.iter_mut().for_each(|entry| entry.time_ms = rng.random::<u32>().into());
    let dictionary = train_static_dictionary(&entries).0;
    let is_timeline_column: fn(&ColumnReport) -> bool = |column| column.name.starts_with("Sorted");
    assert_eq!(sum_column_bits(&dictionary, &entries, is_timeline_column), 0.0);
    entries[1_000].time_ms += 1;
    assert!(sum_column_bits(&dictionary, &entries, is_timeline_column) > 0.0);
    assert_round_trip(&dictionary, &entries);
}

#[test]
fn uses_curves_if_the_positions_are_too_far_apart_for_a_table() {
    let mut entries = create_referencing_records(1, 500);
    entries.iter_mut().for_each(|entry| entry.position.0 <<= 20);
    let dictionary = train_static_dictionary(&entries).0;
    assert!(!dictionary.time_curve.is_empty() && dictionary.timeline.get_stamp(1 << 20).is_none());
    assert_round_trip(&dictionary, &entries);
}
