use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use super::*;

fn attach_socket(link: &Link, node: NodeId) -> UdpSocket {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let listen = socket.local_addr().unwrap();
    link.attach_node(node, NodeAddresses { listen, beacon: Some(listen), peer: None });
    socket
}

/// Asserts that the next packet is `expected`, and returns its source.
fn receive_packet(socket: &UdpSocket, expected: &[u8]) -> SocketAddr {
    let mut buffer = [0; 100];
    let (length, source) = socket.recv_from(&mut buffer).unwrap();
    assert_eq!(&buffer[..length], expected);
    source
}

#[test]
fn device_reaches_server_through_the_source_of_its_beacon() {
    let link = Link::start(Ipv4Addr::LOCALHOST.into(), 1).unwrap();
    link.add_device();
    link.set_config(LinkConfig::from_keys(&toml::toml! { round_trip = "30ms" }).unwrap());
    let (server, device) = (attach_socket(&link, NodeId::Server(0)), attach_socket(&link, NodeId::Device(0)));

    server.send_to(b"beacon", (Ipv4Addr::LOCALHOST, link.beacon_port)).unwrap();
    let server_proxy = receive_packet(&device, b"beacon");
    assert_ne!(server_proxy, server.local_addr().unwrap());

    let start = Instant::now();
    device.send_to(&[0; 1473], server_proxy).unwrap(); // Exceeds the MTU.
    device.send_to(b"ping", server_proxy).unwrap();
    let device_proxy = receive_packet(&server, b"ping");
    server.send_to(b"pong", device_proxy).unwrap();
    assert_eq!(receive_packet(&device, b"pong"), server_proxy);
    assert!(start.elapsed() >= Duration::from_millis(30));
    assert_eq!(link.get_counters().sum_bytes(), 6 + 4 + 4 + 3 * 28);
}

#[test]
fn a_packet_between_devices_crosses_the_cell_twice() {
    let link = Link::start(Ipv4Addr::LOCALHOST.into(), 1).unwrap();
    link.set_config(LinkConfig::default());
    let [first, second] = [0, 1].map(|number| {
        link.add_device();
        let socket = attach_socket(&link, NodeId::Device(number));
        let listen = socket.local_addr().unwrap();
        link.attach_node(NodeId::Device(number), NodeAddresses { listen, beacon: Some(listen), peer: Some(listen) });
        socket
    });

    first.send_to(b"beacon", (Ipv4Addr::LOCALHOST, link.beacon_port)).unwrap();
    second.send_to(b"ping", receive_packet(&second, b"beacon")).unwrap();
    receive_packet(&first, b"ping");

    let counters = link.get_counters();
    assert_eq!([counters.uplink_bytes, counters.downlink_bytes], [6 + 4 + 2 * 28; 2]);
}

#[cfg(target_os = "linux")]
#[test]
fn datagrams_beyond_a_receive_buffer_are_counted_as_drops() {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = socket.local_addr().unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4096).unwrap();
    assert_eq!(sockets::count_receive_drops(&[address.port()].into()), 0);
    let overflows = |_| {
        socket.send_to(&[0; 1000], address).unwrap();
        sockets::count_receive_drops(&[address.port()].into()) > 0
    };
    assert!((0..1000).any(overflows));
}
