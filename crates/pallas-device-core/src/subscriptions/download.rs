//! Reassembles one [snapshot](pallas_wire::snapshot), and holds its slices until the subscription asks for them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::query::QueryAnswer;
use pallas_wire::snapshot::{PagePart, SnapshotPage, SnapshotQuery, SnapshotReceipt, find_next_cursor};

use crate::ReadId;
use crate::cache::Slot;

/// A slice that has not been stored after this many attempts is requested again.
const MAX_ATTEMPT_COUNT: u32 = 16;

#[derive(Debug)]
pub(crate) struct Download {
    /// The slot and load id of its subscription. `None` for the chunks of an attachment.
    pub load: Option<(Slot, u64)>,
    /// Its `after` is that of the next slice.
    pub query: SnapshotQuery,
    /// No further slice has a lower position.
    pub min_position: WritePosition,
    /// The parts of the pages that are not decoded, by page number and offset.
    parts: BTreeMap<(u32, u32), PagePart>,
    /// The next page, once all its parts have arrived.
    encoded_page: Option<Bytes>,
    /// An error stands for a corrupt page.
    slices: VecDeque<Result<QueryAnswer, ReadRefusal>>,
    attempt_count: u32,
    receipt: SnapshotReceipt,
    sent_receipt: SnapshotReceipt,
}

impl Download {
    pub fn new(read_id: ReadId, load: Option<(Slot, u64)>, query: SnapshotQuery, min_position: WritePosition) -> Self {
        let receipt = SnapshotReceipt { read_id: read_id.0, ..SnapshotReceipt::default() };
        let (parts, encoded_page, slices) = Default::default();
        Self {
            load,
            query,
            min_position,
            parts,
            encoded_page,
            slices,
            attempt_count: 0,
            receipt,
            sent_receipt: receipt,
        }
    }

    pub fn get_slot(&self) -> Option<Slot> {
        self.load.map(|(slot, _)| slot)
    }

    pub fn add_part(&mut self, part: PagePart) {
        self.receipt.part_count += 1;
        self.parts.insert((part.page_number, part.offset), part);
        self.assemble_page();
    }

    fn assemble_page(&mut self) {
        let page_number = self.receipt.decoded_page_count;
        let keys = (page_number, 0)..=(page_number, u32::MAX);
        let parts = Vec::from_iter(self.parts.range(keys.clone()).map(|(_, part)| part));
        let byte_count: usize = parts.iter().map(|part| part.data.len()).sum();
        if parts.first().is_some_and(|part| byte_count >= part.page_bytes as usize) {
            let data = Vec::from_iter(self.parts.extract_if(keys, |_, _| true).map(|(_, part)| part.data));
            self.encoded_page = Some(data.concat().into());
        }
    }

    pub fn get_encoded_page(&self) -> Option<&Bytes> {
        self.encoded_page.as_ref()
    }

    /// Takes the decoded [`Self::get_encoded_page`], which is `None` if that is corrupt.
    pub fn add_page(&mut self, page: Option<SnapshotPage>) {
        match page.filter(|page| !page.slices.is_empty()) {
            Some(page) => self.slices.extend(page.slices.into_iter().map(Ok)),
            None => self.slices.push_back(Err(ReadRefusal::Overloaded)),
        }
        (self.encoded_page, self.receipt.decoded_page_count) = (None, self.receipt.decoded_page_count + 1);
        self.assemble_page();
    }

    pub fn count_slices(&self) -> usize {
        self.slices.len()
    }

    /// Returns the next slice. It stays the next until [`Self::finish_slice`].
    pub fn attempt_slice(&mut self) -> Option<Result<QueryAnswer, ReadRefusal>> {
        self.attempt_count += 1;
        self.receipt.is_final |= self.attempt_count >= MAX_ATTEMPT_COUNT;
        self.slices.front().cloned()
    }

    pub fn finish_slice(&mut self) {
        let Some(Ok(slice)) = self.slices.pop_front() else { return };
        (self.query.after, self.min_position, self.attempt_count) = (find_next_cursor(&slice), slice.position, 0);
        self.receipt.is_final |= self.query.after.is_none();
    }

    pub fn finish(&mut self) {
        self.receipt.is_final = true;
    }

    pub fn is_finished(&self) -> bool {
        self.receipt.is_final
    }

    /// Returns the receipt if it has changed.
    pub fn take_receipt(&mut self) -> Option<SnapshotReceipt> {
        (std::mem::replace(&mut self.sent_receipt, self.receipt) != self.receipt).then_some(self.receipt)
    }
}
