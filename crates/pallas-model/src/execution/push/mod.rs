//! Builds the frames that keep subscriptions and change streams current (rule W8).
//!
//! | Part | Job |
//! |---|---|
//! | [`Follower`] | What one device follows, and what it has been sent |
//! | [`RecentChanges`] | The end of the log in memory. It reads each entry, and computes each delta, once for all devices |

mod recent_changes;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use pallas_codec::block::get_raw_size;
use pallas_codec::entry::{LogEntry, ProducerId, WritePosition};
use pallas_codec::stream_compression::StreamHistory;
use pallas_wire::identity::Access;
use pallas_wire::push::{
    EncodedFrame, Follow, FollowSet, FollowTarget, FrameId, FramePart, FrameReceipt, PushFrame, PushedState,
    RecordChange,
};
use pallas_wire::query::{ChangeFilter, Page, Selection};

pub use self::recent_changes::RecentChanges;
use self::recent_changes::Window;
use super::{QuerySource, ResolvedIndex, create_key, resolve_index};
use crate::erasure::ErasureIndex;

/// The version, the base's hash and the lengths of a change.
const CHANGE_OVERHEAD_BYTES: usize = 16;
/// A page ends once it has decoded this much of the store, because the frames of other devices wait meanwhile.
const MAX_PAGE_DECODED_BYTES: u64 = 16 << 20;

/// The server's state of one [`FollowSet`].
#[derive(Clone, Debug)]
pub struct Follower {
    next_id: FrameId,
    awaits_receipt: bool,
    producers: Vec<ProducerId>,
    access: Access,
    /// Each by its index in the set, until it has ended.
    follows: BTreeMap<u16, FollowState>,
    history: StreamHistory,
    /// Those of the log when the history began.
    erasures: ErasureIndex,
}

#[derive(Clone, Debug)]
struct FollowState {
    follow: Follow,
    /// The index of a subscription, once its definition has been compared with the log's.
    index: Option<ResolvedIndex>,
    /// Where the last frame ends, and whether that is its position.
    sent_end: (WritePosition, bool),
    /// The records that were sent since the follow was last current, each with the position of its frame. That is `None`
    /// if the device lacked the base.
    sent_records: BTreeMap<String, Option<WritePosition>>,
}

impl Follower {
    /// The first frame ends the follows that `access` may not read.
    pub fn new(FollowSet { number, producers, follows }: FollowSet, access: Access) -> Self {
        let create_state = |follow: Follow| FollowState {
            sent_end: (follow.after, true),
            follow,
            index: None,
            sent_records: BTreeMap::new(),
        };
        let follows = (0..).zip(follows.into_iter().map(create_state)).collect();
        let (next_id, history, erasures) =
            (FrameId { set_number: number, index: 0 }, Default::default(), Default::default());
        Self { next_id, history, erasures, awaits_receipt: false, producers, access, follows }
    }

    pub fn is_empty(&self) -> bool {
        self.follows.is_empty()
    }

    pub fn awaits_receipt(&self) -> bool {
        self.awaits_receipt
    }

    /// Returns whether the last frame has left changes up to its own position for the next one.
    pub fn is_catching_up(&self) -> bool {
        self.follows.values().any(|state| !state.sent_end.1)
    }

    /// Returns whether a follow may lack a change up to `position`.
    pub fn is_behind(&self, position: WritePosition) -> bool {
        self.follows.values().any(|state| state.follow.after < position)
    }

    /// Returns the next frame, which ends with the change that brings it to `max_bytes`. Returns `None` if it would be
    /// empty, unless `is_forced`.
    ///
    /// A failure of `source` ends the follow. The device's query then meets it, and has the store repaired.
    pub fn create_frame<S: QuerySource + ?Sized>(
        &mut self,
        source: &S,
        recent: &mut RecentChanges,
        max_bytes: usize,
        is_forced: bool,
    ) -> Option<PushFrame> {
        let (position, mut remaining_bytes, mut parts) = (source.get_last_position(), max_bytes, Vec::new());
        // A follow that is catching up gets what the current ones leave.
        let mut states = Vec::from_iter(&mut self.follows);
        states.sort_by_key(|(_, state)| Reverse(state.follow.after));
        for (&index, state) in states {
            let part = state.create_part(source, recent, &self.access, &mut remaining_bytes);
            let part = part.ok().flatten().unwrap_or(FramePart::Ended);
            let (item_count, next) = match &part {
                FramePart::Records(page) => {
                    state.sent_records.extend(page.items.iter().map(|change| (change.id.clone(), Some(position))));
                    (page.items.len(), page.next)
                }
                FramePart::Entries(page) => (page.items.len(), page.next),
                FramePart::Ended => (1, None),
            };
            state.sent_end = (next.unwrap_or(position), next.is_none());
            parts.extend((item_count > 0 || next.is_some()).then_some((index, part)));
        }
        for (index, _) in parts.iter().filter(|(_, part)| *part == FramePart::Ended) {
            self.follows.remove(index);
        }
        recent.trim_windows();
        if parts.is_empty() && !is_forced {
            self.follows.values_mut().for_each(FollowState::advance);
            return None;
        }
        self.awaits_receipt = true;
        let included_writes = self.producers.iter().filter_map(|&producer| source.find_last_write(producer)).collect();
        Some(PushFrame { position, included_writes, parts })
    }

    /// Compresses the `frame` that [`Self::create_frame`] has just returned for `source`.
    pub fn encode_frame<S: QuerySource + ?Sized>(&mut self, source: &S, frame: &PushFrame) -> EncodedFrame {
        let has_new_erasures = std::mem::replace(&mut self.erasures, source.get_erasures()) != self.erasures;
        EncodedFrame::new(self.next_id, frame, &mut self.history, has_new_erasures)
    }

    /// Returns false if `receipt` is not that of the frame in flight.
    pub fn handle_receipt(&mut self, receipt: &FrameReceipt) -> bool {
        if !self.awaits_receipt || receipt.id != self.next_id {
            return false;
        }
        for (index, id) in &receipt.lost_bases {
            if let Some(state) = self.follows.get_mut(index)
                && let Some(sent_position) = state.sent_records.get_mut(id)
            {
                (*sent_position, state.sent_end) = (None, (state.follow.after, false));
            }
        }
        self.follows.values_mut().for_each(FollowState::advance);
        (self.awaits_receipt, self.next_id.index) = (false, self.next_id.index + 1);
        true
    }
}

impl FollowState {
    fn advance(&mut self) {
        let is_current;
        (self.follow.after, is_current) = self.sent_end;
        if is_current {
            self.sent_records.clear();
        }
    }

    /// Returns `None` if the follow cannot continue.
    fn create_part<S: QuerySource + ?Sized>(
        &mut self,
        source: &S,
        recent: &mut RecentChanges,
        access: &Access,
        remaining_bytes: &mut usize,
    ) -> Result<Option<FramePart>, S::Error> {
        let is_readable = |ChangeFilter { collection, id_prefix }: &ChangeFilter| {
            collection.as_ref().is_none_or(|collection| access.can_read_key(&create_key(collection, id_prefix)))
        };
        let Some(filter) = self.resolve_filter(source)?.filter(is_readable) else { return Ok(None) };
        let Some(window) = recent.load_window(source, &filter.collection, self.follow.after)? else { return Ok(None) };
        Ok(Some(match self.follow.target {
            FollowTarget::Records(..) => {
                FramePart::Records(self.list_records(source, window, &filter, remaining_bytes)?)
            }
            FollowTarget::Changes(_) => {
                FramePart::Entries(self.list_entries(source, window, &filter, access, remaining_bytes)?)
            }
        }))
    }

    /// Returns the keys that the follow can concern, or `None` if the device has an outdated definition of its index.
    fn resolve_filter<S: QuerySource + ?Sized>(&mut self, source: &S) -> Result<Option<ChangeFilter>, S::Error> {
        let create_filter = |collection: &str, prefix: &str| ChangeFilter {
            collection: Some(collection.into()),
            id_prefix: prefix.into(),
        };
        Ok(match &self.follow.target {
            FollowTarget::Changes(filter) => Some(filter.clone()),
            FollowTarget::Records(Selection::Prefix { collection, prefix }, _) => {
                Some(create_filter(collection, prefix))
            }
            FollowTarget::Records(Selection::Index { name, condition }, expected) => {
                let definition = source.find_index(name)?.filter(|definition| Some(definition) == expected.as_ref());
                if definition.is_none() || self.index.is_none() {
                    self.index = resolve_index(definition, name, condition).ok();
                }
                self.index.as_ref().map(|(definition, _)| create_filter(&definition.collection, ""))
            }
        })
    }

    fn list_entries<S: QuerySource + ?Sized>(
        &self,
        source: &S,
        window: &mut Window,
        filter: &ChangeFilter,
        access: &Access,
        remaining_bytes: &mut usize,
    ) -> Result<Page<LogEntry, WritePosition>, S::Error> {
        collect_part(source, window, filter, self.follow.after, remaining_bytes, |window, offset| {
            let entry = window.get_entry(offset);
            Ok(access.can_read_key(&entry.key).then(|| (entry.clone(), get_raw_size(entry))))
        })
    }

    /// Lists the records that [`pallas_wire::query::Query::Updates`] would, except those that the device has already.
    fn list_records<S: QuerySource + ?Sized>(
        &self,
        source: &S,
        window: &mut Window,
        filter: &ChangeFilter,
        remaining_bytes: &mut usize,
    ) -> Result<Page<RecordChange, WritePosition>, S::Error> {
        let mut listed_ids = HashSet::new();
        collect_part(source, window, filter, self.follow.after, remaining_bytes, |window, offset| {
            let LogEntry { key, position, outcome, .. } = window.get_entry(offset);
            let sent_position = self.sent_records.get(&key.id).copied();
            if !outcome.is_effective() || sent_position.flatten() >= Some(*position) || listed_ids.contains(&key.id) {
                return Ok(None);
            }
            // A read of the device may have added the record to the subscription in any of its states.
            let (was_selected, may_be_selected) = match &self.index {
                Some(index) => window.match_index(source, offset, index)?,
                None => (true, true),
            };
            if !was_selected && !may_be_selected {
                return Ok(None);
            }
            let state = window.create_state(source, offset, was_selected && sent_position != Some(None))?;
            let id = window.get_entry(offset).key.id.clone();
            let content_bytes = match &state {
                PushedState::Deleted => 0,
                PushedState::Whole { value: content, .. } | PushedState::Delta { delta: content, .. } => content.len(),
            };
            listed_ids.insert(id.clone());
            let byte_count = id.len() + content_bytes + CHANGE_OVERHEAD_BYTES;
            Ok(Some((RecordChange { id, state }, byte_count)))
        })
    }
}

/// `create_item` gets the offset in `window` of each entry that passes `filter`, and returns its item and size, if any.
fn collect_part<S: QuerySource + ?Sized, Item>(
    source: &S,
    window: &mut Window,
    filter: &ChangeFilter,
    mut after: WritePosition,
    remaining_bytes: &mut usize,
    mut create_item: impl FnMut(&mut Window, usize) -> Result<Option<(Item, usize)>, S::Error>,
) -> Result<Page<Item, WritePosition>, S::Error> {
    let (mut items, max_decoded_bytes) = (Vec::new(), source.get_decoded_bytes() + MAX_PAGE_DECODED_BYTES);
    for offset in window.list_offsets(after) {
        let LogEntry { key, position, .. } = window.get_entry(offset);
        if !key.id.starts_with(&filter.id_prefix) {
            continue;
        }
        if *remaining_bytes == 0 || source.get_decoded_bytes() > max_decoded_bytes {
            return Ok(Page { items, next: Some(after) });
        }
        after = *position;
        if let Some((item, byte_count)) = create_item(window, offset)? {
            *remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            items.push(item);
        }
    }
    Ok(Page { items, next: None })
}
