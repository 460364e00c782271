//! Extreme shapes of data round-trip, and take no more space than their content or zstd requires.

use base64::Engine;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::history::{create_bytes, create_entry, create_history, create_uuid};
use super::*;

/// Checks the round trip of the columnar layout, and returns its size and that of the row layout.
fn measure_layouts(entries: &[LogEntry]) -> (usize, usize) {
    assert_round_trip(&STATIC_DICTIONARY, entries);
    (assert_round_trip(&Dictionary::default(), entries), encode_rows(entries).len())
}

fn assert_smaller_than_rows(entries: &[LogEntry]) {
    let (column_size, row_size) = measure_layouts(entries);
    assert!(column_size < row_size, "{column_size} bytes in columns, {row_size} in rows");
}

fn create_records(count: u64, mut create_value: impl FnMut(&mut StdRng) -> String) -> Vec<LogEntry> {
    let rng = &mut StdRng::seed_from_u64(1);
    (1..=count).map(|position| create_entry(position, position, create_value(rng))).collect()
}

fn join_items(count: usize, create_item: impl FnMut(usize) -> String) -> String {
    Vec::from_iter((0..count).map(create_item)).join(",")
}

#[test]
fn is_never_larger_than_zstd_of_the_rows() {
    let noise = create_entry(1, "chunk", create_bytes(&mut StdRng::seed_from_u64(1), 100_000));
    for entries in [vec![], vec![noise], create_history(1, 1), create_history(2, 30), create_history(3, 1_000)] {
        let zstd_size = zstd::bulk::compress(&postcard::to_stdvec(&entries).unwrap(), 3).unwrap().len();
        let header_size = 5;
        assert!(DICTIONARY.encode_block(&entries).len() <= zstd_size + header_size);
    }
}

#[test]
fn stores_base64_at_its_decoded_size() {
    let encode_photo = |rng: &mut StdRng| base64::engine::general_purpose::STANDARD.encode(create_bytes(rng, 50_000));
    let entries = create_records(8, |rng| format!(r#"{{"url":"data:image/jpeg;base64,{}"}}"#, encode_photo(rng)));
    assert!(measure_layouts(&entries).0 < 8 * 50_100);
}

#[test]
fn compresses_maps_with_random_keys() {
    let create_word = |rng: &mut StdRng| String::from_iter((0..7).map(|_| rng.random_range('a'..='z')));
    let create_id = |rng: &mut StdRng| create_uuid(rng.random()).to_string();
    for create_key in [create_word, create_id] {
        let create_member = |rng: &mut StdRng| format!(r#""{}":{{"{}":1}}"#, create_key(rng), create_key(rng));
        assert_smaller_than_rows(&create_records(500, |rng| format!("{{{}}}", join_items(20, |_| create_member(rng)))));
    }
}

#[test]
fn round_trips_more_paths_than_the_schema_holds() {
    let create_object = |member: &str| format!("{{{}}}", join_items(90, |index| format!(r#""k{index}":{member}"#)));
    measure_layouts(&create_records(3, |rng| create_object(&create_object(&format!("[{}]", rng.random::<u8>())))));
}

#[test]
fn round_trips_nesting_around_and_far_past_the_depth_limit() {
    for depth in (document::MAX_DEPTH - 2..document::MAX_DEPTH + 2).chain([100_000]) {
        for (opening, closing) in [("[", "]"), (r#"{"a":"#, "}"), (r#"{"12345":"#, "}")] {
            let create_value = |leaf| format!("{}{leaf}{}", opening.repeat(depth), closing.repeat(depth));
            measure_layouts(&[1, 2].map(|position| create_entry(position, "id", create_value(position))));
        }
    }
}

#[test]
fn stores_only_the_changes_of_a_long_array() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut items: Vec<u32> = rng.random_iter().take(20_000).collect();
    let create_version = |position| {
        items.insert(rng.random_range(0..items.len()), rng.random());
        create_entry(position, "id", serde_json::json!({ "readings": items }).to_string())
    };
    assert!(measure_layouts(&Vec::from_iter((1..=20).map(create_version))).0 < 20_500 * size_of::<u32>());
}

#[test]
fn splits_dense_data_into_sections() {
    let entries =
        create_records(16, |rng| format!("[{}]", join_items(100_000, |_| rng.random_range('0'..='1').into())));
    let block = Dictionary::default().encode_block(&entries);
    assert!(matches!(FORMAT.decode(&block), Ok(Layout::Adaptive { sections, .. }) if sections.len() > 1));
    assert!(Dictionary::default().decode_block(&block) == Ok(entries));
}

#[test]
fn round_trips_values_past_the_node_and_template_limits() {
    let long_array = format!("[{}0]", "0,".repeat(document::MAX_NODE_COUNT));
    let create_text = |length: usize| format!("\"{}\"", &"a word ".repeat(length / 6)[..length]);
    let texts = (schema::MAX_TEMPLATE_LENGTH - 2..schema::MAX_TEMPLATE_LENGTH + 2).map(create_text);
    for value in texts.chain([long_array]) {
        measure_layouts(&[create_entry(1, "id", value)]);
    }
}

#[test]
fn stores_a_million_versions_of_a_counter_in_a_byte_each() {
    let (rng, mut count) = (&mut StdRng::seed_from_u64(1), 0);
    let create_version = |position| {
        count += rng.random_range(0..100u64);
        create_entry(position, "counter", format!(r#"{{"count":{count}}}"#))
    };
    let entries = Vec::from_iter((1..=1_000_000).map(create_version));
    let blocks = split_blocks(&entries, TARGET_BLOCK_RAW_SIZE);
    assert!(blocks.map(|block| assert_round_trip(&Dictionary::default(), block)).sum::<usize>() < entries.len());
}

#[test]
fn compresses_a_few_tiny_writes() {
    assert_smaller_than_rows(&create_records(50, |rng| format!(r#"{{"n":{}}}"#, rng.random::<u8>())));
}

/// Splitting such a run into numbers would rescan it for each of them.
#[test]
fn stores_a_long_run_of_digits_unsplit() {
    let entries = create_records(1, |_| format!("[{}]", "1234567890".repeat(10_000)));
    measure_layouts(&entries);
    assert!(Dictionary::default().report_columns(&entries).iter().all(|column| column.cell_count < 100));
}

#[test]
fn predicts_a_serial_number_from_the_position() {
    let create_record =
        |position| create_entry(position, create_uuid(position), format!(r#"["No-{:08}"]"#, position * 3 / 7));
    let mut entries = Vec::from_iter((1..=5_000).map(create_record));
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    let columns = Dictionary::default().report_columns(&entries);
    let serial_bytes: f64 =
        columns.iter().filter(|column| column.path == "records[Item]").map(|column| column.bytes).sum();
    assert!((1.0..1_000.0).contains(&serial_bytes), "{serial_bytes} bytes");
}

#[test]
fn round_trips_the_largest_repetitive_and_random_values_in_every_layout() {
    const MAX_WRITE_SIZE: usize = 16 << 20;
    let rng = &mut StdRng::seed_from_u64(1);
    for period in [1, 1 << 17, MAX_WRITE_SIZE] {
        let entries = vec![create_entry(1, "chunk", create_bytes(rng, period).repeat(MAX_WRITE_SIZE / period))];
        assert_round_trip(&Dictionary::default(), &entries);
        assert_round_trip(&DICTIONARY, &entries);
        assert!(DICTIONARY.decode_block(&encode_rows(&entries)) == Ok(entries));
    }
}
