//! Has the server push the changes of the subscriptions that are loaded, and of the change streams (rule W8).
//!
//! Each part of a frame is the answer to a query that was never sent, and passes the same checks (rules W4 and W5). If it
//! fails one, or the server ends the follow, that query is sent after all. So are all queries to a server of 0.4.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::delta::apply_delta;
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_codec::stream_compression::StreamHistory;
use pallas_model::record::MAX_RECORD_BYTES;
use pallas_wire::client_message::{ClientRequest, ReadAnswer};
use pallas_wire::push::{
    BaseHash, EncodedFrame, Follow, FollowSet, FollowTarget, FrameId, FramePart, FrameReceipt, MAX_FOLLOW_COUNT,
    MAX_FOLLOWED_SPAN, PushFrame, PushedState, RecordChange,
};
use pallas_wire::query::{Page, Query, QueryAnswer, QueryResult, Record, RecordUpdate, Selection};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::Client;
use super::reads::{Purpose, SentRead};
use crate::cache::{Phase, Slot};
use crate::storage::{Storage, StorageError};
use crate::{ClientError, ReadId};

/// A stream that no read awaits is followed for this long, unless its unread entries exceed the second value.
const MAX_STREAM_IDLE_TIME: Duration = Duration::from_secs(10);
const MAX_UNREAD_BYTES: usize = 256 << 10;

/// The follows of one session.
#[derive(Debug, Default)]
pub(super) struct Following {
    /// Unless `is_set_outdated`, the set that the server has, in its order.
    follows: Vec<(Follow, Consumer)>,
    is_set_outdated: bool,
    next_frame_id: FrameId,
    history: StreamHistory,
    /// The writes below this outbox index were sealed when the set was sent.
    released_end_index: u64,
    /// The reads of streams that are neither followed nor sent, because no write follows their position yet.
    pub waiting_reads: Vec<ReadId>,
    /// The load id and position at which each subscription has lost its follow. It gets one again once it has advanced.
    suspended_slots: BTreeMap<Slot, (u64, WritePosition)>,
    /// The server has ended a stream that was before this position.
    min_stream_position: WritePosition,
    /// The newest position of an answer that proves some copies outdated. An older frame may restore one of them.
    pub evidence_position: WritePosition,
    /// It bypasses the pace, because it is also the transport's acknowledgement.
    pub receipt: Option<FrameReceipt>,
    has_frame_request: bool,
}

#[derive(Debug)]
enum Consumer {
    Subscription { slot: Slot, load_id: u64, read_id: ReadId },
    Stream(Stream),
}

#[derive(Debug)]
struct Stream {
    /// The app's read that the next frame answers.
    read_id: Option<ReadId>,
    /// The `after` of the app's current or next read.
    read_position: WritePosition,
    /// The answer to the next read, and its `released_end_index`.
    unread: Option<(QueryAnswer, u64)>,
    last_read_time: Instant,
}

impl Following {
    /// Has the set sent again, and the frames of the current one ignored.
    pub fn renew_set(&mut self) {
        self.is_set_outdated |= !self.follows.is_empty();
    }

    fn is_followed(&self, slot: Slot) -> bool {
        self.follows
            .iter()
            .any(|(_, consumer)| matches!(consumer, Consumer::Subscription { slot: own, .. } if *own == slot))
    }
}

impl Client {
    /// Asks for the next frame at once if the subscription in `slot` is followed, and returns whether it is.
    pub(super) fn request_frame(&mut self, slot: Slot) -> bool {
        let is_followed = self.following.is_followed(slot);
        if is_followed && !std::mem::replace(&mut self.following.has_frame_request, true) {
            self.session.iter_mut().for_each(|session| session.requests.push(ClientRequest::RequestFrame));
        }
        is_followed
    }

    /// Returns whether a subscription or stream can learn of the next saved write only by a notice.
    pub(super) fn needs_saved_notice(&self) -> bool {
        !self.following.waiting_reads.is_empty()
            || self.cache.subscriptions.keys().any(|&slot| self.awaits_notice(slot))
    }

    /// Returns whether the subscription in `slot` has every write that the server has announced, and gets no frames.
    pub(super) fn awaits_notice(&self, slot: Slot) -> bool {
        let state = self.cache.subscriptions[&slot].get_complete_state();
        state.is_some_and(|(_, snapshot)| snapshot.position >= self.get_saved_position())
            && !self.following.is_followed(slot)
    }

    /// Follows what can be followed, and tells the server if that has changed.
    pub(super) fn update_follows(&mut self, now: Instant, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let Some(session) = self.session.as_ref().filter(|session| session.notice.is_some()) else { return Ok(()) };
        let is_revoked = session.is_revoked || self.access.is_revoked();
        let can_follow = self.legacy_server.is_none() && !is_revoked && session.is_serving();
        for (follow, consumer) in std::mem::take(&mut self.following.follows) {
            let is_needed = match &consumer {
                &Consumer::Subscription { slot, load_id, .. } => {
                    self.cache.subscriptions.get(&slot).is_some_and(|subscription| subscription.load_id == load_id)
                }
                Consumer::Stream(stream) => {
                    stream.read_id.is_some() || now - stream.last_read_time < MAX_STREAM_IDLE_TIME
                }
            };
            if is_needed && !is_revoked {
                self.following.follows.push((follow, consumer));
            } else {
                self.end_follow(now, storage, &follow, consumer)?;
            }
        }
        if can_follow {
            self.follow_subscriptions();
        }
        for read_id in std::mem::take(&mut self.following.waiting_reads) {
            self.start_stream_read(now, storage, read_id, can_follow)?;
        }
        let producers = self.following.is_set_outdated.then(|| self.list_reported_producers());
        if let (Self { following, session: Some(session), outbox, .. }, Some(producers)) = (self, producers) {
            following.is_set_outdated = false;
            following.next_frame_id = FrameId { set_number: following.next_frame_id.set_number + 1, index: 0 };
            (following.history, following.released_end_index) = (StreamHistory::default(), outbox.indexes().start);
            session.requests.retain(|request| !matches!(request, ClientRequest::Follow(_)));
            session.requests.push(ClientRequest::Follow(FollowSet {
                number: following.next_frame_id.set_number,
                producers,
                follows: following.follows.iter().map(|(follow, _)| follow.clone()).collect(),
            }));
        }
        Ok(())
    }

    fn is_in_reach(&self, after: WritePosition) -> bool {
        self.get_saved_position().0.checked_sub(after.0).is_some_and(|span| span <= MAX_FOLLOWED_SPAN)
    }

    fn follow_subscriptions(&mut self) {
        for (&slot, subscription) in &self.cache.subscriptions {
            let Some(progress) = subscription.progress.as_ref().filter(|progress| !progress.needs_reload()) else {
                continue;
            };
            let Phase::Following { snapshot, after } = progress.phase else { continue };
            let load_id = subscription.load_id;
            if self.is_in_reach(after)
                && !self.following.is_followed(slot)
                && self.following.suspended_slots.get(&slot) != Some(&(load_id, snapshot.position))
            {
                let read_id = self.reads.allocate_id();
                self.subscriptions.await_read(&self.cache, slot, read_id);
                let target = FollowTarget::Records(subscription.selection.clone(), progress.selector.index().cloned());
                let consumer = Consumer::Subscription { slot, load_id, read_id };
                // The entries of a stream then find the records of the same frame in the cache, and need no fetch.
                self.following.follows.insert(0, (Follow { target, after }, consumer));
                self.following.is_set_outdated = true;
            }
        }
    }

    fn start_stream_read(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        can_follow: bool,
    ) -> Result<(), StorageError> {
        let Some(query) = self.find_app_query(read_id).cloned() else { return Ok(()) };
        let Query::Changes { ref filter, after, .. } = query else {
            self.send_read(query, Purpose::App(read_id));
            return Ok(());
        };
        let target = FollowTarget::Changes(filter.clone());
        let idle_stream = self.following.follows.iter_mut().find_map(|(follow, consumer)| match consumer {
            Consumer::Stream(stream) if follow.target == target && stream.read_position == after => {
                stream.read_id.is_none().then_some((follow.after, stream))
            }
            _ => None,
        });
        if let Some((end_position, stream)) = idle_stream {
            (stream.read_id, stream.last_read_time) = (Some(read_id), now);
            if let Some((answer, released_end_index)) = stream.unread.take() {
                (stream.read_id, stream.read_position) = (None, end_position);
                self.answer_stream_read(now, storage, read_id, answer, released_end_index)?;
            }
        } else if can_follow
            && self.is_in_reach(after)
            && after >= self.following.min_stream_position
            && self.following.follows.len() + usize::from(Slot::COUNT) < MAX_FOLLOW_COUNT
        {
            let stream = Stream { read_id: Some(read_id), read_position: after, unread: None, last_read_time: now };
            self.following.follows.push((Follow { target, after }, Consumer::Stream(stream)));
            self.following.is_set_outdated = true;
        } else if after < self.get_saved_position() || self.access.is_revoked() {
            self.send_read(query, Purpose::App(read_id));
        } else {
            self.following.waiting_reads.push(read_id);
        }
        Ok(())
    }

    fn answer_stream_read(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        answer: QueryAnswer,
        released_end_index: u64,
    ) -> Result<(), StorageError> {
        let Some(query) = self.find_app_query(read_id).cloned() else { return Ok(()) };
        let has_entries = matches!(&answer.result, Ok(QueryResult::Entries(page)) if !page.items.is_empty());
        if has_entries && answer.position < self.following.evidence_position {
            self.send_read(query, Purpose::App(read_id));
            return Ok(());
        }
        let sent = SentRead { query, released_end_index, purpose: Purpose::App(read_id) };
        self.handle_answer(now, storage, read_id, sent, Ok(ReadAnswer { answer, is_confirmed: false }))
    }

    /// Leaves the consumer of `follow` to its query.
    fn end_follow(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        follow: &Follow,
        consumer: Consumer,
    ) -> Result<(), StorageError> {
        self.following.is_set_outdated = true;
        match consumer {
            Consumer::Subscription { slot, load_id, read_id } => {
                let state = self.cache.subscriptions.get(&slot).and_then(|other| other.get_complete_state());
                self.following.suspended_slots.extend(state.map(|(_, snapshot)| (slot, (load_id, snapshot.position))));
                self.handle_subscription_answer(now, storage, read_id, &follow.to_query(), Ok(None)).map(drop)
            }
            Consumer::Stream(Stream { read_id, .. }) => {
                if let Some((read_id, query)) = read_id.and_then(|id| Some((id, self.find_app_query(id)?.clone()))) {
                    self.send_read(query, Purpose::App(read_id));
                }
                Ok(())
            }
        }
    }

    pub(super) fn handle_frame(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        encoded: EncodedFrame,
    ) -> Result<(), StorageError> {
        let id = encoded.id;
        if id != self.following.next_frame_id || self.following.is_set_outdated {
            return Ok(());
        }
        let Some(PushFrame { position, included_writes, parts }) = encoded.decode(&mut self.following.history) else {
            self.following.is_set_outdated = true;
            return Ok(());
        };
        self.session.iter_mut().for_each(|session| session.raise_saved_position(position));
        if !self.following.follows.is_empty() {
            self.provisional.record_answer(None, position, &included_writes);
        }
        (self.following.next_frame_id.index, self.following.has_frame_request) = (id.index + 1, false);
        let (mut parts, mut lost_bases) = (BTreeMap::from_iter(parts), Vec::new());
        let create_answer =
            |result| QueryAnswer { position, included_writes: included_writes.clone(), result: Ok(result) };
        for (index, (mut follow, mut consumer)) in (0..).zip(std::mem::take(&mut self.following.follows)) {
            let is_continued = match (&mut consumer, parts.remove(&index)) {
                (
                    &mut Consumer::Subscription { read_id, slot, load_id },
                    part @ (None | Some(FramePart::Records(_))),
                ) => {
                    let page = if let Some(FramePart::Records(page)) = part { page } else { create_empty_page() };
                    let is_overtaken = !page.items.is_empty() && position < self.following.evidence_position;
                    let (result, next, lost_ids) = self.resolve_deltas(storage, &follow, page)?;
                    lost_bases.extend(lost_ids.into_iter().map(|id| (index, id)));
                    let is_stored = !is_overtaken
                        && self.store_pushed_page(now, storage, read_id, &follow, create_answer(result))?
                        && self.cache.subscriptions.get(&slot).is_some_and(|other| other.load_id == load_id);
                    if is_stored {
                        follow.after = next.unwrap_or(position);
                        self.subscriptions.await_read(&self.cache, slot, read_id);
                    }
                    is_stored
                }
                (Consumer::Stream(stream), part @ (None | Some(FramePart::Entries(_)))) => {
                    let page = if let Some(FramePart::Entries(page)) = part { page } else { create_empty_page() };
                    follow.after = page.next.unwrap_or(position);
                    self.store_stream_page(now, storage, stream, page, create_answer)?
                }
                (Consumer::Stream(_), _) => {
                    self.following.min_stream_position = position;
                    false
                }
                _ => false,
            };
            if is_continued {
                self.following.follows.push((follow, consumer));
            } else {
                RareState::FollowEnded.record();
                self.end_follow(now, storage, &follow, consumer)?;
            }
        }
        self.following.receipt = Some(FrameReceipt { id, lost_bases });
        Ok(())
    }

    /// Returns the updates in `page`, their `next`, and the ids of the deltas whose base the cache lacks.
    fn resolve_deltas(
        &mut self,
        storage: &mut dyn Storage,
        follow: &Follow,
        page: Page<RecordChange, WritePosition>,
    ) -> Result<(QueryResult, Option<WritePosition>, Vec<String>), StorageError> {
        let (collection, index) = match &follow.target {
            FollowTarget::Records(_, Some(index)) => (&index.collection, Some(index.clone())),
            FollowTarget::Records(Selection::Prefix { collection, .. }, None) => (collection, None),
            _ => unreachable!("the follow of a subscription names its collection or its index"),
        };
        let (mut items, mut lost_ids) = (Vec::new(), Vec::new());
        for RecordChange { id, state } in page.items {
            let (version, value) = match state {
                PushedState::Deleted => {
                    items.push(RecordUpdate::Deleted { id });
                    continue;
                }
                PushedState::Whole { version, value } => (version, Some(value)),
                PushedState::Delta { version, base_hash, delta } => {
                    let entry = self
                        .cache
                        .load_entry(storage, &RecordKey { collection: collection.clone(), id: id.clone() })?;
                    let value = entry.state.value().and_then(|value| {
                        if BaseHash::compute(value) == base_hash || Mutation::IgnoreDeltaBase.is_enabled() {
                            return apply_delta(value, &delta, MAX_RECORD_BYTES).map(Into::into);
                        }
                        // A read, an own write or another subscription has brought this very state.
                        (entry.state.version() == Some(version) && entry.edit_position.is_none()).then(|| value.clone())
                    });
                    (version, value)
                }
            };
            match value {
                Some(value) => items.push(RecordUpdate::Changed(Record { id, value, version })),
                None => {
                    RareState::DeltaBaseLost.record();
                    lost_ids.push(id);
                }
            }
        }
        let next = if lost_ids.is_empty() { page.next } else { Some(follow.after) };
        Ok((QueryResult::Updates(Page { items, next }, index), next, lost_ids))
    }

    /// Returns whether the subscription has stored `answer`.
    fn store_pushed_page(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        read_id: ReadId,
        follow: &Follow,
        answer: QueryAnswer,
    ) -> Result<bool, StorageError> {
        let (query, released_end_index) = (follow.to_query(), self.following.released_end_index);
        let sent = SentRead { query, released_end_index, purpose: Purpose::Subscription };
        let observation = self.observe_answer(storage, &sent, ReadAnswer { answer, is_confirmed: false });
        let observation = ClientError::split_storage_error(observation)?;
        self.handle_subscription_answer(now, storage, read_id, &sent.query, observation)
    }

    /// Answers the stream's read, or keeps `page` for the next. Returns false if the app is too far behind for that.
    fn store_stream_page(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        stream: &mut Stream,
        mut page: Page<LogEntry, WritePosition>,
        create_answer: impl Fn(QueryResult) -> QueryAnswer,
    ) -> Result<bool, StorageError> {
        if let Some((QueryAnswer { result: Ok(QueryResult::Entries(unread)), .. }, _)) = stream.unread.take() {
            if unread.items.iter().map(pallas_codec::block::get_raw_size).sum::<usize>() > MAX_UNREAD_BYTES {
                return Ok(false);
            }
            page.items.splice(..0, unread.items);
        }
        let (next, released_end_index) = (page.next, self.following.released_end_index);
        let answer = create_answer(QueryResult::Entries(page));
        match stream.read_id.take() {
            Some(read_id) => {
                (stream.read_position, stream.last_read_time) = (next.unwrap_or(answer.position), now);
                self.answer_stream_read(now, storage, read_id, answer, released_end_index)?;
            }
            None => stream.unread = Some((answer, released_end_index)),
        }
        Ok(true)
    }
}

fn create_empty_page<Item>() -> Page<Item, WritePosition> {
    Page { items: Vec::new(), next: None }
}
