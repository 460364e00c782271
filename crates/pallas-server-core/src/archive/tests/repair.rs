use super::site::*;
use crate::archive::status::{DrillOutcome, JobKind};
use crate::archive::{AdminRequest, ArchiveConfig, ArchiveEvent, RequestId};

fn get_repair_bytes(site: &Site) -> u64 {
    site.get_status().traffic.get(&JobKind::Repair).copied().unwrap_or(0)
}

/// Returns a site whose first 12 of 100 devices are stable.
fn start_site_with_stable_devices() -> Site {
    let mut site = Site::start(100);
    site.disconnect(12..100);
    site.run_for(30 * MINUTE);
    site.connect(12..100);
    site
}

#[test]
fn the_stable_devices_and_the_others_each_suffice_alone() {
    let mut site = start_site_with_stable_devices();
    site.seal_stripes(4);
    site.disconnect(10..100);
    site.rebuild_from_devices();

    site.connect(12..100);
    site.disconnect(0..12);
    site.rebuild_from_devices();
}

#[test]
fn a_seal_at_night_survives_the_loss_of_all_stable_devices() {
    let mut site = start_site_with_stable_devices();
    site.disconnect(14..100);
    site.seal_stripes(1);
    site.disconnect(0..12);
    site.rebuild_from_devices();
}

#[test]
fn absent_holders_are_replaced_only_once_they_count_as_lost() {
    let mut site = Site::start_with(create_unspread_config(), 200, 100_000_000);
    site.seal_stripes(4);
    site.disconnect(0..60);
    let count_locations = |site: &Site| {
        let manifest = site.manifest();
        manifest.iter_segment_stripes(&manifest.segments[0]).map(|stripe| stripe.locations.len()).sum::<usize>()
    };
    site.run_for(70 * MINUTE);
    assert_eq!(count_locations(&site), 4 * 96);
    site.run_for(5 * MINUTE);
    assert!(count_locations(&site) > 4 * 110);

    // The returning fragments decode together with the new ones.
    site.connect(0..60);
    site.disconnect(80..200);
    site.rebuild_from_devices();
}

#[test]
fn narrow_stripes_are_widened_within_the_budget() {
    let config = ArchiveConfig { repair_airtime_share: 1000.0 / LINK_BYTES_PER_SECOND, ..create_unspread_config() };
    let mut site = Site::start_with(config, 24, 100_000_000);
    site.seal_stripes(10);
    site.add_devices(60, 100_000_000);
    site.run_for(10 * MINUTE);
    let budget_bytes = 1000 * (30 + 10) * 60;
    assert!((budget_bytes * 3 / 4..budget_bytes * 5 / 4).contains(&get_repair_bytes(&site)));

    site.run_for(60 * MINUTE);
    site.disconnect(2..24);
    site.rebuild_from_devices();
}

#[test]
fn audits_find_corrupt_fragments_and_repair_replaces_them() {
    let mut site = Site::start(12);
    site.seal_stripes(3);
    site.corrupt_fragments(0..6);
    site.run_for(site.config.audit_interval + 5 * MINUTE);
    site.disconnect(6..12);
    site.rebuild_from_devices();
}

#[test]
fn the_server_replaces_its_own_damaged_files() {
    let mut site = Site::start(12);
    site.seal_stripes(3);
    let hash = site.manifest().segments[0].stripes[1];
    let intact = site.live.files.stripes.insert(hash, "damaged".into()).unwrap();
    site.run_until(|site| site.live.files.stripes[&hash] == intact);
}

#[test]
fn a_damaged_file_is_fetched_before_the_stripes_of_a_running_drill() {
    let mut site = Site::start(12);
    site.seal_stripes(40);
    let hash = site.manifest().segments[0].stripes[39];
    let drill = ArchiveEvent::Requested { request: RequestId(1), body: AdminRequest::RunDrill };
    site.archive.on_event(site.now, &mut site.presence, &mut site.link, drill);
    site.run_until(|site| site.sum_uploaded_bytes() > 100_000);

    let intact = site.live.files.stripes.insert(hash, "damaged".into()).unwrap();
    site.archive.on_event(site.now, &mut site.presence, &mut site.link, ArchiveEvent::StripeNeeded(hash));
    site.run_until(|site| site.live.files.stripes[&hash] == intact);

    assert!(site.sum_uploaded_bytes() < site.get_status().stored_bytes / 4);
    site.run_until(|site| site.get_status().last_drill.is_some());
    assert_eq!(site.get_status().last_drill.unwrap().outcome, DrillOutcome::Passed);
}

#[test]
fn a_merge_completes_although_few_stable_devices_hold_several_fragments_each() {
    // The first input is placed on n distinct devices, before any device is known to be stable.
    let mut site = Site::start(100);
    site.seal_stripes(1);
    site.disconnect(12..100);
    site.run_for(30 * MINUTE);
    site.connect(12..100);
    // Full stripes would be reused by the merge instead of placed again.
    for _ in 0..3 {
        site.save_entries(ENTRIES_PER_STRIPE - 5);
        site.run_until(Site::is_sealed);
    }
    site.run_for(5 * MINUTE);
    assert_eq!((site.manifest().segments.len(), site.manifest().staged_segments.len()), (1, 0));
}
