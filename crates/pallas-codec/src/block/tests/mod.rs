//! Tests of blocks and dictionaries. Set `PROPTEST_CASES` and `PROPTEST_RNG_SEED` for a longer or different run.

mod corruption;
mod dictionary;
mod golden;
mod history;
mod round_trip;
mod sections;
mod shapes;

use std::sync::LazyLock;

use self::history::{create_history, create_notes, create_referencing_records};
use super::*;

static TRAINING_ENTRIES: LazyLock<Vec<LogEntry>> = LazyLock::new(|| {
    let mut entries = [create_referencing_records(0, 1_500), create_history(0, 1_500), create_notes(0, 200)].concat();
    entries.iter_mut().zip(1..).for_each(|(entry, position)| entry.position.0 = position);
    entries
});
/// Trained on histories like those that the tests encode, so that all of their tables are used.
static ENCODED_DICTIONARY: LazyLock<Vec<u8>> = LazyLock::new(|| train_dictionary(&TRAINING_ENTRIES, false));
static DICTIONARY: LazyLock<Dictionary> = LazyLock::new(|| Dictionary::decode(&ENCODED_DICTIONARY).unwrap());
static ENCODED_STATIC_DICTIONARY: LazyLock<Vec<u8>> = LazyLock::new(|| train_dictionary(&TRAINING_ENTRIES, true));
static STATIC_DICTIONARY: LazyLock<Dictionary> =
    LazyLock::new(|| Dictionary::decode(&ENCODED_STATIC_DICTIONARY).unwrap());

fn train_dictionary(entries: &[LogEntry], has_sections: bool) -> Vec<u8> {
    let builder = DictionaryBuilder::new(sum_raw_size(entries) as u64).with_sections(has_sections);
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
