use pallas_codec::entry::WritePosition;
use pallas_wire::compatibility::FormatLevel;

use super::site::*;
use crate::archive::status::JobKind;
use crate::archive::worker::run_work;
use crate::archive::{
    AdminError, AdminReply, AdminRequest, ArchiveConfig, ArchiveEffect, ArchiveEvent, JobId, RequestId, Work,
    WorkOutput,
};

pub(super) fn import_stripes(site: &mut Site, stripe_count: usize) -> Result<AdminReply, AdminError> {
    let positions =
        WritePosition(site.root.sealed.write.0 + 1)..=site.append_entries(stripe_count * ENTRIES_PER_STRIPE);
    site.send_admin_request(AdminRequest::ImportSegment { session: RequestId(0), positions })
}

/// Returns a site whose last 15 of 40 devices are absent, so that the merge of its four segments is staged.
pub fn start_site_with_staged_merge() -> Site {
    let mut site = Site::start(40);
    for _ in 0..4 {
        site.save_entries(45);
        site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
        site.run_until(Site::is_sealed);
    }
    site.disconnect(25..40);
    site.run_for(10 * MINUTE);
    site
}

#[test]
fn saved_writes_are_sealed_after_the_interval() {
    let mut site = Site::start(12);
    site.save_entries(3);
    site.run_for(site.config.seal_interval - SECOND);
    assert!(!site.is_sealed());
    site.run_for(2 * SECOND);
    assert!(site.is_sealed());
    assert!(site.manifest().iter_stripes().all(|stripe| stripe.is_placed()));
}

#[test]
fn a_seal_leaves_the_pages_of_other_segments_alone() {
    let mut site = Site::start(12);
    site.seal_stripes(1);
    let first_segment = site.manifest().segments[0].clone();
    site.seal_stripes(1);
    assert_eq!(site.manifest().segments[0], first_segment);
}

#[test]
fn nothing_is_sealed_until_five_devices_hold_it() {
    let mut site = Site::start(12);
    site.devices[4..].iter_mut().for_each(|device| device.behavior = Behavior::Silent);
    site.save_entries(1);
    site.run_for(10 * MINUTE);
    assert!(!site.is_sealed());

    site.disconnect(4..12);
    site.devices[4].behavior = Behavior::Normal;
    site.connect(4..5);
    site.run_until(Site::is_sealed);
}

#[test]
fn a_failed_check_of_any_step_fails_the_seal_before_its_commit() {
    let failures: [fn(&Work) -> bool; 3] = [
        |work| matches!(work, Work::BuildSegment { .. }),
        |work| matches!(work, Work::EncodeFragments { .. }),
        |work| matches!(work, Work::BuildMetadata(_)),
    ];
    let mut site = Site::start(12);
    for is_failing in failures {
        site.is_failing = is_failing;
        site.save_entries(1);
        site.run_for(5 * MINUTE);
        assert!(!site.is_sealed());
        site.is_failing = |_| false;
        site.run_until(Site::is_sealed);
    }
    site.rebuild_from_devices();
}

#[test]
fn an_import_does_not_hold_admission_for_a_seal_that_keeps_failing() {
    let mut site = Site::start(12);
    site.is_failing = |work| matches!(work, Work::BuildSegment { .. });
    site.save_entries(1);
    let start = site.now;
    let error = site.send_admin_request(AdminRequest::BeginImport).unwrap_err();
    assert!(error.to_string().contains("cannot seal") && site.now - start < MINUTE, "{error}");
    site.is_failing = |_| false;
    let body = AdminRequest::EndImport { session: RequestId(0) };
    site.archive.on_event(
        site.now,
        &mut site.presence,
        &mut site.link,
        ArchiveEvent::Requested { request: RequestId(1), body },
    );
    assert!(!site.archive.is_holding_admission());
    site.send_admin_request(AdminRequest::BeginImport).unwrap();
}

#[test]
fn merges_bound_the_number_of_segments() {
    let mut site = Site::start(12);
    for _ in 0..40 {
        site.save_entries(15);
        site.run_until(Site::is_sealed);
    }
    site.run_for(MINUTE);
    assert!(site.manifest().segments.len() < 8, "{} segments", site.manifest().segments.len());
    site.rebuild_from_devices();
}

#[test]
fn a_large_merge_commits_each_key_range_and_successors_continue_it() {
    let mut site = Site::start_with(ArchiveConfig { merge_step_bytes: 1, ..create_config() }, 12, 1 << 30);
    site.set_format_level(FormatLevel::V0_5);
    (0..4).for_each(|_| site.seal_stripes(1));
    let mut previous = Vec::from_iter(site.manifest().segments.iter().flat_map(|segment| segment.stripes.clone()));
    assert_eq!(previous.len(), 4);
    for step_index in 0..previous.len() {
        site.run_until(|site| matches!(&site.manifest().segments[..], [segment] if segment.stripes != previous));
        let current = site.manifest().segments[0].stripes.clone();
        let replaced_indexes = (0..current.len()).filter(|&index| current[index] != previous[index]);
        assert_eq!(Vec::from_iter(replaced_indexes), [step_index]);
        previous = current;
        site.rebuild_from_devices();
        site.set_format_level(FormatLevel::V0_5);
    }
    site.run_for(10 * MINUTE);
    assert_eq!(site.manifest().segments[0].stripes, previous);
}

#[test]
fn a_merge_keeps_its_inputs_until_its_result_is_as_widely_placed() {
    let mut site = start_site_with_staged_merge();
    assert_eq!((site.manifest().segments.len(), site.manifest().staged_segments.len()), (4, 1));

    site.connect(25..40);
    site.run_until(|site| site.manifest().segments.len() == 1);
    let manifest = site.manifest();
    assert!(manifest.iter_segment_stripes(&manifest.segments[0]).all(|stripe| stripe.compute_margin(|_| true) >= 30));
}

#[test]
fn a_merge_at_night_leaves_no_data_on_the_tablets_alone() {
    let (tablet_count, device_count) = (30, 60);
    let mut site = Site::start(device_count);
    site.disconnect(tablet_count..device_count);
    site.run_for(20 * MINUTE);
    site.connect(tablet_count..device_count);
    for index in 0..4 {
        if index == 3 {
            site.disconnect(tablet_count..device_count);
        }
        site.save_entries(1);
        site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
        site.run_until(Site::is_sealed);
    }
    site.run_for(10 * MINUTE);

    let manifest = site.manifest();
    assert_eq!(manifest.staged_segments.len(), 1);
    let is_phone = |holder| site.devices[tablet_count..].iter().any(|device| holder == device.member.into());
    assert!(manifest.iter_segment_stripes(&manifest.segments[0]).all(|stripe| stripe.compute_margin(is_phone) >= 0));
}

#[test]
fn an_import_seals_the_tail_and_holds_admission_until_it_ends() {
    let mut site = Site::start(12);
    site.save_entries(2);
    assert_eq!(site.send_admin_request(AdminRequest::BeginImport), Ok(AdminReply::Sealed(WritePosition(2))));
    assert_eq!(site.send_admin_request(AdminRequest::BeginImport), Err(AdminError::ImportInProgress));
    let gap = AdminRequest::ImportSegment { session: RequestId(0), positions: WritePosition(4)..=WritePosition(5) };
    assert!(matches!(site.send_admin_request(gap), Err(AdminError::NotContiguous { .. })));
    assert_eq!(import_stripes(&mut site, 2), Ok(AdminReply::Sealed(WritePosition(102))));
    assert!(site.archive.is_holding_admission());

    let body = AdminRequest::EndImport { session: RequestId(0) };
    site.archive.on_event(
        site.now,
        &mut site.presence,
        &mut site.link,
        ArchiveEvent::Requested { request: RequestId(1), body },
    );
    assert!(!site.archive.is_holding_admission());
    site.rebuild_from_devices();
}

#[test]
fn a_history_fits_on_unequal_devices_with_two_and_a_half_times_its_size() {
    const STRIPE_COUNT: usize = 60;
    for is_imported in [false, true] {
        let unit_bytes = (STRIPE_COUNT * ENTRIES_PER_STRIPE * ENTRY_BYTES * 5 / 2 / 160) as u64;
        let mut site = Site::start_with(create_config(), 100, unit_bytes);
        site.add_devices(20, 3 * unit_bytes);
        site.run_for(SECOND);
        if is_imported {
            site.send_admin_request(AdminRequest::BeginImport).unwrap();
            [35, 20, 5].into_iter().for_each(|stripe_count| drop(import_stripes(&mut site, stripe_count).unwrap()));
        }
        while site.expected_log.len() < STRIPE_COUNT * ENTRIES_PER_STRIPE {
            site.save_entries(ENTRIES_PER_STRIPE * 3 / 2);
            site.run_until(Site::is_sealed);
        }
        site.run_for(2 * MINUTE);

        let margins = site.archive.list_stripe_margins(&site.presence);
        assert!(margins.iter().all(|&margin| margin >= 10), "is_imported {is_imported}: {margins:?}");
        site.disconnect(0..25);
        site.rebuild_from_devices();
    }
}

#[test]
fn sealing_continues_on_a_few_large_devices_once_the_small_ones_are_full() {
    let mut site = Site::start_with(create_config(), 100, 40_000);
    site.add_devices(12, 100_000_000);
    site.run_for(SECOND);
    (0..20).for_each(|_| site.seal_stripes(1));
    site.rebuild_from_devices();
}

#[test]
fn an_import_that_does_not_fit_is_refused() {
    let mut site = Site::start_with(create_config(), 12, 100_000);
    site.send_admin_request(AdminRequest::BeginImport).unwrap();
    let error = import_stripes(&mut site, 10).unwrap_err();
    assert_eq!(error.to_string(), "too few devices with free space are online");
    site.run_until(Site::is_storage_exact);
}

/// Requests the import of one stripe, and returns the work that the archive has started, without running it.
fn start_segment_import(site: &mut Site) -> Vec<(JobId, Work)> {
    let positions = WritePosition(site.root.sealed.write.0 + 1)..=site.append_entries(ENTRIES_PER_STRIPE);
    let body = AdminRequest::ImportSegment { session: RequestId(0), positions };
    site.archive.on_event(
        site.now,
        &mut site.presence,
        &mut site.link,
        ArchiveEvent::Requested { request: RequestId(1), body },
    );
    let get_work = |effect| match effect {
        ArchiveEffect::Run { job, work, .. } => (job, work),
        ArchiveEffect::Reply { result, .. } => panic!("the request was answered early with {result:?}"),
    };
    std::iter::from_fn(|| site.archive.poll_effect()).map(get_work).collect()
}

/// Returns a site with an import session and a running merge, which is about to replace its inputs.
fn start_import_before_promotion() -> Site {
    let mut site = Site::start(12);
    (0..4).for_each(|_| site.seal_stripes(1));
    site.run_until(|site| site.get_status().jobs.iter().any(|job| job.kind == JobKind::Merge));
    site.send_admin_request(AdminRequest::BeginImport).unwrap();
    assert_eq!(site.manifest().segments.len(), 4);
    site
}

#[test]
fn an_imported_segment_is_built_again_if_a_merge_unlists_a_stripe_that_it_reuses() {
    let mut site = start_import_before_promotion();
    let reused = site.root.manifest.as_ref().unwrap().content;
    for (job, work) in start_segment_import(&mut site) {
        let result = match work {
            Work::BuildSegment { positions, .. } if positions.start().0 > 1 => {
                Ok(WorkOutput::Built { stripes: vec![reused], attachment_count: 0, raw_bytes: 1 })
            }
            work => run_work(&mut site.live, &KEYRING, work),
        };
        if matches!(result, Ok(WorkOutput::Built { raw_bytes: 1, .. })) {
            site.run_until(|site| site.get_status().jobs.iter().any(|job| job.kind == JobKind::Manifest));
        }
        site.archive.on_event(site.now, &mut site.presence, &mut site.link, ArchiveEvent::Finished { job, result });
    }
    site.run_for(MINUTE);
    assert!(site.is_sealed());
    site.rebuild_from_devices();
}

#[test]
fn an_imported_segment_is_not_built_while_the_local_files_are_updated() {
    let mut site = start_import_before_promotion();
    site.run_until(|site| site.manifest().segments.len() == 1);
    let started = start_segment_import(&mut site);
    assert!(!started.is_empty() && !started.iter().any(|(_, work)| matches!(work, Work::BuildSegment { .. })));
    for (job, work) in started {
        let result = run_work(&mut site.live, &KEYRING, work);
        site.archive.on_event(site.now, &mut site.presence, &mut site.link, ArchiveEvent::Finished { job, result });
    }
    site.run_until(Site::is_sealed);
}

#[test]
fn a_seal_in_a_drain_gets_only_its_required_holders_until_the_drain_ends() {
    // A site with few stable devices could lose all of them at once.
    for (device_count, is_narrow) in [(100, true), (30, false)] {
        let config = crate::archive::ArchiveConfig { min_fragment_bytes: 1, ..create_unspread_config() };
        let mut site = Site::start_with(config, device_count, 100_000_000);
        site.run_for(10 * MINUTE);
        site.archive.defer_early_seal(site.now + 2 * MINUTE);
        let get_shape = |site: &Site| {
            let stripe = site.manifest().iter_segment_stripes(&site.manifest().segments[0]).next().unwrap();
            (usize::from(stripe.data_count), stripe.locations.len())
        };

        site.seal_stripes(1);

        site.run_for(MINUTE);
        let (data_count, fragment_count) = get_shape(&site);
        assert_eq!(fragment_count == data_count * 3 / 2, is_narrow, "k = {data_count}, n = {fragment_count}");
        site.run_for(3 * MINUTE);
        assert!(get_shape(&site).1 >= 4 * data_count);
    }
}

/// Returns a site whose first seal is placed and whose second is built, with commits held.
fn start_site_with_two_seals(is_failing: fn(&Work) -> bool) -> Site {
    let mut site = Site::start_with(ArchiveConfig { bundle_raw_bytes: 1, ..create_config() }, 12, 1 << 30);
    (site.is_holding_commits, site.is_failing) = (true, is_failing);
    for _ in 0..2 {
        site.save_entries(5);
        site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
        site.run_for(10 * SECOND);
    }
    site
}

#[test]
fn the_next_seal_is_built_but_not_placed_before_the_current_one_is_committed() {
    let mut site = start_site_with_two_seals(|_| false);
    let jobs = site.get_status().jobs;
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| (job.kind, job.remaining_stripe_count))), [(JobKind::Seal, None)]);

    site.is_failing = |work| matches!(work, Work::BuildSegment { .. });
    site.is_holding_commits = false;
    site.run_until(Site::is_sealed);

    let ends = site.manifest().segments.iter().map(|segment| segment.positions.end().0);
    assert_eq!(Vec::from_iter(ends), [5, 10]);
    site.rebuild_from_devices();
}

#[test]
fn a_seal_is_built_again_if_its_early_build_has_failed() {
    let mut site = start_site_with_two_seals(
        |work| matches!(work, Work::BuildSegment { positions, .. } if positions.start().0 > 1),
    );
    site.is_holding_commits = false;
    site.is_failing = |_| false;
    site.run_until(Site::is_sealed);
    site.rebuild_from_devices();
}
