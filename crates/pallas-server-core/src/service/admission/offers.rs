//! Turns the envelopes of an offer into queued writes (rules W1 and F7).

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use pallas_codec::entry::{Outcome, WriteId, WritePosition};
use pallas_model::record::validate_key;
use pallas_wire::envelope::{Envelope, MAX_SEEN_ATTACHMENTS};
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::ids::{BranchId, ConnectionId, is_same_branch};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::system_record::SystemRecord;
use pallas_wire::write::{AdmittedWrite, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, Rules, Write};

use super::Admission;
use crate::annotation::InformedList;
use crate::annotation::get_closing_write_id;
use crate::context::Session;
use crate::effect::Source;
use crate::service::authorization::authorize_write;
use crate::service::credit::MAX_GRANTED_BYTES;
use crate::service::erasure_gate::ErasureGate;
use crate::service::offer_queue::OfferedWrite;
use crate::service::system_records::create_system_write;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidOffer {
    #[error("its writes cannot be decoded")]
    Corrupt,
    #[error("it exceeds the device's credit")]
    CreditExceeded,
    #[error("write {0} exceeds the limits of a write")]
    LimitExceeded(WriteId),
    #[error("the content of chunk {0:?} is missing or out of order")]
    InvalidContent(String),
    #[error("the producer of write {0} belongs to another device")]
    ForeignProducer(WriteId),
}

/// The envelopes of one message.
#[derive(Debug)]
pub struct Offer {
    pub envelopes: Vec<Envelope>,
    /// Whether the first write is the oldest of its outbox.
    pub is_outbox_start: bool,
    /// Whether the server has made the envelopes, for a device of release 0.4.
    pub is_legacy: bool,
    /// For each other branch that an envelope names, the position up to which it equals this log.
    shared_positions: BTreeMap<BranchId, WritePosition>,
}

impl Offer {
    /// Returns the offer to a server of `own_branch`.
    pub fn new(
        envelopes: Vec<Envelope>,
        is_outbox_start: bool,
        own_branch: BranchId,
        find_shared_position: impl Fn(BranchId) -> WritePosition,
    ) -> Self {
        let mut shared_positions = BTreeMap::new();
        let branches = envelopes.iter().flat_map(|Envelope { context, .. }| {
            context.list_branches().chain(context.earlier_markers.iter().map(|marker| marker.branch))
        });
        for branch in branches.filter(|&branch| !is_same_branch(branch, own_branch)) {
            shared_positions.entry(branch).or_insert_with(|| find_shared_position(branch));
        }
        Self { envelopes, is_outbox_start, is_legacy: false, shared_positions }
    }

    pub fn iter_writes(&self) -> impl Iterator<Item = &Write> + Clone {
        self.envelopes.iter().map(|envelope| &envelope.write)
    }

    /// Returns what the authors knew of the writes that name another branch. A sealed entry does not keep that (rule E7).
    fn list_foreign_writes(&self) -> Vec<InformedWrites> {
        InformedWrites::collect_ranges(self.envelopes.iter().filter_map(|Envelope { context, write, .. }| {
            let is_foreign = context.list_branches().any(|branch| self.shared_positions.contains_key(&branch));
            let no_marker = BranchPosition { branch: context.branch, position: WritePosition(0) };
            is_foreign.then(|| (write.id, context.known_marker.unwrap_or(no_marker)))
        }))
    }

    /// Returns the creations whose authors knew of a marker that a forced recovery has rolled back, and `erasures` lack.
    fn list_informed_creations(&self, erasures: &ErasureGate) -> Vec<InformedWrites> {
        let is_rolled_back = |marker: &&BranchPosition| {
            self.shared_positions.get(&marker.branch).is_some_and(|&shared| marker.position > shared)
                && !erasures.has_salvaged_marker(**marker)
        };
        InformedWrites::collect_ranges(self.envelopes.iter().flat_map(|Envelope { context, write, .. }| {
            context.earlier_markers.iter().filter(is_rolled_back).map(|&marker| (write.id, marker))
        }))
    }
}

impl Admission {
    /// Queues the writes of `offer`. One that the role of `author` forbids is logged with the outcome `refused`.
    pub fn push_offer(
        &mut self,
        connection: ConnectionId,
        author: &Session,
        offer: Offer,
        is_granted: bool,
    ) -> Result<(), InvalidOffer> {
        self.check_offer(connection, author, &offer, is_granted)?;
        let (source, peer) = (Source::Device(connection), &author.peer);
        let (items, creations) = (offer.list_foreign_writes(), offer.list_informed_creations(&self.erasures));
        let informed_list = self.informed_outboxes.record_list(&InformedList { items, creations });
        let informed_list_id = informed_list.and_then(|list| self.queue_prerequisite(list));
        let Offer { envelopes, is_outbox_start, is_legacy, shared_positions } = offer;
        let get_shared_position = |branch| shared_positions.get(&branch).copied();
        let mut writes = Vec::with_capacity(envelopes.len());
        for (index, Envelope { context, untagged_producers, write, .. }) in envelopes.into_iter().enumerate() {
            let (id, branch, known_marker) = (write.id, context.branch, context.known_marker);
            let authorization = authorize_write(&peer.access, &write).upgrade_rules(self.format_level);
            let is_tag_evaluated = id.producer.has_store_tag() && authorization.rules >= Rules::V0_4;
            let mut admitted = AdmittedWrite {
                write,
                device: peer.name.clone(),
                authorization,
                context: Some(context),
                content: None,
            };
            let content = self.claim_content(connection, &mut admitted)?;
            if let Some(shared_position) = get_shared_position(branch) {
                RareState::ForeignEnvelopeOffered.record();
                if !Mutation::NoVersionLowering.is_enabled() {
                    admitted.lower_versions(shared_position);
                }
            }
            let other_branch =
                self.returning_outboxes.record_write(connection, get_shared_position(branch).map(|_| branch));
            if other_branch.is_some_and(|branch| self.producers.contains(get_closing_write_id(branch))) {
                admitted.authorization.rejection.get_or_insert(Outcome::Conflict);
            }
            self.erasures.reject_doubtful_write(&mut admitted);
            admitted.restrict_to_level(self.format_level);
            let mut offered = OfferedWrite::new(admitted, is_outbox_start && index == 0);
            (offered.is_granted, offered.is_tag_evaluated) = (is_granted, is_tag_evaluated);
            offered.is_returning = other_branch.is_some();
            (offered.is_legacy, offered.content) = (is_legacy, content);
            offered.knowledge = known_marker
                .map(|marker| (marker, get_shared_position(marker.branch).unwrap_or(WritePosition(u64::MAX))));
            offered.prerequisites.extend(informed_list_id);
            if let Some(list) = untagged_producers.filter(|list| list.store_tag == id.producer.get_store_tag()) {
                let record = SystemRecord::UntaggedProducers { device: peer.name.clone(), list };
                offered.prerequisites.extend(self.queue_prerequisite(create_system_write(&record)));
            }
            self.shared_tags.record_offer(&offered.admitted.write);
            self.legacy_devices.record_producer(id.producer);
            self.shared_tags.mark_write(source, &mut offered);
            writes.push(offered);
        }
        self.queues.push_writes(source, writes);
        Ok(())
    }

    fn check_offer(
        &mut self,
        connection: ConnectionId,
        author: &Session,
        offer: &Offer,
        is_granted: bool,
    ) -> Result<(), InvalidOffer> {
        let source = Source::Device(connection);
        let byte_count: usize = offer.iter_writes().map(Write::size_bytes).sum();
        let granted_bytes = self.queues.get_granted_bytes(source);
        let has_credit = if is_granted {
            granted_bytes + byte_count <= MAX_GRANTED_BYTES
        } else {
            self.queues.get_byte_count(source) - granted_bytes + byte_count <= self.grants.get_queue_limit(connection)
        };
        if !has_credit {
            return Err(InvalidOffer::CreditExceeded);
        }
        for Envelope { outbox_id, context, write, .. } in &offer.envelopes {
            if !is_within_limits(write) || context.seen_attachments.len() > MAX_SEEN_ATTACHMENTS {
                return Err(InvalidOffer::LimitExceeded(write.id));
            }
            if !self.producer_owners.claim_producer(write.id.producer, author.member_key, *outbox_id) {
                return Err(InvalidOffer::ForeignProducer(write.id));
            }
        }
        Ok(())
    }

    /// Queues a write of the server that offered writes have to follow. Returns its id unless the log has it.
    pub(super) fn queue_prerequisite(&mut self, admitted: AdmittedWrite) -> Option<WriteId> {
        let id = Some(admitted.write.id).filter(|&id| !self.producers.contains(id))?;
        if self.queued_prerequisites.insert(id) {
            self.push_recovered(Source::Annotation, vec![admitted]);
        }
        Some(id)
    }
}

fn is_within_limits(write: &Write) -> bool {
    write.changes.len() <= MAX_BATCH_CHANGES
        && write.changes.iter().map(|change| change.value.len()).sum::<usize>() <= MAX_WRITE_BYTES
        && write.changes.iter().all(|change| validate_key(&change.key).is_ok())
}
