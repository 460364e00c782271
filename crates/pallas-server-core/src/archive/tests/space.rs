use pallas_wire::content::ContentChunk;
use pallas_wire::ids::{BatchPosition, LogPoint};

use super::sealing::start_site_with_staged_merge;
use super::site::*;
use crate::archive::status::{JobKind, Shortage, SpaceStatus};
use crate::archive::{PendingChunk, SpaceUse};

/// Reserves and saves a batch of one entry, as admission does.
fn save_batch(site: &mut Site) {
    let write = site.append_entries(1);
    let end = LogPoint { write, batch: BatchPosition(write.0), ..LogPoint::default() };
    site.archive.ledger_mut().reserve_batch(end, ENTRY_BYTES as u64 + 128, true);
    site.archive.on_saved(site.now, &mut site.presence, &mut site.link, end, ENTRY_BYTES as u64);
}

fn set_capacities(site: &mut Site, capacity_bytes: u64) {
    site.devices.iter_mut().for_each(|device| device.storage.capacity_bytes = Some(capacity_bytes));
    site.connect(0..site.devices.len());
}

#[test]
fn after_a_loss_of_space_a_prefix_is_sealed_and_the_rest_is_reported() {
    let mut site = Site::start_with(create_config(), 5, 1_000_000);
    (0..40).for_each(|_| save_batch(&mut site));

    set_capacities(&mut site, 100_000);
    site.run_for(5 * MINUTE);

    assert!((20..40).contains(&site.root.sealed.write.0), "{:?}", site.root.sealed);
    assert!(site.get_status().seal_failure.is_some_and(|failure| failure.seconds >= 60));
    set_capacities(&mut site, 1_000_000);
    site.run_until(Site::is_sealed);
    assert_eq!(site.get_status().seal_failure, None);
    site.rebuild_from_devices();
}

#[test]
fn repair_leaves_the_space_of_a_seal_and_its_manifest() {
    let mut site = Site::start_with(create_config(), 5, 1_000_000);
    for _ in 0..30 {
        save_batch(&mut site);
        site.run_until(Site::is_sealed);
    }
    site.disconnect(0..5);
    site.add_devices(5, 130_000);

    (0..10).for_each(|_| save_batch(&mut site));

    site.run_until(|site| {
        let has_reports = site.presence.iter().all(|(_, device)| device.free_bytes > 0);
        assert!(!has_reports || site.archive.can_seal_admitted_writes(&site.presence, |_| 0));
        site.is_sealed()
    });
    assert_eq!(site.get_status().last_error, None);
}

#[test]
fn a_staged_merge_is_dropped_without_any_free_space() {
    let mut site = start_site_with_staged_merge();
    assert_eq!(site.manifest().staged_segments.len(), 1);

    for storage in site.devices.iter_mut().map(|device| &mut device.storage) {
        storage.capacity_bytes = Some(storage.entries.values().map(|value| value.len() as u64).sum());
    }
    site.connect(0..25);
    site.archive.set_space_status(SpaceStatus { shortage: Some(Shortage::Records), ..SpaceStatus::default() });
    site.save_entries(1);

    site.run_until(Site::is_sealed);
    site.rebuild_from_devices();
}

#[test]
fn admission_leaves_the_space_of_a_running_seal_that_has_lost_a_holder() {
    let mut site = Site::start_with(create_config(), 5, 1_000_000);
    site.add_devices(1, 100_000);
    site.run_for(SECOND);
    (0..22).for_each(|_| save_batch(&mut site));
    site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
    site.run_until(|site| site.get_status().traffic.contains_key(&JobKind::Seal));
    let get_admissible_bytes =
        |site: &Site| site.archive.compute_balances(&site.presence).compute_admissible_bytes(SpaceUse::Record);
    assert!(get_admissible_bytes(&site) > 300_000);

    site.disconnect(0..1);

    assert_eq!(get_admissible_bytes(&site), 0);
    site.run_until(Site::is_sealed);
}

#[test]
#[should_panic(expected = "unlogged content blocks the seal")]
fn unlogged_content_is_deleted_if_it_fills_one_of_five_devices() {
    let mut site = Site::start_with(create_config(), 5, 2_000_000);
    let sum_stored_bytes =
        |site: &Site| site.devices[0].storage.entries.values().map(|value| value.len() as u64).sum::<u64>();
    let chunk = PendingChunk::new(ContentChunk { id: "photo/0".into(), value: vec![1; 250_000].into() });
    site.archive.place_content(site.now, &mut site.presence, &mut site.link, std::slice::from_ref(&chunk));
    site.run_until(|_| chunk.get_reference().is_some());
    let content_bytes = sum_stored_bytes(&site);
    assert!(content_bytes > 20 * ENTRY_BYTES as u64, "{content_bytes}");

    site.devices[0].storage.capacity_bytes = Some(content_bytes);
    site.connect(0..5);
    drop(chunk);
    save_batch(&mut site);
    site.run_for(10 * MINUTE);

    let is_sealed_without_added_space = site.is_sealed();
    set_capacities(&mut site, 2_000_000);
    site.run_until(Site::is_sealed);
    assert!(is_sealed_without_added_space, "unlogged content blocks the seal");
}
