//! One subscription: which records it selects, and how far it has got.

use pallas_codec::entry::WritePosition;
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::index::IndexCursor;
use pallas_wire::query::Selection;
use serde::{Deserialize, Serialize};

use super::entry::{CacheEntry, CachedState, Snapshot};
use super::overflow::Overflow;
use super::selector::{Selector, create_id_row};
use crate::ClientError;

/// The last release that changed which records an index query matches.
pub(super) const TEXT_MATCHING_RELEASE: Release = Release::V0_4;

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
    /// A snapshot brings the records that have changed since `base`, in id order. It has got to the id `after`.
    Refreshing {
        base: UpdateBase,
        first_slice: Snapshot,
        after: String,
    },
}

/// What a subscription that has all its pages needs updates from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateBase {
    /// Every record is at least as new as this.
    pub snapshot: Snapshot,
    /// False in [`Phase::CatchingUp`].
    pub is_complete: bool,
    pub since: WritePosition,
}

impl Phase {
    /// Returns `None` while pages are missing.
    pub fn get_update_base(&self) -> Option<UpdateBase> {
        match *self {
            Self::Starting | Self::Loading { .. } => None,
            Self::Following { snapshot, after } => Some(UpdateBase { snapshot, is_complete: true, since: after }),
            Self::CatchingUp { first_page, after } => {
                Some(UpdateBase { snapshot: first_page, is_complete: false, since: after })
            }
            Self::Refreshing { base, .. } => Some(base),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.get_update_base().is_some_and(|base| base.is_complete)
    }
}

#[derive(Debug)]
pub struct Subscription {
    pub name: String,
    pub selection: Selection,
    pub progress: Option<Progress>,
    pub error: Option<ClientError>,
    /// Changes whenever the subscription in this slot loses its progress or is replaced.
    pub load_id: u64,
    pub overflow: Overflow,
}

impl Subscription {
    pub fn new(name: String, selection: Selection, load_id: u64) -> Self {
        Self { name, selection, progress: None, error: None, load_id, overflow: Overflow::default() }
    }

    /// Returns `None` for an index subscription that has not started.
    pub fn get_collection(&self) -> Option<&str> {
        match &self.selection {
            Selection::Prefix { collection, .. } => Some(collection),
            Selection::Index { .. } => Some(self.progress.as_ref()?.selector.collection()),
        }
    }

    /// A descriptor also disappears and returns with its record, which no update reports. Such a subscription therefore
    /// only keeps copies, and vouches for no position of theirs and for no absence.
    pub fn has_descriptors(&self) -> bool {
        self.get_collection() == Some(ATTACHMENT_COLLECTION)
    }

    pub fn reset_progress(&mut self) {
        *self = Self::new(self.name.clone(), self.selection.clone(), self.load_id + 1);
    }

    /// Moves to `phase` unless the subscription has been reset. The caller then stores the records that lead there, and
    /// calls [`Cache::store_progress`](super::Cache::store_progress).
    pub fn enter_phase(&mut self, phase: Option<Phase>) {
        if let (Some(progress), Some(phase)) = (&mut self.progress, phase) {
            (progress.phase, self.error) = (phase, None);
        }
    }

    /// Returns the snapshot at which the subscription answers, now or at the end of its first load.
    pub fn get_state(&self) -> Option<(&Selector, Snapshot)> {
        let Progress { selector, phase, .. } = self.progress.as_ref()?;
        match *phase {
            Phase::Starting => None,
            Phase::Loading { first_page: snapshot, .. }
            | Phase::CatchingUp { first_page: snapshot, .. }
            | Phase::Following { snapshot, .. }
            | Phase::Refreshing { base: UpdateBase { snapshot, .. }, .. } => Some((selector, snapshot)),
        }
    }

    /// Returns `None` until the first load has finished.
    pub fn get_complete_state(&self) -> Option<(&Selector, Snapshot)> {
        self.get_state().filter(|_| self.progress.as_ref().is_some_and(|progress| progress.phase.is_complete()))
    }

    /// Returns the `since` and `after` of the [`SnapshotQuery`](pallas_wire::snapshot::SnapshotQuery) that continues it.
    pub fn get_cursor(&self) -> (Option<WritePosition>, Option<IndexCursor>) {
        let Some(Progress { phase, .. }) = &self.progress else { return (None, None) };
        let after = match phase {
            Phase::Loading { after, .. } => Some(after.clone()),
            Phase::Refreshing { after, .. } => Some(create_id_row(after.clone())),
            Phase::Starting | Phase::Following { .. } | Phase::CatchingUp { .. } => None,
        };
        (phase.get_update_base().map(|base| base.since), after)
    }

    /// An entry that is older than the subscription's position cannot join it: no update would ever remove it.
    pub fn holds_entry(&self, slot: Slot, entry: &CacheEntry) -> bool {
        let Some(Progress { selector, phase, .. }) = &self.progress else { return false };
        let position = match phase {
            Phase::Starting => return false,
            Phase::Loading { first_page, .. } => first_page.position,
            Phase::CatchingUp { after, .. } | Phase::Following { after, .. } => *after,
            Phase::Refreshing { base, .. } => base.since,
        };
        (slot.is_in_mask(entry.subscription_mask) || entry.snapshot.position >= position)
            && selector.find_row(entry).is_some()
    }

    /// Adds what the subscription knows to an older `entry`. A record that it holds was current at its snapshot. Any other
    /// was outside its selection, which proves it missing only under a prefix.
    pub fn infer_state(&self, slot: Slot, entry: &mut CacheEntry) {
        let Some((selector, mut snapshot)) = self.get_complete_state().filter(|_| !self.has_descriptors()) else {
            return;
        };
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

    /// Returns whether the subscription may lack a write up to `saved_position`.
    pub fn is_behind(&self, saved_position: WritePosition) -> bool {
        self.get_complete_state().is_none_or(|(_, snapshot)| snapshot.position < saved_position)
            || self.progress.as_ref().is_some_and(Progress::needs_reload)
    }
}
