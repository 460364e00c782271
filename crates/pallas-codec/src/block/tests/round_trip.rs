//! Any entries decode to themselves.

use proptest::collection::vec;
use proptest::prelude::*;

use super::history::{create_entry, create_history};
use super::*;
use crate::property_testing::create_config;

fn assert_round_trips(entries: &[LogEntry]) {
    assert_round_trip(&Dictionary::default(), entries);
    assert_round_trip(&DICTIONARY, entries);
    assert_round_trip(&STATIC_DICTIONARY, entries);
}

fn create_versions<T: Into<bytes::Bytes>>(values: impl IntoIterator<Item = T>) -> Vec<LogEntry> {
    values.into_iter().zip(1..).map(|(value, position)| create_entry(position, "id", value)).collect()
}

proptest! {
    #![proptest_config(create_config(200))]

    #[test]
    fn round_trips_edited_documents(seed: u64, entry_count in 0..150u64) {
        assert_round_trips(&create_history(seed, entry_count));
    }

    #[test]
    fn round_trips_arbitrary_bytes(values in vec(vec(any::<u8>(), 0..60), 0..12)) {
        assert_round_trips(&create_versions(values));
    }

    #[test]
    fn round_trips_malformed_json(values in vec(r#"([\[\]{}:, "\\_1]|"a":|\\u00e?){0,24}"#, 0..12)) {
        assert_round_trips(&create_versions(values));
    }

    #[test]
    fn round_trips_text_that_resembles_fields(
        texts in vec("(-?[019]{1,21}(\\.[019]{0,20})?|[0-9a-f]{5,33}|[0-9A-H]{26}|[129]9[09]9-[01][129]-[0-3][01]([T ][0-2][04]:[056]0(:[056]0)?)?|[ .,:-]){1,3}", 0..30),
    ) {
        assert_round_trips(&create_versions(texts.iter().map(|text| format!(r#"{{"a":"{text}","b":{text}}}"#))));
        assert_round_trips(&create_versions(texts.iter().map(|text| format!(r#"["{text}"]"#))));
    }

    #[test]
    fn round_trips_rows(seed: u64, entry_count in 0..20u64) {
        let entries = create_history(seed, entry_count);
        prop_assert_eq!(DICTIONARY.decode_block(&encode_rows(&entries)), Ok(entries));
    }
}
