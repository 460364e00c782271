//! Flow control of offers, which bounds the server's memory and the link's queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pallas_wire::ids::ConnectionId;
use pallas_wire::time::Instant;
use pallas_wire::write::MAX_UNREQUESTED_WRITE_BYTES;

/// A device's credit until its first receipt. It is small so that, when 600 outboxes start to drain in the same
/// second, every device has a write saved before any has its whole backlog on the link.
pub const INITIAL_CREDIT_BYTES: u32 = 1 << 10;

pub const MAX_CREDIT_BYTES: usize = 512 << 10;

/// The limit on the large writes that are being uploaded or wait for their last chunk, and on one device's turns.
pub const MAX_GRANTED_BYTES: usize = 48 << 20;
/// Writes up to [`MAX_CREDIT_BYTES`] may exceed it by this, so that larger ones which wait for space do not block them.
const SMALL_GRANT_BYTES: usize = 4 << 20;
/// The grants of a connection that has had none for this long count only by a fraction, so that slow uploads do not
/// block all others. The memory of all uploads is then bounded by [`SLOW_GRANT_DIVISOR`] times the limit.
const SLOW_GRANT_AGE: Duration = Duration::from_secs(15);
const SLOW_GRANT_DIVISOR: usize = 8;

/// The permissions to upload large writes, granted in order of request.
#[derive(Debug, Default)]
pub struct Grants {
    requests: VecDeque<(ConnectionId, u32)>,
    granted_bytes: BTreeMap<ConnectionId, usize>,
    last_grant_times: BTreeMap<ConnectionId, Instant>,
}

impl Grants {
    /// Queues a request. A connection has at most one that waits.
    pub fn push_request(&mut self, connection: ConnectionId, byte_count: u32) {
        self.requests.retain(|(requester, _)| *requester != connection);
        self.requests.push_back((connection, byte_count.min(MAX_GRANTED_BYTES as u32)));
    }

    /// The grants of a connection count toward the limit only while `is_in_use` accepts it.
    pub fn pop_grant(&mut self, now: Instant, is_in_use: impl Fn(ConnectionId) -> bool) -> Option<(ConnectionId, u32)> {
        self.requests.front()?;
        let used_grants = self.granted_bytes.iter().filter(|&(&connection, _)| is_in_use(connection));
        let count_bytes = |(connection, &byte_count): (&ConnectionId, &usize)| {
            let is_slow = now - self.last_grant_times[connection] >= SLOW_GRANT_AGE;
            if is_slow { byte_count / SLOW_GRANT_DIVISOR } else { byte_count }
        };
        let granted_bytes = used_grants.map(count_bytes).sum::<usize>();
        let is_grantable = |(index, &(_, byte_count)): (usize, &(ConnectionId, u32))| match byte_count as usize {
            byte_count @ ..=MAX_CREDIT_BYTES => granted_bytes + byte_count <= MAX_GRANTED_BYTES + SMALL_GRANT_BYTES,
            byte_count => index == 0 && granted_bytes + byte_count <= MAX_GRANTED_BYTES,
        };
        let (connection, byte_count) =
            self.requests.remove(self.requests.iter().enumerate().position(is_grantable)?)?;
        *self.granted_bytes.entry(connection).or_default() += byte_count as usize;
        self.last_grant_times.insert(connection, now);
        Some((connection, byte_count))
    }

    pub fn release_grant(&mut self, connection: ConnectionId, byte_count: usize) {
        self.granted_bytes.entry(connection).and_modify(|granted| *granted = granted.saturating_sub(byte_count));
    }

    /// Returns the most bytes that a device which obeys its credit can have queued.
    pub fn get_queue_limit(&self, connection: ConnectionId) -> usize {
        MAX_CREDIT_BYTES + MAX_UNREQUESTED_WRITE_BYTES + self.granted_bytes.get(&connection).unwrap_or(&0)
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.requests.retain(|(requester, _)| *requester != connection);
        self.granted_bytes.remove(&connection);
        self.last_grant_times.remove(&connection);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_slow_uploads_delay_another_for_a_bounded_time_and_memory_stays_bounded() {
        let (mut grants, mut now) = (Grants::default(), Instant::default());
        (0..100).for_each(|index| grants.push_request(ConnectionId(index), 16 << 20));
        let mut count_grants = || {
            now = now + SLOW_GRANT_AGE;
            std::iter::from_fn(|| grants.pop_grant(now, |_| true)).count()
        };

        assert_eq!([count_grants(), count_grants()], [3, 2]);
        let grant_count = 5 + (0..100).map(|_| count_grants()).sum::<usize>();
        assert!(grant_count * (16 << 20) <= SLOW_GRANT_DIVISOR * MAX_GRANTED_BYTES);
    }
}
