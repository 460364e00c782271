//! Checks that the relay keeps up with its medium: in each of five cells, one device sends unpaced bursts of 1 MB.

use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Result;
use pallas_lab::emulator::{Link, LinkConfig, NodeAddresses, NodeId};

const CELL_COUNT: u8 = 5;
const PAYLOAD_BYTES: usize = 1452;
const BURST_PACKET_COUNT: usize = 700;
/// Slightly longer than the airtime of a burst, so that no queue of the medium overflows.
const BURST_INTERVAL: Duration = Duration::from_millis(170);
const BURST_COUNT: u32 = 60;

fn attach_socket(link: &Link, node: NodeId) -> Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
    let listen = socket.local_addr()?;
    link.attach_node(node, NodeAddresses { listen, beacon: Some(listen), peer: None });
    Ok(socket)
}

fn send_bursts(device: &UdpSocket) -> Result<()> {
    let ((_, server), start) = (device.recv_from(&mut [0])?, Instant::now());
    for index in 0..BURST_COUNT {
        std::thread::sleep((index * BURST_INTERVAL).saturating_sub(start.elapsed()));
        (0..BURST_PACKET_COUNT).try_for_each(|_| device.send_to(&[0; PAYLOAD_BYTES], server).map(drop))?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let link = Link::start(Ipv4Addr::LOCALHOST.into(), 1)?;
    link.set_config(LinkConfig::from_keys(&toml::toml! { rate = "50Mbit" round_trip = "20ms" cells = CELL_COUNT })?);
    let server = attach_socket(&link, NodeId::Server(0))?;
    for number in 0..CELL_COUNT {
        link.add_device();
        let device = attach_socket(&link, NodeId::Device(number.into()))?;
        std::thread::spawn(move || send_bursts(&device).expect("a device cannot send"));
    }
    server.send_to(&[0], (Ipv4Addr::LOCALHOST, link.beacon_port))?;
    let start = Instant::now();
    let arrivals = Vec::from_iter(std::iter::from_fn(|| server.recv(&mut [0]).ok().map(|_| start.elapsed())));
    let seconds = arrivals.last().map_or(f64::NAN, Duration::as_secs_f64);
    println!(
        "{} of {} packets arrived at {:.1} Mbit/s; the relay's sockets dropped {}; lateness in ms: {:?}",
        arrivals.len(),
        usize::from(CELL_COUNT) * BURST_COUNT as usize * BURST_PACKET_COUNT,
        (8 * PAYLOAD_BYTES * arrivals.len()) as f64 / seconds / 1e6,
        link.count_socket_drops(),
        link.compute_lateness()
    );
    Ok(())
}
