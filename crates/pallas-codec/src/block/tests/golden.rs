//! Blocks that an earlier build encoded must still decode: devices keep them for months.
//!
//! The encoder may change its choices, so only decoding is pinned. Never replace the files; a new format version gets
//! files of its own.

use super::*;

const ENTRIES_HASH: &str = "77e35b7a08f081e858b4f60c1a3d192bdd642fbe9dbd28c2bf497a2d9083c1dc";

fn assert_golden_entries(dictionary: &Dictionary, block: &[u8]) {
    let entries = dictionary.decode_block(block).unwrap();
    assert_eq!(Hash::compute(&postcard::to_stdvec(&entries).unwrap()).to_string(), ENTRIES_HASH);
}

#[test]
fn decodes_rows_of_version_1() {
    assert_golden_entries(&Dictionary::default(), include_bytes!("golden/v1-rows.bin"));
}

#[test]
fn decodes_columns_of_version_1() {
    assert_golden_entries(&Dictionary::default(), include_bytes!("golden/v1-columns.bin"));
}

#[test]
fn decodes_columns_and_a_dictionary_of_version_1() {
    let dictionary = Dictionary::decode(include_bytes!("golden/v1-dictionary.bin")).unwrap();
    assert_golden_entries(&dictionary, include_bytes!("golden/v1-columns-with-dictionary.bin"));
}
