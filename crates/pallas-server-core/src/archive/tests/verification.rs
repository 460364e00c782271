//! Rebuilds under the restore policy `records`.

use pallas_wire::compatibility::Release;

use super::site::*;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::*;

/// Each attachment has k = 1, and a fragment on each device.
const DEVICE_COUNT: usize = 8;

fn start_site() -> Site {
    let mut site =
        Site::start_with(ArchiveConfig { max_page_stripes: 8, ..create_config() }, DEVICE_COUNT, 100_000_000);
    site.live.attachment_interval = Some(5);
    site.seal_stripes(5);
    set_policy(&mut site, RestorePolicy::Records);
    site
}

pub fn set_policy(site: &mut Site, policy: RestorePolicy) {
    assert_eq!(site.send_admin_request(AdminRequest::SetRestorePolicy(policy)), Ok(AdminReply::Queued));
    site.run_until(|site| site.get_status().restore_policy == Some(policy));
}

fn list_attachments(site: &Site) -> Vec<Hash> {
    site.manifest().segments.iter().flat_map(|segment| segment.split_stripes().1).copied().collect()
}

fn list_local_attachments(site: &Site) -> Vec<Hash> {
    list_attachments(site).into_iter().filter(|hash| site.live.files.stripes.contains_key(hash)).collect()
}

/// Damages the fragments of the stripe `hash` on the devices at `indexes`.
pub fn corrupt_stripe(site: &mut Site, hash: Hash, indexes: std::ops::Range<usize>) {
    site.corrupt_fragments(indexes.clone());
    for device in &mut site.devices[indexes] {
        device.storage.corrupt_keys.retain(|(_, key)| key.starts_with(&hash.0));
    }
}

#[test]
fn an_unconfigured_spare_follows_the_policy_and_completes_its_copy_later() {
    let mut site = start_site();

    site.rebuild_from_devices();

    assert!(list_attachments(&site).len() > 30 && list_local_attachments(&site).is_empty());
    assert!(!site.archive.has_all_stripes());
    assert_eq!(site.send_admin_request(AdminRequest::RunDrill), Err(AdminError::CopyIncomplete));
    site.run_until(|site| site.archive.has_all_stripes());
    assert_eq!(list_local_attachments(&site), list_attachments(&site));

    set_policy(&mut site, RestorePolicy::Full);
    site.rebuild_from_devices();
    assert!(site.archive.has_all_stripes());
}

#[test]
fn the_policy_needs_format_level_5() {
    let mut site = Site::start(DEVICE_COUNT);
    site.set_format_level(FormatLevel::V0_4);

    let result = site.send_admin_request(AdminRequest::SetRestorePolicy(RestorePolicy::Records));

    assert_eq!(result, Err(AdminError::PolicyNeedsUpgrade));
}

#[test]
fn only_the_page_that_damage_leaves_without_a_margin_of_4_is_pulled_first() {
    for (damaged_count, is_pulled) in [(3, false), (4, true)] {
        let mut site = start_site();
        let hash = list_attachments(&site)[20];
        let pages = site.manifest().iter_pages().filter_map(|page| site.manifest().get_page(page.hash()));
        let mut pages = pages.map(|page| BTreeSet::from_iter(page.attachments.iter().map(|stripe| stripe.hash())));
        let damaged_page = pages.find(|hashes| hashes.contains(&hash)).unwrap();
        drop(pages);
        corrupt_stripe(&mut site, hash, 0..damaged_count);

        site.rebuild_from_devices();

        let expected = if is_pulled { damaged_page } else { BTreeSet::new() };
        assert_eq!(BTreeSet::from_iter(list_local_attachments(&site)), expected);
    }
}

#[test]
fn absent_silent_revoked_and_outdated_holders_verify_nothing() {
    let faults: [fn(&mut Site, usize); 4] = [
        |site, index| site.disconnect(index..index + 1),
        |site, index| site.devices[index].behavior = Behavior::Silent,
        |site, index| {
            site.archive.on_member_revoked(site.now, &mut site.presence, &mut site.link, site.devices[index].member)
        },
        |site, index| {
            site.devices[index].release = Release::V0_4;
            site.presence.record_release(site.devices[index].member, Release::V0_4);
        },
    ];
    for (fault_count, is_complete) in [(3, false), (4, true)] {
        let mut site = start_site();
        site.start_server(MemoryFiles::default());
        // The first fault is the only one that each case has, so every kind must count in the second.
        faults.iter().take(fault_count).enumerate().for_each(|(index, inject_fault)| inject_fault(&mut site, index));

        site.finish_restore();

        assert_eq!(site.archive.has_all_stripes(), is_complete);
    }
}

#[test]
fn an_attachment_without_an_intact_fragment_blocks_the_rebuild() {
    let mut site = start_site();
    let hash = list_attachments(&site)[20];
    corrupt_stripe(&mut site, hash, 0..DEVICE_COUNT);

    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restore_blocked());
    site.run_for(MINUTE);

    assert!(!site.archive.is_restored());
    assert_eq!(site.archive.list_blocked_stripes(&site.presence).hashes, [hash].into());
}

#[test]
fn a_pull_of_attachments_ends_once_further_holders_verify_them() {
    let mut site = start_site();
    site.disconnect(4..DEVICE_COUNT);
    let (attachments, mut files) = (list_attachments(&site), site.live.files.clone());
    files.stripes.retain(|hash, _| !attachments.contains(hash));
    // The holders compute digests, but no pull from them succeeds.
    site.devices.iter_mut().for_each(|device| device.behavior = Behavior::Corrupting);
    site.start_server(files);
    site.run_until(|site| site.archive.is_restore_blocked());

    site.connect(4..DEVICE_COUNT);

    site.finish_restore();
    assert_eq!(list_local_attachments(&site), []);
}

#[test]
fn attachments_of_level_4_are_pulled_first_until_they_have_digests() {
    let mut site = Site::start(DEVICE_COUNT);
    site.set_format_level(FormatLevel::V0_4);
    site.live.attachment_interval = Some(5);
    site.seal_stripes(5);
    site.config.scan_interval = 10 * MINUTE;
    site.rebuild_from_devices();
    site.run_for(MINUTE);
    site.set_format_level(FormatLevel::V0_5);
    set_policy(&mut site, RestorePolicy::Records);
    assert!(site.get_status().undigested_bytes > 0);

    site.rebuild_from_devices();
    assert!(site.archive.has_all_stripes());

    site.run_until(|site| site.get_status().undigested_bytes == 0);
    site.rebuild_from_devices();
    assert_eq!(list_local_attachments(&site), []);
}

/// Returns a spare that serves without any attachment, and has not begun to copy them.
fn start_partial_copy(config: ArchiveConfig) -> Site {
    let mut site = start_site();
    site.config = config;
    site.rebuild_from_devices();
    assert_eq!(list_local_attachments(&site), []);
    site
}

#[test]
fn the_copy_starts_with_the_attachments_whose_holders_have_left() {
    let mut site = Site::start_with(create_config(), DEVICE_COUNT, 100_000_000);
    site.live.attachment_interval = Some(1);
    site.config.repair_airtime_share = 1e-9;
    site.seal_stripes(8);
    let older_attachments = list_attachments(&site);
    // Only the newer attachments depend on the devices that leave.
    site.add_devices(DEVICE_COUNT, 100_000_000);
    site.disconnect(0..3);
    site.is_failing = |work| matches!(work, Work::BuildSegment { positions, .. } if positions.start().0 == 1);
    site.seal_stripes(1);
    site.connect(0..3);
    set_policy(&mut site, RestorePolicy::Records);
    site.rebuild_from_devices();

    site.disconnect(DEVICE_COUNT..2 * DEVICE_COUNT);
    site.run_until(|site| list_local_attachments(site).len() >= 256);

    let (local, all) = (list_local_attachments(&site), list_attachments(&site));
    assert!(older_attachments.len() > 300 && all.len() > older_attachments.len() + 30);
    assert!(all.iter().filter(|hash| !older_attachments.contains(hash)).all(|hash| local.contains(hash)));
}

#[test]
fn a_copy_without_holders_names_them_and_continues_when_they_return() {
    let mut site = start_partial_copy(ArchiveConfig { slice_stripe_count: 4, ..create_config() });
    let attachment_bytes = site.manifest().sum_attachment_bytes(&site.manifest().segments);

    site.disconnect(0..DEVICE_COUNT);
    site.run_for(2 * MINUTE);

    let status = site.get_status().deferred_attachments.unwrap();
    assert_eq!((status.remaining_bytes, status.remaining_seconds), (attachment_bytes, None));
    assert_eq!(
        Vec::from_iter(site.archive.list_blocked_attachments(&site.presence).hashes).len(),
        list_attachments(&site).len()
    );
    site.connect_by_name(&status.needed_devices);
    site.run_until(|site| site.archive.has_all_stripes());
}

#[test]
fn a_second_spare_verifies_the_attachments_of_a_partial_copy_again_after_merges() {
    let mut site = start_partial_copy(ArchiveConfig { max_page_stripes: 8, ..create_config() });
    site.is_failing = |work| matches!(work, Work::CollectFragments { .. });
    let (attachments, positions) = (list_attachments(&site), site.manifest().segments[0].positions.clone());
    while site.manifest().segments[0].positions == positions {
        site.seal_stripes(3);
        site.run_for(MINUTE);
    }
    assert!(attachments.iter().all(|hash| !site.live.files.stripes.contains_key(hash)));
    site.is_failing = |_| false;
    site.disconnect(0..2);

    site.rebuild_from_devices();

    assert_eq!(list_local_attachments(&site), []);
    site.run_until(|site| site.archive.has_all_stripes());
    assert!(attachments.iter().all(|hash| site.live.files.stripes.contains_key(hash)));
}

#[test]
fn a_rebuild_that_frees_a_full_disk_keeps_its_attachments() {
    let mut site = Site::start(DEVICE_COUNT);
    site.live.attachment_interval = Some(5);
    site.seal_stripes(5);
    set_policy(&mut site, RestorePolicy::Records);
    let attachments = list_attachments(&site);
    let mut files = site.live.files.clone();
    files.stripes.insert(DISK_FILLING_STRIPE, Default::default());

    site.start_server(files);
    site.finish_restore();

    assert!(!site.live.files.stripes.contains_key(&DISK_FILLING_STRIPE));
    assert_eq!(list_local_attachments(&site), attachments);
}

#[test]
fn a_page_that_loses_its_digests_during_the_copy_is_copied_first() {
    let mut site =
        Site::start_with(ArchiveConfig { max_page_stripes: 32, ..create_config() }, DEVICE_COUNT, 100_000_000);
    site.live.attachment_interval = Some(1);
    site.seal_stripes(12);
    set_policy(&mut site, RestorePolicy::Records);
    site.rebuild_from_devices();
    let (hash, member) = (list_attachments(&site)[300], site.devices[0].member);
    corrupt_stripe(&mut site, hash, 0..1);
    site.archive.require_confirmation(site.now, &mut site.presence, &mut site.link, member);
    site.run_until(|site| site.get_status().undigested_bytes > 0);
    let pages = site.manifest().iter_pages().filter_map(|page| site.manifest().get_page(page.hash()));
    let undigested =
        Vec::from_iter(pages.filter(|page| page.lacks_digests()).flat_map(|page| page.attachments.clone()));

    site.run_until(|site| undigested.iter().all(|stripe| site.live.files.stripes.contains_key(&stripe.hash())));

    assert!(list_local_attachments(&site).len() < list_attachments(&site).len() / 2);
    site.run_until(|site| site.get_status().undigested_bytes == 0);
}
