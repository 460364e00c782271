use super::site::*;
use crate::archive::Work;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::worker::WorkspaceIo;

#[test]
fn a_rebuild_pulls_each_byte_once_and_spreads_the_upload() {
    let mut site = Site::start_with(create_unspread_config(), 150, 100_000_000);
    site.seal_stripes(60);
    site.disconnect(0..50);
    let stored_bytes = site.get_status().stored_bytes;

    let duration = site.rebuild_from_devices();
    assert!(site.sum_uploaded_bytes() < stored_bytes * 101 / 100);
    assert!(duration.as_secs_f64() < stored_bytes as f64 / LINK_BYTES_PER_SECOND + 0.5, "{duration:?}");
    assert!(site.devices.iter().all(|device| device.uploaded_bytes < 2 * stored_bytes / 100));
}

#[test]
fn a_rebuild_passes_over_silent_corrupting_damaged_and_leaving_holders() {
    let mut site = Site::start(100);
    site.seal_stripes(20);
    site.devices[..15].iter_mut().for_each(|device| device.behavior = Behavior::Silent);
    site.devices[15..30].iter_mut().for_each(|device| device.behavior = Behavior::Corrupting);
    site.corrupt_fragments(30..45);

    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.sum_uploaded_bytes() > 1_000_000);
    site.disconnect(45..60);
    assert!(site.finish_restore() < 5 * SECOND);
}

#[test]
fn a_restart_transfers_only_what_its_disk_lacks() {
    let mut site = Site::start(30);
    site.seal_stripes(10);
    site.start_server(site.live.files.clone());
    site.finish_restore();
    assert_eq!(site.sum_uploaded_bytes(), 0);

    let mut old_files = site.live.files.clone();
    old_files.stripes.insert(site.manifest().segments[0].stripes[0], "damaged".into());
    site.seal_stripes(1);
    site.start_server(old_files);
    site.finish_restore();
    let lacking_bytes = (2 * ENTRIES_PER_STRIPE * ENTRY_BYTES) as u64;
    assert!((lacking_bytes..lacking_bytes * 105 / 100).contains(&site.sum_uploaded_bytes()));
}

#[test]
fn a_blocked_rebuild_names_the_stripe_and_the_devices_that_unblock_it() {
    let mut site = Site::start(20);
    site.seal_stripes(1);
    let stripe = site.manifest().get_stripe(site.manifest().segments[0].stripes[0]).unwrap().clone();
    site.disconnect(usize::from(stripe.data_count) - 1..20);

    site.start_server(MemoryFiles::default());
    site.run_for(10 * MINUTE);
    let status = site.get_status().restore.unwrap();
    assert!(!site.archive.is_restored() && site.live.log.is_empty());
    assert_eq!((status.blocked_stripes, status.remaining_seconds), (vec![stripe.hash().to_string()], None));
    assert_eq!(status.needed_devices.len(), 1);

    site.connect_by_name(&status.needed_devices);
    assert!(site.finish_restore() < 2 * SECOND);
}

#[test]
fn a_stripe_stays_blocked_while_its_damaged_fragments_are_retried() {
    let mut site = Site::start(7);
    site.seal_stripes(1);
    site.corrupt_fragments(0..7);
    site.start_server(MemoryFiles::default());
    site.run_until(|site| site.archive.is_root_blocked(&site.presence));

    let end_time = site.now + 2 * MINUTE;
    site.run_until(|site| {
        assert!(site.archive.is_root_blocked(&site.presence), "a recovery request would omit the root");
        site.now >= end_time
    });
}

#[test]
fn fragments_of_passing_devices_add_up_across_restarts() {
    let mut site = Site::start(20);
    site.seal_stripes(3);
    site.disconnect(0..20);
    site.live.files = MemoryFiles::default();
    for index in 0..5 {
        site.start_server(site.live.files.clone());
        site.connect(index..index + 1);
        site.run_for(3 * SECOND);
        site.disconnect(index..index + 1);
        assert_eq!(site.archive.is_restored(), index == 4);
    }
    site.finish_restore();
}

#[test]
fn a_restore_reports_a_disk_failure_and_resumes_after_it() {
    let mut site = Site::start(12);
    site.seal_stripes(2);
    site.is_failing = |work| matches!(work, Work::IngestStripe(_));
    site.start_server(MemoryFiles::default());
    site.run_for(MINUTE);
    assert!(!site.archive.is_restored());
    assert_eq!(site.get_status().last_error.unwrap(), "restoring failed: injected failure");

    site.is_failing = |_| false;
    site.finish_restore();
}

#[test]
fn presence_statistics_survive_a_rebuild() {
    let mut site = Site::start(20);
    site.disconnect(8..20);
    site.run_for(30 * MINUTE);
    site.connect(8..20);
    site.seal_stripes(1);

    site.rebuild_from_devices();
    assert_eq!(
        site.archive.list_holders(&site.presence, &site.link).iter().filter(|holder| holder.is_stable).count(),
        8
    );
}

#[test]
fn kept_fragments_are_decoded_without_any_holder() {
    let mut site = Site::start(7);
    site.seal_stripes(1);
    let mut files = site.live.files.clone();
    let stripe = site.manifest().get_stripe(site.manifest().segments[0].stripes[0]).unwrap();
    let content = files.stripes.remove(&stripe.hash()).unwrap();
    let indexes = Vec::from_iter(0..stripe.data_count);
    let coder = crate::archive::coding::StripeCoder::new(&KEYRING, stripe.hash(), stripe.data_count);
    let ids = indexes.iter().map(|&index| stripe.get_fragment_id(index));
    files.fragments.extend(ids.zip(coder.encode_fragments(&content, &indexes).unwrap()));

    site.disconnect(0..7);
    site.start_server(files);

    site.finish_restore();
}

#[test]
fn a_full_disk_drops_its_older_copy_only_while_the_devices_have_a_margin() {
    let mut site = Site::start(7);
    site.seal_stripes(2);
    site.disconnect(2..7);
    site.start_server(MemoryFiles::default());
    site.live.write_stripe(DISK_FILLING_STRIPE, Default::default()).unwrap();
    site.run_for(MINUTE);
    assert!(site.get_status().last_error.is_some());
    assert!(site.live.read_stripe(DISK_FILLING_STRIPE).is_some());

    site.connect(2..7);

    site.finish_restore();
}
