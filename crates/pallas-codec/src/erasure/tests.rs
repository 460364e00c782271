use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::cipher::DataKey;
use crate::hash::Hash;
use crate::keyring::Keyring;
use crate::seekable::SeekableCipher;

const DATA: &[u8] = b"Any k of the n fragments decode this stripe, whichever devices hold them.";

#[test]
fn decodes_from_any_k_fragments_encoded_separately() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let data_count = [1, 2, 3, 4, 7, 16, 24, 33][rng.random_range(0..8)];
        let index_count = [data_count + 2, 96, MAX_FRAGMENTS][rng.random_range(0..3)];
        let data: Vec<u8> = (0..rng.random_range(0..3000)).map(|_| rng.random()).collect();
        let indexes = rand::seq::index::sample(&mut rng, index_count, data_count);
        let fragments = indexes.iter().map(|index| (index, encode_fragments(&data, data_count, [index]).remove(0)));
        assert_eq!(decode_fragments(data_count, fragments).as_ref(), Ok(&data));
    }
}

#[test]
fn keeps_trailing_bytes_that_resemble_padding() {
    for data in [&[][..], &[0], &[PADDING_MARKER], &[PADDING_MARKER, 0, 0]] {
        let fragments = encode_fragments(data, 2, 1..3);
        assert_eq!(fragments[0].len(), get_fragment_size(data.len(), 2));
        assert_eq!(decode_fragments(2, (1..3).zip(fragments)).unwrap(), data);
    }
}

#[test]
fn rejects_invalid_fragment_sets() {
    let fragments = encode_fragments(DATA, 2, 0..4);
    let (first, last) = (&fragments[0][..], &fragments[3][..]);
    let too_few = ErasureError::TooFewFragments { available: 1, required: 2 };
    assert_eq!(decode_fragments(2, [(0, first), (0, first)]), Err(too_few));
    assert_eq!(decode_fragments(2, [(0, first), (3, &last[2..])]), Err(ErasureError::InconsistentFragments));
    assert_eq!(decode_fragments(2, [(0, &[][..]), (3, &[])]), Err(ErasureError::InconsistentFragments));
    assert_eq!(decode_fragments(2, [(0, first), (5000, last)]), Err(ErasureError::InvalidIndex(5000)));
    assert_eq!(decode_fragments(0, [(0, first)]), Err(ErasureError::InvalidDataCount(0)));
}

#[test]
fn binds_a_tag_to_the_stripe_index_and_content() {
    let authenticator = FragmentAuthenticator::new(&Keyring::new(DataKey([1; 32])), Hash::compute(DATA));
    let mut tagged = authenticator.encode_tagged_fragments(DATA, 3, [5]).remove(0);
    assert_eq!(authenticator.verify_fragment(5, &tagged).unwrap(), encode_fragments(DATA, 3, [5])[0]);
    assert!(authenticator.verify_fragment(6, &tagged).is_err());
    assert!(
        FragmentAuthenticator::new(&Keyring::new(DataKey([1; 32])), Hash::default())
            .verify_fragment(5, &tagged)
            .is_err()
    );
    tagged[0] ^= 1;
    assert!(authenticator.verify_fragment(5, &tagged).is_err());
}

/// Devices keep fragments for months, so a library upgrade must not change them.
#[test]
fn matches_the_golden_vector() {
    let authenticator = FragmentAuthenticator::new(&Keyring::new(DataKey([1; 32])), Hash::compute(DATA));
    let fragments = [1, 2, 3, 24].map(|k| authenticator.encode_tagged_fragments(&DATA.repeat(50), k, 0..200).concat());
    assert_eq!(
        Hash::compute(&fragments.concat()).to_string(),
        "da1c6714cef071cbf7abf550f873a91aa3d19d6c1885ea93e3bf2b445a134626"
    );
}

fn create_seekable_data(body: &[u8]) -> Vec<u8> {
    SeekableCipher::encrypt_parts(&Keyring::new(DataKey([1; 32])), "test", &[body])
}

#[test]
fn decodes_any_range_of_seekable_data_from_the_rows_of_any_k_fragments() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..300 {
        let data_count = [1, 2, 3, 7, 12, 24, 63][rng.random_range(0..7)];
        let data = create_seekable_data(&vec![0; rng.random_range(0..6000)]);
        let indexes = rand::seq::index::sample(&mut rng, 96, data_count.into());
        let fragments = Vec::from_iter(indexes.iter().zip(encode_fragments(&data, data_count.into(), indexes.iter())));
        assert_eq!(decode_fragments(data_count.into(), fragments.clone()).as_ref(), Ok(&data));

        let start = rng.random_range(0..data.len() as u32);
        let range = start..rng.random_range(start..data.len() as u32) + 1;
        let rows = get_rows(range.clone(), data_count);
        let extracts =
            fragments.iter().map(|(index, fragment)| (*index, extract_rows(fragment, rows.clone()).unwrap()));
        assert_eq!(
            decode_range(data_count, range.clone(), extracts).unwrap(),
            data[start as usize..range.end as usize]
        );

        let prefix_size = (get_fragment_prefix_size(range.end, data_count) as usize).min(fragments[0].1.len());
        let prefixes = fragments.iter().map(|(index, fragment)| (*index, &fragment[..prefix_size]));
        assert_eq!(decode_range(data_count, 0..range.end, prefixes).unwrap(), data[..range.end as usize]);
    }
}

#[test]
fn interleaved_fragments_match_the_golden_hash() {
    let fragments = encode_fragments(&create_seekable_data(&DATA.repeat(3)), 3, [0, 2, 40]);
    assert_eq!(
        hex::encode(Hash::compute(&fragments.concat()).0),
        "05bee2c45e3f772e644a15a93909fdb83a73ab168138c9aa491618db1d140716"
    );
}
