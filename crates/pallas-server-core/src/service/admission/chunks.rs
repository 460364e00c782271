//! The large write or the bundle that is being spread over consecutive batches (rule T6).

use bytes::Bytes;
use pallas_codec::entry::WriteId;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use super::{Admission, Selection};
use crate::bundle::append_omissions;
use crate::effect::Source;
use crate::service::allowance::Allowance;
use crate::service::offer_queue::OfferedWrite;
use crate::service::producer_table::ProducerTable;
use crate::tail::Chunk;

/// The data that consecutive batches carry in pieces.
#[derive(Debug)]
pub(super) struct Chunks {
    offset: usize,
    remaining: Bytes,
}

impl Chunks {
    pub fn new(data: Bytes) -> Self {
        Self { offset: 0, remaining: data }
    }

    fn take_chunk(&mut self, max_size: usize) -> Chunk {
        let data = self.remaining.split_to(max_size.min(self.remaining.len()));
        let chunk = Chunk { offset: self.offset, data, is_last: self.remaining.is_empty() };
        self.offset += chunk.data.len();
        chunk
    }
}

/// The one large write whose chunks are being added to batches.
#[derive(Debug)]
pub(super) struct LargeWrite {
    pub id: WriteId,
    pub admitted: AdmittedWrite,
    pub chunks: Chunks,
    pub segment_bytes: u64,
    /// What to queue again if the space runs out. `None` once the connection has closed.
    pub offer: Option<(Source, OfferedWrite)>,
}

impl Admission {
    /// Returns whether the next batch must continue a large write or a bundle.
    pub fn has_chunks(&self) -> bool {
        self.large_write.is_some() || self.bundle.is_some()
    }

    pub fn get_large_write_segment_bytes(&self) -> u64 {
        self.large_write.as_ref().map_or(0, |large| large.segment_bytes)
    }

    pub fn has_bundle(&self) -> bool {
        self.bundle.is_some()
    }

    /// Returns the limit on a chunk of the current bundle. Rounds are paced, so it grows with a bundle that compresses
    /// badly: only the link may limit the rate of a drain.
    pub fn get_max_bundle_chunk_size(&self, max_raw_bytes: usize) -> Option<usize> {
        let (chunks, _) = self.bundle.as_ref()?;
        Some((max_raw_bytes / 64).max((chunks.offset + chunks.remaining.len()).div_ceil(4)))
    }

    /// Returns whether this bundle or the next has a chunk to send.
    pub fn has_bundle_chunks(&self) -> bool {
        self.has_bundle() || (self.large_write.is_none() && self.bundler.has_encoded_bundle())
    }

    pub fn has_started_chunks(&self) -> bool {
        let mut chunks =
            self.large_write.iter().map(|large| &large.chunks).chain(self.bundle.iter().map(|bundle| &bundle.0));
        chunks.any(|chunks| chunks.offset > 0)
    }

    /// Moves the queued writes of `source` that are in order into bundles of `max_raw_bytes`.
    pub fn bundle_writes(&mut self, now: Instant, source: Source, max_raw_bytes: usize) {
        if self.bundler.is_empty() && !self.has_bundle() {
            self.bundler.bundled = ProducerTable::default();
        }
        while let Some(offered) = self.queues.take_write(source, |offered| {
            let write = &offered.admitted.write;
            offered.content.is_none()
                && self.bundler.accepts_write(&self.producers, write)
                && !self.erasures.may_alter_write(write)
                && !self.returning_outboxes.holds_write(offered)
                && offered.has_prerequisites_in(&self.producers)
                && !self.legacy_devices.lacks_list(source, offered, &self.producers)
        }) {
            self.bundler.push_write(now, max_raw_bytes, source, offered);
        }
    }

    /// Starts on the chunks of the next bundle, unless others are in progress.
    pub fn start_bundle(&mut self) {
        if !self.has_chunks() {
            let bundle = self.bundler.pop_encoded_bundle();
            self.bundle = bundle.map(|(remaining, writes)| (Chunks::new(remaining), writes));
        }
    }

    /// Queues the chunked writes again if the space for the next chunk is gone, and returns whether it did.
    pub fn requeue_oversized_chunks(&mut self, chunk_size: usize, allowance: Allowance) -> bool {
        let lacks_space = |chunks: &Chunks| chunk_size.min(chunks.remaining.len()) as u64 > allowance.tail_bytes;
        if let Some((_, writes)) = self.bundle.take_if(|(chunks, _)| lacks_space(chunks)) {
            writes.into_iter().for_each(|(source, offered)| self.requeue_write(source, offered));
            self.queues.schedule_all();
            return true;
        }
        let Some(large) = self.large_write.take_if(|large| lacks_space(&large.chunks)) else { return false };
        self.receipt_sources.remove(&large.id);
        if let Some((source, offered)) = large.offer {
            self.queues.push_writes(source, [offered]);
        }
        self.queues.schedule_all();
        true
    }

    pub(super) fn take_chunk(
        &mut self,
        chunk_size: usize,
        admits_offers: bool,
        selection: &mut Selection,
        allowance: &mut Allowance,
    ) {
        self.take_large_write_chunk(chunk_size, selection, allowance);
        if selection.chunk.is_none() {
            self.take_bundle_chunk(chunk_size, selection, allowance);
        } else if admits_offers {
            // Large writes and bundles alternate.
            self.start_bundle();
        }
    }

    fn take_large_write_chunk(&mut self, chunk_size: usize, selection: &mut Selection, allowance: &mut Allowance) {
        let Some(large) = &mut self.large_write else { return };
        let chunk = selection.chunk.insert(large.chunks.take_chunk(chunk_size));
        allowance.deduct_bytes(chunk.data.len() as u64, 0);
        let Some(large) = self.large_write.take_if(|_| chunk.is_last) else { return };
        self.producers.insert(large.id);
        selection.chunked_writes.push(large.admitted);
        selection.segment_bytes += large.segment_bytes;
        if let Some((source, offered)) = large.offer {
            self.release_grant(source, &offered);
        }
        self.queues.schedule_all();
    }

    /// With the last chunk, admits those of the bundle's writes that are new, in order, not erased, and have space (rule T6).
    fn take_bundle_chunk(&mut self, chunk_size: usize, selection: &mut Selection, allowance: &mut Allowance) {
        let Some((chunks, _)) = &mut self.bundle else { return };
        let mut chunk = chunks.take_chunk(chunk_size);
        allowance.deduct_bytes(chunk.data.len() as u64, 0);
        if let Some((_, writes)) = self.bundle.take_if(|_| chunk.is_last) {
            let mut omitted_indexes = Vec::new();
            for (index, (source, offered)) in writes.into_iter().enumerate() {
                if self.producers.is_next(&offered.admitted.write)
                    && !self.bundler.revoked_sources.contains(&source)
                    && self.bulk_shares.has_space(source, offered.get_demand(source), *allowance)
                    && !self.erasures.may_alter_write(&offered.admitted.write)
                    && !(offered.is_tag_evaluated && self.shared_tags.lacks_mark(&offered.admitted))
                {
                    RareState::BundledWriteAdmitted.record();
                    self.admit_write(source, offered, selection, allowance);
                } else {
                    RareState::BundledWriteOmitted.record();
                    omitted_indexes.push(index);
                    self.requeue_write(source, offered);
                }
            }
            selection.chunked_writes = std::mem::take(&mut selection.writes);
            chunk.data = append_omissions(&chunk.data, &omitted_indexes).into();
            // A bundle without writes is abandoned.
            chunk.is_last = !selection.chunked_writes.is_empty();
            self.queues.schedule_all();
        }
        selection.chunk = Some(chunk);
    }

    /// Drops the write if its connection has closed. Its device offers it again on the next.
    fn requeue_write(&mut self, source: Source, offered: OfferedWrite) {
        if self.bundler.sources.contains(&source) {
            self.queues.push_writes(source, [offered]);
        }
    }
}
