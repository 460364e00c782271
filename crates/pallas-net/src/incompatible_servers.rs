//! The servers that are too old for a handshake, which a device knows only from their beacons.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Refusal;

/// Longer than a voter's interval between two broadcast probes.
const BEACON_TIMEOUT: Duration = Duration::from_secs(45);
/// Beacons are not authenticated.
const MAX_SERVER_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct IncompatibleServers(Mutex<BTreeMap<SocketAddr, Instant>>);

impl IncompatibleServers {
    pub fn record_beacon(&self, now: Instant, address: SocketAddr, versions: &RangeInclusive<u16>) {
        let mut servers = self.0.lock();
        servers.retain(|other, time| *other != address && now - *time < BEACON_TIMEOUT);
        if matches!(Refusal::check_versions(versions), Err(Refusal::PeerTooOld(_))) && servers.len() < MAX_SERVER_COUNT
        {
            servers.insert(address, now);
        }
    }

    pub fn list_addresses(&self, now: Instant) -> Vec<SocketAddr> {
        self.0.lock().iter().filter(|(_, time)| now - **time < BEACON_TIMEOUT).map(|(&address, _)| address).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PROTOCOL_VERSIONS;

    #[test]
    fn a_server_is_listed_until_it_stops_or_is_upgraded() {
        let (servers, now) = (IncompatibleServers::default(), Instant::now());
        let [stopped, upgraded] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        [stopped, upgraded].into_iter().for_each(|address| servers.record_beacon(now, address, &(1..=1)));
        servers.record_beacon(now, upgraded, &PROTOCOL_VERSIONS);
        assert_eq!(servers.list_addresses(now), [stopped]);
        assert_eq!(servers.list_addresses(now + BEACON_TIMEOUT), []);
    }
}
