//! Tests of blocks and dictionaries. Set `PROPTEST_CASES` and `PROPTEST_RNG_SEED` for a longer or different run.

mod corruption;
mod dictionary;
mod golden;
mod history;
mod round_trip;
mod shapes;

use std::sync::LazyLock;

use self::history::{create_history, create_referencing_records};
use super::*;

/// Trained on histories like those that the tests encode, so that all of its tables are used.
static ENCODED_DICTIONARY: LazyLock<Vec<u8>> =
    LazyLock::new(|| train_dictionary(&[create_history(0, 1_500), create_referencing_records(0, 1_500)].concat()));
static DICTIONARY: LazyLock<Dictionary> = LazyLock::new(|| Dictionary::decode(&ENCODED_DICTIONARY).unwrap());

fn train_dictionary(entries: &[LogEntry]) -> Vec<u8> {
    let builder = DictionaryBuilder::new(sum_raw_size(entries) as u64);
    entries.chunks(500).for_each(|batch| builder.add_entries(batch));
    builder.finish()
}

/// Checks the columnar layout even where `encode_block` would choose rows. Returns the size of the block.
fn assert_round_trip(dictionary: &Dictionary, entries: &[LogEntry]) -> usize {
    let block = dictionary.encode_columns(entries);
    let decoded = dictionary.decode_block(&block).unwrap();
    assert_eq!(decoded.len(), entries.len());
    decoded.iter().zip(entries).for_each(|(actual, expected)| assert_eq!(actual, expected));
    block.len()
}
