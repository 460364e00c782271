//! Turns, bundles and the pace of requests (rule T6).

use std::ops::Range;
use std::time::Duration;

use pallas_codec::entry::{Outcome, WriteId, WritePosition};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::backlog::CompressedWrites;
use pallas_wire::client_message::{ClientReply, ClientRequest, RequestPace};
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::identity::Revocation;
use pallas_wire::message::DeviceBody;
use pallas_wire::status::BacklogStatus;
use pallas_wire::write::Write;
use pallas_wire::write_block::WriteBlock;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};

use super::cluster::{Cluster, create_fleet_key, create_site};
use super::server_node::KEYRING;
use crate::EncryptedBatch;
use crate::ServerState::Serving;
use crate::tail::{Batch, LogBuilder, list_entry_outcomes};

const BACKLOG_WRITE_COUNT: usize = 400;

fn create_backlog(cluster: &mut Cluster, device: usize) -> Vec<Write> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(device as u64);
    let mut create_value = || format!(r#"{{"note":"{}"}}"#, Alphanumeric.sample_string(&mut rng, 1_000));
    (0..BACKLOG_WRITE_COUNT).map(|_| cluster.devices[device].create_write(create_value())).collect()
}

fn send_turn(cluster: &mut Cluster, device: usize, writes: &[Write]) {
    let envelopes = CompressedWrites::encode(&cluster.devices[device].create_envelopes(writes));
    let turn = ClientRequest::Turn { envelopes, is_outbox_start: false, remaining_write_count: 0 };
    cluster.devices[device].send_request(turn);
}

fn list_batches(cluster: &Cluster) -> Vec<Batch> {
    let ciphertexts = cluster.servers[0].disk.batches.iter().cloned();
    ciphertexts.map(|ciphertext| EncryptedBatch::decrypt(&KEYRING, ciphertext).unwrap().batch).collect()
}

fn list_ids(writes: &[Write]) -> Vec<WriteId> {
    writes.iter().map(|write| write.id).collect()
}

fn replace_server(cluster: &mut Cluster) -> usize {
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    spare
}

#[test]
fn a_backlog_is_saved_as_a_bundle_behind_a_new_write_and_a_spare_recovers_it() {
    let mut cluster = Cluster::start_site(12);
    let backlog = create_backlog(&mut cluster, 0);
    send_turn(&mut cluster, 0, &backlog);

    let new_write = cluster.save_write(1);

    cluster.wait_until(|cluster| cluster.devices[0].receipts.len() == backlog.len());
    assert_eq!(list_batches(&cluster).iter().map(|batch| batch.writes.len()).sum::<usize>(), 1);
    let spare = replace_server(&mut cluster);
    assert_eq!(cluster.get_log(spare), [vec![new_write.id], list_ids(&backlog)].concat());
    assert_eq!(cluster.servers[spare].workspace.log, cluster.servers[0].workspace.log);
}

#[test]
fn a_bundle_omits_the_writes_that_were_logged_while_its_chunks_were_sent() {
    for duplicate_count in [2, BACKLOG_WRITE_COUNT] {
        let mut cluster = Cluster::start_site(12);
        let backlog = create_backlog(&mut cluster, 0);
        send_turn(&mut cluster, 0, &backlog);

        backlog[..duplicate_count].iter().for_each(|write| cluster.devices[0].offer_write(write));

        cluster.run_for_seconds(5);
        let is_finished = |batch: &Batch| batch.chunk.as_ref().is_some_and(|chunk| chunk.is_last);
        assert_eq!(list_batches(&cluster).iter().any(is_finished), duplicate_count < backlog.len());
        if duplicate_count == backlog.len() {
            cluster.wait_until_sealed(0);
        }
        let spare = replace_server(&mut cluster);
        assert_eq!([cluster.get_log(0), cluster.get_log(spare)], [list_ids(&backlog), list_ids(&backlog)]);
    }
}

#[test]
fn a_bundle_omits_the_writes_of_a_device_that_was_revoked_meanwhile() {
    let mut cluster = Cluster::start_site(12);
    let backlog = create_backlog(&mut cluster, 0);
    send_turn(&mut cluster, 0, &backlog);
    let new_write = cluster.save_write(1);

    let revocation = Revocation::sign(&create_site(), cluster.devices[0].peer.key, None, &create_fleet_key());
    cluster.servers[0].machine.revoke_key(revocation).unwrap();

    cluster.run_for_seconds(10);
    assert_eq!(cluster.get_log(0), [new_write.id]);
    cluster.wait_until_sealed(0);
}

#[test]
fn a_bundle_that_a_succession_interrupts_is_saved_once_when_uploaded_again() {
    let mut cluster = Cluster::start_site(12);
    let backlog = create_backlog(&mut cluster, 0);
    send_turn(&mut cluster, 0, &backlog);
    let new_write = cluster.save_write(1);
    let spare = replace_server(&mut cluster);
    assert_eq!(cluster.get_log(spare), [new_write.id]);

    send_turn(&mut cluster, 0, &backlog);

    cluster.wait_until(|cluster| cluster.devices[0].receipts.len() == backlog.len());
    assert_eq!(cluster.get_log(spare)[1..], list_ids(&backlog));
}

#[test]
fn turns_go_to_one_device_at_a_time_and_the_status_counts_their_writes() {
    let mut cluster = Cluster::start_site(12);
    let backlogs = [0, 1, 2].map(|device| create_backlog(&mut cluster, device));
    let request = ClientRequest::RequestTurn { write_count: BACKLOG_WRITE_COUNT as u32 };
    cluster.devices[..3].iter_mut().for_each(|device| device.send_request(request.clone()));
    let has_grant = |cluster: &Cluster, device: usize| {
        cluster.devices[device].replies.iter().any(|reply| matches!(reply, ClientReply::TurnGranted { .. }))
    };

    cluster.wait_until(|cluster| has_grant(cluster, 0));

    assert!(!has_grant(&cluster, 2));
    let expected = BacklogStatus { write_count: 3 * BACKLOG_WRITE_COUNT as u64, device_count: 3 };
    assert_eq!(cluster.get_status(0).backlog, Some(expected));
    for (device, backlog) in backlogs.iter().enumerate() {
        cluster.wait_until(|cluster| has_grant(cluster, device));
        send_turn(&mut cluster, device, backlog);
    }
    cluster.wait_until(|cluster| cluster.get_status(0).backlog.is_none());
    assert_eq!(cluster.get_log(0).len(), 3 * BACKLOG_WRITE_COUNT);
}

#[test]
fn requests_are_paced_only_while_rounds_are_late() {
    let mut cluster = Cluster::start_site(12);
    let send_read = |cluster: &mut Cluster| -> Option<RequestPace> {
        cluster.send_read(0, false);
        cluster.run_for_seconds(3);
        let mut replies = cluster.devices[0].replies.iter().rev();
        replies.find_map(|reply| if let ClientReply::SetPace { pace, .. } = reply { Some(*pace) } else { None })?
    };
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Append { .. }));
    assert_eq!(send_read(&mut cluster), None);
    assert!(send_read(&mut cluster).is_some());

    cluster.release_requests();

    cluster.run_for_seconds(5);
    assert_eq!(send_read(&mut cluster), None);
}

#[test]
fn the_chunks_of_an_abandoned_bundle_are_sealed_although_the_next_bundle_lacks_space_too() {
    let mut cluster = Cluster::start_site(12);
    cluster.servers[0].machine.context.config.archive.bundle_raw_bytes = 64 << 10;
    let backlog = create_backlog(&mut cluster, 0);
    send_turn(&mut cluster, 0, &backlog);
    cluster.wait_until(|cluster| !list_batches(cluster).is_empty());

    while cluster.get_value(0).archive.sealed.batch.0 == 0 && cluster.now.0.as_secs() < 180 {
        let report = HolderResponse::Capacity { free_bytes: 1 << 30, tail_free_bytes: 0, is_charging: false };
        cluster.devices.iter_mut().for_each(|device| device.acceptor.send(DeviceBody::Holder(report.clone())));
        cluster.run_step();
    }

    let sealed = cluster.get_value(0).archive.sealed;
    assert_eq!((sealed.batch.0, sealed.write.0), (list_batches(&cluster).len() as u64, 0));
}

#[test]
fn no_seal_splits_a_bundle_whose_successor_lacks_space() {
    let mut cluster = Cluster::start_site(12);
    cluster.servers[0].machine.context.config.archive.bundle_raw_bytes = 64 << 10;
    let backlog = create_backlog(&mut cluster, 0);
    // These writes form two bundles.
    send_turn(&mut cluster, 0, &backlog[..100]);
    let is_last_chunk = |batch: &Batch| batch.chunk.as_ref().is_some_and(|chunk| chunk.is_last);
    cluster.wait_until(|cluster| list_batches(cluster).iter().any(is_last_chunk));
    let last_position = list_batches(&cluster).into_iter().find(is_last_chunk).unwrap().position;
    assert!(last_position.0 > 1, "the bundle has only one chunk");

    // The last chunk stays unsaved, while the next bundle is queued again before its first chunk.
    cluster.delay_requests(move |_, request| {
        matches!(request, AcceptorRequest::Append { fragments, .. }
            if fragments.iter().any(|fragment| fragment.position == last_position))
    });
    let end_time = cluster.now + Duration::from_secs(10);
    while cluster.now < end_time {
        let report = HolderResponse::Capacity { free_bytes: 1 << 30, tail_free_bytes: 0, is_charging: false };
        cluster.devices.iter_mut().for_each(|device| device.acceptor.send(DeviceBody::Holder(report.clone())));
        cluster.run_step();
        let context = &mut cluster.servers[0].machine.context;
        context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
    }

    assert!(cluster.has_delayed_request() && cluster.devices[0].receipts.is_empty());
    assert_eq!(list_batches(&cluster).len() as u64, last_position.0, "the next bundle has started");
    assert_eq!(cluster.get_value(0).archive.sealed.batch.0, 0);
}

#[test]
fn a_small_bundle_that_compresses_badly_takes_few_rounds() {
    let mut cluster = Cluster::start_site(12);
    cluster.servers[0].machine.context.config.archive.bundle_raw_bytes = 4 << 10;
    let backlog = create_backlog(&mut cluster, 0);

    send_turn(&mut cluster, 0, &backlog[..4]);

    cluster.wait_until_saved(0, &backlog[3]);
    assert!(list_batches(&cluster).len() <= 4);
}

#[test]
fn a_backlog_waits_for_a_late_seal_but_a_new_write_does_not() {
    let mut cluster = Cluster::start_site(12);
    cluster.run_for_seconds(2);
    cluster.servers[0].machine.context.config.archive.bundle_raw_bytes = 4 << 10;
    cluster.delay_requests(
        |_, request| matches!(request, AcceptorRequest::Accept(value) if value.archive.sealed.write.0 > 0),
    );
    let backlog = create_backlog(&mut cluster, 0);
    send_turn(&mut cluster, 0, &backlog);
    cluster.wait_until(|cluster| cluster.devices[0].receipts.len() == backlog.len());
    let has_grant = |cluster: &Cluster| {
        cluster.devices[1].replies.iter().any(|reply| matches!(reply, ClientReply::TurnGranted { .. }))
    };

    cluster.devices[1].send_request(ClientRequest::RequestTurn { write_count: 2 });

    cluster.run_for_seconds(2);
    cluster.save_write(2);
    assert!(!has_grant(&cluster) && cluster.has_delayed_request());
    cluster.release_requests();
    assert!(cluster.wait_until(has_grant) < cluster.servers[0].machine.context.config.archive.seal_interval / 2);
}

#[test]
fn many_waiting_devices_are_asked_for_blocks_which_a_spare_recovers() {
    let mut cluster = Cluster::start_site(30);
    cluster.run_for_seconds(2);
    let backlog = create_backlog(&mut cluster, 0);
    let count_block_requests = |cluster: &Cluster| {
        let replies = cluster.devices.iter().flat_map(|device| &device.replies);
        replies.filter(|reply| matches!(reply, ClientReply::PrepareBlock { .. })).count()
    };
    let request = ClientRequest::RequestTurn { write_count: BACKLOG_WRITE_COUNT as u32 };
    for (devices, expects_blocks) in [(0..3, false), (0..30, true)] {
        cluster.devices[devices].iter_mut().for_each(|device| device.send_request(request.clone()));
        cluster.run_for_seconds(1);
        assert_eq!(count_block_requests(&cluster) > 0, expects_blocks);
    }

    let (block, _) = WriteBlock::encode(cluster.devices[0].create_envelopes(&backlog), u32::MAX);
    cluster.devices[0].send_request(ClientRequest::BlockTurn {
        block,
        is_outbox_start: false,
        remaining_write_count: 0,
    });

    cluster.wait_until(|cluster| cluster.devices[0].receipts.len() == backlog.len());
    let first_chunk = list_batches(&cluster).into_iter().find_map(|batch| batch.chunk).unwrap();
    assert_eq!(first_chunk.data[0], 2, "the bundle does not reuse the block");
    let spare = replace_server(&mut cluster);
    assert_eq!(cluster.get_log(spare), list_ids(&backlog));
    assert_eq!(cluster.servers[spare].workspace.log, cluster.servers[0].workspace.log);
}

#[test]
fn a_later_batch_states_the_outcomes_of_a_bundle_and_a_spare_takes_them_over() {
    let mut cluster = Cluster::start_site(12);
    let mut backlog = create_backlog(&mut cluster, 0);
    backlog[7].changes[0].if_version = Some(WritePosition(1000));
    send_turn(&mut cluster, 0, &backlog);
    cluster.wait_until(|cluster| cluster.devices[0].receipts.len() == backlog.len());
    cluster.save_write(1);

    let mut log = LogBuilder::default();
    let batches =
        Vec::from_iter(list_batches(&cluster).into_iter().map(|batch| log.append_batch(batch.encrypt(&KEYRING))));
    let writes = Vec::from_iter(batches.iter().flat_map(|batch| batch.writes.clone()));
    let stated = list_entry_outcomes(WritePosition(0), &writes, batches.iter().flat_map(|batch| &batch.outcomes));
    let expected = cluster.devices[0].receipts.values().map(|receipt| Some(receipt.outcome));
    assert_eq!(stated, Vec::from_iter(expected.chain([None])));
    assert_eq!(stated[7], Some(Outcome::Conflict));
    let spare = replace_server(&mut cluster);
    assert_eq!(cluster.servers[spare].workspace.log, cluster.servers[0].workspace.log);
}

#[test]
fn in_a_long_drain_recent_writes_wait_for_no_backlog_and_no_bundle() {
    let mut cluster = Cluster::start_site(40);
    cluster.run_for_seconds(2);
    let request = ClientRequest::RequestTurn { write_count: 5_000 };
    cluster.devices[1..].iter_mut().for_each(|device| device.send_request(request.clone()));
    cluster.run_for_seconds(1);
    let count_grants = |cluster: &Cluster, devices: Range<usize>| {
        let replies = cluster.devices[devices].iter().flat_map(|device| &device.replies);
        replies.filter(|reply| matches!(reply, ClientReply::TurnGranted { .. })).count()
    };
    let (writes, earlier_count) = (create_backlog(&mut cluster, 0), count_grants(&cluster, 1..40));

    cluster.devices[0].send_request(ClientRequest::RequestTurn { write_count: 100 });

    cluster.wait_until(|cluster| count_grants(cluster, 0..1) == 1);
    assert!(count_grants(&cluster, 1..40) <= earlier_count + 1);
    send_turn(&mut cluster, 0, &writes[..100]);
    cluster.wait_until_saved(0, &writes[99]);
    assert_eq!(list_batches(&cluster).iter().map(|batch| batch.writes.len()).sum::<usize>(), 100);
}

#[test]
fn bundles_wait_outside_the_log_while_the_record_store_is_behind() {
    let mut cluster = Cluster::start_site(12);
    cluster.servers[0].machine.context.config.archive.bundle_raw_bytes = 32 << 10;
    cluster.servers[0].apply_results = Some(Vec::new());
    let backlog = create_backlog(&mut cluster, 0);
    send_turn(&mut cluster, 0, &backlog);

    cluster.run_for_seconds(20);

    let results = cluster.servers[0].apply_results.take().unwrap();
    assert!((2..=4).contains(&results.len()), "{} bundles wait to be applied", results.len());
    results.into_iter().for_each(|event| cluster.pass_event(0, event));
    cluster.wait_until_saved(0, &backlog[BACKLOG_WRITE_COUNT - 1]);
}
