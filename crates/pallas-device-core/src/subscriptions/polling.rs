//! The protocol of a subscription: it loads its selection page by page, and then asks for updates unless they are pushed.
//! From release 0.5, the pages are the slices of a snapshot, and so are the updates after a long absence.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::query::QueryResult;
use pallas_wire::snapshot::SnapshotQuery;
use pallas_wire::time::Instant;

use crate::ReadId;
use crate::cache::{CacheEntry, Phase, Snapshot, Subscription, UpdateBase};
use crate::client::Observation;

pub(super) const PAGE_ITEM_COUNT: u32 = 256;

/// While the site saves writes, a subscription polls. Each poll that finds nothing doubles the interval.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Poll {
    /// The [`Subscription::load_id`] to which this state belongs.
    pub load_id: u64,
    /// The one unanswered read. The answer to any other is obsolete.
    pub read_id: Option<ReadId>,
    pub next_time: Instant,
    interval: Duration,
    /// The copies that the current page has omitted: the version of each, and the snapshot of that answer.
    pub omitted_copies: BTreeMap<RecordKey, (Option<WritePosition>, Snapshot)>,
}

impl Poll {
    pub fn new(load_id: u64) -> Self {
        Self { load_id, ..Self::default() }
    }

    pub fn request_poll(&mut self, now: Instant) {
        (self.next_time, self.interval) = (self.next_time.min(now), Duration::ZERO);
    }

    pub fn schedule_poll(&mut self, now: Instant, has_found_updates: bool) {
        let interval = if has_found_updates { Duration::ZERO } else { self.interval * 2 };
        self.interval = interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.next_time = now + self.interval;
    }

    /// Notes that a page at `snapshot` omits `entry`, and returns whether to fetch it. That is useless once a fetch has
    /// shown that an earlier answer omitted this very state: the server's release then matches text differently.
    pub fn record_omission(&mut self, entry: &CacheEntry, snapshot: Snapshot) -> bool {
        let is_confirmed = self.omitted_copies.get(&entry.key).is_some_and(|(version, earlier)| {
            (*version, earlier.outbox_end_index) == (entry.state.version(), entry.snapshot.outbox_end_index)
                && earlier.position <= entry.snapshot.position
        });
        if !is_confirmed {
            self.omitted_copies.insert(entry.key.clone(), (entry.state.version(), snapshot));
        }
        !is_confirmed
    }
}

pub(super) fn create_query(subscription: &Subscription) -> SnapshotQuery {
    let ((since, after), selection) = (subscription.get_cursor(), subscription.selection.clone());
    let after = after.or_else(|| subscription.overflow.size_check.as_ref()?.after.clone());
    SnapshotQuery { selection, since, after, limit: PAGE_ITEM_COUNT, size_limits: None }
}

/// Returns the phase after `page`, which answers the query of `phase`.
pub(super) fn compute_next_phase(phase: &Phase, page: &Observation) -> Phase {
    let snapshot = page.snapshot;
    let follow_from = |snapshot: Snapshot| Phase::Following { snapshot, after: snapshot.position };
    match (&page.result, phase.get_update_base()) {
        (QueryResult::Updates(updates, _), Some(UpdateBase { snapshot: base, is_complete, .. })) => {
            return match updates.next {
                Some(after) if is_complete => Phase::Following { snapshot: base, after },
                Some(after) => Phase::CatchingUp { first_page: base, after },
                None => follow_from(snapshot),
            };
        }
        (QueryResult::ChangedRecords(updates, _), Some(base)) => {
            let first_slice = if let Phase::Refreshing { first_slice, .. } = *phase { first_slice } else { snapshot };
            let next = updates.next.clone();
            return next.map_or(follow_from(first_slice), |after| Phase::Refreshing { base, first_slice, after });
        }
        _ => {}
    }
    let Some(range) = page.get_range() else { return phase.clone() };
    let first_page = if let Phase::Loading { first_page, .. } = *phase { first_page } else { snapshot };
    match range.last.clone() {
        Some(after) => Phase::Loading { first_page, after },
        None if range.selector.index().is_some() && first_page.position != snapshot.position => {
            Phase::CatchingUp { first_page, after: first_page.position }
        }
        None => follow_from(first_page),
    }
}
