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

fn set_policy(site: &mut Site, policy: RestorePolicy) {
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
fn corrupt_stripe(site: &mut Site, hash: Hash, indexes: std::ops::Range<usize>) {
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
    assert_eq!(site.send_admin_request(AdminRequest::RunDrill), Err(AdminError::RestoringAttachments));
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
    let record_bytes = site.get_status().stored_bytes - site.manifest().sum_attachment_bytes(&site.manifest().segments);
    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.get_status().restore.is_some_and(|restore| restore.verified_bytes > record_bytes));
    site.disconnect(0..4);
    site.run_for(MINUTE);
    assert!(!site.archive.is_restored());
    // The holders answer digests, but their reads are useless.
    site.devices.iter_mut().for_each(|device| device.behavior = Behavior::Corrupting);

    site.connect(0..DEVICE_COUNT);

    site.finish_restore();
    assert!(!site.archive.has_all_stripes());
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
