//! Snapshots that share their pages (rule W9).

use pallas_codec::entry::WriteId;
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadRequest};
use pallas_wire::query::{Query, QueryAnswer, Selection};
use pallas_wire::snapshot::{PAGE_WINDOW, SizeLimits, SnapshotPage, SnapshotQuery, SnapshotReceipt, SnapshotReply};

use super::cluster::Cluster;

/// With one record in each slice, these fill ten pages.
const RECORD_COUNT: usize = 320;

/// Returns a site with [`RECORD_COUNT`] records, and the last write of each device.
fn start_site() -> (Cluster, Vec<WriteId>) {
    let mut cluster = Cluster::start_site(8);
    let last_writes = (0..8).map(|device| {
        let writes = Vec::from_iter((0..RECORD_COUNT / 8).map(|_| cluster.offer_new_write(device)));
        cluster.wait_until_saved(device, writes.last().unwrap());
        writes.last().unwrap().id
    });
    let last_writes = last_writes.collect();
    cluster.servers[0].snapshot_results = Some(Vec::new());
    (cluster, last_writes)
}

/// Each job of a snapshot takes one step.
fn run_step(cluster: &mut Cluster) {
    let results = cluster.servers[0].snapshot_results.replace(Vec::new());
    results.into_iter().flatten().for_each(|event| cluster.pass_event(0, event));
    cluster.run_step();
}

fn request_snapshot(cluster: &mut Cluster, device: usize, last_write: WriteId, max_bytes: u64) {
    let query = Query::Snapshot(Box::new(SnapshotQuery {
        selection: Selection::Prefix { collection: "patients".into(), prefix: String::new() },
        since: None,
        after: None,
        limit: 1,
        size_limits: Some(SizeLimits { max_bytes, max_measured_bytes: 0 }),
    }));
    let request = ReadRequest { read_id: 1, query, producers: vec![last_write.producer], allow_stale: false };
    cluster.devices[device].send_request(ClientRequest::Read(request));
}

/// Returns the pages that `device` has received. Each must fit into one part.
fn list_pages(cluster: &Cluster, device: usize) -> Vec<SnapshotPage> {
    let parts = cluster.devices[device].replies.iter().filter_map(|reply| match reply {
        ClientReply::Snapshot(_, SnapshotReply::Part(part)) => Some(part),
        _ => None,
    });
    parts.map(|part| SnapshotPage::decode(&part.data).unwrap()).collect()
}

fn list_slices(cluster: &Cluster, device: usize) -> Vec<QueryAnswer> {
    list_pages(cluster, device).into_iter().flat_map(|page| page.slices).collect()
}

/// Has `devices` confirm each page until they have all records. The devices in `busy_devices` confirm only parts.
fn receive_snapshots(cluster: &mut Cluster, devices: &[usize], busy_devices: &[usize]) {
    for _ in 0..500 {
        for &device in devices.iter().chain(busy_devices) {
            let part_count = list_pages(cluster, device).len() as u32;
            let decoded_page_count = if devices.contains(&device) { part_count } else { 0 };
            let receipt = SnapshotReceipt { read_id: 1, part_count, decoded_page_count, is_final: false };
            cluster.devices[device].send_request(ClientRequest::SnapshotReceipt(receipt));
        }
        run_step(cluster);
        if devices.iter().all(|&device| list_slices(cluster, device).len() >= RECORD_COUNT) {
            return;
        }
    }
    panic!("the snapshots of devices {devices:?} are unfinished");
}

#[test]
fn equal_snapshots_share_their_pages_and_each_has_its_own_limit_and_window() {
    let (mut cluster, last_writes) = start_site();
    let (busy_device, full_device) = (3, 4);
    for (device, max_bytes) in (1..).zip([1 << 20, 1 << 30, 1 << 20, 1000]) {
        request_snapshot(&mut cluster, device, last_writes[device], max_bytes);
    }

    receive_snapshots(&mut cluster, &[1, 2], &[busy_device]);

    let slices = list_slices(&cluster, 1);
    assert!(slices.iter().all(|slice| slice.included_writes.contains(&last_writes[1])));
    assert!(list_slices(&cluster, 2).iter().all(|slice| slice.included_writes.contains(&last_writes[2])));
    assert!(list_pages(&cluster, 1)[..PAGE_WINDOW as usize] == list_pages(&cluster, busy_device));
    let mut replies = cluster.devices[full_device].replies.iter();
    assert!(replies.any(|reply| matches!(reply, ClientReply::Snapshot(_, SnapshotReply::Size(1001..)))));
    assert_eq!(list_pages(&cluster, full_device).len(), 0);
    receive_snapshots(&mut cluster, &[busy_device], &[]);
    let list_results = |device| list_slices(&cluster, device).into_iter().map(|slice| slice.result);
    assert!([2, busy_device].into_iter().all(|device| list_results(device).eq(list_results(1))));
}

#[test]
fn a_later_snapshot_gets_no_page_that_was_read_before_its_request() {
    let (mut cluster, last_writes) = start_site();
    request_snapshot(&mut cluster, 0, last_writes[0], 1 << 20);
    (0..100).for_each(|_| run_step(&mut cluster));
    assert!(!list_pages(&cluster, 0).is_empty());
    let write = cluster.save_write(1);

    request_snapshot(&mut cluster, 1, write.id, 1 << 20);
    receive_snapshots(&mut cluster, &[0, 1], &[]);

    assert!(list_slices(&cluster, 1).iter().all(|slice| slice.included_writes.contains(&write.id)));
}
