//! Seeded weeks of a large site: nights, long weekends, takeovers, merges, reinstalls and damaged stores.
//!
//! Every assertion reads the devices' stores, and none relies on what the server believes.

use std::ops::Range;

use pallas_device_core::memory_storage::MemoryStorage;
use pallas_wire::ids::{Member, StoreId};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::stripe::Stripe;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::readiness::check_readiness;
use super::site::*;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::status::JobKind;

/// The presence slot of [`create_config`].
const HOUR: std::time::Duration = MINUTE;
const TABLET_COUNT: usize = 12;
const DAY_COUNT: usize = 17;
const AMPLE_BYTES: u64 = 100_000_000;
/// Less than a tablet's share of the first segment.
const SMALL_TABLET_BYTES: u64 = 200_000;

struct Scenario {
    site: Site,
    rng: ChaCha8Rng,
    phones: Range<usize>,
    /// The last position that the phones have been given.
    daytime_position: u64,
    has_merged: bool,
}

impl Scenario {
    fn run_working_day(&mut self) {
        for index in self.phones.clone() {
            if self.rng.random_bool(0.8) {
                self.connect_phone(index);
            }
        }
        for _ in 0..2 {
            self.site.save_entries(self.rng.random_range(1..12));
            self.site.run_for(4 * HOUR);
            self.assert_invariants();
        }
        self.daytime_position = self.site.root.sealed.write.0;
        if self.rng.random_bool(0.2) {
            self.replace_server(MemoryFiles::default());
        }
        self.site.disconnect(self.phones.clone());
    }

    /// Now and then the phone has been reinstalled, or has repaired a store that lost its fragments.
    fn connect_phone(&mut self, index: usize) {
        let site = &mut self.site;
        let original = site.devices[index].member;
        if original.store_id == StoreId::default() && self.rng.random_bool(0.02) {
            let member = Member { store_id: StoreId(self.rng.random()), ..original };
            site.devices[index].member = member;
            site.devices[index].storage = MemoryStorage { capacity_bytes: Some(AMPLE_BYTES), ..Default::default() };
            if self.rng.random() {
                site.devices[index].original_member = Some(original);
            }
        }
        site.connect(index..index + 1);
    }

    fn run_without_phones(&mut self, hour_count: u32) {
        self.site.save_entries(1);
        self.site.run_for(2 * HOUR);
        if self.rng.random_bool(0.3) {
            // A standby has every stripe but the newest presence page.
            let mut files = self.site.live.files.clone();
            files.stripes.retain(|&hash, _| Some(hash) != self.site.manifest().presence_page);
            self.replace_server(files);
        }
        self.site.run_for((hour_count - 2) * HOUR);
        self.assert_invariants();
    }

    fn replace_server(&mut self, files: MemoryFiles) {
        self.site.start_server(files);
        self.site.finish_restore();
    }

    fn assert_invariants(&mut self) {
        let (site, position) = (&mut self.site, self.daytime_position);
        self.has_merged |= site.get_status().traffic.contains_key(&JobKind::Merge);
        let margin = site.compute_stored_margin(0..self.phones.end);
        assert!(margin >= 2 * FAULT_BOUND as i32, "the margin is {margin} after position {position}");

        let manifest = site.manifest();
        let segments = manifest.segments.iter().filter(|segment| segment.positions.start().0 <= self.daytime_position);
        let stripes = segments.flat_map(|segment| manifest.iter_segment_stripes(segment));
        let margin =
            site.compute_stored_margin_of(stripes.map(|stripe| Stripe::clone(stripe)).collect(), self.phones.clone());
        assert!(margin >= 0, "the phones have a margin of {margin} after position {position}");

        let reported_margin = check_readiness(site).now.margin;
        let online = Vec::from_iter((0..self.phones.end).filter(|&index| site.devices[index].is_online));
        let margin = site.compute_stored_margin(online);
        assert!(
            margin >= reported_margin,
            "the check reports {reported_margin} for a margin of {margin} after position {position}"
        );
    }
}

fn run_weeks(seed: u64, device_count: usize, tablet_bytes: u64) {
    let mut site = Site::start_with(create_config(), TABLET_COUNT, tablet_bytes);
    let phones = TABLET_COUNT..device_count;
    site.run_for(24 * HOUR);
    site.add_devices(phones.len(), AMPLE_BYTES);
    site.run_for(SECOND);
    site.seal_stripes(16);
    site.disconnect(phones.clone());
    let mut scenario =
        Scenario { site, rng: ChaCha8Rng::seed_from_u64(seed), phones, daytime_position: 0, has_merged: false };
    for day in 0..DAY_COUNT {
        // The first weekend lasts four days.
        if day % 7 >= 5 || (3..5).contains(&day) {
            scenario.run_without_phones(24);
        } else {
            scenario.run_working_day();
            scenario.run_without_phones(16);
        }
    }
    assert!(scenario.has_merged);
    scenario.site.connect(scenario.phones);
    scenario.site.rebuild_from_devices();
}

#[test]
fn the_history_of_150_devices_survives_weeks() {
    run_weeks(1, 150, AMPLE_BYTES);
    run_weeks(2, 150, SMALL_TABLET_BYTES);
}

#[test]
fn the_history_of_240_devices_survives_weeks() {
    run_weeks(3, 240, AMPLE_BYTES);
    run_weeks(4, 240, SMALL_TABLET_BYTES);
}

#[test]
fn the_history_of_600_devices_survives_weeks() {
    run_weeks(5, 600, AMPLE_BYTES);
    run_weeks(6, 600, SMALL_TABLET_BYTES);
}
