//! The protocol of a subscription: it loads its selection page by page, and then polls for updates.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::query::{Query, QueryResult, Selection, SortOrder};
use pallas_wire::time::Instant;

use crate::ReadId;
use crate::cache::{CacheEntry, Phase, Snapshot, Subscription};
use crate::client::Observation;

const PAGE_ITEM_COUNT: u32 = 256;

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

pub(super) fn create_query(subscription: &Subscription) -> Query {
    let (selection, limit, order) = (subscription.selection.clone(), PAGE_ITEM_COUNT, SortOrder::Ascending);
    let after = match subscription.progress.as_ref().map(|progress| &progress.phase) {
        None | Some(Phase::Starting) => subscription.overflow.size_check.as_ref().and_then(|check| check.after.clone()),
        Some(Phase::Loading { after, .. }) => Some(after.clone()),
        Some(&Phase::CatchingUp { after, .. } | &Phase::Following { after, .. }) => {
            return Query::Updates { selection, after, limit };
        }
    };
    match selection {
        Selection::Prefix { collection, prefix } => {
            Query::List { collection, prefix, after: after.map(|cursor| cursor.id), limit, order, as_of: None }
        }
        Selection::Index { name, condition } => Query::Index { name, condition, after, limit, order },
    }
}

/// Returns the phase after `page`, which answers the query of `phase`.
pub(super) fn compute_next_phase(phase: &Phase, page: &Observation) -> Phase {
    let snapshot = page.snapshot;
    if let QueryResult::Updates(updates, _) = &page.result {
        return match (updates.next, phase) {
            (Some(after), &Phase::CatchingUp { first_page, .. }) => Phase::CatchingUp { first_page, after },
            (Some(after), &Phase::Following { snapshot, .. }) => Phase::Following { snapshot, after },
            (None, Phase::CatchingUp { .. } | Phase::Following { .. }) => {
                Phase::Following { snapshot, after: snapshot.position }
            }
            (_, Phase::Starting | Phase::Loading { .. }) => phase.clone(),
        };
    }
    let Some(range) = page.get_range() else { return phase.clone() };
    let first_page = if let Phase::Loading { first_page, .. } = *phase { first_page } else { snapshot };
    match range.last.clone() {
        Some(after) => Phase::Loading { first_page, after },
        None if range.selector.index().is_some() && first_page.position != snapshot.position => {
            Phase::CatchingUp { first_page, after: first_page.position }
        }
        None => Phase::Following { snapshot: first_page, after: first_page.position },
    }
}
