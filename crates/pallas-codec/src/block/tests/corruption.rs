//! Mutation fuzzing: damaged input is rejected or decodes within the size limits, and never panics.

use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::history::create_history;
use super::*;
use crate::mutation::mutate_bytes;
use crate::property_testing::create_config;

const MUTATIONS_PER_BLOCK: usize = 40;

fn assert_bounded_decoding(dictionary: &Dictionary, block: &[u8]) {
    assert!(sum_raw_size(&dictionary.decode_block(block).unwrap_or_default()) <= MAX_BLOCK_RAW_SIZE);
}

proptest! {
    #![proptest_config(create_config(200))]

    #[test]
    fn survives_corrupt_blocks(seed: u64, entry_count in 1..40u64) {
        let (entries, rng) = (create_history(seed, entry_count), &mut StdRng::seed_from_u64(seed));
        for block in [encode_rows(&entries), Dictionary::default().encode_columns(&entries), DICTIONARY.encode_columns(&entries)] {
            (0..MUTATIONS_PER_BLOCK).for_each(|_| assert_bounded_decoding(&DICTIONARY, &mutate_bytes(rng, &block)));
        }
    }

    #[test]
    fn survives_corrupt_dictionaries(seed: u64) {
        let corrupt = mutate_bytes(&mut StdRng::seed_from_u64(seed), &ENCODED_DICTIONARY);
        if let Ok(dictionary) = Dictionary::decode(&corrupt) {
            let entries = create_history(seed, 30);
            assert_round_trip(&dictionary, &entries);
            let disguised = Dictionary { hash: DICTIONARY.hash, ..dictionary };
            assert_bounded_decoding(&disguised, &DICTIONARY.encode_columns(&entries));
        }
    }
}

#[test]
fn rejects_declared_sizes_above_the_limit() {
    let block = DICTIONARY.encode_columns(&create_history(1, 10));
    let Ok(Layout::Columns { dictionary_hash, mut sections }) = FORMAT.decode(&block) else { panic!("not columnar") };
    sections[0].raw_size = MAX_BLOCK_RAW_SIZE + 1;
    let rows = compress(&postcard::to_stdvec(&(MAX_BLOCK_RAW_SIZE / ENTRY_OVERHEAD + 1)).unwrap());
    for layout in [Layout::Columns { dictionary_hash, sections }, Layout::Rows(&rows)] {
        assert!(DICTIONARY.decode_block(&FORMAT.encode(&layout)).unwrap_err().to_string().contains("exceeds"));
    }
}
