//! How seals, merges, repairs and drills share the airtime of maintenance.

use super::site::*;
use crate::archive::status::JobKind;
use crate::archive::{AdminRequest, ArchiveConfig, ArchiveEvent, RequestId};

fn get_sent_bytes(site: &Site, kind: JobKind) -> u64 {
    site.get_status().traffic.get(&kind).copied().unwrap_or(0)
}

fn is_placing(site: &Site, kind: JobKind) -> bool {
    site.get_status().jobs.iter().any(|job| job.kind == kind && job.remaining_stripe_count.is_some())
}

/// Returns a site that has begun to place a merge of about 40 stripes.
fn start_site_with_running_merge(config: ArchiveConfig) -> Site {
    let mut site = Site::start_with(ArchiveConfig { repair_airtime_share: 1.0, ..config }, 40, 1 << 30);
    site.archive.defer_early_seal(site.now + 10 * MINUTE);
    for _ in 0..4 {
        // Full stripes would be reused by the merge instead of placed again.
        site.save_entries(10 * ENTRIES_PER_STRIPE + 5);
        site.run_until(Site::is_sealed);
    }
    site.run_until(|site| is_placing(site, JobKind::Merge));
    site
}

#[test]
fn a_repair_gets_two_thirds_of_the_bytes_beside_a_merge() {
    let mut site = start_site_with_running_merge(ArchiveConfig { scan_interval: SECOND, ..create_unspread_config() });
    site.add_devices(60, 1 << 30);
    site.run_until(|site| is_placing(site, JobKind::Repair));
    let kinds = [JobKind::Repair, JobKind::Merge];
    let start_sizes = kinds.map(|kind| get_sent_bytes(&site, kind));
    site.run_for(3 * SECOND);

    assert!(kinds.iter().all(|&kind| is_placing(&site, kind)));
    let [repair_bytes, merge_bytes] = [0, 1].map(|index| get_sent_bytes(&site, kinds[index]) - start_sizes[index]);
    let ratio = repair_bytes as f64 / merge_bytes as f64;
    assert!((1.6..2.4).contains(&ratio), "repair: {repair_bytes} bytes, merge: {merge_bytes} bytes");
}

#[test]
fn a_drill_and_a_merge_each_get_half_of_the_airtime() {
    let mut site = start_site_with_running_merge(create_unspread_config());
    let drill = ArchiveEvent::Requested { request: RequestId(1), body: AdminRequest::RunDrill };
    site.archive.on_event(site.now, &mut site.presence, &mut site.link, drill);
    site.run_until(|site| site.sum_uploaded_bytes() > 1_000_000);
    let start_sizes = (site.sum_uploaded_bytes(), get_sent_bytes(&site, JobKind::Merge));
    site.run_for(3 * SECOND);

    let drill_bytes = site.sum_uploaded_bytes() - start_sizes.0;
    let merge_bytes = get_sent_bytes(&site, JobKind::Merge) - start_sizes.1;
    let ratio = drill_bytes as f64 / merge_bytes as f64;
    assert!((0.7..1.4).contains(&ratio), "drill: {drill_bytes} bytes, merge: {merge_bytes} bytes");
}

#[test]
fn new_segments_are_merged_while_a_slow_merge_is_placed() {
    let mut site = start_site_with_running_merge(ArchiveConfig { seal_interval: SECOND, ..create_unspread_config() });
    let input_end = site.root.sealed.write;
    for _ in 0..4 {
        site.save_entries(1);
        site.run_until(Site::is_sealed);
    }
    site.run_until(|site| site.manifest().segments.len() < 8);
    let is_new = |start| start > input_end;
    let new_flags = site.manifest().segments.iter().map(|segment| is_new(*segment.positions.start()));
    assert_eq!(Vec::from_iter(new_flags), [false, false, false, false, true]);

    site.run_until(|site| site.manifest().segments.len() < 5);
    site.run_for(5 * MINUTE);
    assert!(site.is_storage_exact());
    site.rebuild_from_devices();
}
