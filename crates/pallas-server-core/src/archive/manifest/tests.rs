use pallas_wire::compatibility::FormatLevel;
use pallas_wire::stripe::StripeContent;

use super::*;

fn create_stripe(seed: u8, locations: &[(u8, u8)]) -> Arc<Stripe> {
    let create_location = |&(holder, index): &(u8, u8)| FragmentLocation { holder: HolderId([holder; 8]), index };
    let content = StripeContent { outline_size: 0, hash: Hash([seed; 32]), size: 1_000 };
    Arc::new(Stripe::new(content, 2, locations.iter().map(create_location).collect()))
}

fn create_flat_page() -> Page {
    let (record, attachment) = (create_stripe(1, &[(7, 255), (9, 0)]), create_stripe(2, &[(9, 3), (8, 1), (8, 2)]));
    let attachment = Arc::new(Stripe { is_attachment: true, ..Stripe::clone(&attachment) });
    Page { records: vec![record], attachments: vec![attachment], ..Page::default() }
}

fn create_full_page() -> Page {
    let mut digests = HolderDigests::default();
    digests.toggle_fragment(HolderId([8; 8]), b"fragment");
    Page {
        digests: Some(digests),
        record_subpages: vec![create_stripe(3, &[(7, 0)])],
        attachment_subpages: vec![create_stripe(4, &[])],
        subpage_record_count: 300,
        ..create_flat_page()
    }
}

/// Returns a stripe record of [`create_stripe`] without its locations.
fn encode_header(seed: u8, location_count: u8) -> Vec<u8> {
    [&[seed; 32][..], &[0xe8, 0x07, 2, location_count]].concat()
}

#[test]
fn a_page_of_level_5_has_its_golden_bytes() {
    let headers = [(1, 2), (2, 3), (3, 1), (4, 0)].map(|(seed, count)| [vec![1], encode_header(seed, count)].concat());
    let (holders, digest) = ([[7; 8], [8; 8], [9; 8]].concat(), Hash::compute(b"fragment"));
    let (holder_steps, index_steps) = ([6, 0, 2, 2, 2, 0, 0], [6, 255, 1, 3, 254, 1, 0]);
    let digests = [&[1, 3][..], &[0; 8], &digest.0[..8], &[0; 8]].concat();
    let expected =
        [&[3], &headers.concat()[..], &[0xac, 0x02, 3], &holders, &holder_steps, &index_steps, &digests].concat();

    assert_eq!(create_full_page().encode(FormatLevel::V0_5), expected);
    assert_eq!(Page::decode(&expected), Ok(create_full_page()));

    let (mut outlined, expected) = (create_full_page(), [&[4], &expected[1..], &[1, 0x81, 0x01]].concat());
    Arc::make_mut(&mut outlined.records[0]).content.outline_size = 129;
    assert_eq!(outlined.encode(FormatLevel::V0_5), expected);
    assert_eq!(Page::decode(&expected), Ok(outlined));
}

#[test]
fn a_page_of_level_4_has_the_bytes_that_release_0_4_reads() {
    let encode_location = |(holder, index): (u8, u8)| [&[holder; 8][..], &[index]].concat();
    let record = [encode_header(1, 2), [(7, 255), (9, 0)].map(encode_location).concat()].concat();
    let attachment = [encode_header(2, 3), [(9, 3), (8, 1), (8, 2)].map(encode_location).concat()].concat();
    let expected = [&[2, 2], &record[..], &attachment, &[1]].concat();

    assert_eq!(create_flat_page().encode(FormatLevel::V0_4), expected);
    assert_eq!(Page::decode(&expected), Ok(create_flat_page()));
    let version_1 = Page::decode(&[&[1, 1], &record[..]].concat());
    assert_eq!(version_1, Ok(Page { attachments: Vec::new(), ..create_flat_page() }));
}

#[test]
fn a_root_has_version_2_only_with_another_restore_policy() {
    for (restore_policy, expected) in
        [(RestorePolicy::Full, &[1, 0, 0, 0][..]), (RestorePolicy::Records, &[2, 0, 0, 0, 1])]
    {
        assert_eq!(Manifest { restore_policy, ..Manifest::default() }.encode_root(), expected);
        assert_eq!(Manifest::decode_root(create_stripe(1, &[]), expected).unwrap().restore_policy, restore_policy);
    }
}

#[test]
fn a_unique_prefix_is_one_byte_longer_than_that_shared_with_a_neighbor() {
    let (mut manifest, mut similar) = (Manifest::default(), create_stripe(1, &[]));
    Arc::make_mut(&mut similar).content.hash.0[5] = 0;
    let stripes = [similar, create_stripe(1, &[]), create_stripe(2, &[])];
    stripes.iter().for_each(|stripe| manifest.insert_stripe(stripe.clone()));

    assert_eq!(stripes.map(|stripe| manifest.measure_unique_prefix(stripe.hash())), [6, 6, 1]);
}

#[test]
fn no_changed_byte_makes_the_decoder_panic_or_return_the_same_page() {
    let encoded = create_full_page().encode(FormatLevel::V0_5);
    for (offset, mask) in (0..encoded.len()).flat_map(|offset| [1, 4, 0x80].map(|mask| (offset, mask))) {
        let mut changed = encoded.clone();
        changed[offset] ^= mask;
        assert_ne!(Page::decode(&changed), Ok(create_full_page()), "offset {offset}, mask {mask}");
    }
}

#[test]
fn records_keep_their_order_whichever_subpage_arrives_first() {
    let create_records = |seeds: [u8; 2]| Vec::from(seeds.map(|seed| create_stripe(seed, &[])));
    let (records, attachments) = (create_records([1, 2]), create_records([7, 8]));
    let page = Page { records, attachments, record_subpages: create_records([11, 12]), ..Page::default() };
    let [first, second] = [[3, 4], [5, 6]].map(|seeds| Page { records: create_records(seeds), ..Page::default() });
    let segment = Segment::new(WritePosition(1)..=WritePosition(1), 0, Vec::new(), 0);
    let mut manifest =
        Manifest { segments: vec![Segment { page: Some(Hash([10; 32])), ..segment }], ..Manifest::default() };

    for (seed, page) in [(10, page), (12, second), (11, first)] {
        manifest.load_page(Hash([seed; 32]), &page.encode(FormatLevel::V0_5)).unwrap();
    }

    let (records, attachments) = manifest.segments[0].split_stripes();
    assert_eq!(records, [1, 2, 3, 4, 5, 6].map(|seed| Hash([seed; 32])));
    assert_eq!(attachments, [Hash([7; 32]), Hash([8; 32])]);
}
