//! Blocks that an earlier build encoded must still decode: devices keep them for months.
//!
//! The encoder may change its choices, so only decoding is pinned. Never replace the files; a new format version gets
//! files of its own.

use super::*;

const VERSION_1_ENTRIES_HASH: &str = "77e35b7a08f081e858b4f60c1a3d192bdd642fbe9dbd28c2bf497a2d9083c1dc";
const VERSION_2_ENTRIES_HASH: &str = "8e6daa089cac2c7d9114946c724b23612c8d01836cbe09f7cdd4b7743a76ea15";

fn hash_entries(dictionary: &Dictionary, block: &[u8]) -> String {
    Hash::compute(&postcard::to_stdvec(&dictionary.decode_block(block).unwrap()).unwrap()).to_string()
}

fn assert_golden_entries(dictionary: &Dictionary, block: &[u8]) {
    assert_eq!(hash_entries(dictionary, block), VERSION_1_ENTRIES_HASH);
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

#[test]
fn decodes_each_layout_and_a_dictionary_of_version_2() {
    let golden: [(&[u8], &[u8]); 2] = [
        (include_bytes!("golden/v2-adaptive-dictionary.bin"), include_bytes!("golden/v2-adaptive.bin")),
        (include_bytes!("golden/v2-static-dictionary.bin"), include_bytes!("golden/v2-static.bin")),
    ];
    for (dictionary, block) in golden {
        assert_eq!(hash_entries(&Dictionary::decode(dictionary).unwrap(), block), VERSION_2_ENTRIES_HASH);
    }
}
