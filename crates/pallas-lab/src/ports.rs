//! Allocates fixed ports without clashes between the labs and tests that share a machine.

use std::fs::File;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, bail};

/// Lies below the ephemeral range, which starts at 16384 on some systems, so that the kernel never assigns the port of
/// a stopped node to another socket.
const PORT_RANGE: Range<u16> = 8_500..16_384;
const PORTS_PER_BLOCK: u16 = 4;

/// Hands out ports from blocks that it locks until it is dropped or its process ends.
#[derive(Debug, Default)]
pub struct PortAllocator {
    unused_ports: Range<u16>,
    locks: Vec<File>,
}

impl PortAllocator {
    /// Returns an address on `ip` whose port is free for both TCP and UDP.
    pub fn allocate_address(&mut self, ip: IpAddr) -> Result<SocketAddr> {
        let is_free = |address: &SocketAddr| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok();
        loop {
            if let Some(address) = self.unused_ports.by_ref().map(|port| SocketAddr::new(ip, port)).find(is_free) {
                return Ok(address);
            }
            self.lock_next_block()?;
        }
    }

    fn lock_next_block(&mut self) -> Result<()> {
        let user_id = rustix::process::getuid().as_raw();
        let directory = std::env::temp_dir().join(format!("pallas-lab-ports-{user_id}"));
        std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        for first_port in (self.unused_ports.end.max(PORT_RANGE.start)..PORT_RANGE.end).step_by(PORTS_PER_BLOCK.into())
        {
            let path = directory.join(first_port.to_string());
            let lock = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
            if lock.try_lock().is_ok() {
                self.locks.push(lock);
                self.unused_ports = first_port..first_port + PORTS_PER_BLOCK;
                return Ok(());
            }
        }
        bail!("no port in {PORT_RANGE:?} is free; run fewer nodes on this machine")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn concurrent_allocators_never_return_the_same_port() {
        let mut allocators = [PortAllocator::default(), PortAllocator::default()];
        let addresses: HashSet<_> =
            (0..40).map(|index| allocators[index % 2].allocate_address(Ipv4Addr::LOCALHOST.into()).unwrap()).collect();
        assert_eq!(addresses.len(), 40);
    }
}
