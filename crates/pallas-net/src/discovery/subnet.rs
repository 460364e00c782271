//! The IPv4 subnets of this host.

use std::net::{IpAddr, Ipv4Addr};

use if_addrs::IfAddr;

/// In a larger subnet, only the block of this size around the host's own address is swept: a /22.
const MAX_SWEPT_HOST_MASK: u32 = 1023;

#[derive(Clone, Copy)]
pub struct Subnet {
    own_ip: Ipv4Addr,
    netmask: Ipv4Addr,
}

/// Lists the subnets of `listen_ip`, or of all interfaces. Callers list them for each use, because addresses change.
pub fn list_subnets(listen_ip: IpAddr) -> Vec<Subnet> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    interfaces
        .filter(|interface| listen_ip.is_unspecified() || interface.ip() == listen_ip)
        .filter_map(|interface| match interface.addr {
            IfAddr::V4(address) if !address.is_loopback() && address.prefixlen < 31 => {
                Some(Subnet { own_ip: address.ip, netmask: address.netmask })
            }
            _ => None,
        })
        .collect()
}

impl Subnet {
    /// The configured broadcast address may be absent, so it is computed from the netmask.
    pub fn broadcast_ip(self) -> Ipv4Addr {
        self.own_ip | !self.netmask
    }

    /// Iterates over the addresses that other hosts may have. A public subnet yields none, as it is not the site's.
    pub fn iter_other_hosts(self) -> impl Iterator<Item = Ipv4Addr> {
        let host_mask = !self.netmask.to_bits() & MAX_SWEPT_HOST_MASK;
        let addresses = (self.own_ip.to_bits() & !host_mask..=self.own_ip.to_bits() | host_mask).map(Ipv4Addr::from);
        let excluded = [self.own_ip, self.own_ip & self.netmask, self.broadcast_ip()];
        addresses.filter(move |ip| ip.is_private() && !excluded.contains(ip))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_covers_at_most_1023_private_addresses() {
        let count_hosts = |ip: [u8; 4], netmask: [u8; 4]| {
            Subnet { own_ip: ip.into(), netmask: netmask.into() }.iter_other_hosts().count()
        };
        assert_eq!(count_hosts([192, 168, 1, 9], [255, 255, 255, 0]), 253);
        assert_eq!(count_hosts([10, 1, 9, 9], [255, 0, 0, 0]), 1023);
        assert_eq!(count_hosts([192, 0, 2, 9], [255, 255, 255, 0]), 0);
    }
}
