//! The server's side of discovery: periodic beacons, and replies to probes.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use if_addrs::IfAddr;
use tokio::sync::mpsc;

use super::BEACON_PORT;
use super::packet::{Packet, PacketKind};
use super::socket::{ReceivedPacket, SharedSocket};
use crate::transport::ConnectionTable;
use crate::{Refusal, ServerNetworkOptions};

/// The interval doubles from this value, so that the loss of a first beacon costs little time.
const FIRST_BEACON_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BEACON_INTERVAL: Duration = Duration::from_secs(1);

pub async fn send_beacons(socket: &SharedSocket, beacon: &Packet, options: &ServerNetworkOptions) {
    socket.wait_until_writable().await;
    let mut interval = FIRST_BEACON_INTERVAL;
    loop {
        // The interfaces are listed each time, because a spare may get its address after it has started.
        let broadcast_targets = if options.multicast { list_broadcast_targets(options.listen.ip()) } else { vec![] };
        for &target in options.beacon_targets.iter().chain(&broadcast_targets) {
            socket.send_packet(beacon, target, None);
        }
        tokio::time::sleep(interval).await;
        interval = MAX_BEACON_INTERVAL.min(interval * 2);
    }
}

fn list_broadcast_targets(listen_ip: IpAddr) -> Vec<SocketAddr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    interfaces
        .filter(|interface| listen_ip.is_unspecified() || interface.ip() == listen_ip)
        .filter_map(|interface| match interface.addr {
            // The configured broadcast address may be absent, so it is computed from the netmask.
            IfAddr::V4(address) if !address.is_loopback() && address.prefixlen < 31 => {
                Some((address.ip | !address.netmask, BEACON_PORT).into())
            }
            _ => None,
        })
        .collect()
}

/// Answers the probes of other sites and versions too, so that a misconfigured device can report the cause.
pub async fn answer_probes(
    socket: &SharedSocket,
    beacon: &Packet,
    mut packets: mpsc::Receiver<ReceivedPacket>,
    table: &ConnectionTable,
) {
    while let Some(ReceivedPacket { packet, source, local_ip }) = packets.recv().await {
        if packet.kind != PacketKind::Probe {
            continue;
        }
        socket.send_packet(beacon, source, local_ip);
        if packet.site_id == beacon.site_id
            && let Err(refusal) = Refusal::check_versions(&packet.versions)
        {
            table.record_refusal(source, refusal);
        }
    }
}
