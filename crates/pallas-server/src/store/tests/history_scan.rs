//! Scans of the log in commit order.

use pallas_codec::entry::WritePosition;
use pallas_wire::query::ChangeFilter;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::fixture::Fixture;
use crate::store::HistoryScan;

#[test]
fn a_scan_yields_exactly_its_range_while_segments_are_sealed_and_merged() {
    let mut fixture = Fixture::new(3);
    for _ in 0..20 {
        fixture.run_random_step();
        let last_position = WritePosition(fixture.get_position().0 - fixture.rng.random_range(0..60));
        let after = WritePosition(fixture.rng.random_range(0..last_position.0));
        let collection = fixture.log.choose(&mut fixture.rng).map(|entry| entry.key.collection.clone());
        let filter =
            ChangeFilter { collection: collection.filter(|_| fixture.rng.random()), ..ChangeFilter::default() };
        let mut expected = fixture.log[after.0 as usize..last_position.0 as usize].to_vec();
        expected.retain(|entry| filter.matches_key(&entry.key));

        let (mut scan, mut actual) = (HistoryScan::new(filter, after, last_position), Vec::new());
        while let page @ [_, ..] = &scan.read_page(&fixture.store).unwrap()[..] {
            actual.extend_from_slice(page);
            if fixture.rng.random_bool(0.2) {
                fixture.apply_random_writes(10);
                fixture.seal_tail();
                fixture.merge_segments(0..fixture.listings.len());
            }
        }
        assert_eq!(actual, expected);
    }
}
