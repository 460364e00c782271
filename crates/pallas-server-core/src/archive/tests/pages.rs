//! The pages of the manifest on a site with many attachments.

use std::collections::BTreeSet;

use pallas_device_core::holder;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::stripe::Stamp;

use super::site::*;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::*;

const DEVICE_COUNT: usize = 12;
const MAX_PAGE_STRIPES: usize = 8;

/// Each stripe of records comes with about 10 attachments.
fn start_site(config: ArchiveConfig, format_level: FormatLevel, stripe_count: usize) -> Site {
    let config = ArchiveConfig { max_page_stripes: MAX_PAGE_STRIPES, ..config };
    let mut site = Site::start_with(config, DEVICE_COUNT, 100_000_000);
    site.set_format_level(format_level);
    site.live.attachment_interval = Some(5);
    site.seal_stripes(stripe_count);
    site
}

fn iter_pages(site: &Site) -> impl Iterator<Item = (Hash, &Page)> {
    let hashes = site.manifest().segments.iter().flat_map(Segment::iter_pages);
    hashes.map(|hash| (hash, site.manifest().get_page(hash).unwrap()))
}

fn list_page_hashes(site: &Site) -> BTreeSet<Hash> {
    iter_pages(site).map(|(hash, _)| hash).collect()
}

fn has_all_digests(site: &Site) -> bool {
    iter_pages(site).all(|(_, page)| !page.lacks_digests())
}

fn get_attachments(site: &Site) -> &[Hash] {
    site.manifest().segments[0].split_stripes().1
}

/// Compares the digests of each page with those of the fragments that the devices return.
#[track_caller]
fn assert_digests_match(site: &mut Site) {
    for page in Vec::from_iter(iter_pages(site).map(|(_, page)| page.clone())) {
        let mut digests = HolderDigests::default();
        for (stripe, location) in
            page.attachments.iter().flat_map(|stripe| stripe.locations.iter().map(move |location| (stripe, location)))
        {
            let device = site.devices.iter_mut().find(|device| location.holder == device.member.into()).unwrap();
            let (id, length) = (stripe.get_fragment_id(location.index), stripe.fragment_size() as u32);
            let request = HolderRequest::Read { request_id: 0, id, offset: 0, length };
            let responses = holder::handle_request(&mut device.storage, request).unwrap();
            let [HolderResponse::Data { data: Some(data), .. }] = &responses[..] else { panic!("{id:?} is missing") };
            digests.toggle_fragment(location.holder, data);
        }
        assert_eq!(page.digests, (!page.attachments.is_empty()).then_some(digests));
    }
}

/// Has the first holder of the stripe `hash` lose its fragment, and waits until the manifest no longer lists it.
fn lose_one_fragment(site: &mut Site, hash: Hash) {
    let listed = site.manifest().get_stripe(hash).unwrap().clone();
    let device = site.devices.iter_mut().find(|device| listed.locations[0].holder == device.member.into()).unwrap();
    let (floor, id) =
        (Stamp { placement: u64::MAX, ..site.root.deletion_floor }, listed.get_fragment_id(listed.locations[0].index));
    holder::handle_request(&mut device.storage, HolderRequest::Delete { floor, ids: vec![id] }).unwrap();
    let member = device.member;
    site.archive.require_confirmation(site.now, &mut site.presence, &mut site.link, member);
    site.run_until(|site| !site.manifest().is_listed(listed.locations[0].holder, id));
}

#[test]
fn no_page_exceeds_its_limit_and_a_rebuild_reads_all_of_them() {
    let mut site = start_site(create_config(), FormatLevel::V0_5, 20);
    let expected_stripes = Vec::from_iter(site.manifest().iter_stripes().cloned());
    assert!(iter_pages(&site).all(|(_, page)| page.records.len().max(page.attachments.len()) <= MAX_PAGE_STRIPES));
    assert!(get_attachments(&site).len() > 20 * MAX_PAGE_STRIPES);

    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restored());

    assert_eq!(Vec::from_iter(site.manifest().iter_stripes().cloned()), expected_stripes);
    assert!(expected_stripes.iter().all(|stripe| site.live.files.stripes.contains_key(&stripe.hash())));
    site.finish_restore();
    assert_digests_match(&mut site);
}

#[test]
fn a_changed_stripe_replaces_only_its_subpage_and_the_page_of_its_segment() {
    let mut site = start_site(create_config(), FormatLevel::V0_5, 20);
    for hash in [get_attachments(&site)[50], site.manifest().segments[0].stripes[10]] {
        site.run_for(2 * MINUTE);
        let previous_pages = list_page_hashes(&site);

        lose_one_fragment(&mut site, hash);

        assert_eq!(list_page_hashes(&site).difference(&previous_pages).count(), 2);
        assert_digests_match(&mut site);
    }
}

#[test]
fn a_merge_keeps_the_subpages_of_attachments_and_their_digests() {
    let mut site = start_site(create_config(), FormatLevel::V0_5, 3);
    let list_subpages = |site: &Site| {
        BTreeSet::from_iter(
            iter_pages(site).flat_map(|(_, page)| &page.attachment_subpages).map(|stripe| stripe.hash()),
        )
    };
    let previous_subpages = list_subpages(&site);
    let previous_positions = site.manifest().segments[0].positions.clone();

    while site.manifest().segments[0].positions == previous_positions {
        site.seal_stripes(3);
        site.run_for(MINUTE);
    }

    assert!(!previous_subpages.is_empty() && previous_subpages.is_subset(&list_subpages(&site)));
    assert_digests_match(&mut site);
    site.run_until(Site::is_storage_exact);
    site.rebuild_from_devices();
}

#[test]
fn digests_beyond_the_limit_of_a_publication_follow_later() {
    let mut site = start_site(ArchiveConfig { max_digested_bytes: 1, ..create_config() }, FormatLevel::V0_5, 3);
    assert_eq!(iter_pages(&site).filter(|(_, page)| page.digests.is_some()).count(), 1);

    site.run_until(has_all_digests);

    assert_digests_match(&mut site);
}

#[test]
fn a_damaged_attachment_is_fetched_before_its_page_gets_digests() {
    let config = ArchiveConfig { audit_interval: 100_000 * MINUTE, ..create_config() };
    let mut site = start_site(config, FormatLevel::V0_4, 3);
    site.live.files.stripes.insert(get_attachments(&site)[0], "damaged".into());
    site.set_format_level(FormatLevel::V0_5);

    site.run_until(has_all_digests);

    assert_digests_match(&mut site);
}

#[test]
fn a_site_of_level_4_has_flat_pages_until_it_is_upgraded() {
    let mut site = start_site(create_config(), FormatLevel::V0_4, 10);
    let hash = get_attachments(&site)[0];
    lose_one_fragment(&mut site, hash);
    site.rebuild_from_devices();
    site.run_for(5 * MINUTE);
    let pages = Vec::from_iter(list_page_hashes(&site).iter().map(|hash| &site.live.files.stripes[hash]));
    let versions = pages.iter().map(|page| coding::decrypt_metadata(&KEYRING, page).unwrap()[0]);
    assert_eq!(Vec::from_iter(versions), [2]);

    site.disconnect(7..DEVICE_COUNT);
    site.set_format_level(FormatLevel::V0_5);
    site.run_for(2 * MINUTE);
    assert!(!has_all_digests(&site), "the new pages would have fewer holders");

    site.connect(7..DEVICE_COUNT);
    site.run_until(has_all_digests);
    assert!(iter_pages(&site).all(|(_, page)| page.records.len().max(page.attachments.len()) <= MAX_PAGE_STRIPES));
    assert_digests_match(&mut site);
    site.rebuild_from_devices();
}

#[test]
fn attachments_that_are_read_in_slices_are_all_repaired_and_counted() {
    let mut site = start_site(ArchiveConfig { slice_stripe_count: 4, ..create_config() }, FormatLevel::V0_5, 5);
    let check_margin = |site: &mut Site| match site.send_admin_request(AdminRequest::CheckReadiness) {
        Ok(AdminReply::Readiness(report)) => report.now.margin,
        other => panic!("the check gave {other:?}"),
    };
    let initial_margin = check_margin(&mut site);
    let attachments = get_attachments(&site).to_vec();
    let hashes = [attachments[0], attachments[attachments.len() / 2], attachments[attachments.len() - 1]];
    let count_locations = |site: &Site, hash| site.manifest().get_stripe(hash).unwrap().locations.len();

    for hash in hashes {
        site.is_failing =
            |work| matches!(work, Work::EncodeFragments { data_count: 1, indexes, .. } if indexes.len() < DEVICE_COUNT);
        while count_locations(&site, hash) > 3 {
            lose_one_fragment(&mut site, hash);
        }
        assert_eq!(check_margin(&mut site), 2);

        site.is_failing = |_| false;
        site.run_until(|site| count_locations(site, hash) >= DEVICE_COUNT);
        assert_eq!(check_margin(&mut site), initial_margin);
    }
    assert_digests_match(&mut site);
}

#[test]
fn a_lost_subpage_blocks_only_its_own_stripes_and_can_be_given_up() {
    let mut site = start_site(create_config(), FormatLevel::V0_5, 10);
    let (lost_hash, lost_page) = iter_pages(&site).find(|(_, page)| page.records.is_empty()).unwrap();
    let expected_count = get_attachments(&site).len() - lost_page.attachments.len();
    let (floor, subpage) =
        (Stamp { placement: u64::MAX, ..site.root.deletion_floor }, site.manifest().get_stripe(lost_hash).unwrap());
    let ids = Vec::from_iter(subpage.locations.iter().map(|location| subpage.get_fragment_id(location.index)));
    for device in &mut site.devices {
        holder::handle_request(&mut device.storage, HolderRequest::Delete { floor, ids: ids.clone() }).unwrap();
    }

    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restore_blocked());
    assert_eq!(site.archive.list_blocked_stripes(&site.presence).hashes, [lost_hash].into());

    site.archive.permit_losses([lost_hash].into());
    site.finish_restore();
    site.run_until(|site| !site.archive.is_holding_admission());
    site.rebuild_from_devices();
    assert_eq!((get_attachments(&site).len(), site.manifest().segments[0].has_gaps), (expected_count, true));
}

#[test]
fn a_spare_that_defers_attachments_fetches_the_one_that_a_read_needs_first() {
    let config = ArchiveConfig { defers_attachments: true, ..create_config() };
    let mut site = start_site(config, FormatLevel::V0_5, 10);
    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_restored());
    assert!(!site.archive.has_all_stripes(), "the first value of the epoch would be stored as complete");
    site.finish_restore();
    let attachments = get_attachments(&site).to_vec();
    let count_local =
        |site: &Site| attachments.iter().filter(|hash| site.live.files.stripes.contains_key(hash)).count();
    assert!(count_local(&site) == 0 && !site.archive.has_all_stripes());

    let hash = attachments[attachments.len() - 1];
    site.archive.on_event(site.now, &mut site.presence, &mut site.link, ArchiveEvent::StripeNeeded(hash));
    site.run_until(|site| site.live.files.stripes.contains_key(&hash));
    assert_eq!(count_local(&site), 1);

    site.run_until(|site| site.archive.has_all_stripes());
    assert_eq!(count_local(&site), attachments.len());
}
