//! Joins each write request with its responses and its log entry, and checks "exactly once".

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fmt;

use super::log::Log;
use super::servers::Servers;
use crate::checker::history::{History, Timestamp};
use crate::checker::verdict::Observations;
use crate::checker::{Check, Event, KeyPrefix, LogItem, Outcome, RequestId, ValueDigest, WriteReply, WriteRequest};
use crate::workload::{Key, Operation};

/// The HTTP statuses that promise that a write did not enter the outbox. After any other error it may have.
const REFUSAL_STATUSES: [u16; 4] = [400, 401, 413, 507];

/// An index into [`Writes::all`].
pub type WriteIndex = usize;

/// The fields that a request and its log entry must share: device, key, operation and value.
type Payload<'a> = (&'a str, Option<&'a Key>, Option<Operation>, Option<ValueDigest>);

fn get_item_payload(item: &LogItem) -> Payload<'_> {
    (&item.device, item.key.as_ref(), item.op, item.value)
}

/// A server erases abandoned uploads by itself. If it erases a requested write, that write's own entry shows it.
fn is_erasure_marker(item: &LogItem) -> bool {
    item.device == "server" && item.key.as_ref().is_some_and(|key| key.collection == "_erasures")
}

/// A response with the state `saved`.
pub struct Receipt {
    pub received: Timestamp,
    pub position: u64,
    outcome: Outcome,
}

pub struct Write<'a> {
    pub request: &'a WriteRequest,
    pub sent: Timestamp,
    /// When the first response with a write id arrived.
    pub accepted: Option<Timestamp>,
    pub receipts: Vec<Receipt>,
    pub logged: Option<&'a LogItem>,
    write_id: Option<&'a str>,
    is_refused: bool,
}

impl<'a> Write<'a> {
    fn new(request: &'a WriteRequest, sent: Timestamp) -> Self {
        Self { request, sent, accepted: None, receipts: Vec::new(), logged: None, write_id: None, is_refused: false }
    }

    pub fn get_value_text(&self) -> Option<&'a str> {
        self.request.value.as_ref().map(|value| value.get())
    }

    pub fn get_position(&self) -> Option<u64> {
        self.logged.map(|item| item.position)
    }

    fn get_payload(&self) -> Payload<'a> {
        let WriteRequest { device, key, op, .. } = self.request;
        (device, Some(key), Some(*op), self.get_value_text().map(ValueDigest::compute))
    }

    /// Returns the write id of `reply`, if it has one.
    fn add_reply(&mut self, reply: &'a WriteReply, received: Timestamp) -> Option<&'a str> {
        let write_id = match *reply {
            WriteReply::Error { status, .. } => {
                self.is_refused = self.accepted.is_none() && REFUSAL_STATUSES.contains(&status);
                return None;
            }
            WriteReply::Pending { ref write_id } => write_id,
            WriteReply::Saved { ref write_id, position, outcome } => {
                self.receipts.push(Receipt { received, position, outcome });
                write_id
            }
        };
        self.is_refused = false;
        self.accepted.get_or_insert(received);
        self.write_id.get_or_insert(write_id);
        Some(write_id)
    }
}

impl fmt::Display for Write<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let WriteRequest { node, key, op, .. } = self.request;
        let write_id = self.write_id.unwrap_or("without an id");
        write!(formatter, "write {write_id} ({} {key} on {node} at time_us {})", op.as_str(), self.sent.us)
    }
}

#[derive(Default)]
pub struct Writes<'a> {
    /// In the order of their requests.
    pub all: Vec<Write<'a>>,
    by_request: HashMap<(usize, RequestId), WriteIndex>,
    by_write_id: HashMap<&'a str, WriteIndex>,
    by_position: HashMap<u64, WriteIndex>,
    by_device_and_key: HashMap<&'a str, BTreeMap<&'a Key, Vec<WriteIndex>>>,
}

impl<'a> Writes<'a> {
    pub fn collect(history: &'a History, observations: &mut Observations) -> Self {
        let mut writes = Self::default();
        for &(time, ref event) in &history.events {
            if let Event::WriteSent(request) = event {
                writes.by_request.insert((time.clock, request.request), writes.all.len());
                let by_key = writes.by_device_and_key.entry(&request.device).or_default();
                by_key.entry(&request.key).or_default().push(writes.all.len());
                writes.all.push(Write::new(request, time));
            } else if let Event::WriteReply { request, reply } = event
                && let Some(index) = writes.find_request(time, *request)
                && let Some(write_id) = writes.all[index].add_reply(reply, time)
            {
                let first_index = *writes.by_write_id.entry(write_id).or_insert(index);
                let (write, first_write) = (&writes.all[index], &writes.all[first_index]);
                observations.add(
                    Check::UniqueWriteId,
                    first_index == index && write.write_id == Some(write_id),
                    || format!("{write} was answered with the id {write_id}, first seen for {first_write}"),
                );
            }
        }
        writes
    }

    /// Finds a request of the event file that `time` belongs to.
    pub fn find_request(&self, time: Timestamp, request: RequestId) -> Option<WriteIndex> {
        self.by_request.get(&(time.clock, request)).copied()
    }

    pub fn find_logged(&self, position: u64) -> Option<&Write<'a>> {
        self.by_position.get(&position).map(|&index| &self.all[index])
    }

    /// The writes of `device` and its clones to `key` that were not refused, in the order of their requests.
    pub fn list_own(&self, device: &'a str, key: &'a Key) -> impl Iterator<Item = WriteIndex> {
        let indexes = self.by_device_and_key.get(device).and_then(|by_key| by_key.get(key));
        indexes.into_iter().flatten().copied().filter(|&index| !self.all[index].is_refused)
    }

    /// Returns those of `keys` that `device` or its clones write at any time.
    pub fn list_own_keys(&self, device: &str, keys: &KeyPrefix) -> Vec<&'a Key> {
        let Some(by_key) = self.by_device_and_key.get(device) else { return Vec::new() };
        let later_keys = by_key.range::<Key, _>(keys.get_first_key()..).map(|(key, _)| *key);
        later_keys.take_while(|key| keys.contains_key(key)).collect()
    }

    /// Sets `logged` of each write. An entry with an id that no client saw must equal a request without a response.
    pub fn match_log(&mut self, log: &Log<'a>, observations: &mut Observations) {
        let mut unanswered = HashMap::<Payload<'a>, VecDeque<WriteIndex>>::new();
        for (index, write) in self.all.iter().enumerate() {
            if write.accepted.is_none() && !write.is_refused {
                unanswered.entry(write.get_payload()).or_default().push_back(index);
            }
        }
        for &item in &log.items {
            let identified = item.write_id.as_deref().and_then(|write_id| self.by_write_id.get(write_id)).copied();
            match identified.or_else(|| unanswered.get_mut(&get_item_payload(item))?.pop_front()) {
                Some(index) => self.assign_item(index, item, observations),
                // The placeholder of an unanswered request has no payload to match. `LossExplained` judges it.
                None if item.outcome == Outcome::Lost => {}
                None if is_erasure_marker(item) => {}
                None => observations.add(Check::LoggedWriteRequested, false, || {
                    format!("no accepted or unanswered request matches {item:?}")
                }),
            }
        }
    }

    fn assign_item(&mut self, index: WriteIndex, item: &'a LogItem, observations: &mut Observations) {
        self.by_position.insert(item.position, index);
        self.by_write_id.extend(item.write_id.as_deref().map(|write_id| (write_id, index)));
        let write = &mut self.all[index];
        let first_position = write.logged.get_or_insert(item).position;
        let is_equal = item.outcome == Outcome::Lost || write.get_payload() == get_item_payload(item);
        observations.add(Check::LoggedWriteRequested, is_equal && first_position == item.position, || {
            if is_equal {
                format!("{write} is logged at both position {first_position} and position {}", item.position)
            } else {
                format!("{write} with {:?} is logged as {item:?}", write.get_payload())
            }
        });
    }

    pub fn check_receipts(&self, log: &Log<'_>, servers: &Servers, observations: &mut Observations) {
        for write in &self.all {
            for &Receipt { received, position, outcome } in &write.receipts {
                let logged = write.logged.map(|item| (item.position, item.outcome));
                let judgement = if logged.is_none() && position > log.get_last_position() {
                    log.limit_judgement(false, received)
                } else {
                    (logged == Some((position, outcome))).into()
                };
                let has_survived = servers.has_rebuild_within(received.us..u64::MAX);
                let check = if has_survived { Check::SavedWriteSurvived } else { Check::SavedWriteLogged };
                observations.add(check, judgement, || {
                    format!("{write} was saved at position {position} as {outcome:?}, but its log entry is {logged:?}")
                });
            }
        }
    }
}
