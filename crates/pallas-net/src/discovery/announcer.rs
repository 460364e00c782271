//! The server's side of discovery: periodic beacons, and replies to probes.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::sync::{Notify, mpsc};

use super::BEACON_PORT;
use super::subnet::{Subnet, list_subnets};
use crate::Refusal;
use crate::discovery_packet::{Packet, PacketKind};
use crate::transport::ConnectionTable;
use crate::transport::shared_socket::{ReceivedPacket, SharedSocket};

/// The interval doubles from this value, so that the loss of a first beacon costs little time.
const FIRST_BEACON_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BEACON_INTERVAL: Duration = Duration::from_secs(1);
/// On a larger site, a beacon for each device would take over 2% of the link.
const MAX_UNICAST_BEACON_COUNT: usize = 64;
/// Exceeds the keep-alive interval, after which an idle device finds out by itself that its connection is gone.
const RECALL_DURATION: Duration = Duration::from_secs(80);
const RECALL_INTERVAL: Duration = Duration::from_millis(700);
/// Each recalled device starts a handshake, and a cell bears about a hundred of those a second.
const RECALL_PACKET_INTERVAL: Duration = Duration::from_millis(12);
/// The interval while handshakes wait, or while most devices are connected and the lost ones have probably left.
const SLOW_RECALL_PACKET_INTERVAL: Duration = Duration::from_millis(100);

/// A server sweeps its subnets unless a device's broadcast probe has shown within this time that broadcasts work.
const SWEEP_DELAY: Duration = Duration::from_secs(3);
const MAX_SWEEP_DURATION: Duration = Duration::from_mins(20);
/// A pass over a /22 takes 4 s, which is less than a phone searches after it wakes.
const SWEEP_PACKET_INTERVAL: Duration = Duration::from_millis(4);
/// A packet to an unused address fills its socket's send buffer until ARP gives up, so QUIC's socket cannot be used.
const SWEEP_PACKETS_PER_SOCKET: usize = 64;
const MIN_SWEEP_PASS_DURATION: Duration = Duration::from_secs(2);
/// An unused address costs three ARP broadcasts at the basic rate, or 2.4 ms. This interval keeps that to 1% of the link.
const BUSY_SWEEP_PACKET_INTERVAL: Duration = Duration::from_millis(240);
/// The link is busy if the server's messages between two packets of a sweep exceed this size, which heartbeats do not.
const BUSY_LINK_BYTES: u64 = 4_000;

#[derive(Clone, Debug)]
pub struct ServerNetworkOptions {
    pub listen: SocketAddr,
    /// Whether to announce the server by DNS-SD and broadcast.
    pub multicast: bool,
    /// Addresses that receive each beacon by unicast.
    pub beacon_targets: Vec<SocketAddr>,
}

/// A spare that cannot broadcast or sweep depends on the probes of the devices. A leader that cannot either sends its
/// beacons to each of them, so that idle ones notice its loss from their end.
pub async fn send_beacons(
    socket: &SharedSocket,
    beacon: &Packet,
    options: &ServerNetworkOptions,
    table: &ConnectionTable,
) {
    socket.wait_until_writable().await;
    let mut interval = FIRST_BEACON_INTERVAL;
    loop {
        let subnets = if options.multicast { list_subnets(options.listen.ip()) } else { vec![] };
        let broadcast_targets = subnets.iter().map(|subnet| (subnet.broadcast_ip(), BEACON_PORT).into());
        let mut targets = Vec::from_iter(options.beacon_targets.iter().copied().chain(broadcast_targets));
        if targets.is_empty()
            && table.count_connections() <= MAX_UNICAST_BEACON_COUNT
            && socket.link_state.lock().is_leader
        {
            targets = table.list_peer_addresses();
        }
        for target in targets {
            socket.send_packet(beacon, target, None);
        }
        tokio::time::sleep(interval).await;
        interval = MAX_BEACON_INTERVAL.min(interval * 2);
    }
}

/// Tells the devices whose connections the server has given up, as in a partition, to test them.
///
/// They get the beacon of another instance, to which a device reacts as it does to a restart.
pub async fn recall_lost_devices(socket: &SharedSocket, beacon: &Packet, table: &ConnectionTable) {
    loop {
        tokio::time::sleep(RECALL_INTERVAL).await;
        let recall = Packet::new(PacketKind::Beacon, beacon.site_id);
        let addresses = table.list_lost_peers(RECALL_DURATION);
        let is_outage = addresses.len() > table.count_connections();
        for address in addresses {
            socket.send_packet(&recall, address, None);
            let is_urgent = is_outage && socket.link_state.lock().dials.count_waiting_devices() == 0;
            tokio::time::sleep(if is_urgent { RECALL_PACKET_INTERVAL } else { SLOW_RECALL_PACKET_INTERVAL }).await;
        }
    }
}

/// Asks each address of the subnet for a probe, for networks that forward no broadcast or multicast.
///
/// The server sweeps, not the devices, because the ARP requests of hundreds of sweeps would saturate the Wi-Fi. The first
/// pass finds the devices that are awake. Later ones yield to a rebuild and to the site's work.
pub async fn sweep_subnets(
    port: u16,
    beacon: &Packet,
    options: &ServerNetworkOptions,
    table: &ConnectionTable,
    stop: &Notify,
) {
    let request = Packet { kind: PacketKind::ProbeRequest, instance_id: port.into(), ..beacon.clone() }.encode();
    let send_passes = async {
        tokio::time::sleep(SWEEP_DELAY).await;
        let mut message_bytes = 0;
        for pass_index in 0.. {
            let pass_end = tokio::time::sleep(MIN_SWEEP_PASS_DURATION);
            let mut pacer = tokio::time::interval(SWEEP_PACKET_INTERVAL);
            let hosts =
                Vec::from_iter(list_subnets(options.listen.ip()).into_iter().flat_map(Subnet::iter_other_hosts));
            for chunk in hosts.chunks(SWEEP_PACKETS_PER_SOCKET) {
                let Ok(socket) = tokio::net::UdpSocket::bind((options.listen.ip(), 0)).await else { break };
                for &ip in chunk {
                    pacer.tick().await;
                    let previous_bytes = std::mem::replace(&mut message_bytes, table.sum_message_bytes());
                    if pass_index > 0 && message_bytes - previous_bytes > BUSY_LINK_BYTES {
                        pacer.reset_after(BUSY_SWEEP_PACKET_INTERVAL);
                    }
                    let _ = socket.send_to(&request, (ip, BEACON_PORT)).await;
                }
            }
            pass_end.await;
        }
    };
    tokio::select! {
        _ = tokio::time::timeout(MAX_SWEEP_DURATION, send_passes), if options.multicast => {}
        () = stop.notified() => {}
    }
}

/// Answers the probes of other sites and versions too, so that a misconfigured device can report the cause.
pub async fn answer_probes(
    socket: &SharedSocket,
    beacon: &Packet,
    mut packets: mpsc::Receiver<ReceivedPacket>,
    table: &ConnectionTable,
    broadcast_received: &Notify,
) {
    while let Some(ReceivedPacket { packet, source, local_ip }) = packets.recv().await {
        match packet.kind {
            PacketKind::Beacon | PacketKind::DialGrant => continue,
            PacketKind::DialRequest | PacketKind::VoterDialRequest => {
                table.forget_lost_peer(source);
                let is_voter = packet.kind == PacketKind::VoterDialRequest;
                let slot = packet.dial_fields.and_then(|fields| fields.record_request(socket));
                table.admission.add_request((source, local_ip), is_voter, slot);
                continue;
            }
            _ => {}
        }
        let is_broadcast = packet.kind == PacketKind::BroadcastProbe;
        if is_broadcast {
            broadcast_received.notify_one();
        }
        socket.send_packet(beacon, source, local_ip.filter(|_| !is_broadcast));
        if packet.site_id == beacon.site_id
            && let Err(refusal) = Refusal::check_versions(&packet.versions)
        {
            table.record_refusal(source, refusal);
        }
    }
}
