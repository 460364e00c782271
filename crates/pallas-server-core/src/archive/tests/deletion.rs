use pallas_codec::entry::{ProducerId, WriteId};
use pallas_wire::content::ContentChunk;
use pallas_wire::ids::BatchPosition;
use pallas_wire::write::{AdmittedWrite, Write};

use super::site::*;
use crate::archive::PendingChunk;
use crate::archive::status::JobKind;

#[test]
fn an_absent_device_deletes_merged_inputs_when_it_returns() {
    let mut site = Site::start(120);
    for _ in 0..4 {
        site.save_entries(5);
        site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
        site.run_until(Site::is_sealed);
    }
    site.disconnect(0..20);
    site.run_for(2 * MINUTE);
    assert_eq!(site.manifest().segments.len(), 1);
    assert!(!site.is_storage_exact());

    site.connect(0..20);
    site.run_until(Site::is_storage_exact);
    assert_eq!(site.live.files.stripes.len(), site.manifest().iter_stripes().len());
}

#[test]
fn nothing_is_deleted_before_the_commit_and_audits_delete_what_was_abandoned() {
    let mut site = Site::start(12);
    for _ in 0..4 {
        site.save_entries(5);
        site.run_until(Site::is_sealed);
    }
    site.is_holding_commits = true;
    site.run_for(30 * MINUTE);
    assert!(site.get_status().traffic.contains_key(&JobKind::Merge));

    site.is_holding_commits = false;
    site.rebuild_from_devices();
    site.run_until(Site::is_storage_exact);
}

/// Returns a write whose content `site` has placed, and lists it as a batch that no seal reaches.
fn log_content(site: &mut Site) -> AdmittedWrite {
    let chunk = PendingChunk::new(ContentChunk { id: "photo/0".into(), value: vec![1; 10_000].into() });
    site.archive.place_content(site.now, &mut site.presence, &mut site.link, std::slice::from_ref(&chunk));
    site.run_until(|_| chunk.get_reference().is_some());
    let id = WriteId { producer: ProducerId([1; 12]), sequence: 1 };
    let write = Write { id, previous_producer_write: None, time_ms: 0, changes: Vec::new() };
    let admitted = AdmittedWrite { content: chunk.get_reference(), ..AdmittedWrite::new(write, "".into()) };
    site.archive.record_logged_content(BatchPosition(u64::MAX), std::slice::from_ref(&admitted));
    admitted
}

#[test]
fn unsealed_content_does_not_delay_the_deletion_of_garbage() {
    let mut site = Site::start(12);
    log_content(&mut site);

    // The second seal replaces the root of the first.
    for _ in 0..2 {
        site.save_entries(5);
        site.run_until(Site::is_sealed);
    }

    site.run_until(Site::is_storage_exact);
}

#[test]
fn the_deletion_floor_of_a_successor_stays_below_the_content_that_it_has_not_sealed() {
    let mut site = Site::start(12);
    let admitted = log_content(&mut site);
    site.save_entries(5);
    site.run_until(Site::is_sealed);
    let expected = site.root.deletion_floor;

    site.rebuild_from_devices();
    site.archive.record_logged_content(BatchPosition(u64::MAX), &[admitted]);
    site.save_entries(5);
    site.run_until(Site::is_sealed);

    assert_eq!(site.root.deletion_floor, expected);
}
