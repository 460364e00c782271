use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::cipher::DataKey;
use crate::hash::Hash;
use crate::keyring::Keyring;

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
