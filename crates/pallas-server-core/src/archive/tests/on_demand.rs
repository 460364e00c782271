//! Rebuilds under the restore policy `on-demand`, and the rounds in which sections are fetched.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_wire::airtime::LinkLoad;
use pallas_wire::stripe::Stripe;

use super::site::*;
use super::verification::{corrupt_stripe, set_policy};
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::*;

const DEVICE_COUNT: usize = 30;

/// Returns a site that has rewritten two blocks for the policy, and has sealed three more under it.
fn start_site(min_on_demand_saving: Duration) -> Site {
    let config =
        ArchiveConfig { max_page_stripes: 2, min_on_demand_saving, min_section_turn_bytes: 100, ..create_config() };
    let mut site = Site::start_with(config, DEVICE_COUNT, 100_000_000);
    site.seal_stripes(2);
    set_policy(&mut site, RestorePolicy::OnDemand);
    assert!(site.get_status().is_rewriting_for_policy);
    site.seal_stripes(3);
    site.run_until(|site| !site.get_status().is_rewriting_for_policy && site.get_status().undigested_bytes == 0);
    assert!(list_blocks(&site).iter().all(|stripe| stripe.has_outline()));
    site
}

fn start_partial_copy() -> Site {
    let mut site = start_site(Duration::ZERO);
    site.rebuild_from_devices();
    assert!(site.archive.has_remote_blocks() && count_local_blocks(&site) == 0);
    site
}

fn list_blocks(site: &Site) -> Vec<Arc<Stripe>> {
    site.manifest().segments.iter().flat_map(|segment| site.manifest().iter_segment_stripes(segment)).cloned().collect()
}

fn count_local_blocks(site: &Site) -> usize {
    list_blocks(site).iter().filter(|stripe| site.live.files.stripes.contains_key(&stripe.hash())).count()
}

/// Disconnects devices until no block has more than `max_margin`.
fn lower_margin(site: &mut Site, blocks: &[Arc<Stripe>], max_margin: i32) {
    for index in (0..DEVICE_COUNT).rev() {
        if blocks.iter().any(|stripe| stripe.compute_margin(|holder| site.presence.is_online(holder)) > max_margin) {
            site.disconnect(index..index + 1);
        }
    }
}

/// Requests the sections of every entry whose first byte is below `bound`. Returns the time until none is missing.
fn fetch_sections(site: &mut Site, bound: u8) -> Duration {
    let (ranges, started_at) = (site.live.list_missing_ranges(|entry| entry[0] < bound), site.now);
    assert!(!ranges.is_empty());
    site.archive.on_event(
        site.now,
        &mut site.presence,
        &mut site.link,
        ArchiveEvent::RangesNeeded(ranges, Urgency::Interactive),
    );
    site.run_until(|site| site.live.list_missing_ranges(|entry| entry[0] < bound).is_empty());
    site.now - started_at
}

#[test]
fn a_spare_serves_from_the_outlines_and_refuses_what_needs_the_whole_copy() {
    let mut site = start_partial_copy();

    for request in [AdminRequest::RunDrill, AdminRequest::BeginImport] {
        assert_eq!(site.send_admin_request(request), Err(AdminError::CopyIncomplete));
    }
    let progress = site.send_admin_request(AdminRequest::CompleteErasures);
    assert_eq!(progress, Ok(AdminReply::Erasures(ErasureProgress::AwaitingCopy)));
    let status = site.get_status();
    assert_eq!(
        (status.deferred_attachments.unwrap().remaining_record_bytes, status.full_copy_reason),
        (status.stored_bytes, None)
    );

    site.run_until(|site| site.archive.has_all_stripes());
    assert!(!site.archive.has_remote_blocks() && count_local_blocks(&site) == 5);
}

#[test]
fn sections_arrive_in_one_round_with_a_third_of_the_holders_absent_and_one_silent() {
    let mut site = start_partial_copy();
    site.disconnect(0..DEVICE_COUNT / 3);
    site.devices[DEVICE_COUNT / 2].behavior = Behavior::Silent;

    assert!(fetch_sections(&mut site, 100) < Duration::from_millis(100));
    assert_eq!(count_local_blocks(&site), 0);
}

#[test]
fn other_holders_are_asked_when_several_are_silent() {
    let mut site = start_partial_copy();
    site.devices.iter_mut().step_by(3).for_each(|device| device.behavior = Behavior::Silent);

    assert!(fetch_sections(&mut site, 20) > SECOND);
    assert!(fetch_sections(&mut site, 40) < SECOND);
    assert_eq!(count_local_blocks(&site), 0);
}

#[test]
fn only_long_responses_take_turns() {
    let mut site = start_partial_copy();
    let count_turns = |site: &Site| site.devices.iter().map(|device| device.section_turn_count).sum::<usize>();
    fetch_sections(&mut site, 5);
    assert_eq!(count_turns(&site), 0);

    fetch_sections(&mut site, u8::MAX);

    assert!(count_turns(&site) > 0);
    assert_eq!(count_local_blocks(&site), 0);
}

#[test]
fn wrong_rows_and_wrong_outlines_lead_to_a_pull_of_the_whole_stripe() {
    let mut site = start_partial_copy();
    site.devices.iter_mut().step_by(2).for_each(|device| device.behavior = Behavior::Corrupting);
    assert!(fetch_sections(&mut site, u8::MAX) < site.config.drain_period && count_local_blocks(&site) > 0);

    site.rebuild_from_devices();
    assert!(count_local_blocks(&site) > 0);
}

#[test]
fn only_the_page_without_a_margin_is_copied_first() {
    let mut site = start_site(Duration::ZERO);
    let stripe = list_blocks(&site).remove(0);
    corrupt_stripe(&mut site, stripe.hash(), 0..DEVICE_COUNT - usize::from(stripe.data_count) - 3);

    site.rebuild_from_devices();

    assert!(site.live.files.stripes.contains_key(&stripe.hash()) && count_local_blocks(&site) == 2);
}

#[test]
fn a_spare_copies_everything_first_and_says_why() {
    for expected in [
        FullCopyReason::SmallHistory,
        FullCopyReason::Recovery,
        FullCopyReason::NoMargin,
        FullCopyReason::HiddenStations,
    ] {
        let mut site = start_site(if expected == FullCopyReason::SmallHistory { MINUTE } else { Duration::ZERO });
        let blocks = list_blocks(&site);
        site.start_server(MemoryFiles::default());
        match expected {
            FullCopyReason::Recovery => site.archive.require_full_copy(expected),
            FullCopyReason::NoMargin => lower_margin(&mut site, &blocks, 3),
            FullCopyReason::HiddenStations => site
                .link
                .record_load(site.now, LinkLoad { hidden_hint_count: DEVICE_COUNT as u64, ..LinkLoad::default() }),
            _ => {}
        }

        site.finish_restore();

        assert!(site.archive.has_all_stripes(), "{expected}");
        assert_eq!(site.get_status().full_copy_reason, Some(expected.to_string()));
    }
}

#[test]
fn the_copy_starts_at_once_when_the_margin_falls() {
    let mut site = start_partial_copy();
    let blocks = list_blocks(&site);
    lower_margin(&mut site, &blocks, 3);

    site.run_for(site.config.drain_period / 2);

    assert!(site.archive.has_all_stripes());
}

#[test]
fn when_holders_leave_the_status_names_them_and_nothing_is_rewritten_or_lost() {
    let mut site = start_partial_copy();
    let blocks = list_blocks(&site);
    lower_margin(&mut site, &blocks, -1);
    site.add_devices(10, 100_000_000);
    (0..8).for_each(|_| site.seal_stripes(1));
    site.run_for(30 * MINUTE);

    assert!(list_blocks(&site).starts_with(&blocks));
    assert!(!site.archive.list_blocked_attachments(&site.presence).hashes.is_empty());
    let needed_devices = site.get_status().deferred_attachments.unwrap().needed_devices;

    // A second spare has only the devices.
    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restore_blocked());
    site.connect_by_name(&needed_devices);
    site.finish_restore();
}

#[test]
fn a_restore_whose_tail_needs_a_departed_holder_is_blocked_and_names_the_stripe() {
    let mut site = start_site(Duration::ZERO);
    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restored());
    let blocks = list_blocks(&site);
    lower_margin(&mut site, &blocks, -1);
    let ranges = site.live.list_missing_ranges(|_| true)[..1].to_vec();

    site.archive.on_event(
        site.now,
        &mut site.presence,
        &mut site.link,
        ArchiveEvent::RangesNeeded(ranges.clone(), Urgency::Backlog),
    );
    site.run_until(|site| site.archive.is_restore_blocked());

    assert_eq!(site.archive.list_blocked_stripes(&site.presence).hashes, [ranges[0].hash].into());
    site.connect(0..DEVICE_COUNT);
    site.run_until(|site| site.live.iter_remote_entries().all(|(hash, ..)| hash != ranges[0].hash));
}

#[test]
fn a_spare_that_has_deleted_its_older_copy_for_space_copies_everything_first() {
    let mut site = start_site(Duration::ZERO);
    site.start_server(MemoryFiles::default());
    site.live.files.stripes.insert(DISK_FILLING_STRIPE, Default::default());

    site.finish_restore();

    assert!(site.archive.has_all_stripes());
    assert_eq!(site.get_status().full_copy_reason, Some(FullCopyReason::DiskFull.to_string()));
}

#[test]
fn a_history_with_gaps_is_never_served_on_demand() {
    let mut site = start_site(Duration::ZERO);
    let lost_hash = list_blocks(&site)[0].hash();
    corrupt_stripe(&mut site, lost_hash, 0..DEVICE_COUNT);
    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restore_blocked());
    site.archive.permit_losses([lost_hash].into());
    site.run_until(|site| site.archive.is_restored());
    site.expected_log.clone_from(&site.live.log);
    site.finish_restore();
    site.run_until(|site| !site.archive.is_holding_admission());

    site.rebuild_from_devices();

    assert!(site.archive.has_all_stripes());
    assert_eq!(site.get_status().full_copy_reason, Some(FullCopyReason::Gaps.to_string()));
}

#[test]
fn a_dozen_devices_of_a_large_site_hold_every_outlined_block() {
    let config = ArchiveConfig { min_on_demand_saving: Duration::ZERO, min_fragment_bytes: 1, ..create_config() };
    let mut site = Site::start_with(config, 300, 100_000_000);
    set_policy(&mut site, RestorePolicy::OnDemand);

    site.seal_stripes(8);

    let list_range_holders = |stripe: &Arc<Stripe>| {
        let holders = stripe.count_fragments_by_holder(|_| true).into_iter();
        BTreeSet::from_iter(holders.filter(|&(_, count)| count == 3))
    };
    let holder_sets = BTreeSet::from_iter(list_blocks(&site).iter().map(list_range_holders));
    assert_eq!(Vec::from_iter(holder_sets.iter().map(BTreeSet::len)), [12]);
}
