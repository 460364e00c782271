//! The rules of saving, confirming and recovering batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use pallas_codec::entry::WriteId;
use pallas_server_core::{Effect, EncryptedBatch, StoreEffect};
use pallas_wire::acceptor_message::{AcceptorRequest, AcceptorResponse, TailInventory};
use pallas_wire::client_message::ClientRequest;
use pallas_wire::ids::{BatchPosition, ConnectionId, Epoch, Member};
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::register::{Extent, ExtentId, RegisterValue};
use pallas_wire::stripe::Stripe;

use super::FAULT_BOUND;
use super::register::RegisterMonitor;
use crate::environment::{Environment, Situation};
use crate::trace::Summary;
use crate::violation::Check;

/// What has become of a fragment that its member acknowledged. Later variants are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FragmentState {
    Intact,
    /// The member answers *present* or *absent*.
    MaybeForgotten,
    /// The member may also answer *unknown*.
    MaybeDamaged,
}

#[derive(Default)]
struct EpochBatches {
    last_position: BatchPosition,
    /// The batches with writes that have not been applied.
    unapplied: VecDeque<BatchPosition>,
    write_ids: BTreeMap<BatchPosition, Vec<WriteId>>,
    content_stripes: BTreeMap<BatchPosition, Vec<Arc<Stripe>>>,
}

#[derive(Default)]
pub(crate) struct TailMonitor {
    holders: BTreeMap<(ExtentId, BatchPosition), BTreeMap<Member, FragmentState>>,
    /// The members that have sent `Appended` for each batch.
    acknowledgements: BTreeMap<(ExtentId, BatchPosition), BTreeSet<Member>>,
    batches: BTreeMap<Epoch, EpochBatches>,
    /// Every answer that each epoch's server was sent.
    inventories: BTreeMap<(Epoch, ExtentId, Member), Vec<TailInventory>>,
    /// Orders the deliveries of reads and of answers to rounds.
    delivery_count: u64,
    read_arrivals: BTreeMap<(ConnectionId, u64), u64>,
    round_answers: BTreeMap<(Epoch, Member), u64>,
}

/// Returns n - w + f + 1.
fn get_fence_size(extent: &Extent) -> usize {
    extent.ensemble.members.len() - extent.ensemble.write_quorum + FAULT_BOUND + 1
}

fn count_members(extent: &Extent, is_counted: impl Fn(Member) -> bool) -> usize {
    extent.ensemble.members.iter().filter(|&&member| is_counted(member)).count()
}

impl TailMonitor {
    pub fn degrade_fragments(&mut self, member: Member, state: FragmentState) {
        for (_, held) in
            self.holders.values_mut().flatten().filter(|(holder, _)| holder.device_key == member.device_key)
        {
            *held = state.max(*held);
        }
    }

    pub fn has_degraded_fragment(&self, extent: &Extent, member: Member) -> bool {
        self.iter_batches(extent.id).any(|(position, holders)| {
            extent.contains(position) && holders.get(&member).is_some_and(|&state| state != FragmentState::Intact)
        })
    }

    /// Returns whether each batch of a closed `extent` has k + 2f holders that `is_present` accepts.
    pub fn has_full_margin(&self, extent: &Extent, is_present: impl Fn(&Member) -> bool) -> bool {
        (extent.start.0..=extent.end.map_or(0, |end| end.batch.0)).map(BatchPosition).all(|position| {
            let is_holder = |member| is_present(&member) && self.get_state(extent, position, member).is_some();
            count_members(extent, is_holder) >= extent.ensemble.data_count + 2 * FAULT_BOUND
        })
    }

    /// Returns whether the answers of the members that `is_present` accepts are sure to decide every position.
    pub fn can_recover(&self, extent: &Extent, is_present: impl Fn(&Member) -> bool) -> bool {
        let last = extent.end.map_or_else(|| self.find_first_unwritten(extent), |end| end.batch);
        (extent.start.0..=last.0).map(BatchPosition).all(|position| {
            let count_states = |is_counted: fn(Option<FragmentState>) -> bool| {
                count_members(extent, |member| {
                    is_present(&member) && is_counted(self.get_state(extent, position, member))
                })
            };
            let (data_count, fence_size) = (extent.ensemble.data_count, get_fence_size(extent));
            let is_decided = count_states(|state| state.is_none()) >= fence_size
                || count_states(|state| state != Some(FragmentState::MaybeDamaged)) >= fence_size + data_count - 1;
            count_states(|state| state == Some(FragmentState::Intact)) >= data_count
                || (extent.end.is_none() && is_decided)
        })
    }

    /// Lists the writes that were first sent to `extent`, and that the members which `is_present` accepts can decode.
    pub fn list_decodable_writes(&self, extent: &Extent, is_present: impl Fn(&Member) -> bool) -> Vec<WriteId> {
        let decodable = self.iter_batches(extent.id).filter(|&(position, holders)| {
            let intact =
                holders.iter().filter(|&(member, &state)| is_present(member) && state == FragmentState::Intact);
            extent.contains(position) && intact.count() >= extent.ensemble.data_count
        });
        let write_ids =
            decodable.filter_map(|(position, _)| self.batches.get(&extent.id.epoch)?.write_ids.get(&position));
        write_ids.flatten().copied().collect()
    }

    /// Iterates over the content that the batches of `extent` name which have k holders. A successor may keep such a
    /// batch although no server has applied it, and then needs its content (rule A3).
    pub fn iter_content_stripes<'a>(&'a self, extent: &'a Extent) -> impl Iterator<Item = &'a Stripe> {
        let decodable = self
            .iter_batches(extent.id)
            .filter(|&(position, holders)| extent.contains(position) && holders.len() >= extent.ensemble.data_count);
        // The batch may be the copy of an earlier epoch's (rule S6).
        let find_stripes = |(position, _)| {
            let epochs = self.batches.range(..=extent.id.epoch).rev();
            let mut epochs = epochs.filter(|(epoch, _)| epoch.branch() == extent.id.epoch.branch());
            epochs.find_map(|(_, batches)| batches.content_stripes.get(&position))
        };
        decodable.filter_map(find_stripes).flatten().map(Arc::as_ref)
    }

    pub(super) fn observe_response(
        &mut self,
        environment: &mut Environment,
        member: Member,
        is_forgetful: bool,
        epoch: Epoch,
        response: &AcceptorResponse,
    ) {
        let state = if is_forgetful { FragmentState::MaybeForgotten } else { FragmentState::Intact };
        match response {
            AcceptorResponse::Appended { extent, positions, .. } => {
                for &position in positions {
                    self.acknowledgements.entry((*extent, position)).or_default().insert(member);
                    self.holders.entry((*extent, position)).or_default().entry(member).or_insert(state);
                }
            }
            AcceptorResponse::TailInventory { extent, inventory } => {
                let is_wrong = self
                    .iter_batches(*extent)
                    .any(|(position, holders)| holders.contains_key(&member) && inventory.is_absent(position));
                let description = format_args!("store {:?} calls a batch absent that it acknowledged", member.store_id);
                environment.require(Check::Rule("S5"), is_forgetful || !is_wrong, description);
                // A crash may have come between a fragment's fsync and its acknowledgement.
                for position in inventory.acknowledged.iter_from(BatchPosition(0)) {
                    let state = if inventory.present.contains(position) { state } else { FragmentState::MaybeDamaged };
                    self.holders.entry((*extent, position)).or_default().entry(member).or_insert(state);
                }
                self.inventories.entry((epoch, *extent, member)).or_default().push(inventory.clone());
            }
            _ => {}
        }
    }

    pub(super) fn observe_delivery(&mut self, member: Member, connection: ConnectionId, message: &DeviceMessage) {
        self.delivery_count += 1;
        match message {
            DeviceMessage::Fenced { epoch, body: DeviceBody::Acceptor(AcceptorResponse::Appended { .. }) } => {
                self.round_answers.insert((*epoch, member), self.delivery_count);
            }
            DeviceMessage::Fenced { body: DeviceBody::Client(ClientRequest::Read(request)), .. } => {
                self.read_arrivals.entry((connection, request.read_id)).or_insert(self.delivery_count);
            }
            _ => {}
        }
    }

    pub(super) fn observe_effect(
        &mut self,
        environment: &mut Environment,
        register: &RegisterMonitor,
        effect: &Effect,
    ) {
        match *effect {
            Effect::AppendBatch { ref ciphertext, .. } => {
                let batch = EncryptedBatch::decrypt(&environment.keyring, ciphertext.clone())
                    .expect("a new batch decodes")
                    .batch;
                let batches = self.batches.entry(batch.epoch).or_default();
                let has_writes = !batch.writes.is_empty() || batch.chunk.is_some_and(|chunk| chunk.is_last);
                if batch.position > batches.last_position {
                    batches.last_position = batch.position;
                    batches
                        .write_ids
                        .insert(batch.position, batch.writes.iter().map(|admitted| admitted.write.id).collect());
                    let references = batch.writes.iter().filter_map(|admitted| admitted.content.as_ref());
                    let stripes = references.map(|reference| reference.stripe.clone()).collect();
                    batches.content_stripes.insert(batch.position, stripes);
                    batches.unapplied.extend(has_writes.then_some(batch.position));
                }
            }
            Effect::Store { epoch, effect: StoreEffect::Apply { .. } } => {
                let description =
                    format_args!("epoch {} saves a batch that under w listed members hold", Summary(&epoch));
                environment.require(Check::Rule("T2"), self.pop_saved_batch(register, epoch).is_some(), description);
                if register.get_highest_certified_epoch() > Some(epoch) {
                    environment.record_situation(Situation::WriteSavedAfterSuccessorCertified);
                }
            }
            Effect::Store {
                epoch,
                effect: StoreEffect::Answer { connection, ref request, is_confirmed: true, .. },
            } => {
                let arrival = self.read_arrivals.get(&(connection, request.read_id));
                let open_extent = register.get_last_proposal(epoch).and_then(|value| value.extents.last());
                let is_confirmed = open_extent.is_some_and(|extent| {
                    count_members(extent, |member| self.round_answers.get(&(epoch, member)) > arrival)
                        >= extent.ensemble.write_quorum
                });
                let description =
                    format_args!("epoch {} confirms a read before w members have answered", Summary(&epoch));
                environment.require(Check::Rule("T4"), is_confirmed, description);
            }
            Effect::Send {
                message: ServerMessage::Fenced { epoch, body: ServerBody::Acceptor(AcceptorRequest::TrimTail(trim)) },
                ..
            } => {
                let is_sealed = register
                    .get_branch_value(epoch.branch())
                    .is_some_and(|value| trim.sealed <= value.archive.sealed.batch);
                environment.require(
                    Check::Rule("D2"),
                    is_sealed,
                    format_args!("unsealed batch {} is deleted", trim.sealed.0),
                );
            }
            Effect::Send {
                message:
                    ServerMessage::Fenced { epoch, body: ServerBody::Acceptor(AcceptorRequest::DeleteExtents(ref deleted)) },
                ..
            } => {
                let values =
                    register.get_branch_value(epoch.branch()).into_iter().chain(register.iter_adoptable_values());
                let is_listed = values.flat_map(|value| &value.extents).any(|extent| deleted.contains(extent.id));
                let description = format_args!("epoch {} deletes an extent of an adoptable value", Summary(&epoch));
                environment.require(Check::Rule("D2"), !is_listed, description);
            }
            _ => {}
        }
    }

    pub(super) fn check_proposal(&self, environment: &mut Environment, parent: &RegisterValue, value: &RegisterValue) {
        let (epoch, parent_epoch) = (value.version().epoch, parent.version().epoch);
        // Such a proposal closes no extent. That of the restore point follows, and needs the holders in reach.
        let is_adopted_value = epoch > parent_epoch && {
            let mut adopted = parent.clone();
            adopted.membership.version = value.version();
            RegisterValue { branches: value.branches.clone(), ..adopted } == *value
        };
        for extent in &value.extents {
            let mut positions = (extent.start.0..=extent.end.map_or(0, |end| end.batch.0)).map(BatchPosition);
            let is_placed = positions.all(|position| {
                // A batch that has really had k + 2f holders had its margin before any of them was lost.
                let (holder_count, data_count) =
                    (self.count_holders(epoch, extent, position), extent.ensemble.data_count);
                holder_count >= data_count + 2 * FAULT_BOUND
                    || (holder_count >= data_count || is_adopted_value)
                        && self.count_past_holders(epoch, extent, position) >= data_count + 2 * FAULT_BOUND
            });
            let description =
                format_args!("{} is closed with a batch that has under k + 2f holders", Summary(&extent.id));
            environment.require(Check::Rule("S6"), is_placed, description);
        }
        if let (Some(old), Some(new)) = (parent.extents.last(), value.extents.last())
            && epoch > old.id.epoch
            && !is_adopted_value
            && epoch.branch() == parent_epoch.branch()
        {
            let cut = self.find_first_unwritten(new);
            let absent_count = count_members(old, |member| {
                self.inventories.get(&(epoch, old.id, member)).into_iter().flatten().any(|answer| answer.is_absent(cut))
            });
            let description = format_args!("the log is cut before batch {} on {absent_count} absent answers", cut.0);
            environment.require(Check::Rule("S5"), absent_count >= get_fence_size(old), description);
        }
    }

    /// Returns the epoch's next batch if w members hold it in the extent that the newest proposal lists for it.
    fn pop_saved_batch(&mut self, register: &RegisterMonitor, epoch: Epoch) -> Option<BatchPosition> {
        let position = self.batches.get_mut(&epoch)?.unapplied.pop_front()?;
        let extent = register.get_last_proposal(epoch)?.extents.iter().find(|extent| extent.contains(position))?;
        (self.count_holders(epoch, extent, position) >= extent.ensemble.write_quorum).then_some(position)
    }

    fn iter_batches(
        &self,
        extent: ExtentId,
    ) -> impl DoubleEndedIterator<Item = (BatchPosition, &BTreeMap<Member, FragmentState>)> {
        let batches = self.holders.range((extent, BatchPosition(0))..=(extent, BatchPosition(u64::MAX)));
        batches.map(|(&(_, position), holders)| (position, holders))
    }

    fn find_first_unwritten(&self, extent: &Extent) -> BatchPosition {
        self.iter_batches(extent.id).next_back().map_or(extent.start, |(position, _)| position.next().max(extent.start))
    }

    fn get_state(&self, extent: &Extent, position: BatchPosition, member: Member) -> Option<FragmentState> {
        self.holders.get(&(extent.id, position))?.get(&member).copied()
    }

    /// Returns the most holders that the server of any one epoch before `epoch` was told of.
    fn count_past_holders(&self, epoch: Epoch, extent: &Extent, position: BatchPosition) -> usize {
        let epochs = BTreeSet::from_iter(self.inventories.keys().map(|key| key.0).chain([extent.id.epoch]));
        epochs.range(..epoch).map(|&past_epoch| self.count_holders(past_epoch, extent, position)).max().unwrap_or(0)
    }

    /// Counts the members that have told the server of `epoch` that they hold the batch. *Unknown* does not count.
    fn count_holders(&self, epoch: Epoch, extent: &Extent, position: BatchPosition) -> usize {
        if extent.id.epoch == epoch {
            return self.acknowledgements.get(&(extent.id, position)).map_or(0, BTreeSet::len);
        }
        count_members(extent, |member| {
            let mut inventories = self.inventories.get(&(epoch, extent.id, member)).into_iter().flatten();
            inventories.any(|inventory| inventory.present.contains(position))
        })
    }
}
