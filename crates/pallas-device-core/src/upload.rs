//! Offers the outbox to the server of one session, within its credit or in granted turns (rule W3).

use std::collections::{BTreeMap, VecDeque};

use pallas_wire::backlog::TurnBuilder;
use pallas_wire::client_message::{ClientRequest, MAX_INQUIRY_COUNT};
use pallas_wire::envelope::Envelope;
use pallas_wire::write::{MAX_UNREQUESTED_WRITE_BYTES, Receipt};
use pallas_wire::write_block::{MAX_BLOCK_RAW_BYTES, MAX_BLOCK_WRITE_COUNT};

use super::outbox::Outbox;
use crate::block_jobs::{BlockJob, EncodedBlock};
use crate::content_upload::ContentUpload;
use crate::storage::{Storage, StorageError};

/// Smaller than a typical credit, so that the server saves one offer while the next is in transit.
const MAX_OFFER_BYTES: usize = MAX_UNREQUESTED_WRITE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Ready,
    AwaitingInquiry {
        end_index: u64,
    },
    AwaitingGrant,
    /// The next write is large, and may be offered.
    Granted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TurnState {
    Idle,
    Requested,
    Granted { max_bytes: u32 },
}

#[derive(Debug)]
pub(super) struct Upload {
    phase: Phase,
    turn: TurnState,
    pub content: ContentUpload,
    /// Encoded for the requested turn.
    block: Option<EncodedBlock>,
    /// The end of the writes that have been read for a block. They count as offered, so that they no longer change.
    block_end_index: u64,
    pub block_job: Option<BlockJob>,
    /// The index and size of the first pending write, which is offered without waiting for the inquiry.
    early_offer: Option<(u64, usize)>,
    /// This session's server has reported every write below this index saved.
    saved_end_index: u64,
    /// Writes below this index may have been offered in an earlier session.
    inquiry_end_index: u64,
    /// The sizes of the offered writes from `saved_end_index`.
    offered_sizes: VecDeque<usize>,
    offered_bytes: usize,
    pub credit_bytes: u32,
    /// Receipts by outbox index. One that overtook its predecessor's waits here, so that apps see them in order.
    receipts: BTreeMap<u64, Receipt>,
}

impl Upload {
    pub fn new(outbox: &Outbox, inquiry_end_index: u64) -> Self {
        Self {
            phase: Phase::Ready,
            turn: TurnState::Idle,
            content: ContentUpload::default(),
            block: None,
            block_end_index: 0,
            block_job: None,
            early_offer: None,
            saved_end_index: outbox.indexes().start,
            inquiry_end_index,
            offered_sizes: VecDeque::new(),
            offered_bytes: 0,
            credit_bytes: 0,
            receipts: BTreeMap::new(),
        }
    }

    /// Returns whether the outbox may have saved writes that this session has not asked about yet.
    pub fn is_inquiring(&self) -> bool {
        self.next_index() < self.inquiry_end_index
    }

    /// Returns the receipt of a write that was saved before its predecessor was reported saved.
    pub fn get_early_receipt(&self, index: u64) -> Option<Receipt> {
        self.receipts.get(&index).copied()
    }

    pub fn saved_end_index(&self) -> u64 {
        self.saved_end_index
    }

    /// The index of the first write that this session has neither offered nor found saved.
    pub fn next_index(&self) -> u64 {
        self.saved_end_index + self.offered_sizes.len() as u64
    }

    /// This session has offered no write at or above the returned index.
    pub fn get_offered_end_index(&self) -> u64 {
        self.next_index().max(self.early_offer.map_or(0, |(index, _)| index + 1)).max(self.block_end_index)
    }

    /// As [`Self::get_offered_end_index`], but includes a write for whose size this session has requested credit.
    pub fn get_claimed_end_index(&self) -> u64 {
        let has_credit_request = matches!(self.phase, Phase::AwaitingGrant | Phase::Granted);
        self.get_offered_end_index().max(self.next_index() + u64::from(has_credit_request))
    }

    pub fn is_awaiting_turn(&self) -> bool {
        self.turn == TurnState::Requested
    }

    /// Returns whether the server has reserved the link for the next request.
    pub fn has_grant(&self) -> bool {
        self.phase == Phase::Granted || self.content.has_grant() || matches!(self.turn, TurnState::Granted { .. })
    }

    pub fn poll_request(
        &mut self,
        storage: &dyn Storage,
        outbox: &Outbox,
    ) -> Result<Option<ClientRequest>, StorageError> {
        let start_index = self.next_index();
        match (self.phase, self.turn) {
            (Phase::AwaitingInquiry { .. }, TurnState::Idle) => self.create_early_request(storage, outbox),
            (Phase::AwaitingInquiry { .. } | Phase::AwaitingGrant, _) => Ok(None),
            (Phase::Ready, _) if start_index < self.inquiry_end_index => {
                let end_index = self.inquiry_end_index.min(start_index + MAX_INQUIRY_COUNT as u64);
                self.phase = Phase::AwaitingInquiry { end_index };
                let write_ids = (start_index..end_index).map(|index| outbox.get_write_id(index));
                Ok(Some(ClientRequest::Inquire(write_ids.collect())))
            }
            (_, TurnState::Requested) => Ok(None),
            (_, TurnState::Granted { max_bytes }) => self.create_turn(storage, outbox, max_bytes).map(Some),
            (_, TurnState::Idle) => self.create_offer(storage, outbox),
        }
    }

    /// Returns the requests that share a packet with the inquiry: the first pending write, then the request for a turn.
    fn create_early_request(
        &mut self,
        storage: &dyn Storage,
        outbox: &Outbox,
    ) -> Result<Option<ClientRequest>, StorageError> {
        if let Some((index, size)) = self.early_offer {
            return Ok(self.request_turn_if_useful(outbox, index + 1, size));
        }
        let Some(index) = outbox.pending_indexes().next() else { return Ok(None) };
        let envelope = outbox.read_envelope(storage, index)?;
        if envelope.write.is_bulk() {
            return Ok(None);
        }
        self.early_offer = Some((index, envelope.write.size_bytes()));
        let (is_outbox_start, has_backlog) = (index == outbox.indexes().start, index + 1 < outbox.indexes().end);
        Ok(Some(ClientRequest::Offer { envelopes: vec![envelope], is_outbox_start, has_backlog }))
    }

    /// Asks for a turn if the writes from `start_index`, at `write_size` each, exceed the credit.
    fn request_turn_if_useful(
        &mut self,
        outbox: &Outbox,
        start_index: u64,
        write_size: usize,
    ) -> Option<ClientRequest> {
        let write_count = count_writes(outbox, start_index);
        let exceeds_credit = u64::from(write_count) * write_size as u64 > self.credit_bytes.into();
        (self.turn == TurnState::Idle && write_count > 1 && exceeds_credit).then(|| {
            self.turn = TurnState::Requested;
            ClientRequest::RequestTurn { write_count }
        })
    }

    /// Returns an offer, a request for credit if the next write is large, or a request for a turn.
    fn create_offer(&mut self, storage: &dyn Storage, outbox: &Outbox) -> Result<Option<ClientRequest>, StorageError> {
        let is_outbox_start = self.next_index() == outbox.indexes().start;
        let byte_limit = (self.credit_bytes as usize).min(self.offered_bytes + MAX_OFFER_BYTES);
        let mut envelopes = Vec::new();
        while self.next_index() < outbox.indexes().end && (self.offered_bytes < byte_limit || self.offered_bytes == 0) {
            let next_index = self.next_index();
            let content = outbox.iter_contents(next_index..=next_index).next().filter(|_| !self.content.is_declined);
            if content.is_some_and(|(_, (chunk_id, _))| !self.content.is_placed(chunk_id)) {
                break;
            }
            let mut envelope = outbox.read_envelope(storage, next_index)?;
            let chunk = content.and_then(|_| envelope.write.take_content());
            let write = &envelope.write;
            if self.phase == Phase::Granted {
                self.phase = Phase::Ready;
                envelopes.push(self.record_offer(envelope));
                break;
            } else if write.needs_credit_request() && envelopes.is_empty() {
                self.phase = Phase::AwaitingGrant;
                return Ok(Some(ClientRequest::RequestCredit { bytes: write.size_bytes() as u32 }));
            } else if self.offered_bytes > 0 && self.offered_bytes + write.size_bytes() > byte_limit {
                break;
            }
            chunk.inspect(|chunk| self.content.claim_chunk(&chunk.id));
            envelopes.push(self.record_offer(envelope));
        }
        let has_backlog = self.next_index() < outbox.indexes().end;
        Ok(if !envelopes.is_empty() {
            Some(ClientRequest::Offer { envelopes, is_outbox_start, has_backlog })
        } else if has_backlog {
            self.request_turn_if_useful(outbox, self.next_index(), self.offered_bytes / self.offered_sizes.len().max(1))
        } else {
            None
        })
    }

    fn create_turn(
        &mut self,
        storage: &dyn Storage,
        outbox: &Outbox,
        max_bytes: u32,
    ) -> Result<ClientRequest, StorageError> {
        let is_outbox_start = self.next_index() == outbox.indexes().start;
        let (start_index, mut builder) = (self.next_index(), TurnBuilder::new(max_bytes));
        let encoded = self.block.take().filter(|encoded| encoded.start_index == start_index);
        self.offered_sizes.extend(std::iter::repeat_n(0, encoded.as_ref().map_or(0, |encoded| encoded.write_count)));
        while encoded.is_none() && count_writes(outbox, self.next_index()) > 0 && !builder.is_full() {
            builder.push_write(&self.record_offer(outbox.read_envelope(storage, self.next_index())?));
        }
        let remaining_write_count = count_writes(outbox, self.next_index());
        self.turn = if remaining_write_count > 0 { TurnState::Requested } else { TurnState::Idle };
        // New writes follow a turn without waiting for its receipts.
        self.offered_sizes.iter_mut().for_each(|size| *size = 0);
        self.offered_bytes = 0;
        Ok(match encoded {
            Some(EncodedBlock { block, .. }) => {
                ClientRequest::BlockTurn { block, is_outbox_start, remaining_write_count }
            }
            None => ClientRequest::Turn { envelopes: builder.finish(), is_outbox_start, remaining_write_count },
        })
    }

    /// Reads the writes of the requested turn into [`Self::block_job`].
    pub fn prepare_block(
        &mut self,
        storage: &dyn Storage,
        outbox: &Outbox,
        max_bytes: u32,
    ) -> Result<(), StorageError> {
        if self.turn != TurnState::Requested || self.phase != Phase::Ready || self.is_inquiring() {
            return Ok(());
        }
        let (start_index, mut envelopes, mut raw_bytes) = (self.next_index(), Vec::new(), 0);
        let max_count = MAX_BLOCK_WRITE_COUNT.min(count_writes(outbox, start_index) as usize);
        while envelopes.len() < max_count && raw_bytes < MAX_BLOCK_RAW_BYTES {
            let envelope = outbox.read_envelope(storage, start_index + envelopes.len() as u64)?;
            raw_bytes += envelope.write.size_bytes();
            envelopes.push(envelope);
        }
        self.block_end_index = self.block_end_index.max(start_index + envelopes.len() as u64);
        self.block_job = (max_count > 0).then(|| BlockJob::encode_writes(start_index, envelopes, max_bytes));
        Ok(())
    }

    /// Keeps `encoded` for the requested turn and returns the request that says so, unless that turn is over.
    pub fn handle_encoded_block(&mut self, encoded: EncodedBlock) -> Option<ClientRequest> {
        let is_current = self.turn == TurnState::Requested
            && encoded.start_index == self.next_index()
            && encoded.start_index + encoded.write_count as u64 <= self.block_end_index;
        is_current
            .then(|| ClientRequest::BlockPrepared { byte_count: self.block.insert(encoded).block.size_bytes() as u32 })
    }

    fn record_offer(&mut self, envelope: Envelope) -> Envelope {
        self.offered_sizes.push_back(envelope.write.size_bytes());
        self.offered_bytes += envelope.write.size_bytes();
        envelope
    }

    pub fn handle_grant(&mut self) {
        if self.phase == Phase::AwaitingGrant {
            self.phase = Phase::Granted;
        }
    }

    pub fn handle_turn_grant(&mut self, max_bytes: u32) {
        if self.turn == TurnState::Requested {
            self.turn = TurnState::Granted { max_bytes };
        }
    }

    /// Records `receipts` in the outbox, and returns those that are now in order.
    pub fn handle_receipts(
        &mut self,
        storage: &mut dyn Storage,
        outbox: &mut Outbox,
        receipts: Vec<Receipt>,
    ) -> Result<Vec<Receipt>, StorageError> {
        for receipt in receipts {
            let index = outbox.producers.find_index(receipt.write_id).filter(|&index| index >= self.saved_end_index);
            self.receipts.extend(index.map(|index| (index, receipt)));
        }
        let mut ordered_receipts = Vec::new();
        while let Some(receipt) = self.receipts.remove(&self.saved_end_index) {
            outbox.record_receipt(storage, self.saved_end_index, receipt)?;
            self.saved_end_index += 1;
            self.offered_bytes -= self.offered_sizes.pop_front().unwrap_or(0);
            ordered_receipts.push(receipt);
        }
        Ok(ordered_receipts)
    }

    /// Ends an inquiry whose receipts have been handled. By rule W2, no write after a missing one is in the log.
    pub fn finish_inquiry(&mut self) {
        if let Phase::AwaitingInquiry { end_index } = self.phase {
            self.phase = Phase::Ready;
            if self.saved_end_index < end_index {
                self.inquiry_end_index = 0;
            }
            // If the log lacks an earlier write, the early offer waits on the server and is repeated as a duplicate.
            if let Some((_, size)) =
                self.early_offer.filter(|&(index, _)| index == self.next_index() && !self.is_inquiring())
            {
                self.offered_sizes.push_back(size);
                self.offered_bytes += size;
            }
        }
    }
}

/// Returns how many writes turns can carry from `start_index`. They end before the next bulk write.
fn count_writes(outbox: &Outbox, start_index: u64) -> u32 {
    outbox.find_next_bulk_index(start_index).saturating_sub(start_index).try_into().unwrap_or(u32::MAX)
}
