//! Follows each device's store through the lab's actions, and checks order, retention and epochs against it.
//!
//! A snapshot or a clone copies the tracked state, a rollback restores it, and a wipe resets it. Each action thus
//! waives exactly the obligations of the data that it removed. Corruption keeps the order of writes, and moves the
//! unlogged ones to a [`CorruptedOutbox`].

use std::collections::{BTreeMap, HashMap, HashSet};

use super::corruption::{CorruptedOutbox, Corruptions};
use super::log::Log;
use super::read::{Listing, OwnWrite, Read};
use super::servers::Servers;
use super::writes::{Write, WriteIndex, Writes};
use crate::checker::history::{History, Timestamp};
use crate::checker::verdict::{Judgement, Observations};
use crate::checker::{Check, Consistency, DeviceState, DeviceStatus, Event, Fault, ListQuery, Outcome, ReadReply};
use crate::workload::Key;

/// What a write must follow: its store's state when it was requested.
#[derive(Clone, Copy, Default)]
struct Predecessors {
    last_logged: Option<WriteIndex>,
    last_unlogged: Option<WriteIndex>,
    /// The highest epoch that the device reported, and when it first did.
    epoch: Option<(u64, Timestamp)>,
    is_offline: bool,
}

#[derive(Clone, Default)]
struct Store {
    /// The writes that this store has certainly accepted.
    accepted: HashSet<WriteIndex>,
    /// Those of `accepted` that are not in the log, in the order of their acceptance.
    unlogged: Vec<WriteIndex>,
    /// How many of `unlogged` a status sample has judged.
    sampled_unlogged_count: usize,
    predecessors: Predecessors,
    replaced: Option<Timestamp>,
    /// The index in `DeviceJudge::corrupted_outboxes` of this store's last corruption.
    corruption_index: Option<usize>,
}

impl Store {
    /// Whether this store, and not the one that it replaced, answered a request that was sent at `sent`.
    fn is_current_at(&self, sent: Timestamp) -> bool {
        self.replaced.is_none_or(|replaced| replaced.precedes(sent))
    }
}

#[derive(Clone, Default)]
struct Node<'a> {
    /// The credential's name, known from the first write.
    device: &'a str,
    store: Store,
    snapshot: Store,
}

struct DeviceJudge<'a, 'b> {
    writes: &'b Writes<'a>,
    log: &'b Log<'a>,
    observations: &'b mut Observations,
    nodes: HashMap<&'a str, Node<'a>>,
    /// Indexed by write. Reset for a write whose store is not certain.
    predecessors: Vec<Predecessors>,
    corruptions: Corruptions<'a>,
    corrupted_outboxes: Vec<CorruptedOutbox>,
}

/// Returns the history's reads and pages, each with the own writes that its store held.
pub fn check_devices<'a>(
    history: &'a History,
    writes: &Writes<'a>,
    log: &Log<'a>,
    servers: &Servers,
    observations: &mut Observations,
) -> (Vec<Read<'a>>, Vec<Listing<'a>>) {
    let (nodes, predecessors, corrupted_outboxes) = Default::default();
    let corruptions = Corruptions::new(history, log);
    let mut judge = DeviceJudge { writes, log, observations, nodes, predecessors, corruptions, corrupted_outboxes };
    let (mut reads, mut listings) = (Vec::new(), Vec::new());
    for &(time, ref event) in &history.events {
        match event {
            Event::WriteSent(request) => {
                let node = judge.nodes.entry(&request.node).or_default();
                node.device = &request.device;
                judge.predecessors.push(node.store.predecessors);
            }
            Event::WriteReply { request, .. } => {
                writes.find_request(time, *request).into_iter().for_each(|index| judge.handle_reply(index, time));
            }
            Event::DeviceStatus { node, sent_us, status } => {
                judge.check_status(node, time.with_us(*sent_us), time, status)
            }
            Event::Fault { node, fault } => judge.apply_fault(node, fault, time),
            Event::Read { node, sent_us, key, consistency, reply } => {
                let (sent, consistency) = (time.with_us(*sent_us), *consistency);
                let read =
                    Read { node, device: "", key, consistency, sent, received: time, reply, own_writes: Vec::new() };
                reads.push(judge.add_own_writes(read));
            }
            Event::List { node, sent_us, query, page } => {
                let sent = time.with_us(*sent_us);
                let own_writes = judge.collect_listed_writes(node, query, sent, time);
                listings.push(Listing { node, sent, received: time, query, page, own_writes });
            }
            _ => {}
        }
    }
    let listed_writes = listings.iter_mut().flat_map(|listing| listing.own_writes.values_mut().flatten());
    for own in reads.iter_mut().flat_map(|read| &mut read.own_writes).chain(listed_writes) {
        let write = &writes.all[own.index];
        own.may_be_skipped = match write.logged {
            Some(_) => judge.corruptions.may_be_redelivered(write),
            None => judge.corruptions.may_be_corrupted(write),
        };
    }
    judge.check_corrupted_outboxes();
    judge.count_unsampled_writes();
    judge.check_losses();
    (0..writes.all.len()).for_each(|index| judge.check_predecessors(index, servers));
    (reads, listings)
}

impl<'a> DeviceJudge<'a, '_> {
    fn apply_fault(&mut self, name: &'a str, fault: &'a Fault, time: Timestamp) {
        let node = self.nodes.entry(name).or_default();
        self.corruptions.add_fault(name, node.device, fault, time);
        if let Some(index) = node.store.corruption_index {
            self.corrupted_outboxes[index].has_restarted |= !matches!(fault, Fault::Start | Fault::Other { .. });
        }
        match fault {
            Fault::Destroy | Fault::Wipe => node.store = Store { replaced: Some(time), ..Store::default() },
            Fault::Corrupt => {
                let Store { accepted, unlogged, predecessors, .. } = std::mem::take(&mut node.store);
                node.store.predecessors.last_logged = accepted
                    .into_iter()
                    .chain(predecessors.last_logged)
                    .filter(|&index| !self.corruptions.may_be_redelivered(&self.writes.all[index]))
                    .filter(|&index| self.writes.all[index].logged.is_some())
                    .max_by_key(|&index| self.writes.all[index].get_position());
                node.store.replaced = Some(time);
                node.store.corruption_index = Some(self.corrupted_outboxes.len());
                self.corrupted_outboxes.push(CorruptedOutbox::new(unlogged));
            }
            Fault::Snapshot => node.snapshot = node.store.clone(),
            Fault::Rollback => node.store = Store { replaced: Some(time), ..node.snapshot.clone() },
            Fault::Clone { clone } => {
                let mut copy = node.clone();
                copy.store.replaced = Some(time);
                self.nodes.insert(clone, copy);
            }
            Fault::Start | Fault::Kill | Fault::PowerLoss | Fault::RepairableDamage | Fault::Other { .. } => {}
        }
    }

    fn handle_reply(&mut self, index: WriteIndex, time: Timestamp) {
        let write = &self.writes.all[index];
        if write.accepted.is_none_or(|accepted| accepted.us != time.us) {
            return;
        }
        let store = &mut self.nodes.entry(&write.request.node).or_default().store;
        if !store.is_current_at(write.sent) {
            self.predecessors[index] = Predecessors::default();
        } else if store.accepted.insert(index) {
            if let (Some(corruption_index), Some(position)) = (store.corruption_index, write.get_position()) {
                self.corrupted_outboxes[corruption_index].add_logged_successor(position);
            }
            let last_position = store.predecessors.last_logged.and_then(|last| self.writes.all[last].get_position());
            if write.logged.is_none() {
                store.unlogged.push(index);
                store.predecessors.last_unlogged = Some(index);
            } else if write.get_position() > last_position {
                store.predecessors.last_logged = Some(index);
            }
        }
    }

    fn check_status(&mut self, node: &'a str, sent: Timestamp, received: Timestamp, status: &DeviceStatus) {
        let store = &mut self.nodes.entry(node).or_default().store;
        if !store.is_current_at(sent) {
            return;
        }
        let sample = || format!("{node} reported {status:?} at time_us {}", received.us);
        if let Some((epoch, _)) = store.predecessors.epoch.filter(|(_, reported)| reported.precedes(sent)) {
            self.observations.add(Check::MonotonicDeviceEpoch, status.epoch >= epoch, || {
                format!("{}, after epoch {epoch}", sample())
            });
        }
        if store.predecessors.epoch.is_none_or(|(epoch, _)| status.epoch > epoch) {
            store.predecessors.epoch = Some((status.epoch, received));
        }
        store.predecessors.is_offline = status.state != DeviceState::Online;

        let is_earlier = |&index: &WriteIndex| self.writes.all[index].accepted.is_some_and(|time| time.precedes(sent));
        let unlogged_count = store.unlogged.partition_point(is_earlier);
        store.sampled_unlogged_count = unlogged_count;
        if let Some(outbox) = store.corruption_index.map(|index| &mut self.corrupted_outboxes[index]) {
            let is_retained = status.pending_writes >= (outbox.unlogged.len() + unlogged_count) as u64;
            outbox.add_status(status, self.log.limit_judgement(is_retained, received));
        }
        let judgement = self.log.limit_judgement(status.pending_writes >= unlogged_count as u64, received);
        self.observations.add(Check::UnloggedWritePending, judgement, || {
            let first = &self.writes.all[store.unlogged[0]];
            format!("{}, but {unlogged_count} of its writes are not in the log, first {first}", sample())
        });
    }

    fn add_own_writes(&self, mut read: Read<'a>) -> Read<'a> {
        let Some(node) = self.nodes.get(read.node) else { return read };
        read.device = node.device;
        if read.consistency != Consistency::Confirmed && matches!(read.reply, ReadReply::Answer(_)) {
            read.own_writes = self.list_own_writes(node, read.key, read.sent, read.received);
        }
        read
    }

    fn collect_listed_writes(
        &self,
        node: &str,
        query: &ListQuery,
        sent: Timestamp,
        received: Timestamp,
    ) -> BTreeMap<&'a Key, Vec<OwnWrite>> {
        let (Some(node), ListQuery::Subscription { keys, .. }) = (self.nodes.get(node), query) else {
            return BTreeMap::new();
        };
        let keys = self.writes.list_own_keys(node.device, keys).into_iter();
        let own_writes = keys.map(|key| (key, self.list_own_writes(node, key, sent, received)));
        own_writes.filter(|(_, writes)| !writes.is_empty()).collect()
    }

    fn list_own_writes(&self, node: &Node<'a>, key: &'a Key, sent: Timestamp, received: Timestamp) -> Vec<OwnWrite> {
        let create_own_write = |index: WriteIndex| {
            let is_certain = node.store.is_current_at(sent)
                && self.writes.all[index].accepted.is_some_and(|accepted| accepted.precedes(sent))
                && node.store.accepted.contains(&index);
            OwnWrite { index, is_certain, may_be_skipped: false }
        };
        let indexes = self.writes.list_own(node.device, key);
        indexes.filter(|&index| !received.precedes(self.writes.all[index].sent)).map(create_own_write).collect()
    }

    /// An unlogged write on a device that was stopped or paused until the end may still be in its outbox.
    fn count_unsampled_writes(&mut self) {
        for Node { store, .. } in self.nodes.values() {
            for _ in &store.unlogged[store.sampled_unlogged_count..] {
                self.observations.add(Check::UnloggedWritePending, Judgement::Undecided, String::new);
            }
        }
    }

    /// Whether a `lost` entry after the predecessors of write `index`, and up to `max_position`, may stand for it.
    fn has_lost_entry(&self, index: WriteIndex, max_position: u64) -> bool {
        let predecessor = self.predecessors[index].last_logged.map(|index| &self.writes.all[index]);
        let predecessor = predecessor.filter(|write| !self.corruptions.may_be_redelivered(write));
        let min_position = predecessor.and_then(Write::get_position).map_or(0, |position| position + 1);
        self.corruptions.has_lost_entry(&self.writes.all[index], min_position..=max_position)
    }

    fn check_corrupted_outboxes(&mut self) {
        for outbox in &self.corrupted_outboxes {
            for &index in &outbox.unlogged {
                let has_lost_entry = self.has_lost_entry(index, outbox.successor_position.unwrap_or(u64::MAX));
                let judgement = if has_lost_entry { Judgement::Passed } else { outbox.judge_retention() };
                let write = &self.writes.all[index];
                self.observations.add(Check::UnloggedWritePending, judgement, || {
                    format!("{write} was dropped after a corruption, with no `lost` entry and with repair_count 0")
                });
            }
        }
    }

    fn check_losses(&mut self) {
        for item in self.log.items.iter().filter(|item| item.outcome == Outcome::Lost) {
            let is_explained = match self.writes.find_logged(item.position) {
                Some(write) => self.corruptions.may_be_corrupted(write),
                None => !self.corruptions.is_empty(),
            };
            self.observations.add(Check::LossExplained, is_explained, || format!("no corruption explains {item:?}"));
        }
    }

    fn check_predecessors(&mut self, index: WriteIndex, servers: &Servers) {
        let (write, predecessors) = (&self.writes.all[index], self.predecessors[index]);
        let (Some(_), Some(position)) = (write.accepted, write.get_position()) else { return };
        if let Some(earlier_index) = predecessors.last_logged {
            let earlier = &self.writes.all[earlier_index];
            let judgement = if earlier.get_position() < Some(position) {
                Judgement::Passed
            } else if self.corruptions.may_be_redelivered(earlier) && self.has_lost_entry(earlier_index, position) {
                Judgement::Undecided
            } else {
                Judgement::Violated
            };
            self.observations.add(Check::IssueOrder, judgement, || {
                format!("{write} is logged at position {position}, before the earlier {earlier}")
            });
        }
        let check = if predecessors.is_offline { Check::OfflineWriteLogged } else { Check::NoGap };
        match predecessors.last_unlogged {
            Some(earlier_index) => {
                let has_lost_entry = self.has_lost_entry(earlier_index, position);
                let earlier = &self.writes.all[earlier_index];
                self.observations
                    .add(check, has_lost_entry, || format!("{write} is logged, but not the earlier {earlier}"))
            }
            None => self.observations.add(check, true, String::new),
        }
        if let Some((epoch, _)) = predecessors.epoch
            && let Some(old_position) = servers.find_saved_position_before(epoch)
        {
            // Corruption may erase the store's epoch and keep its outbox (I2).
            let judgement = match position > old_position {
                false if self.corruptions.may_be_corrupted(write) => Judgement::Undecided,
                is_correct => is_correct.into(),
            };
            self.observations.add(Check::NoWriteInOldEpoch, judgement, || {
                format!("{write} was issued in epoch {epoch}, but an older epoch saved its position {position}")
            });
        }
    }
}
