use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use pallas_net::{Discovery, Event, Refusal};
use pallas_wire::airtime::LinkPlan;
use pallas_wire::identity::{Access, Role};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::OutgoingMessage;
use pallas_wire::transport::{DiscoveryMode, MAX_MESSAGE_BYTES, Priority};

use crate::harness::{ANY_LOOPBACK_PORT, Node, TestFleet, start_relay, wait_for_value};

const BEACON_PREFIX: &[u8] = b"\0PLS\x02";
const SITE_ID_BYTES: std::ops::Range<usize> = 5..21;
const MIN_VERSION_LOW_BYTE: usize = 22;

struct ConnectedPair {
    fleet: TestFleet,
    server: Node,
    device: Node,
    discovery: Discovery,
    /// The connection's id on the device.
    id: ConnectionId,
}

async fn start_north_server(fleet: &TestFleet, beacon_targets: &[std::net::SocketAddr]) -> Node {
    Node::start_server(&fleet.issue_credential("north", Role::Server), ANY_LOOPBACK_PORT, beacon_targets).await
}

async fn connect_through_relay(filter: impl FnMut(&mut [u8]) -> bool + Send + 'static) -> ConnectedPair {
    let fleet = TestFleet::new();
    let mut server = start_north_server(&fleet, &[]).await;
    let invitation =
        fleet.issue_credential("north", Role::Administrator).create_invitation("tablet", Access::default());
    let credential = invitation.unwrap().accept_invitation().unwrap();
    let (mut device, discovery) = Node::start_device(&credential, &[start_relay(server.address(), filter).await]);
    let (id, server_peer) = device.expect_connected().await;
    assert_eq!(server_peer.role, Role::Server);
    assert_eq!(&server.expect_connected().await.1, credential.peer());
    ConnectedPair { fleet, server, device, discovery, id }
}

fn create_payload(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[tokio::test]
async fn control_message_overtakes_queued_bulk_messages() {
    let ConnectedPair { mut server, device, id, .. } = connect_through_relay(|_| true).await;
    let payload = create_payload(4000);
    (0..1000).for_each(|_| device.endpoint.send(id, Priority::Bulk, payload.clone()));
    device.endpoint.send(id, Priority::Control, "vote".into());
    let mut messages = Vec::new();
    for _ in 0..=1000 {
        messages.push(server.expect_message().await);
    }
    assert_eq!(messages.iter().filter(|message| **message == payload).count(), 1000);
    assert!(messages[..500].contains(&"vote".into()));
}

/// The runtime has one thread, so nothing is transmitted before the cancellation.
#[tokio::test]
async fn cancellation_drops_only_the_cancellable_messages_that_precede_it() {
    let ConnectedPair { mut server, device, id, .. } = connect_through_relay(|_| true).await;
    (0..20).for_each(|_| device.endpoint.send(id, Priority::Cancellable, create_payload(50_000)));
    device.endpoint.send(id, Priority::Granted, create_payload(60_000));
    device.endpoint.cancel_messages(id);
    device.endpoint.send(id, Priority::Cancellable, create_payload(70_000));
    device.endpoint.send(id, Priority::Bulk, create_payload(80_000));
    let mut lengths = Vec::new();
    for _ in 0..3 {
        lengths.push(server.expect_message().await.len());
    }
    lengths.sort_unstable();
    assert_eq!(lengths, [60_000, 70_000, 80_000]);
}

#[tokio::test]
async fn large_message_crosses_a_path_with_a_small_mtu() {
    let ConnectedPair { mut server, device, id, .. } = connect_through_relay(|datagram| datagram.len() <= 1252).await;
    device.endpoint.send(id, Priority::Write, create_payload(300_000));
    assert!(server.expect_message().await == create_payload(300_000));
}

#[tokio::test]
async fn oversized_message_closes_the_connection_and_the_device_reconnects() {
    let ConnectedPair { server: _server, mut device, id, .. } = connect_through_relay(|_| true).await;
    device.endpoint.send(id, Priority::Bulk, vec![0; MAX_MESSAGE_BYTES + 1].into());
    device.expect_disconnected().await;
    assert_ne!(device.expect_connected().await.0, id);
}

#[tokio::test]
async fn settled_device_connects_to_a_second_server_that_announces_itself() {
    let mut pair = connect_through_relay(|_| true).await;
    pair.discovery.set_mode(DiscoveryMode::Settled);
    let mut spare = start_north_server(&pair.fleet, &[pair.device.address()]).await;
    spare.expect_connected().await;
    pair.device.expect_connected().await;
    pair.device.endpoint.send(pair.id, Priority::Control, "still connected".into());
    assert_eq!(pair.server.expect_message().await, "still connected");
}

#[tokio::test]
async fn device_reconnects_to_a_restarted_server() {
    let fleet = TestFleet::new();
    let credential = fleet.issue_credential("north", Role::Server);
    let mut server = Node::start_server(&credential, ANY_LOOPBACK_PORT, &[]).await;
    let address = server.address();
    let (mut device, _) = Node::start_device(&fleet.issue_credential("north", Role::Device), &[address]);
    device.expect_connected().await;
    server.expect_connected().await;
    drop(server);
    device.expect_disconnected().await;
    Node::start_server(&credential, address, &[]).await.expect_connected().await;
}

#[tokio::test]
async fn searching_device_probes_a_connected_address_to_detect_a_restart() {
    let (probe_sender, probes) = std::sync::mpsc::channel();
    let report_probes = move |datagram: &mut [u8]| !datagram.starts_with(b"\0PLS\x01") || probe_sender.send(()).is_ok();
    let mut pair = connect_through_relay(report_probes).await;
    probes.try_iter().for_each(drop);
    for _ in 0..2 {
        wait_for_value(|| probes.try_recv().ok()).await;
    }
    assert!(pair.device.events.try_recv().is_err(), "the probes must not disturb the connection");
}

/// The runtime has one thread, so nothing is transmitted between the calls of `send`.
#[tokio::test]
async fn many_busy_connections_saturate_an_endpoint_but_one_does_not() {
    let fleet = TestFleet::new();
    let mut server = Node::start_server(&fleet.issue_credential("north", Role::Server), ANY_LOOPBACK_PORT, &[]).await;
    let credential = fleet.issue_credential("north", Role::Device);
    let (mut devices, mut ids) = (Vec::new(), Vec::new());
    for _ in 0..9 {
        devices.push(Node::start_device(&credential, &[server.address()]));
        ids.push(server.expect_connected().await.0);
    }
    server.endpoint.send(ids[0], Priority::Bulk, create_payload(2 << 20));
    assert!(!server.endpoint.is_saturated());
    ids.iter().for_each(|&id| server.endpoint.send(id, Priority::Bulk, create_payload(200_000)));
    assert!(server.endpoint.is_saturated());
    wait_for_value(|| (!server.endpoint.is_saturated()).then_some(())).await;
}

/// The runtime has one thread, so nothing is transmitted between the calls of `send`.
#[tokio::test]
async fn connection_reports_a_backlog_before_its_queue_overflows() {
    let ConnectedPair { mut server, device, id, .. } = connect_through_relay(|_| true).await;
    let payload = create_payload(4 << 20);
    for _ in (0..80).take_while(|_| !device.endpoint.is_backlogged(id)) {
        device.endpoint.send(id, Priority::Bulk, payload.clone());
    }
    device.endpoint.send(id, Priority::Control, "overloaded".into());
    assert_eq!(server.expect_message().await, "overloaded");
}

#[tokio::test]
async fn large_message_counts_as_a_transfer_while_it_is_unacknowledged() {
    static IS_LINK_UP: AtomicBool = AtomicBool::new(true);
    let pair = connect_through_relay(|_| IS_LINK_UP.load(Ordering::Relaxed)).await;
    assert_eq!(pair.device.endpoint.get_time_since_transfer(), None);
    IS_LINK_UP.store(false, Ordering::Relaxed);
    pair.device.endpoint.send(pair.id, Priority::Bulk, create_payload(100_000));
    wait_for_value(|| pair.device.endpoint.get_time_since_transfer()).await;
}

#[tokio::test]
async fn unanswered_message_ends_the_connection_before_the_idle_timeout() {
    static IS_LINK_UP: AtomicBool = AtomicBool::new(true);
    let mut pair = connect_through_relay(|_| IS_LINK_UP.load(Ordering::Relaxed)).await;
    IS_LINK_UP.store(false, Ordering::Relaxed);
    pair.device.endpoint.send(pair.id, Priority::Write, create_payload(5000));
    pair.device.expect_disconnected().await;
}

/// Without the keep-alive, the idle timeout would end the connection only after the timeout of the test.
#[tokio::test]
async fn standbys_do_not_delay_the_keep_alive_of_the_certified_connection() {
    static IS_LINK_UP: AtomicBool = AtomicBool::new(true);
    let mut pair = connect_through_relay(|_| IS_LINK_UP.load(Ordering::Relaxed)).await;
    pair.discovery.set_mode(DiscoveryMode::Settled);
    pair.device.endpoint.set_certified_connection(Some(pair.id));
    let mut standbys = Vec::new();
    for _ in 0..2 {
        standbys.push(start_north_server(&pair.fleet, &[pair.device.address()]).await);
        pair.device.expect_connected().await;
    }
    // An unacknowledged packet of the handshake would reveal the loss without any keep-alive.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    IS_LINK_UP.store(false, Ordering::Relaxed);
    pair.device.expect_disconnected().await;
}

/// The spare cannot reach the device, and a settled device sends no periodic probe.
#[tokio::test]
async fn idle_device_finds_a_spare_once_the_unicast_beacons_of_its_leader_end() {
    static IS_LINK_UP: AtomicBool = AtomicBool::new(true);
    static BEACON_COUNT: AtomicUsize = AtomicUsize::new(0);
    static IS_SPARE_UP: AtomicBool = AtomicBool::new(false);
    let fleet = TestFleet::new();
    let (leader, spare) = (start_north_server(&fleet, &[]).await, start_north_server(&fleet, &[]).await);
    leader.endpoint.apply_link_plan(tokio::time::Instant::now(), LinkPlan::default());
    let leader_address = start_relay(leader.address(), |datagram| {
        BEACON_COUNT.fetch_add(datagram.starts_with(BEACON_PREFIX).into(), Ordering::Relaxed);
        IS_LINK_UP.load(Ordering::Relaxed)
    });
    let addresses = [leader_address.await, start_relay(spare.address(), |_| IS_SPARE_UP.load(Ordering::Relaxed)).await];
    let (mut device, discovery) = Node::start_device(&fleet.issue_credential("north", Role::Device), &addresses);
    device.endpoint.clone().set_certified_connection(Some(device.expect_connected().await.0));
    discovery.set_mode(DiscoveryMode::Settled);
    let expected_count = BEACON_COUNT.load(Ordering::Relaxed) + 3;
    wait_for_value(|| (BEACON_COUNT.load(Ordering::Relaxed) >= expected_count).then_some(())).await;

    IS_SPARE_UP.store(true, Ordering::Relaxed);
    IS_LINK_UP.store(false, Ordering::Relaxed);
    while !matches!(device.receive_event().await, Event::Connected { address, .. } if address == addresses[1]) {}
}

#[tokio::test]
async fn voter_without_heartbeats_tests_its_connection_whenever_a_probe_is_answered() {
    const DISCOVERY_PREFIX: &[u8] = b"\0PLS";
    let (sender, keep_alives) = std::sync::mpsc::channel();
    let mut follows_beacon = false;
    let pair = connect_through_relay(move |datagram: &mut [u8]| {
        let is_reaction = std::mem::replace(&mut follows_beacon, datagram.starts_with(BEACON_PREFIX));
        !is_reaction || datagram.starts_with(DISCOVERY_PREFIX) || sender.send(()).is_ok()
    })
    .await;
    pair.device.endpoint.set_certified_connection(Some(pair.id));
    pair.discovery.set_mode(DiscoveryMode::Voter);
    keep_alives.try_iter().for_each(drop);
    let mut keep_alive_count = 0;
    // The periodic keep-alives are too rare to reach this count before the timeout.
    wait_for_value(|| {
        keep_alive_count += keep_alives.try_iter().count();
        (keep_alive_count >= 6).then_some(())
    })
    .await;
}

/// Starts a device of `site_name` whose beacons from a server of "north" pass through `edit_beacon`. Returns the
/// device's refusal, after checking that neither runtime saw an event.
async fn get_refusal(site_name: &str, edit_beacon: fn(&mut [u8], [u8; 16])) -> Refusal {
    let fleet = TestFleet::new();
    let server = start_north_server(&fleet, &[]).await;
    let credential = fleet.issue_credential(site_name, Role::Device);
    let site_id = credential.site().id;
    let relay = start_relay(server.address(), move |datagram| {
        if datagram.starts_with(BEACON_PREFIX) {
            edit_beacon(datagram, site_id.0);
        }
        true
    });
    let (device, _) = Node::start_device(&credential, &[relay.await]);
    let refusal = wait_for_value(|| device.endpoint.get_statistics().last_refusal).await;
    assert!(server.events.is_empty() && device.events.is_empty());
    refusal
}

#[tokio::test]
async fn device_of_another_site_is_refused() {
    assert_eq!(get_refusal("south", |_, _| {}).await, Refusal::OtherSite);
    let refusal = get_refusal("south", |beacon, site_id| beacon[SITE_ID_BYTES].copy_from_slice(&site_id)).await;
    assert_eq!(refusal, Refusal::Authentication);
}

#[tokio::test]
async fn device_reports_a_server_that_needs_a_newer_version() {
    assert_eq!(get_refusal("north", |beacon, _| beacon[MIN_VERSION_LOW_BYTE] = 99).await, Refusal::PeerTooNew(99));
}

#[tokio::test]
async fn small_messages_arrive_once_and_intact_although_datagrams_are_damaged() {
    let (damage_sender, damages) = std::sync::mpsc::channel();
    let mut datagram_count = 0_usize;
    let mut pair = connect_through_relay(move |datagram: &mut [u8]| {
        let is_exchange = datagram[0] == 1;
        datagram_count += usize::from(is_exchange);
        if is_exchange && datagram_count.is_multiple_of(3) {
            datagram[datagram_count % datagram.len()] ^= 2;
            let _ = damage_sender.send(());
        }
        true
    })
    .await;
    for index in 0..10 {
        let (plain, priority, role) = (vec![index; 2_000], Priority::Write, Default::default());
        let message = OutgoingMessage {
            plain,
            is_compressible: false,
            is_repetitive: index % 2 == 0,
            is_paced: false,
            priority,
            role,
        };
        pair.device.endpoint.send_message(pair.id, message.clone());
        assert_eq!(pair.server.expect_message().await, message.plain);
    }
    assert!(damages.try_iter().count() >= 5);
}
