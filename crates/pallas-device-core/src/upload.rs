//! Offers the outbox to the server of one session, within its credit (rule W3).

use std::collections::{BTreeMap, VecDeque};

use pallas_wire::client_message::{ClientRequest, MAX_INQUIRY_COUNT, MAX_UNREQUESTED_WRITE_BYTES};
use pallas_wire::write::{Receipt, Write};

use super::outbox::Outbox;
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

#[derive(Debug)]
pub(super) struct Upload {
    phase: Phase,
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

    pub fn poll_request(
        &mut self,
        storage: &dyn Storage,
        outbox: &Outbox,
    ) -> Result<Option<ClientRequest>, StorageError> {
        let start_index = self.next_index();
        match self.phase {
            Phase::AwaitingInquiry { .. } | Phase::AwaitingGrant => Ok(None),
            Phase::Ready if start_index < self.inquiry_end_index => {
                let end_index = self.inquiry_end_index.min(start_index + MAX_INQUIRY_COUNT as u64);
                self.phase = Phase::AwaitingInquiry { end_index };
                let write_ids = (start_index..end_index).map(|index| outbox.get_write_id(index));
                Ok(Some(ClientRequest::Inquire(write_ids.collect())))
            }
            Phase::Ready | Phase::Granted => self.create_offer(storage, outbox),
        }
    }

    /// Returns an offer, or a request for credit if the next write is large.
    fn create_offer(&mut self, storage: &dyn Storage, outbox: &Outbox) -> Result<Option<ClientRequest>, StorageError> {
        let is_outbox_start = self.next_index() == outbox.indexes().start;
        let byte_limit = (self.credit_bytes as usize).min(self.offered_bytes + MAX_OFFER_BYTES);
        let mut writes = Vec::new();
        while self.next_index() < outbox.indexes().end && (self.offered_bytes < byte_limit || self.offered_bytes == 0) {
            let write = outbox.read_write(storage, self.next_index())?;
            if self.phase == Phase::Granted {
                self.phase = Phase::Ready;
                writes.push(self.record_offer(write));
                break;
            } else if write.needs_credit_request() && writes.is_empty() {
                self.phase = Phase::AwaitingGrant;
                return Ok(Some(ClientRequest::RequestCredit { bytes: write.size_bytes() as u32 }));
            } else if self.offered_bytes > 0 && self.offered_bytes + write.size_bytes() > byte_limit {
                break;
            }
            writes.push(self.record_offer(write));
        }
        let has_backlog = self.next_index() < outbox.indexes().end;
        Ok((!writes.is_empty()).then_some(ClientRequest::Offer { writes, is_outbox_start, has_backlog }))
    }

    fn record_offer(&mut self, write: Write) -> Write {
        self.offered_sizes.push_back(write.size_bytes());
        self.offered_bytes += write.size_bytes();
        write
    }

    pub fn handle_grant(&mut self) {
        if self.phase == Phase::AwaitingGrant {
            self.phase = Phase::Granted;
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
        }
    }
}
