//! Decides when reads are transmitted, so that their answers do not queue up on a link that is too slow for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_wire::client_message::{ClientRequest, ReadRequest};
use pallas_wire::query::Query;
use pallas_wire::time::Instant;

use super::reads::Purpose;
use crate::ReadId;

/// An answer of this size that takes this long shows that the device's own answers fill its link.
const LARGE_ANSWER_BYTES: usize = 16 << 10;
const SLOW_ANSWER_DURATION: Duration = Duration::from_secs(2);

const MAX_OVERDUE_COUNT: usize = 960;

#[derive(Debug, Default)]
pub(super) struct ReadQueue {
    /// Oldest first, each with whether it is the query of an app.
    waiting: Vec<(ReadRequest, bool)>,
    /// The queries of apps that have left `waiting` and have no reply, with the time of each one's transmission.
    in_flight: BTreeMap<ReadId, Option<Instant>>,
    /// The reads without a reply that fetch a record for the query of an app.
    fetch_ids: BTreeSet<ReadId>,
    /// The limit on those of `in_flight` that are not overdue, from a slow answer until no query waits.
    window: Option<usize>,
    /// The transmitted reads that have timed out, until their replies arrive. The same query is not sent meanwhile.
    overdue: BTreeMap<ReadId, Query>,
}

impl ReadQueue {
    pub fn push_request(&mut self, request: ReadRequest, purpose: Purpose) {
        self.fetch_ids.extend(matches!(purpose, Purpose::Fetch(_)).then_some(ReadId(request.read_id)));
        self.waiting.push((request, matches!(purpose, Purpose::App(_))));
    }

    pub fn cancel_read(&mut self, read_id: ReadId, query: Query) {
        self.fetch_ids.remove(&read_id);
        if self.waiting.extract_if(.., |(request, _)| request.read_id == read_id.0).count() == 0 {
            self.overdue.insert(read_id, query);
        }
        if self.overdue.len() > MAX_OVERDUE_COUNT
            && let Some((oldest_id, _)) = self.overdue.pop_first()
        {
            self.in_flight.remove(&oldest_id);
        }
    }

    /// Removes the cancelled reads from the untransmitted `requests`, and adds those that wait no longer.
    pub fn update_requests(&mut self, requests: &mut Vec<ClientRequest>) {
        requests.retain(|request| match request {
            ClientRequest::Read(read) if self.overdue.remove(&ReadId(read.read_id)).is_some() => {
                self.in_flight.remove(&ReadId(read.read_id));
                false
            }
            _ => true,
        });
        let start_index = requests.len();
        // A reply that never comes must not close the window.
        let mut awaited_count = self.in_flight.keys().filter(|read_id| !self.overdue.contains_key(read_id)).count();
        // The newest query has the most time left.
        for index in (0..self.waiting.len()).rev() {
            let (request, is_app_query) = &self.waiting[index];
            let exceeds_window = *is_app_query && self.window.is_some_and(|window| awaited_count >= window);
            if !exceeds_window && self.overdue.values().all(|query| *query != request.query) {
                awaited_count += usize::from(*is_app_query);
                self.in_flight.extend(is_app_query.then_some((ReadId(request.read_id), None)));
                requests.push(ClientRequest::Read(self.waiting.remove(index).0));
            }
        }
        requests[start_index..].reverse();
        // A pace sends the last reads first. Newer queries must not starve the fetches that complete an older one.
        requests.sort_by_key(
            |request| matches!(request, ClientRequest::Read(read) if self.fetch_ids.contains(&ReadId(read.read_id))),
        );
        self.window.take_if(|_| self.waiting.is_empty() && self.in_flight.is_empty());
    }

    pub fn record_transmission(&mut self, now: Instant, requests: &[ClientRequest]) {
        for request in requests {
            if let ClientRequest::Read(read) = request {
                self.in_flight.entry(ReadId(read.read_id)).and_modify(|time| *time = Some(now));
            }
        }
    }

    pub fn record_reply(&mut self, now: Instant, read_id: ReadId, measure_bytes: impl FnOnce() -> usize) {
        self.overdue.remove(&read_id);
        self.fetch_ids.remove(&read_id);
        let Some(transmission_time) = self.in_flight.remove(&read_id).flatten() else { return };
        let is_slow = now - transmission_time >= SLOW_ANSWER_DURATION && measure_bytes() > LARGE_ANSWER_BYTES;
        self.window = if is_slow { Some(1) } else { self.window.map(|window| window + 1) };
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::RecordKey;

    use super::*;

    #[test]
    fn a_fetch_stays_ahead_of_the_queries_that_follow_it() {
        let (mut queue, mut requests) = (ReadQueue::default(), Vec::new());
        for (read_id, purpose) in
            (1..).zip([Purpose::App(ReadId(0)), Purpose::Fetch(ReadId(0)), Purpose::App(ReadId(1))])
        {
            let query = Query::Get { key: RecordKey { collection: "patients".into(), id: read_id.to_string() } };
            queue.push_request(ReadRequest { read_id, query, producers: Vec::new(), allow_stale: false }, purpose);
            queue.update_requests(&mut requests);
        }

        let get_read_id = |request| if let ClientRequest::Read(read) = request { Some(read.read_id) } else { None };
        assert_eq!(Vec::from_iter(requests.into_iter().filter_map(get_read_id)), [1, 3, 2]);
    }
}
