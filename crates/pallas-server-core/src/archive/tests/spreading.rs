use std::ops::Range;
use std::time::Duration;

use pallas_wire::content::ContentChunk;

use super::sealing::import_stripes;
use super::site::*;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::status::{NeededSleepers, Verdict};
use crate::archive::{AdminRequest, ArchiveEvent, PendingChunk, RequestId};

/// Returns k and the number of holders of the first stripe.
fn get_layout(site: &Site) -> (u8, usize) {
    let stripe = site.manifest().get_stripe(site.manifest().segments[0].stripes[0]).unwrap();
    (stripe.data_count, stripe.count_fragments_by_holder(|_| true).len())
}

fn import_history(site: &mut Site, stripe_count: usize) {
    site.send_admin_request(AdminRequest::BeginImport).unwrap();
    import_stripes(site, stripe_count).unwrap();
    let body = AdminRequest::EndImport { session: RequestId(0) };
    site.archive.on_event(
        site.now,
        &mut site.presence,
        &mut site.link,
        ArchiveEvent::Requested { request: RequestId(1), body },
    );
}

fn wake_in_background(site: &mut Site, indexes: Range<usize>) {
    site.connect(indexes.clone());
    site.devices[indexes].iter().for_each(|device| site.presence.set_background(device.member.into(), true));
}

/// Keeps `awake_count` devices online at a time, and replaces all of them every 40 s.
fn rotate_awake_devices(site: &mut Site, awake_count: usize, duration: Duration) {
    let starts = (0..site.devices.len()).step_by(awake_count).cycle();
    for start in starts.take(duration.as_secs() as usize / 40) {
        site.disconnect(0..site.devices.len());
        site.connect(start..start + awake_count);
        site.run_for(40 * SECOND);
    }
}

#[test]
fn any_dozen_devices_of_a_small_site_hold_the_history_its_merges_and_the_newest_seal() {
    let mut site = Site::start(150);
    import_history(&mut site, 4);
    for _ in 0..6 {
        site.run_for(MINUTE);
        site.save_entries(15);
        site.run_until(Site::is_sealed);
    }
    assert!(site.manifest().segments.len() < 7);
    for start in [0, 57, 138] {
        site.disconnect(0..150);
        site.connect(start..start + 12);
        site.rebuild_from_devices();
    }
}

#[test]
fn a_seal_beside_uploads_is_spread_only_after_them() {
    let mut site = Site::start(100);
    let create_chunk = |index: u8| ContentChunk { id: index.to_string(), value: vec![index; 200_000].into() };
    let chunks = Vec::from_iter((0..20).map(create_chunk).map(PendingChunk::new));
    site.archive.place_content(site.now, &mut site.presence, &mut site.link, &chunks);
    site.seal_stripes(1);
    assert_eq!(get_layout(&site).1, 56);
    site.run_until(|site| get_layout(site).1 == 100);
}

#[test]
fn spreading_waits_until_the_link_is_idle() {
    let mut site = Site::start(100);
    import_history(&mut site, 1);
    for _ in 0..50 {
        site.save_entries(75);
        site.run_for(SECOND);
    }
    assert_eq!(get_layout(&site), (12, 56));
    site.run_until(|site| get_layout(site) == (12, 100));
}

#[test]
fn k_and_n_of_a_large_site_follow_the_number_of_awake_devices() {
    for (awake_count, expected) in [(300, (24, 96)), (60, (24, 204)), (30, (9, 232))] {
        let mut site = Site::start(300);
        rotate_awake_devices(&mut site, awake_count, 30 * MINUTE);
        import_history(&mut site, 4);
        rotate_awake_devices(&mut site, awake_count, 10 * MINUTE);
        assert_eq!(get_layout(&site), expected);
    }
}

#[test]
fn a_seal_and_its_manifest_on_few_awake_devices_need_only_two_of_them() {
    let mut site = Site::start(150);
    site.disconnect(21..150);
    site.seal_stripes(1);
    site.disconnect(2..21);
    site.rebuild_from_devices();
}

#[test]
fn a_growing_history_takes_back_the_space_of_spreading() {
    let mut site = Site::start_with(create_config(), 100, 500_000);
    import_history(&mut site, 5);
    site.run_until(|site| get_layout(site) == (12, 100));
    let hash = site.manifest().segments[0].stripes[0];
    import_history(&mut site, 30);
    assert!(site.manifest().get_stripe(hash).unwrap().locations.len() < 60);
}

#[test]
fn a_spare_pulls_from_the_awake_devices_while_it_waits_for_the_others() {
    let mut site = Site::start(150);
    import_history(&mut site, 12);
    site.run_until(|site| !site.get_status().is_spreading);
    let stored_bytes = site.get_status().stored_bytes;
    site.disconnect(9..150);
    site.start_server(MemoryFiles::default());
    site.run_for(MINUTE);
    assert!(!site.archive.is_restored() && site.sum_uploaded_bytes() >= stored_bytes * 9 / 12);
    site.disconnect(0..9);
    site.connect(9..12);
    site.finish_restore();
}

#[test]
fn sleepers_count_only_by_their_observed_wake_ups() {
    let mut site = Site::start(150);
    site.seal_stripes(1);
    site.run_for(30 * MINUTE);
    site.disconnect(6..150);
    for expected_wait_seconds in [None, Some(90)] {
        site.run_for(90 * SECOND);
        wake_in_background(&mut site, 6..150);
        site.run_for(2 * SECOND);
        let report = site.get_status().readiness.unwrap();
        assert_eq!((report.verdict, report.now.device_count), (Verdict::Blocked, 6));
        assert_eq!(report.needed_sleepers, Some(NeededSleepers { count: 6, wait_seconds: expected_wait_seconds }));
        assert!(report.expected_rebuild_seconds > expected_wait_seconds.unwrap_or(0));
        site.disconnect(6..150);
    }
}
