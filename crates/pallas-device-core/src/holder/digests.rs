//! Answers a [`HolderRequest::ComputeDigests`](pallas_wire::holder_message::HolderRequest::ComputeDigests), in slices
//! between which the device votes and serves reads.

use std::collections::VecDeque;

use pallas_wire::holder_message::{HolderResponse, StripePrefixes, compute_fragment_digest};

use super::{decode_record_key, read_range, read_record};
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::WorkBudget;

#[derive(Debug)]
pub struct DigestJob {
    request_id: u64,
    /// The prefixes that have not been read, each with the index of its group.
    unread_prefixes: VecDeque<(usize, Vec<u8>)>,
    /// The key of the last fragment that was read for the first of `unread_prefixes`.
    last_key: Option<Vec<u8>>,
    digests: Vec<u64>,
}

impl DigestJob {
    pub fn new(request_id: u64, groups: &[StripePrefixes]) -> Self {
        let prefixes = groups.iter().enumerate();
        let prefixes = prefixes.flat_map(|(index, group)| group.iter().map(move |prefix| (index, prefix.to_vec())));
        Self { request_id, unread_prefixes: prefixes.collect(), last_key: None, digests: vec![0; groups.len()] }
    }

    /// Returns the response once every fragment has been read. A missing or damaged one is omitted from its digest.
    pub fn read_slice(&mut self, storage: &dyn Storage) -> Result<Option<HolderResponse>, StorageError> {
        let mut budget = WorkBudget::create_slice(storage);
        while let Some((group_index, prefix)) = self.unread_prefixes.front() {
            if budget.is_spent() {
                return Ok(None);
            }
            let start_key = self.last_key.take().map_or_else(|| prefix.clone(), |key| [&key[..], &[0]].concat());
            let key = storage.list_keys(Table::FragmentStamps, &start_key, 1)?.pop();
            self.last_key = key.filter(|key| key.starts_with(prefix));
            let Some(id) = self.last_key.as_deref().and_then(decode_record_key) else {
                budget.record_row(0);
                self.last_key = None;
                self.unread_prefixes.pop_front();
                continue;
            };
            let size = read_record(storage, id)?.map_or(0, |record| record.size);
            budget.record_row(size);
            if let Some(fragment) = read_range(storage, id, 0, size)?.filter(|fragment| !fragment.is_empty()) {
                self.digests[*group_index] ^= compute_fragment_digest(&fragment);
            }
        }
        let digests = self.digests.iter().map(|digest| digest.to_le_bytes()).collect();
        Ok(Some(HolderResponse::Digests { request_id: self.request_id, digests }))
    }
}
