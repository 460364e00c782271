//! The network flags of `pallas serve` and `pallas device`.

use std::net::{Ipv4Addr, SocketAddr};

use clap::Args;
use pallas_net::{DEFAULT_SERVER_PORT, DeviceNetworkOptions, PeerOptions, ServerNetworkOptions};

#[derive(Args, Debug)]
pub struct ServerNetworkArguments {
    /// UDP address for device connections [default: 0.0.0.0:7420]
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// Send no multicast or broadcast; devices then need this server's address in --probe
    #[arg(long)]
    no_multicast: bool,
    /// Also send the discovery beacon to these addresses, by unicast
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    beacon_target: Vec<SocketAddr>,
}

impl From<ServerNetworkArguments> for ServerNetworkOptions {
    fn from(arguments: ServerNetworkArguments) -> Self {
        Self {
            listen: arguments.listen.unwrap_or((Ipv4Addr::UNSPECIFIED, DEFAULT_SERVER_PORT).into()),
            multicast: !arguments.no_multicast,
            beacon_targets: arguments.beacon_target,
        }
    }
}

#[derive(Args, Debug)]
pub struct DeviceNetworkArguments {
    /// Addresses at which a server may appear, such as 192.168.1.10:7420
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    probe: Vec<SocketAddr>,
    /// Use no multicast or broadcast to find servers and other devices
    #[arg(long)]
    no_multicast: bool,
    /// UDP address from which to connect to servers
    #[arg(long, value_name = "ADDR", default_value_t = DeviceNetworkOptions::default().listen)]
    listen: SocketAddr,
    /// UDP address on which to receive the beacons of `pallas serve --beacon-target`
    #[arg(long, value_name = "ADDR")]
    beacon_listen: Option<SocketAddr>,
    /// Addresses of other devices, which keep copies of unsaved writes, such as 192.168.1.23:7422
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    peer: Vec<SocketAddr>,
    /// UDP address for other devices, while no server is in reach [default: port 7422, or any if that is in use]
    #[arg(long, value_name = "ADDR")]
    peer_listen: Option<SocketAddr>,
}

impl From<DeviceNetworkArguments> for DeviceNetworkOptions {
    fn from(arguments: DeviceNetworkArguments) -> Self {
        Self {
            listen: arguments.listen,
            multicast: !arguments.no_multicast,
            beacon_listen: arguments.beacon_listen,
            probe_addresses: arguments.probe,
            peers: PeerOptions { listen: arguments.peer_listen, addresses: arguments.peer },
        }
    }
}
