//! The content that offered writes wait for. A write enters the log only after its content is placed (rule A1).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::content::{ContentChunk, ContentPart, MAX_UNLOGGED_CONTENT_BYTES};
use pallas_wire::ids::ConnectionId;
use pallas_wire::simulation::RareState;
use pallas_wire::write::AdmittedWrite;

use super::{Admission, InvalidOffer};
use crate::archive::PendingChunk;
use crate::effect::Source;
use crate::service::offer_queue::OfferedWrite;

#[derive(Debug, Default)]
struct DeviceContent {
    /// The id and the first bytes of the chunk that is arriving.
    partial: Option<(String, Vec<u8>)>,
    /// The chunks that have arrived in turns, and that no offer has claimed, by id.
    unclaimed: BTreeMap<String, Arc<PendingChunk>>,
    /// The ids of those of which the device does not know yet that they are placed.
    unreported_ids: BTreeSet<String>,
    /// Every chunk of the device that may still be in memory.
    held: Vec<Weak<PendingChunk>>,
}

impl DeviceContent {
    fn create_chunk(&mut self, chunk: ContentChunk) -> Result<Arc<PendingChunk>, InvalidOffer> {
        let pending = PendingChunk::new(chunk);
        self.held.retain(|held| held.strong_count() > 0);
        self.held.push(Arc::downgrade(&pending));
        let sizes = self.held.iter().filter_map(Weak::upgrade).map(|held| held.chunk.value.len() + held.chunk.id.len());
        if sizes.sum::<usize>() > MAX_UNLOGGED_CONTENT_BYTES { Err(InvalidOffer::CreditExceeded) } else { Ok(pending) }
    }
}

#[derive(Debug, Default)]
pub struct ContentIntake {
    devices: BTreeMap<ConnectionId, DeviceContent>,
    /// The chunks that the archive has to be asked to place.
    pub requests: Vec<Arc<PendingChunk>>,
    /// The sources whose next write waits only for its content.
    pub waiting_sources: BTreeSet<Source>,
    /// See [`crate::archive::Archive::is_content_stalled`].
    pub is_stalled: bool,
}

impl ContentIntake {
    pub fn add_part(&mut self, connection: ConnectionId, part: ContentPart) -> Result<(), InvalidOffer> {
        let device = self.devices.entry(connection).or_default();
        let previous = device.partial.take().filter(|(id, _)| *id == part.chunk_id && part.offset > 0);
        let mut value = previous.map(|(_, value)| value).unwrap_or_default();
        if value.len() != part.offset as usize
            || part.data.is_empty()
            || value.len() + part.data.len() > ATTACHMENT_CHUNK_BYTES
        {
            return Err(InvalidOffer::InvalidContent(part.chunk_id));
        }
        value.extend_from_slice(&part.data);
        if part.is_last {
            let pending = device.create_chunk(ContentChunk { id: part.chunk_id.clone(), value: value.into() })?;
            self.requests.push(pending.clone());
            device.unreported_ids.insert(part.chunk_id.clone());
            device.unclaimed.insert(part.chunk_id, pending);
        } else {
            device.partial = Some((part.chunk_id, value));
        }
        Ok(())
    }

    pub fn has_partial_chunk(&self, connection: ConnectionId) -> bool {
        self.devices.get(&connection).is_some_and(|device| device.partial.is_some())
    }

    pub fn discard_chunk(&mut self, connection: ConnectionId, id: &str) {
        self.devices.entry(connection).and_modify(|device| drop(device.unclaimed.remove(id)));
    }

    /// Returns the ids of each connection's chunks that have been placed since the last call.
    pub fn take_placed_ids(&mut self) -> Vec<(ConnectionId, Vec<String>)> {
        let take_ids = |(&connection, device): (&ConnectionId, &mut DeviceContent)| {
            let is_placed = |id: &String| device.unclaimed.get(id).is_none_or(|chunk| chunk.get_reference().is_some());
            let ids = Vec::from_iter(device.unreported_ids.extract_if(.., is_placed));
            (!ids.is_empty()).then_some((connection, ids))
        };
        self.devices.iter_mut().filter_map(take_ids).collect()
    }

    /// Returns whether the content of `offered` is placed, if it has any. If not, `source` waits for it.
    pub(super) fn check_placement(&mut self, source: Source, offered: &OfferedWrite) -> bool {
        // Salvaged writes need no predecessor, so a descriptor would otherwise overtake its chunks.
        if source == Source::Salvage && self.waiting_sources.contains(&source) {
            return false;
        }
        let Some(chunk) = offered.content.as_ref().filter(|chunk| chunk.get_reference().is_none()) else { return true };
        self.requests.push(chunk.clone());
        self.waiting_sources.insert(source);
        false
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.devices.remove(&connection);
        self.waiting_sources.remove(&Source::Device(connection));
    }
}

impl Admission {
    /// Returns the content of a write of `connection`, which has arrived in turns or is taken out of `admitted`.
    pub(super) fn claim_content(
        &mut self,
        connection: ConnectionId,
        admitted: &mut AdmittedWrite,
    ) -> Result<Option<Arc<PendingChunk>>, InvalidOffer> {
        if self.format_level < FormatLevel::V0_5 {
            return Ok(None);
        }
        if let Some(id) = admitted.write.find_missing_content() {
            let pending = self.content.devices.get_mut(&connection).and_then(|device| device.unclaimed.remove(id));
            let pending = pending.filter(|_| !admitted.write.needs_credit_request());
            return pending.map(Some).ok_or_else(|| InvalidOffer::InvalidContent(id.to_owned()));
        }
        let granted_bytes = admitted.write.needs_credit_request().then(|| admitted.write.size_bytes());
        let Some(chunk) = admitted.write.take_content() else { return Ok(None) };
        self.grants.release_grant(connection, granted_bytes.unwrap_or(0));
        let pending = self.content.devices.entry(connection).or_default().create_chunk(chunk)?;
        self.content.requests.extend((!self.producers.contains(admitted.write.id)).then(|| pending.clone()));
        Ok(Some(pending))
    }

    /// Takes the content out of a salvaged write, whose reference is void in this branch.
    pub(super) fn take_recovered_content(&mut self, admitted: &mut AdmittedWrite) -> Option<Arc<PendingChunk>> {
        admitted.content = None;
        let chunk = (self.format_level >= FormatLevel::V0_5).then(|| admitted.write.take_content())??;
        RareState::ContentSalvaged.record();
        let pending = PendingChunk::new(chunk);
        self.content.requests.push(pending.clone());
        Some(pending)
    }

    /// Gives a turn to each source that has waited for content.
    pub fn resume_content_sources(&mut self) {
        for source in std::mem::take(&mut self.content.waiting_sources) {
            self.queues.schedule_turn(source);
        }
    }
}

impl OfferedWrite {
    /// Returns the write for its batch, with its content and the reference to that, unless an erasure has removed the chunk.
    pub(super) fn into_logged_write(self) -> AdmittedWrite {
        let Self { mut admitted, content, .. } = self;
        if let Some(pending) = content.filter(|_| admitted.write.find_missing_content().is_some()) {
            admitted.write.restore_content(std::slice::from_ref(&pending.chunk));
            admitted.content = pending.get_reference();
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, ProducerId, WriteId};
    use pallas_wire::write::{Change, Write};

    use super::*;
    use crate::erasure::test_log::create_photo;
    use crate::service::allowance::Allowance;

    #[test]
    fn a_salvaged_descriptor_waits_for_the_content_of_its_chunk() {
        let (mut admission, photo) = (Admission::new(&[], Default::default(), true), create_photo("1"));
        admission.format_level = FormatLevel::V0_5;
        let chunk = Change::new(photo.create_chunk_key(0), Operation::Put, vec![0; 10_000]);
        let writes =
            [(1, chunk), (2, photo.create_change(photo.key.create_descriptor_key()))].map(|(index, change)| {
                let id = WriteId { producer: ProducerId([index; 12]), sequence: 1 };
                AdmittedWrite::new(
                    Write { id, previous_producer_write: None, time_ms: 0, changes: vec![change] },
                    "".into(),
                )
            });

        admission.push_recovered(Source::Salvage, writes.into());

        assert_eq!(admission.select_batch(10, true, Allowance::create_unlimited()).writes, []);
        assert_eq!(admission.content.waiting_sources, [Source::Salvage].into());
    }
}
