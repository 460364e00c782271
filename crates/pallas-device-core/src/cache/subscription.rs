//! One subscription: which records it selects, and how far it has got.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::compatibility::Release;
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{Query, Selection, SortOrder};
use pallas_wire::time::Instant;
use serde::{Deserialize, Serialize};

use super::entry::{CacheEntry, CachedState, Snapshot};
use super::selector::Selector;
use super::size_check::SizeCheck;
use crate::{ClientError, ReadId};

const PAGE_ITEM_COUNT: u32 = 256;

/// The last release that changed which records an index query matches.
pub(super) const TEXT_MATCHING_RELEASE: Release = Release::V0_4;

/// While the site saves writes, a subscription polls. Each poll that finds nothing doubles the interval.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The delay before a subscription whose records did not fit loads them again. Each failed load doubles it.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL_DOUBLINGS: u32 = 10;

/// The number of a subscription within its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u8);

impl Slot {
    pub const COUNT: u8 = u64::BITS as u8;

    pub fn mask(self) -> u64 {
        1 << (self.0 % Self::COUNT)
    }

    pub fn is_in_mask(self, mask: u64) -> bool {
        self.mask() & mask != 0
    }
}

/// Stored in the same transaction as the records that it describes, so it is never ahead of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub selector: Selector,
    /// The release whose text matching has selected the records (rule U3). `None` if a device before 0.4 stored them.
    pub server_release: Option<Release>,
    pub phase: Phase,
}

impl Progress {
    /// Returns whether the records have to be loaded again, because another text matching has selected them.
    pub fn needs_reload(&self) -> bool {
        self.selector.index().is_some() && self.server_release != Some(TEXT_MATCHING_RELEASE)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Starting,
    Loading {
        first_page: Snapshot,
        after: IndexCursor,
    },
    /// Every record is at least as new as `snapshot`. The next updates are those after `after`.
    Following {
        snapshot: Snapshot,
        after: WritePosition,
    },
    /// All pages of an index are loaded, but a record that moved between two of them is only in the updates.
    CatchingUp {
        first_page: Snapshot,
        after: WritePosition,
    },
}

#[derive(Debug)]
pub struct Subscription {
    pub name: String,
    pub selection: Selection,
    pub progress: Option<Progress>,
    pub error: Option<ClientError>,
    /// The one unanswered read. The answer to any other is obsolete.
    pub read_id: Option<ReadId>,
    pub next_poll_time: Instant,
    poll_interval: Duration,
    /// No read is sent before this time, in any session. `None` from a load that did not fit until the next poll.
    pub(super) reload_time: Option<Instant>,
    /// The number of consecutive loads that did not fit.
    pub(super) failed_load_count: u32,
    /// Set from a load that did not fit until the next one may start.
    pub size_check: Option<SizeCheck>,
    /// The copies that the current page has omitted: the version of each, and the snapshot of that answer.
    pub(super) omitted_copies: BTreeMap<RecordKey, (Option<WritePosition>, Snapshot)>,
}

impl Subscription {
    pub fn new(name: String, selection: Selection) -> Self {
        Self {
            name,
            selection,
            progress: None,
            error: None,
            read_id: None,
            next_poll_time: Instant::default(),
            poll_interval: Duration::ZERO,
            reload_time: Some(Instant::default()),
            failed_load_count: 0,
            size_check: None,
            omitted_copies: BTreeMap::new(),
        }
    }

    pub fn reset_progress(&mut self) {
        *self = Self::new(self.name.clone(), self.selection.clone());
    }

    /// Returns the snapshot at which the subscription answers, now or at the end of its first load.
    pub fn get_state(&self) -> Option<(&Selector, Snapshot)> {
        let Progress { selector, phase, .. } = self.progress.as_ref()?;
        match *phase {
            Phase::Starting => None,
            Phase::Loading { first_page: snapshot, .. }
            | Phase::CatchingUp { first_page: snapshot, .. }
            | Phase::Following { snapshot, .. } => Some((selector, snapshot)),
        }
    }

    /// Returns `None` until the first load has finished.
    pub fn get_complete_state(&self) -> Option<(&Selector, Snapshot)> {
        self.get_state().filter(|_| matches!(self.progress, Some(Progress { phase: Phase::Following { .. }, .. })))
    }

    /// An entry that is older than the subscription's position cannot join it: no update would ever remove it.
    pub fn holds_entry(&self, slot: Slot, entry: &CacheEntry) -> bool {
        let Some(Progress { selector, phase, .. }) = &self.progress else { return false };
        let position = match phase {
            Phase::Starting => return false,
            Phase::Loading { first_page, .. } => first_page.position,
            Phase::CatchingUp { after, .. } | Phase::Following { after, .. } => *after,
        };
        (slot.is_in_mask(entry.subscription_mask) || entry.snapshot.position >= position)
            && selector.find_row(entry).is_some()
    }

    /// Adds what the subscription knows to an older `entry`. A record that it holds was current at its snapshot. Any other
    /// was outside its selection, which proves it missing only under a prefix.
    pub fn infer_state(&self, slot: Slot, entry: &mut CacheEntry) {
        let Some((selector, mut snapshot)) = self.get_complete_state() else { return };
        if entry.snapshot.position >= snapshot.position {
            // The subscription would hold a newer record if it existed.
            if entry.state == CachedState::Unknown && selector.covers_key(&entry.key) {
                entry.state = CachedState::Missing;
            }
            return;
        }
        if slot.is_in_mask(entry.subscription_mask) {
            snapshot.outbox_end_index = snapshot.outbox_end_index.max(entry.snapshot.outbox_end_index);
            entry.snapshot = snapshot;
        } else if entry.subscription_mask == 0 && selector.covers_key(&entry.key) {
            (entry.state, entry.snapshot) = (CachedState::Missing, snapshot);
        }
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

    /// Returns whether a read is due at [`Self::next_poll_time`].
    pub fn needs_read(&self, saved_position: WritePosition) -> bool {
        self.read_id.is_none()
            && (self.get_complete_state().is_none_or(|(_, snapshot)| snapshot.position < saved_position)
                || self.progress.as_ref().is_some_and(Progress::needs_reload))
    }

    /// Stops the subscription after its load number `failed_load_count` did not fit. It must hold no record.
    pub(super) fn record_overflow(&mut self, failed_load_count: u32) {
        self.reset_progress();
        (self.failed_load_count, self.reload_time) = (failed_load_count, None);
        (self.size_check, self.error) = (Some(SizeCheck::default()), Some(ClientError::StorageFull));
    }

    /// Postpones the next read, and returns true, if the last one has found that the records do not fit.
    pub fn postpone_while_full(&mut self, now: Instant) -> bool {
        let interval = RELOAD_INTERVAL * (1 << self.failed_load_count.min(MAX_INTERVAL_DOUBLINGS));
        let reload_time = *self.reload_time.get_or_insert(now + interval);
        self.next_poll_time = self.next_poll_time.max(reload_time);
        now < reload_time
    }

    pub fn create_query(&self) -> Query {
        let (limit, order) = (PAGE_ITEM_COUNT, SortOrder::Ascending);
        let after = match self.progress.as_ref().map(|progress| &progress.phase) {
            None | Some(Phase::Starting) => self.size_check.as_ref().and_then(|check| check.after.clone()),
            Some(Phase::Loading { after, .. }) => Some(after.clone()),
            Some(&Phase::CatchingUp { after, .. } | &Phase::Following { after, .. }) => {
                return Query::Updates { selection: self.selection.clone(), after, limit };
            }
        };
        match self.selection.clone() {
            Selection::Prefix { collection, prefix } => {
                Query::List { collection, prefix, after: after.map(|cursor| cursor.id), limit, order, as_of: None }
            }
            Selection::Index { name, condition } => Query::Index { name, condition, after, limit, order },
        }
    }

    pub fn request_poll(&mut self, now: Instant) {
        (self.next_poll_time, self.poll_interval) = (self.next_poll_time.min(now), Duration::ZERO);
    }

    pub fn schedule_poll(&mut self, now: Instant, has_found_updates: bool) {
        // A poll without updates shows that the records fit.
        if !has_found_updates && self.get_complete_state().is_some() {
            self.failed_load_count = 0;
        }
        let interval = if has_found_updates { Duration::ZERO } else { self.poll_interval * 2 };
        self.poll_interval = interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.next_poll_time = now + self.poll_interval;
    }
}
