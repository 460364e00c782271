//! Absence is never loss: long weekends, takeovers at night, and stores that return damaged.

use std::ops::Range;

use pallas_device_core::memory_storage::MemoryStorage;
use pallas_wire::ids::StoreId;
use pallas_wire::stripe::Stripe;

use super::readiness::check_readiness;
use super::site::*;
use crate::archive::ArchiveConfig;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::status::Verdict;

const TABLETS: Range<usize> = 0..7;
const AMPLE_BYTES: u64 = 100_000_000;

/// Returns a site whose [`TABLETS`] are stable, and the indexes of its phones.
fn start_site(config: ArchiveConfig, tablet_bytes: u64, phone_count: usize) -> (Site, Range<usize>) {
    let mut site = Site::start_with(config, TABLETS.len(), tablet_bytes);
    let phones = TABLETS.end..TABLETS.end + phone_count;
    site.add_devices(phone_count, AMPLE_BYTES);
    site.disconnect(phones.clone());
    site.run_for(20 * MINUTE);
    site.connect(phones.clone());
    site.run_for(SECOND);
    (site, phones)
}

fn get_first_stripe(site: &Site) -> &Stripe {
    site.manifest().get_stripe(site.manifest().segments[0].stripes[0]).unwrap()
}

fn seal_entries(site: &mut Site, entry_count: usize) {
    site.save_entries(entry_count);
    site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
    site.run_until(Site::is_sealed);
}

#[test]
fn a_long_weekend_unlists_no_fragment_that_the_history_needs() {
    let (mut site, phones) = start_site(create_config(), 300_000, 215);
    site.seal_stripes(14);
    site.run_for(2 * MINUTE);
    site.disconnect(phones);
    site.run_for(80 * MINUTE);
    assert!(site.manifest().iter_required_stripes().all(|stripe| stripe.is_placed()));
}

#[test]
fn a_stripe_that_the_server_lacks_keeps_its_fragments_through_a_long_weekend() {
    let (mut site, phones) = start_site(create_config(), AMPLE_BYTES, 215);
    site.seal_stripes(1);
    site.disconnect(phones.clone());
    site.corrupt_fragments(TABLETS);
    let hash = get_first_stripe(&site).hash();
    site.live.files.stripes.remove(&hash);
    site.run_for(80 * MINUTE);
    site.connect(phones);
    site.run_for(5 * MINUTE);
    assert!(site.live.files.stripes.contains_key(&hash));
}

#[test]
fn a_server_whose_disk_lacks_only_the_presence_page_knows_the_absent_phones() {
    for is_page_in_reach in [true, false] {
        let (mut site, phones) = start_site(create_config(), AMPLE_BYTES, 20);
        site.seal_stripes(1);
        site.disconnect(phones.clone());
        site.run_for(2 * MINUTE);
        let mut files = site.live.files.clone();
        files.stripes.remove(&site.manifest().presence_page.unwrap());
        if !is_page_in_reach {
            site.disconnect(TABLETS);
            site.connect(phones.start..phones.start + 7);
        }
        site.start_server(files);
        site.finish_restore();
        site.run_for(3 * MINUTE);
        site.connect(TABLETS);
        site.run_for(MINUTE);
        assert_eq!(site.presence.device_count(), phones.end, "is_page_in_reach: {is_page_in_reach}");
    }
}

#[test]
fn a_merge_in_a_long_weekend_leaves_the_history_on_the_phones() {
    let (mut site, phones) = start_site(create_config(), AMPLE_BYTES, 16);
    seal_entries(&mut site, 45);
    site.disconnect(phones.clone());
    (0..3).for_each(|_| seal_entries(&mut site, 45));
    site.run_for(100 * MINUTE);

    let is_phone = |holder| site.devices[phones.clone()].iter().any(|device| holder == device.member.into());
    assert!(get_first_stripe(&site).compute_margin(is_phone) >= 0);
    site.connect(phones);
    site.run_until(|site| site.manifest().segments.len() == 1);
}

#[test]
fn returning_phones_get_what_only_the_tablets_hold_outside_the_repair_budget() {
    let config = ArchiveConfig { repair_airtime_share: 0.0, ..create_unspread_config() };
    let (mut site, phones) = start_site(config, AMPLE_BYTES, 16);
    site.seal_stripes(1);
    site.disconnect(phones.clone());
    site.seal_stripes(1);
    site.connect(phones);
    site.run_for(MINUTE);
    site.disconnect(TABLETS);
    site.rebuild_from_devices();
}

#[test]
fn a_blocked_rebuild_finds_fragments_that_the_manifest_does_not_list() {
    let mut site = Site::start(12);
    site.seal_stripes(3);
    site.disconnect(0..12);
    site.devices.iter_mut().for_each(|device| device.member.store_id = StoreId([1; 8]));
    site.start_server(MemoryFiles::default());
    site.connect(0..12);
    assert!(site.finish_restore() < 20 * SECOND);
}

#[test]
fn a_repaired_store_counts_only_for_the_fragments_that_it_has_confirmed() {
    let mut site = Site::start(7);
    site.seal_stripes(1);
    site.run_for(MINUTE);
    for index in 0..5 {
        site.disconnect(index..index + 1);
        site.devices[index].original_member = Some(site.devices[index].member);
        site.devices[index].member.store_id = StoreId([1; 8]);
        site.devices[index].storage = MemoryStorage { capacity_bytes: Some(AMPLE_BYTES), ..MemoryStorage::default() };
        site.connect(index..index + 1);
    }
    site.run_for(SECOND / 10);
    seal_entries(&mut site, 1);
    let is_ready = (0..60).any(|_| {
        site.run_for(SECOND);
        check_readiness(&mut site).verdict == Verdict::Ready
    });

    assert!(is_ready);
    assert_eq!(site.compute_stored_margin(0..7), 6);
}

#[test]
fn the_fragments_of_revoked_devices_count_for_nothing_in_a_check() {
    let mut site = Site::start(7);
    site.seal_stripes(1);
    site.add_devices(7, 1000);
    for index in 0..5 {
        site.archive.on_member_revoked(site.now, &mut site.presence, &mut site.link, site.devices[index].member);
    }
    assert_eq!(check_readiness(&mut site).now.margin, 1);
}

#[test]
fn new_stable_devices_get_the_indexes_of_spread_fragments() {
    let mut site = Site::start(240);
    for start in [0, 7, 14, 21] {
        for (index, device) in site.devices.iter().enumerate() {
            site.presence.set_charging(device.member.into(), (start..start + 7).contains(&index));
        }
        if start == 0 {
            site.seal_stripes(1);
        }
        site.run_for(35 * SECOND);
        assert!(site.compute_stored_margin(start..start + 7) >= 2, "stable devices from index {start}");
    }
}

#[test]
fn any_dozen_of_fifty_devices_hold_the_manifest() {
    for device_count in [30, 50, 60] {
        let mut site = Site::start(device_count);
        seal_entries(&mut site, 9);
        assert!(site.compute_stored_margin(0..device_count) >= device_count as i32 - 12, "{device_count} devices");
    }
}

#[test]
fn a_server_that_runs_eight_hours_a_day_audits_every_device_and_stripe_file() {
    let mut site = Site::start(12);
    site.seal_stripes(6);
    site.start_server(site.live.files.clone());
    site.finish_restore();
    site.corrupt_fragments(0..6);
    let hash = *site.manifest().segments[0].stripes.iter().max().unwrap();
    site.live.files.stripes.remove(&hash);
    site.run_for(8 * MINUTE);
    assert!(site.live.files.stripes.contains_key(&hash));
    assert_eq!(site.compute_stored_margin(0..12), 9);
}

#[test]
fn no_merge_lowers_a_margin_while_storage_is_scarce() {
    let mut site = Site::start_with(create_config(), 12, 1_000_000);
    site.seal_stripes(10);
    let seal_entries = |site: &mut Site| {
        site.save_entries(4);
        site.run_until(Site::is_sealed);
    };
    let get_margin = |site: &Site| {
        let stripes = site.manifest().iter_segment_stripes(&site.manifest().segments[1]);
        stripes.map(|stripe| stripe.compute_margin(|_| true)).min()
    };
    seal_entries(&mut site);
    assert_eq!(get_margin(&site), Some(9));

    site.devices[0].storage.capacity_bytes = Some(0);
    site.connect(0..1);
    (0..4).for_each(|_| seal_entries(&mut site));
    site.run_for(5 * MINUTE);

    assert_eq!(get_margin(&site), Some(9));
    assert_eq!((site.manifest().segments.len(), site.manifest().staged_segments.len()), (3, 0));
}

#[test]
fn any_dozen_of_fifty_devices_hold_a_small_merge_at_once() {
    let mut site = Site::start(50);
    (0..4).for_each(|_| seal_entries(&mut site, 2));
    site.run_until(|site| site.manifest().segments.len() == 1);
    assert!(site.compute_stored_margin(0..50) >= 38);
}

#[test]
fn a_server_that_restarts_more_often_than_the_drill_interval_runs_drills() {
    for has_wall_clock in [true, false] {
        let config = ArchiveConfig { drill_interval: Some(10 * MINUTE), ..create_config() };
        let mut site = Site::start_with(config, 12, AMPLE_BYTES);
        site.seal_stripes(1);
        let has_drilled = (0..4).any(|_| {
            site.start_server(site.live.files.clone());
            if has_wall_clock {
                site.presence.update_notes(site.now.0.as_secs(), Default::default());
            }
            site.finish_restore();
            site.run_for(6 * MINUTE);
            site.get_status().last_drill.is_some()
        });
        assert!(has_drilled, "has_wall_clock: {has_wall_clock}");
    }
}

#[test]
#[should_panic(expected = "open bug")]
fn a_spare_that_lacks_the_root_names_its_holders() {
    let mut site = Site::start(7);
    site.seal_stripes(1);
    site.disconnect(0..7);
    site.start_server(MemoryFiles::default());
    site.run_for(MINUTE);
    let names = site.get_status().restore.unwrap().needed_devices;
    assert!(names[0].starts_with("device-"), "open bug: the spare asks for {names:?}");
}

#[test]
fn a_grown_site_does_not_fill_its_new_devices_with_copies_of_old_stripes() {
    let mut site = Site::start_with(create_config(), 7, 3_000_000);
    site.seal_stripes(10);
    site.add_devices(23, 3_000_000);
    site.run_for(5 * MINUTE);
    site.seal_stripes(30);
    // The next scan drops the fragments that only idle storage had paid for.
    site.run_for(site.config.scan_interval + SECOND);
    let stripe = get_first_stripe(&site);
    let expansion = stripe.locations.len() / usize::from(stripe.data_count);
    assert!(expansion <= 10, "the first stripe has an expansion of {expansion}");
}
