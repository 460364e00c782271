//! Fetching the batches of one extent from its members.
//!
//! Each member first lists what it holds. The reader then requests exactly k fragments of each batch, in runs of
//! positions spread over all members, and asks another member only when one stalls or sends a damaged fragment.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::erasure::{FragmentAuthenticator, decode_fragments};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::versioned::DecodeError;
use pallas_wire::acceptor_message::{AcceptorRequest, AcceptorResponse, TailFragment, TailInventory};
use pallas_wire::ids::{BatchPosition, Member};
use pallas_wire::position_set::PositionSet;
use pallas_wire::register::Extent;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;

use super::batch::EncryptedBatch;
use crate::context::Context;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;

/// Assumed until a response has shown the size of this extent's fragments.
const INITIAL_FRAGMENT_BYTES: u64 = 300;
const INITIAL_POSITION_COUNT: u64 = 32;
/// The position and the hash that come with each fragment.
const FRAGMENT_HEADER_BYTES: u64 = 40;

/// The requests of a member that has answered none for this long are repeated to other members.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A member's answer for one position (rule S5).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Present,
    Absent,
    Unknown,
}

/// A store that may have the fragments of one recorded member.
#[derive(Clone, Debug)]
struct MemberState {
    member: Member,
    /// The index of the recorded member in the ensemble.
    fragment_index: usize,
    /// Whether the store has only the key or only the store id of that member. It never counts as *absent* (rule I2).
    is_successor: bool,
    is_inventory_requested: bool,
    inventory: Option<TailInventory>,
    /// Positions that the inventory lists as present, but whose fragments turned out to be damaged.
    damaged: PositionSet,
    requests: BTreeMap<u64, (TurnId, PositionSet)>,
    last_progress: Instant,
}

impl MemberState {
    fn new(member: Member, fragment_index: usize, is_successor: bool) -> Self {
        Self {
            member,
            fragment_index,
            is_successor,
            is_inventory_requested: false,
            inventory: None,
            damaged: PositionSet::default(),
            requests: BTreeMap::new(),
            last_progress: Instant::default(),
        }
    }

    /// Of the stores with one `fragment_index`, the first with the lowest rank answers for `position`.
    fn rank_answer(&self, position: BatchPosition) -> u8 {
        match self.get_answer(position) {
            Some(Answer::Present) => 0,
            Some(Answer::Absent) => 1,
            None if self.is_inventory_requested => 2,
            Some(Answer::Unknown) => 3,
            None => 4,
        }
    }

    fn get_answer(&self, position: BatchPosition) -> Option<Answer> {
        let inventory = self.inventory.as_ref()?;
        Some(if inventory.present.contains(position) && !self.damaged.contains(position) {
            Answer::Present
        } else if inventory.is_absent(position) && !self.is_successor {
            Answer::Absent
        } else {
            Answer::Unknown
        })
    }

    fn has_requested(&self, position: BatchPosition) -> bool {
        self.requests.values().any(|(_, positions)| positions.contains(position))
    }
}

#[derive(Debug)]
pub struct ExtentReader {
    extent: Extent,
    /// In the order of the ensemble's members, followed by their successors.
    members: Vec<MemberState>,
    /// The verified fragments, by index, of the batches that are not complete yet.
    fragments: BTreeMap<BatchPosition, BTreeMap<usize, Bytes>>,
    completed: PositionSet,
    completed_count: u64,
    /// The completed batches that have not been taken.
    batches: BTreeMap<BatchPosition, EncryptedBatch>,
    request_count: u64,
    mean_fragment_bytes: u64,
    /// When the scheduler may grant the turn that it has refused.
    pub retry_time: Option<Instant>,
    /// The number and size of all fragments that have arrived.
    pub received_count: u64,
    pub received_bytes: u64,
}

impl ExtentReader {
    pub fn new(extent: Extent) -> Self {
        let members = extent.ensemble.members.iter().enumerate();
        Self {
            members: members.map(|(index, &member)| MemberState::new(member, index, false)).collect(),
            extent,
            fragments: BTreeMap::new(),
            completed: PositionSet::default(),
            batches: BTreeMap::new(),
            completed_count: 0,
            request_count: 0,
            mean_fragment_bytes: INITIAL_FRAGMENT_BYTES,
            retry_time: None,
            received_count: 0,
            received_bytes: 0,
        }
    }

    pub fn extent(&self) -> &Extent {
        &self.extent
    }

    /// Iterates over the members and their answers for `position`, if they have given one.
    pub fn iter_answers(&self, position: BatchPosition) -> impl Iterator<Item = (&Member, Option<Answer>)> {
        let (recorded, successors) = self.members.split_at(self.extent.ensemble.members.len());
        recorded.iter().map(move |recorded| {
            let successors = successors.iter().filter(|state| state.fragment_index == recorded.fragment_index);
            let stores = std::iter::once(recorded).chain(successors);
            let state = stores.min_by_key(|state| state.rank_answer(position)).unwrap_or(recorded);
            (&state.member, state.get_answer(position))
        })
    }

    /// Iterates over the recorded members that have the batch. A damaged store is a source, but no redundancy.
    pub fn iter_holders(&self, position: BatchPosition) -> impl Iterator<Item = Member> {
        let recorded = self.members.iter().filter(|state| !state.is_successor);
        recorded.filter(move |state| state.get_answer(position) == Some(Answer::Present)).map(|state| state.member)
    }

    fn get_source(&self, index: usize) -> &Member {
        &self.members[index].member
    }

    /// A store keeps its id when it releases its member key, and keeps its key when it is damaged.
    fn find_device(&self, member: Member) -> Option<usize> {
        let members = &self.extent.ensemble.members;
        (members.iter().position(|&recorded| recorded == member))
            .or_else(|| members.iter().position(|recorded| recorded.store_id == member.store_id))
            .or_else(|| members.iter().position(|recorded| recorded.device_key == member.device_key))
    }

    fn find_source(&self, member: Member) -> Option<usize> {
        self.members.iter().position(|state| state.member == member)
    }

    pub fn count_answers(&self, position: BatchPosition, expected: Option<Answer>) -> usize {
        self.iter_answers(position).filter(|(_, answer)| *answer == expected).count()
    }

    /// Counts the fragments that the batches which any member lists still lack.
    pub fn count_missing_fragments(&self) -> u64 {
        let last = self.members.iter().filter_map(|state| state.inventory.as_ref()?.present.last()).max();
        let last = last.unwrap_or_default().min(self.extent.end.map_or(BatchPosition(u64::MAX), |end| end.batch));
        // A damaged inventory can list any position.
        let listed_count = last.0.saturating_add(1).saturating_sub(self.extent.start.0).min(u32::MAX.into());
        let partial_count: usize = self.fragments.values().map(BTreeMap::len).sum();
        let incomplete_count = listed_count.saturating_sub(self.completed_count);
        (incomplete_count * self.extent.ensemble.data_count as u64).saturating_sub(partial_count as u64)
    }

    pub fn take_batch(&mut self, position: BatchPosition) -> Option<EncryptedBatch> {
        self.batches.remove(&position)
    }

    /// Returns the completed batches in order, once no online member has an outstanding request.
    pub fn take_batches_when_idle(&mut self, roster: &Roster) -> Vec<EncryptedBatch> {
        let mut members = self.members.iter().enumerate();
        if members.any(|(index, state)| !state.requests.is_empty() && roster.is_online(self.get_source(index))) {
            return Vec::new();
        }
        std::mem::take(&mut self.batches).into_values().collect()
    }

    pub fn has_batches(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Adds a batch that is known to belong to this extent.
    pub fn insert_batch(&mut self, batch: EncryptedBatch) {
        let position = batch.batch.position;
        if self.completed.contains(position) {
            return;
        }
        self.fragments.remove(&position);
        self.completed.insert(position);
        self.completed_count += 1;
        self.batches.insert(position, batch);
    }

    /// Asks `member` what it holds. Requests on its former connection are void.
    pub fn request_inventory(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        let Some(fragment_index) = self.find_device(member) else { return };
        // The arrival may have replaced an offline store, whose answers are then void.
        for state in self.members.iter_mut().filter(|state| state.fragment_index == fragment_index) {
            if state.member != member && !roster.is_online(&state.member) {
                *state = MemberState::new(state.member, fragment_index, state.is_successor);
            }
        }
        let index = self.find_source(member).unwrap_or_else(|| {
            self.members.push(MemberState::new(member, fragment_index, true));
            self.members.len() - 1
        });
        self.members[index].requests.clear();
        self.members[index].is_inventory_requested = true;
        roster.send_request(context, member, AcceptorRequest::ListTail(self.extent.id));
    }

    /// Ignores a response about another extent, or from a store that was not asked.
    pub fn handle_response(&mut self, context: &mut Context, member: Member, response: &AcceptorResponse) {
        let Some(index) = self.find_source(member) else { return };
        let state = &mut self.members[index];
        match response {
            AcceptorResponse::TailInventory { extent, inventory } if *extent == self.extent.id => {
                (state.inventory, state.damaged) = (Some(inventory.clone()), PositionSet::default());
            }
            AcceptorResponse::TailFragments { extent, request_id, fragments, unreadable }
                if *extent == self.extent.id =>
            {
                if let Some((turn, _)) = state.requests.remove(request_id) {
                    context.link.scheduler.finish_turn(context.now, turn);
                }
                let byte_count: u64 = fragments.iter().map(|fragment| fragment.data.len() as u64).sum();
                self.mean_fragment_bytes = FRAGMENT_HEADER_BYTES + byte_count / fragments.len().max(1) as u64;
                state.last_progress = context.now;
                unreadable.iter().for_each(|&position| self.mark_damaged(index, position));
                fragments.iter().for_each(|fragment| self.insert_fragment(&context.config.keyring, index, fragment));
            }
            _ => {}
        }
    }

    fn insert_fragment(&mut self, keyring: &Keyring, index: usize, fragment: &TailFragment) {
        let TailFragment { position, batch_hash, ref data } = *fragment;
        self.received_count += 1;
        self.received_bytes += (data.len() + size_of_val(&batch_hash)) as u64;
        if self.completed.contains(position) || !self.extent.contains(position) {
            return;
        }
        let fragment_index = self.members[index].fragment_index;
        let Ok(untagged) = FragmentAuthenticator::new(keyring, batch_hash).verify_fragment(fragment_index, data) else {
            return self.mark_damaged(index, position);
        };
        let fragments = self.fragments.entry(position).or_default();
        fragments.insert(fragment_index, data.slice_ref(untagged));
        if fragments.len() < self.extent.ensemble.data_count {
            return;
        }
        let batch = decode_fragments(self.extent.ensemble.data_count, std::mem::take(fragments))
            .ok()
            .filter(|ciphertext| Hash::compute(ciphertext) == batch_hash)
            .map(|ciphertext| EncryptedBatch::decrypt(keyring, ciphertext.into()));
        match batch {
            Some(Ok(decoded)) if decoded.batch.position == position => self.insert_batch(decoded),
            // The server gives up its epoch before it decides anything about this batch (rule K4).
            Some(Err(DecodeError::UnknownKey { key_id, .. })) => keyring.require_key(key_id),
            _ => self.mark_damaged(index, position),
        }
    }

    fn mark_damaged(&mut self, index: usize, position: BatchPosition) {
        RareState::DamagedTailFragment.record();
        self.members[index].damaged.insert(position);
    }

    /// Asks online members for the fragments that are still needed, in the turns that the scheduler grants.
    pub fn request_fragments(&mut self, context: &mut Context, roster: &Roster) {
        self.retry_time = None;
        let (slow_indexes, fast_indexes): (Vec<_>, Vec<_>) =
            (0..self.members.len()).partition(|&index| context.is_slow(*self.get_source(index)));
        self.request_from_members(context, roster, &fast_indexes);
        // Slow members are asked only for what the fast ones turn out not to supply.
        let is_sending =
            |state: &MemberState| !state.requests.is_empty() && context.now - state.last_progress < STALL_TIMEOUT;
        if self.retry_time.is_none() && !fast_indexes.iter().any(|&index| is_sending(&self.members[index])) {
            self.request_from_members(context, roster, &slow_indexes);
        }
    }

    fn request_from_members(&mut self, context: &mut Context, roster: &Roster, indexes: &[usize]) {
        for &index in indexes {
            let (member, now) = (*self.get_source(index), context.now);
            if !self.members[index].requests.is_empty()
                || !roster.is_online(&member)
                || self.iter_needed_positions(now, index).next().is_none()
            {
                continue;
            }
            let transfer = Transfer::new(Flow::Tail, Class::Succession, context.presence.get_holder_id(member));
            let grant = match context.link.poll_grant(now, transfer) {
                Ok(grant) => grant,
                Err(retry_time) => return self.retry_time = Some(retry_time),
            };
            let position_count = match self.received_count {
                0 => INITIAL_POSITION_COUNT,
                _ => (grant.max_bytes / self.mean_fragment_bytes).max(1),
            };
            let positions = Vec::from_iter(self.iter_needed_positions(now, index).take(position_count as usize));
            let turn = context.link.start_turn(now, grant, positions.len() as u64 * self.mean_fragment_bytes);
            self.request_count += 1;
            self.members[index].last_progress = now;
            self.members[index].requests.insert(self.request_count, (turn, positions.iter().copied().collect()));
            let request =
                AcceptorRequest::FetchTail { extent: self.extent.id, request_id: self.request_count, positions };
            roster.send_request(context, member, request);
        }
    }

    fn iter_needed_positions(&self, now: Instant, index: usize) -> impl Iterator<Item = BatchPosition> {
        (self.members[index].inventory.iter())
            .flat_map(|inventory| inventory.present.iter_from(self.completed.find_gap(self.extent.start)))
            .take_while(|&position| self.extent.contains(position))
            .filter(move |&position| self.needs_fragment(now, index, position))
    }

    fn needs_fragment(&self, now: Instant, index: usize, position: BatchPosition) -> bool {
        if self.completed.contains(position) {
            return false;
        }
        let fragments = self.fragments.get(&position);
        let is_received = |index: usize| fragments.is_some_and(|fragments| fragments.contains_key(&index));
        let is_expected =
            |state: &MemberState| now - state.last_progress < STALL_TIMEOUT && state.has_requested(position);
        let state = &self.members[index];
        let expected = self.members.iter().filter(|other| !is_received(other.fragment_index) && is_expected(other));
        !is_received(state.fragment_index)
            && !state.damaged.contains(position)
            && !state.has_requested(position)
            && fragments.map_or(0, BTreeMap::len) + expected.clone().count() < self.extent.ensemble.data_count
            && expected.clone().all(|other| other.fragment_index != state.fragment_index)
    }
}
