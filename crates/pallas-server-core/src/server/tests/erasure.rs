//! Rewrites on sites with full devices (rule E3).

use pallas_codec::entry::{ProducerId, RecordKey, WriteId};
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};

use super::cluster::Cluster;
use crate::archive::ArchiveConfig;

/// Seals a record of `character_count` random characters and a small one, and returns the key of the latter.
fn seal_segment(cluster: &mut Cluster, character_count: usize) -> RecordKey {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(cluster.get_log(0).len() as u64);
    let value = format!(r#"{{"note":"{}"}}"#, Alphanumeric.sample_string(&mut rng, character_count));
    let write = cluster.devices[0].create_write(value);
    cluster.devices[0].offer_write(&write);
    let key = cluster.save_write(0).changes.remove(0).key;
    cluster.wait_until_sealed(0);
    cluster.run_for_seconds(5);
    key
}

fn set_free_bytes(cluster: &mut Cluster, devices: &[usize], free_bytes: u64) {
    cluster.disconnect_devices(devices);
    for &device in devices {
        let storage = &mut cluster.devices[device].storage;
        storage.capacity_bytes =
            Some(free_bytes + storage.entries.values().map(|value| value.len() as u64).sum::<u64>());
    }
    cluster.connect_devices(0, devices);
    cluster.run_for_seconds(5);
}

/// Returns once `server` stores no value of `keys`.
#[track_caller]
pub(super) fn erase_records(cluster: &mut Cluster, server: usize, keys: &[RecordKey]) {
    log_marker(cluster, server, keys, ErasureMarker::create_changes("marker".into(), ErasureReason::Record, keys));
}

/// As [`erase_records`], with the `changes` of the marker's write.
#[track_caller]
pub(super) fn log_marker(cluster: &mut Cluster, server: usize, keys: &[RecordKey], changes: Vec<Change>) {
    let id = WriteId { producer: ProducerId([255; 12]), sequence: 1 };
    let admitted = AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, "ana".into());
    let machine = &mut cluster.servers[server].machine;
    machine.log_erasure(machine.get_restored_epoch().unwrap(), vec![admitted]);
    cluster.wait_until(|cluster| {
        let mut entries = cluster.servers[server].workspace.log.iter();
        cluster.get_log(server).contains(&id)
            && entries.all(|entry| entry.value.is_empty() || !keys.contains(&entry.key))
    });
}

#[test]
fn the_steps_of_an_erasure_wait_for_a_full_device_only_once() {
    let mut cluster = Cluster::start_site(8);
    let keys = [(); 3].map(|()| seal_segment(&mut cluster, 0));

    set_free_bytes(&mut cluster, &[7], 0);

    erase_records(&mut cluster, 0, &keys);
}

#[test]
fn the_versions_of_one_record_wait_for_full_devices_only_once() {
    let mut cluster = Cluster::start_site(8);
    let key = seal_segment(&mut cluster, 0);
    for _ in 0..2 {
        let mut write = cluster.devices[0].create_write("{}");
        write.changes[0].key = key.clone();
        cluster.devices[0].offer_write(&write);
        cluster.wait_until_saved(0, &write);
        cluster.wait_until_sealed(0);
    }
    set_free_bytes(&mut cluster, &[6, 7], 0);
    let start_time = cluster.now;

    erase_records(&mut cluster, 0, &[key]);

    assert_eq!((cluster.now - start_time).as_secs() / ArchiveConfig::default().scan_interval.as_secs(), 4);
}

#[test]
fn a_rewrite_takes_a_higher_k_if_too_few_devices_have_space_for_the_former() {
    let mut cluster = Cluster::start_site(11);
    let key = seal_segment(&mut cluster, 60_000);
    set_free_bytes(&mut cluster, &[5, 6, 7, 8, 9, 10], 25_000);

    erase_records(&mut cluster, 0, &[key]);

    let manifest = cluster.servers[0].machine.archive().manifest().unwrap();
    let stripe = manifest.iter_segment_stripes(&manifest.segments[0]).next().unwrap();
    assert_eq!(stripe.data_count, 3);
}

/// Erases a record of a 45 kB block, beside a staged merge and with `free_bytes` on each online device.
fn erase_beside_staged_merge(merged_character_count: usize, free_bytes: u64) {
    let mut cluster = Cluster::start_site(7);
    (0..3).for_each(|_| drop(seal_segment(&mut cluster, merged_character_count)));
    cluster.disconnect_devices(&[6]);
    seal_segment(&mut cluster, merged_character_count);
    let key = seal_segment(&mut cluster, 60_000);
    set_free_bytes(&mut cluster, &[0, 1, 2, 3, 4, 5], free_bytes);
    let staged = &cluster.servers[0].machine.archive().manifest().unwrap().staged_segments;
    assert_eq!(Vec::from_iter(staged.iter().map(|segment| segment.positions.start().0)), [1]);

    erase_records(&mut cluster, 0, &[key]);
}

#[test]
fn a_rewrite_fits_beside_a_staged_merge() {
    erase_beside_staged_merge(3_000, 45_000);
}

#[test]
fn a_rewrite_takes_the_space_of_a_staged_merge() {
    erase_beside_staged_merge(20_000, 15_000);
}
