//! Mutation fuzzing: damaged input is rejected or decodes within the size limits, and never panics.

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::history::create_history;
use super::*;
use crate::mutation::mutate_bytes;
use crate::property_testing::create_config;

const MUTATIONS_PER_BLOCK: usize = 40;

fn assert_bounded_decoding(dictionary: &Dictionary, block: &[u8]) {
    assert!(sum_raw_size(&dictionary.decode_block(block).unwrap_or_default()) <= MAX_BLOCK_RAW_SIZE);
    for section in split_sections(block).ok().flatten().unwrap_or_default() {
        let mut raw_size = 0;
        _ = dictionary.visit_section_headers(&section, &mut |header| raw_size += get_raw_size(header));
        assert!(raw_size <= MAX_BLOCK_RAW_SIZE);
    }
}

proptest! {
    #![proptest_config(create_config(200))]

    #[test]
    fn survives_corrupt_blocks(seed: u64, entry_count in 1..40u64) {
        let (entries, rng) = (create_history(seed, entry_count), &mut StdRng::seed_from_u64(seed));
        for block in [encode_rows(&entries), Dictionary::default().encode_columns(&entries), DICTIONARY.encode_columns(&entries)] {
            (0..MUTATIONS_PER_BLOCK).for_each(|_| assert_bounded_decoding(&DICTIONARY, &mutate_bytes(rng, &block)));
        }
        // Entries of the training data also use the timeline and the shared tables.
        let known_entries = &TRAINING_ENTRIES[rng.random_range(40..TRAINING_ENTRIES.len()) - 40..][..entry_count as usize];
        for block in [&entries, known_entries].map(|entries| STATIC_DICTIONARY.encode_columns(entries)) {
            (0..MUTATIONS_PER_BLOCK).for_each(|_| assert_bounded_decoding(&STATIC_DICTIONARY, &mutate_bytes(rng, &block)));
        }
    }

    #[test]
    fn survives_corrupt_dictionaries(seed: u64, is_static: bool) {
        let (encoded, original) = if is_static { (&ENCODED_STATIC_DICTIONARY, &STATIC_DICTIONARY) } else { (&ENCODED_DICTIONARY, &DICTIONARY) };
        let corrupt = mutate_bytes(&mut StdRng::seed_from_u64(seed), encoded);
        if let Ok(dictionary) = Dictionary::decode(&corrupt) {
            let entries = create_history(seed, 30);
            assert_round_trip(&dictionary, &entries);
            let disguised = Dictionary { hash: original.hash, ..dictionary };
            assert_bounded_decoding(&disguised, &original.encode_columns(&entries));
        }
    }
}

#[test]
fn rejects_declared_sizes_above_the_limit() {
    let block = DICTIONARY.encode_columns(&create_history(1, 10));
    let Ok(Layout::Adaptive { dictionary_hash, mut sections }) = FORMAT.decode(&block) else { panic!("not columnar") };
    sections[0].raw_size = MAX_BLOCK_RAW_SIZE + 1;
    let rows = compress(&postcard::to_stdvec(&(MAX_BLOCK_RAW_SIZE / ENTRY_OVERHEAD + 1)).unwrap());
    for layout in [Layout::Adaptive { dictionary_hash, sections }, Layout::Rows(rows.into())] {
        assert!(DICTIONARY.decode_block(&FORMAT.encode(&layout)).unwrap_err().to_string().contains("exceeds"));
    }
}
