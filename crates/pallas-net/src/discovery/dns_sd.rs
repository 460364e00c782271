//! DNS-SD over multicast DNS, for networks that forward multicast but not broadcast.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use pallas_wire::identity::SiteId;

use crate::discovery_packet::Packet;

const SERVICE_TYPE: &str = "_pallas._udp.local.";
const PEER_SERVICE_TYPE: &str = "_pallas-peer._udp.local.";
const SITE_PROPERTY: &str = "site";
/// mdns-sd announces a service only twice, and a browser backs its queries off to an hour.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(4);

/// A multicast DNS thread that stops when this value is dropped.
struct Daemon(ServiceDaemon);

impl Daemon {
    /// Uses only the interface of `listen_ip`, unless that is the unspecified address.
    fn start(listen_ip: IpAddr) -> mdns_sd::Result<Self> {
        let daemon = Self(ServiceDaemon::new()?);
        if !listen_ip.is_unspecified() {
            daemon.0.disable_interface(IfKind::All)?;
            daemon.0.enable_interface(listen_ip)?;
        } else if listen_ip.is_ipv4() {
            daemon.0.disable_interface(IfKind::IPv6)?;
        }
        Ok(daemon)
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // An error means that the thread has already stopped.
        let _ = self.0.shutdown();
    }
}

/// Describes the sender of `beacon`, which listens on `port`.
fn describe_service(service_type: &str, beacon: &Packet, port: u16) -> mdns_sd::Result<ServiceInfo> {
    let name = format!("pallas-{:08x}", beacon.instance_id);
    let properties = [(SITE_PROPERTY, beacon.site_id.to_string())];
    Ok(ServiceInfo::new(service_type, &name, &format!("{name}.local."), (), port, &properties[..])?.enable_addr_auto())
}

/// Publishes the server at `address` until the future is dropped.
pub async fn announce_server(beacon: &Packet, address: SocketAddr) -> mdns_sd::Result<()> {
    let (daemon, service) = (Daemon::start(address.ip())?, describe_service(SERVICE_TYPE, beacon, address.port())?);
    loop {
        match daemon.0.register(service.clone()) {
            Ok(()) | Err(mdns_sd::Error::Again) => tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await,
            Err(error) => return Err(error),
        }
    }
}

/// Looks for the servers, or for the devices, of one site.
pub struct Browser {
    daemon: Daemon,
    events: Receiver<ServiceEvent>,
    site_property: String,
}

impl Browser {
    pub fn start(site_id: SiteId, listen_ip: IpAddr) -> mdns_sd::Result<Self> {
        Self::start_for_type(SERVICE_TYPE, site_id, listen_ip)
    }

    /// Also publishes the device that sends `beacon` from `address`.
    pub fn start_for_peers(beacon: &Packet, address: SocketAddr) -> mdns_sd::Result<Self> {
        let browser = Self::start_for_type(PEER_SERVICE_TYPE, beacon.site_id, address.ip())?;
        browser.daemon.0.register(describe_service(PEER_SERVICE_TYPE, beacon, address.port())?).map(|()| browser)
    }

    fn start_for_type(service_type: &str, site_id: SiteId, listen_ip: IpAddr) -> mdns_sd::Result<Self> {
        let daemon = Daemon::start(listen_ip)?;
        Ok(Self { events: daemon.0.browse(service_type)?, daemon, site_property: site_id.to_string() })
    }

    /// Returns the addresses of the next node that is resolved, or `None` if the thread has stopped.
    pub async fn resolve_node(&self) -> Option<Vec<SocketAddr>> {
        loop {
            if let ServiceEvent::ServiceResolved(service) = self.events.recv_async().await.ok()?
                && service.get_property_val_str(SITE_PROPERTY) == Some(&self.site_property)
            {
                return Some(service.addresses.iter().map(|ip| (ip.to_ip_addr(), service.port).into()).collect());
            }
        }
    }
}
