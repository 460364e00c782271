//! An order keeps a batch whose content has too few surviving holders (rule A3).

use pallas_codec::entry::Operation;
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::write::{Change, Write};

use super::*;

fn save_chunk(cluster: &mut Cluster, device: usize) -> Write {
    let (key, value) = (AttachmentKey::new("patients", "1", "photo"), vec![7; 10_000]);
    let attachment = Attachment { key, content_type: String::new(), size: value.len(), upload_id: "1".into() };
    let changes = vec![Change::new(attachment.create_chunk_key(0), Operation::Put, value)];
    let write = Write { changes, ..cluster.devices[device].create_write("") };
    cluster.devices[device].offer_write(&write);
    cluster.wait_until_saved(device, &write);
    write
}

#[test]
fn a_spare_needs_no_excluded_device_for_unsealed_content() {
    let mut cluster = Cluster::start_site(60);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    let list_fragments =
        |cluster: &Cluster, device: usize| cluster.devices[device].storage.list_keys(Table::Fragments, &[], usize::MAX);
    let sealed_fragments = Vec::from_iter((0..60).map(|device| list_fragments(&cluster, device)));
    let chunk = save_chunk(&mut cluster, 0);
    let is_holder = |&device: &usize| list_fragments(&cluster, device) != sealed_fragments[device];
    let (holders, others): (Vec<_>, Vec<_>) = (0..60).partition(is_holder);
    let ensemble = cluster.list_ensemble(0);
    let voters = cluster.list_voters(0);
    let kept = Vec::from_iter(holders.iter().copied().filter(|device| ensemble.contains(device)).take(2));
    let others = Vec::from_iter(others.into_iter().filter(|device| !voters.contains(device)));
    let survivors = [others.as_slice(), &kept].concat();

    let spare = force_recovery(&mut cluster, &survivors);
    let later = cluster.save_write(others[0]);
    assert_eq!(list_issued_writes(&cluster, spare)[1..], [chunk.id, later.id]);
    cluster.isolate_server(spare);
    cluster.disconnect_devices(&kept);
    let successor = cluster.start_spare(&others);

    cluster.wait_for_state(successor, Serving);
    assert_eq!(list_issued_writes(&cluster, successor)[1..], [chunk.id, later.id]);
    assert!(cluster.servers[successor].workspace.log.iter().any(|entry| entry.value == chunk.changes[0].value));
}
