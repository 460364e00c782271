//! Arbitrary input never makes a decoder panic or exceed its size limit. `block::tests` covers blocks and dictionaries.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::cipher::DataKey;
use crate::compression::{compress, decompress};
use crate::entry::{LogEntry, WriteId};
use crate::erasure::{FragmentAuthenticator, MAX_FRAGMENTS, decode_fragments};
use crate::hash::Hash;
use crate::keyring::Keyring;
use crate::property_testing::create_config;
use crate::signing::{PublicKey, Signature};
use crate::versioned::Format;

const KEY: DataKey = DataKey([1; 32]);

proptest! {
    #![proptest_config(create_config(1_000))]

    #[test]
    fn bounds_the_decompression_of_damaged_frames(data in vec(0..4u8, 0..600), offset: Index, byte: u8, max_size in 0..1_000usize) {
        let mut frame = compress(&data);
        *offset.get_mut(&mut frame) = byte;
        prop_assert!(decompress(&frame, max_size).unwrap_or_default().capacity() <= max_size);
    }

    #[test]
    fn bounds_the_data_of_arbitrary_fragments(
        data_count in 0..6usize,
        size in 0..8usize,
        fragments in vec((prop_oneof![0..8usize, 0..2 * MAX_FRAGMENTS], vec(any::<u8>(), 6..70)), 0..8),
    ) {
        let fragments = fragments.iter().map(|(index, bytes)| (*index, &bytes[..size.min(bytes.len())]));
        prop_assert!(decode_fragments(data_count, fragments).unwrap_or_default().len() <= data_count * size);
    }

    #[test]
    fn rejects_unauthenticated_bytes(bytes in vec(any::<u8>(), 0..64), public_key: [u8; 32], signature: [[u8; 32]; 2]) {
        prop_assert!(KEY.decrypt("test", &bytes).is_err());
        prop_assert!(FragmentAuthenticator::new(&Keyring::new(KEY), Hash::default()).verify_fragment(0, &bytes).is_err());
        prop_assert!(!PublicKey(public_key).verify("test", &bytes, &Signature(signature)));
    }

    #[test]
    fn decodes_no_more_entries_than_bytes(body in vec(prop_oneof![9 => 0..3u8, 1 => any::<u8>()], 0..60)) {
        let entries: Vec<LogEntry> = Format::new("entries", 1).decode(&[&[1], &body[..]].concat()).unwrap_or_default();
        prop_assert!(entries.len() <= body.len());
    }

    #[test]
    fn parses_only_write_ids_that_it_can_print(text in "[0-9a-f]{23,25}é?-?[0-9]{0,21}") {
        if let Ok(write_id) = text.parse::<WriteId>() {
            prop_assert_eq!(write_id.to_string().parse().ok(), Some(write_id));
        }
    }
}
