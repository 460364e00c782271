//! One subscription: which records it selects, and how far it has got.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm, TermRange};
use pallas_wire::query::{Query, Selection};
use pallas_wire::time::Instant;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use super::{CacheEntry, Snapshot};
use crate::{ClientError, ReadId};

const PAGE_ITEM_COUNT: u32 = 256;

/// While the site saves writes, a subscription polls. Each poll that finds nothing doubles the interval.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// How often a subscription whose records do not fit checks the free space. Each failed load doubles it.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL_DOUBLINGS: u32 = 9;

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

/// A [`Selection`] whose index definition is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selector {
    Prefix { collection: String, prefix: String },
    Index { definition: IndexDefinition, terms: TermRange },
}

impl Selector {
    pub fn collection(&self) -> &str {
        match self {
            Self::Prefix { collection, .. } => collection,
            Self::Index { definition, .. } => &definition.collection,
        }
    }

    pub fn index(&self) -> Option<&IndexDefinition> {
        if let Self::Index { definition, .. } = self { Some(definition) } else { None }
    }

    /// Returns the term under which a query lists `entry`, which is empty for a prefix, or `None` if it is not selected.
    pub fn find_term(&self, entry: &CacheEntry) -> Option<IndexTerm> {
        let value = entry.state.value().filter(|_| entry.key.collection == self.collection())?;
        match self {
            Self::Prefix { .. } => self.covers_key(&entry.key).then(IndexTerm::default),
            Self::Index { definition, terms } => definition.find_matching_term(value, terms),
        }
    }

    /// Returns whether `change` is an edit that could move a record into the selection.
    pub fn may_select_by_edit(&self, change: &Change) -> bool {
        let Self::Index { definition, terms } = self else { return false };
        match change.operation {
            Operation::Patch => definition.find_matching_term(&change.value, terms).is_some(),
            Operation::Increment => !definition.extract_terms(&change.value).is_empty(),
            Operation::Put | Operation::Delete => false,
        }
    }

    /// Returns whether the record under `key` is selected whatever its value.
    pub fn covers_key(&self, key: &RecordKey) -> bool {
        matches!(self, Self::Prefix { collection, prefix } if key.collection == *collection && key.id.starts_with(prefix))
    }

    /// Returns whether every record of `other` is selected.
    pub fn covers_selector(&self, other: &Self) -> bool {
        self.collection() == other.collection()
            && match (self, other) {
                (Self::Prefix { prefix, .. }, Self::Prefix { prefix: other, .. }) => other.starts_with(prefix),
                (Self::Prefix { prefix, .. }, Self::Index { .. }) => prefix.is_empty(),
                (Self::Index { terms, .. }, Self::Index { terms: other_terms, .. }) => {
                    self.index() == other.index() && terms.start <= other_terms.start && other_terms.end <= terms.end
                }
                (Self::Index { .. }, Self::Prefix { .. }) => false,
            }
    }
}

/// Stored in the same transaction as the records that it describes, so it is never ahead of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub selector: Selector,
    /// The version of the index definition in `selector`.
    pub index_version: Option<WritePosition>,
    pub phase: Phase,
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
    /// While the records do not fit: the free space that proved too small.
    pub(super) insufficient_bytes: Option<u64>,
    /// The number of consecutive loads that did not fit.
    pub(super) failed_load_count: u32,
    pub(super) sorted_rows: BTreeMap<Option<IndexDefinition>, Arc<[IndexCursor]>>,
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
            insufficient_bytes: None,
            failed_load_count: 0,
            sorted_rows: BTreeMap::new(),
        }
    }

    pub fn reset_progress(&mut self) {
        *self = Self::new(self.name.clone(), self.selection.clone());
    }

    /// Returns `None` until the first load has finished.
    pub fn get_complete_state(&self) -> Option<(&Selector, Snapshot)> {
        match self.progress.as_ref()? {
            Progress { selector, phase: Phase::Following { snapshot, .. }, .. } => Some((selector, *snapshot)),
            _ => None,
        }
    }

    /// An entry that is older than the subscription's position cannot join it: no update would ever remove it.
    pub fn holds_entry(&self, slot: Slot, entry: &CacheEntry) -> bool {
        let Some(Progress { selector, phase, .. }) = &self.progress else { return false };
        let position = match phase {
            Phase::Starting => return false,
            Phase::Loading { first_page, .. } => first_page.position,
            Phase::Following { after, .. } => *after,
        };
        (slot.is_in_mask(entry.subscription_mask) || entry.snapshot.position >= position)
            && selector.find_term(entry).is_some()
    }

    /// Returns whether a read is due at [`Self::next_poll_time`].
    pub fn needs_read(&self, saved_position: WritePosition) -> bool {
        self.read_id.is_none()
            && self.get_complete_state().is_none_or(|(_, snapshot)| snapshot.position < saved_position)
    }

    /// Postpones the next read, and returns true, unless `available_bytes` has grown since the records did not fit.
    pub fn postpone_while_full(&mut self, now: Instant, available_bytes: u64) -> bool {
        self.insufficient_bytes.take_if(|bytes| available_bytes > bytes.saturating_add(*bytes / 8));
        if self.insufficient_bytes.is_some() {
            self.next_poll_time =
                now + SPACE_CHECK_INTERVAL * (1 << self.failed_load_count.min(MAX_INTERVAL_DOUBLINGS));
        }
        self.insufficient_bytes.is_some()
    }

    pub fn create_query(&self) -> Query {
        let limit = PAGE_ITEM_COUNT;
        let after = match self.progress.as_ref().map(|progress| &progress.phase) {
            None | Some(Phase::Starting) => None,
            Some(Phase::Loading { after, .. }) => Some(after.clone()),
            Some(&Phase::Following { after, .. }) => {
                return Query::Updates { selection: self.selection.clone(), after, limit };
            }
        };
        match self.selection.clone() {
            Selection::Prefix { collection, prefix } => {
                Query::List { collection, prefix, after: after.map(|cursor| cursor.id), limit, as_of: None }
            }
            Selection::Index { name, condition } => Query::Index { name, condition, after, limit },
        }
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

    pub fn record_failure(&mut self, now: Instant, error: ClientError) {
        self.error = Some(error);
        self.schedule_poll(now, false);
    }
}
