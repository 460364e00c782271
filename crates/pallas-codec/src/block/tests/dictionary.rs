//! What a dictionary saves, and which blocks it decodes.

use super::history::{create_entry, create_history, create_referencing_records};
use super::*;

#[test]
fn makes_a_segment_of_many_blocks_smaller() {
    let entries = create_referencing_records(1, 4_000);
    let encoded = train_dictionary(&entries, true);
    let sum_sizes = |dictionary| entries.chunks(100).map(|block| assert_round_trip(&dictionary, block)).sum::<usize>();
    let shared_size = encoded.len() + sum_sizes(Dictionary::decode(&encoded).unwrap());
    let separate_size = sum_sizes(Dictionary::default());
    assert!(3 * shared_size < 2 * separate_size, "{shared_size} bytes with a dictionary, {separate_size} without");
}

#[test]
fn decodes_only_blocks_of_its_own_or_of_the_empty_dictionary() {
    let (entries, empty) = (create_referencing_records(2, 100), Dictionary::default());
    let (dependent, independent) = (DICTIONARY.encode_block(&entries), empty.encode_block(&entries));
    assert_eq!(read_dictionary_hash(&dependent), Ok(Some(Hash::compute(&ENCODED_DICTIONARY))));
    assert_eq!(read_dictionary_hash(&independent), Ok(None));
    assert!(empty.decode_block(&dependent).is_err());
    assert!(Dictionary::decode(&train_dictionary(&entries, false)).unwrap().decode_block(&dependent).is_err());
    assert_eq!(DICTIONARY.decode_block(&independent), Ok(entries));
}

#[test]
fn trains_on_no_entries_and_on_entries_without_text() {
    for entries in [vec![], vec![create_entry(32, "", "")]] {
        for has_sections in [false, true] {
            assert_round_trip(
                &Dictionary::decode(&train_dictionary(&entries, has_sections)).unwrap(),
                &create_history(3, 50),
            );
        }
    }
}

#[test]
fn switches_language_within_a_text() {
    let text = "the patient has a fever since yesterday and mild pain depuis hier le malade a de la fièvre et toux";
    let text = format!(" {text}");
    let words = DICTIONARY.language.classify_words(&Vec::from_iter(text::words::split_words(text.as_bytes())), None);
    let runs = words.chunk_by(|left, right| left.class_index == right.class_index);
    assert_eq!(Vec::from_iter(runs.map(<[_]>::len)), [10, 10]);
    assert!(words.iter().all(|word| word.class_index.is_some()));
}

#[test]
fn reuses_no_divisor_of_an_earlier_block() {
    let dictionary = Dictionary::default();
    for factor in [100, 1] {
        let create_record =
            |position| create_entry(position, position, format!("[{}]", factor * (position * position % 31)));
        assert_round_trip(&dictionary, &Vec::from_iter((1..300).map(create_record)));
    }
}

#[test]
fn reuses_no_plan_whose_source_column_is_unused() {
    let dictionary = Dictionary::default();
    // `a` repeats the item count of the previous `b`. In the second block, the last path `b` has no such column.
    let get_count = |position: u64| usize::from(Hash::compute(&position.to_le_bytes()).0[0] % 30) + 1;
    for is_array in [true, false] {
        let create_record = |position| {
            let items =
                if is_array { format!("[{}]", vec!["true"; get_count(position + 1)].join(",")) } else { "true".into() };
            create_entry(position, position, format!(r#"{{"c":true,"a":{},"b":{items}}}"#, get_count(position)))
        };
        assert_round_trip(&dictionary, &Vec::from_iter((1..300).map(create_record)));
    }
}
