//! Makes envelopes for the devices of release 0.4, which offer bare writes and answer questions about them.
//!
//! Such a device applies rule F7 itself. The rest of an envelope rarely matters, so a write waits for an answer only if it
//! changes an erased record, or if its store may have had producers without a tag.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_wire::client_message::ClientReply;
use pallas_wire::envelope::{Envelope, WriteContext};
use pallas_wire::ids::{BranchId, ConnectionId};
use pallas_wire::system_record::SystemRecord;
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::{AdmittedWrite, Write};

use super::admission::Offer;
use super::erasure_gate::{ErasureGate, Knowledge};
use super::offer_queue::OfferedWrite;
use super::producer_table::ProducerTable;
use super::system_records::{create_system_write, derive_record_id};
use crate::effect::Source;

/// Returns the offer of `writes`, whose versions refer to `branch`, the server's own.
pub fn convert_offer(writes: Vec<Write>, is_outbox_start: bool, branch: BranchId) -> Offer {
    let context = WriteContext { branch, ..WriteContext::default() };
    let envelopes = writes.into_iter().map(|write| Envelope::new(context.clone(), write)).collect();
    let mut offer = Offer::new(envelopes, is_outbox_start, branch, |_| WritePosition(u64::MAX));
    offer.is_legacy = true;
    offer
}

#[derive(Debug, Default)]
struct LegacyDevice {
    asked_write: Option<WriteId>,
    /// The last write about which the device was asked, and the marker that it knew of then.
    answer: Option<(WriteId, Option<Knowledge>)>,
    asked_tags: BTreeSet<[u8; 3]>,
    /// Those of `asked_tags` whose store needs no list of untagged producers.
    unlisted_tags: BTreeSet<[u8; 3]>,
}

#[derive(Debug, Default)]
pub struct LegacyDevices {
    devices: BTreeMap<ConnectionId, LegacyDevice>,
    /// The tag that each untagged producer gives its store, if it is the last.
    inherited_tags: BTreeSet<[u8; 3]>,
    pub pending_questions: Vec<(ConnectionId, ClientReply)>,
}

impl LegacyDevices {
    pub fn new(last_writes: &[WriteId]) -> Self {
        let mut devices = Self::default();
        last_writes.iter().for_each(|id| devices.record_producer(id.producer));
        devices
    }

    pub fn record_producer(&mut self, producer: ProducerId) {
        if !producer.has_store_tag() {
            self.inherited_tags.insert(producer.get_store_tag());
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.devices.remove(&connection);
    }

    /// Returns whether `offered` has to wait for an answer of its device, and asks each question once.
    pub fn await_answers(
        &mut self,
        source: Source,
        offered: &OfferedWrite,
        gate: &ErasureGate,
        producers: &ProducerTable,
    ) -> bool {
        let Some(connection) = find_legacy_connection(source, offered) else { return false };
        let write = &offered.admitted.write;
        if self.lacks_list(source, offered, producers) {
            let store_tag = write.id.producer.get_store_tag();
            if self.devices.entry(connection).or_default().asked_tags.insert(store_tag) {
                self.pending_questions.push((connection, ClientReply::AskUntaggedProducers(store_tag)));
            }
            return true;
        }
        let device = self.devices.entry(connection).or_default();
        // A later write of a producer knows of every marker that an earlier one knew of.
        let is_decided = device.answer.is_some_and(|(id, _)| id == write.id)
            || gate.knows_all_erasures(write, device.find_knowledge(write.id));
        if !is_decided && device.asked_write.is_none() {
            device.asked_write = Some(write.id);
            self.pending_questions.push((connection, ClientReply::AskKnownErasures(write.id)));
        }
        !is_decided
    }

    /// Returns whether the log may lack the untagged producers of the store of `offered`.
    pub fn lacks_list(&self, source: Source, offered: &OfferedWrite, producers: &ProducerTable) -> bool {
        let Some(connection) = find_legacy_connection(source, offered) else { return false };
        let store_tag = offered.admitted.write.id.producer.get_store_tag();
        offered.is_tag_evaluated
            && self.inherited_tags.contains(&store_tag)
            && self.devices.get(&connection).is_none_or(|device| !device.unlisted_tags.contains(&store_tag))
            && !producers
                .contains(derive_record_id(&UntaggedProducers::create_key(store_tag, &offered.admitted.device)))
    }

    /// Gives `offered`, for which [`Self::await_answers`] is false, the marker that its device has reported.
    pub fn complete_write(&self, source: Source, offered: &mut OfferedWrite) {
        if let Some(device) =
            find_legacy_connection(source, offered).and_then(|connection| self.devices.get(&connection))
        {
            offered.knowledge = device.find_knowledge(offered.admitted.write.id);
        }
    }

    pub fn record_known_marker(&mut self, connection: ConnectionId, write_id: WriteId, knowledge: Option<Knowledge>) {
        if let Some(device) = self.devices.get_mut(&connection)
            && device.asked_write.take_if(|asked| *asked == write_id).is_some()
        {
            device.answer = Some((write_id, knowledge));
        }
    }

    /// Returns the write that logs `list`, unless the server has not asked for it or it is empty.
    pub fn record_untagged_producers(
        &mut self,
        connection: ConnectionId,
        name: &str,
        list: UntaggedProducers,
    ) -> Option<AdmittedWrite> {
        let device = self.devices.get_mut(&connection).filter(|device| device.asked_tags.contains(&list.store_tag))?;
        if list.is_empty() {
            device.unlisted_tags.insert(list.store_tag);
            return None;
        }
        Some(create_system_write(&SystemRecord::UntaggedProducers { device: name.into(), list }))
    }
}

impl LegacyDevice {
    /// Returns the answer about `write_id`, or about an earlier write of its producer.
    fn find_knowledge(&self, write_id: WriteId) -> Option<Knowledge> {
        self.answer.filter(|(id, _)| id.producer == write_id.producer && *id <= write_id)?.1
    }
}

fn find_legacy_connection(source: Source, offered: &OfferedWrite) -> Option<ConnectionId> {
    match source {
        Source::Device(connection) if offered.is_legacy => Some(connection),
        _ => None,
    }
}
