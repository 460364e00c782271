//! Allocates fixed addresses without clashes between the labs and tests that share a machine.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Lies below the ephemeral range, which starts at 16384 on some systems, so that the kernel never assigns the port of
/// a stopped node to another socket.
const PORT_RANGE: Range<u16> = 8_500..16_384;
const PORTS_PER_BLOCK: u16 = 4;

/// Returns a loopback address whose whole port range is almost certainly unused. Only Linux has more than one.
pub fn draw_loopback_ip() -> IpAddr {
    if cfg!(target_os = "linux") {
        let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..u8::MAX));
        Ipv4Addr::new(127, second, third, fourth).into()
    } else {
        Ipv4Addr::LOCALHOST.into()
    }
}

/// Hands out ports from blocks that it locks until it is dropped or its process ends.
///
/// The lock is a UDP socket on the block's first port. It thus has the scope of the ports themselves: one IP address,
/// for all users and temporary directories.
#[derive(Debug, Default)]
pub struct PortAllocator {
    unused_ports: Range<u16>,
    locks: Vec<UdpSocket>,
}

impl PortAllocator {
    /// Returns an address on `ip` whose port is free for both TCP and UDP. All calls must pass the same `ip`.
    pub fn allocate_address(&mut self, ip: IpAddr) -> Result<SocketAddr> {
        let is_free = |address: &SocketAddr| probe_tcp_port(*address).is_ok() && UdpSocket::bind(address).is_ok();
        loop {
            if let Some(address) = self.unused_ports.by_ref().map(|port| SocketAddr::new(ip, port)).find(is_free) {
                return Ok(address);
            }
            self.lock_next_block(ip)?;
        }
    }

    /// Blocks are taken in descending order, because other programs prefer the low ports of the range.
    fn lock_next_block(&mut self, ip: IpAddr) -> Result<()> {
        let end = if self.locks.is_empty() { PORT_RANGE.end } else { self.unused_ports.end - PORTS_PER_BLOCK };
        let (first_port, lock) = (PORT_RANGE.start..end)
            .step_by(PORTS_PER_BLOCK.into())
            .rev()
            .find_map(|port| Some((port, UdpSocket::bind((ip, port)).ok()?)))
            .with_context(|| {
                format!("no port in {PORT_RANGE:?} can be bound on {ip}; run fewer nodes on this machine")
            })?;
        self.locks.push(lock);
        self.unused_ports = first_port + 1..first_port + PORTS_PER_BLOCK;
        Ok(())
    }
}

/// Fails if a listener has `address`. The probe itself does not listen: a process that another thread is spawning keeps a
/// copy of the socket until its `exec`, and only a listening copy would block the node that gets the port.
fn probe_tcp_port(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn concurrent_allocators_never_return_the_same_port() {
        let mut allocators = [PortAllocator::default(), PortAllocator::default()];
        let addresses: HashSet<_> =
            (0..40).map(|index| allocators[index % 2].allocate_address(Ipv4Addr::LOCALHOST.into()).unwrap()).collect();
        assert_eq!(addresses.len(), 40);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_probe_notices_a_listener_and_never_blocks_one() {
        let probe = probe_tcp_port(SocketAddr::new(draw_loopback_ip(), PORT_RANGE.start)).unwrap();
        let address = probe.local_addr().unwrap();
        let _listener = std::net::TcpListener::bind(address).unwrap();
        assert!(probe_tcp_port(address).is_err());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn sites_on_their_own_loopback_addresses_do_not_compete_for_ports() {
        let mut allocators = [PortAllocator::default(), PortAllocator::default()];
        let [first, second] =
            allocators.each_mut().map(|allocator| allocator.allocate_address(draw_loopback_ip()).unwrap());
        assert_eq!(first.port(), second.port());
        assert_ne!(first.ip(), second.ip());
    }
}
