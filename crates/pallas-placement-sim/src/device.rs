//! A holder that keeps the size and stamp of each fragment instead of its bytes.

use std::sync::LazyLock;

use bytes::Bytes;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::ids::Member;
use pallas_wire::stripe::{FragmentId, Stamp};
use rustc_hash::FxHashMap;

use crate::attendance::{Schedule, Seconds};

/// Returns `length` zero bytes without allocating.
pub fn create_placeholder(length: usize) -> Bytes {
    static ZEROS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; 64 << 20]);
    Bytes::from_static(&ZEROS[..length])
}

pub struct Device {
    pub member: Member,
    pub schedule: Schedule,
    pub is_online: bool,
    /// Whether the server counts the device as online. It notices a departure only after a timeout.
    pub is_connected: bool,
    /// A voter that has found no quorum stays awake until then.
    pub awake_until: Seconds,
    pub free_bytes: u64,
    pub written_bytes: u64,
    fragments: FxHashMap<FragmentId, (Stamp, u64)>,
}

impl Device {
    pub fn new(member: Member, schedule: Schedule, free_bytes: u64) -> Self {
        let fragments = FxHashMap::default();
        Self {
            member,
            schedule,
            is_online: false,
            is_connected: false,
            awake_until: 0,
            free_bytes,
            written_bytes: 0,
            fragments,
        }
    }

    pub fn has_fragment(&self, id: FragmentId) -> bool {
        self.fragments.contains_key(&id)
    }

    /// Drops every fragment without telling the server.
    pub fn lose_fragments(&mut self) {
        self.free_bytes += self.fragments.drain().map(|(_, (_, size))| size).sum::<u64>();
    }

    pub fn handle_request(&mut self, request: HolderRequest) -> HolderResponse {
        match request {
            HolderRequest::Store { id, stamp, data } => {
                let size = data.len() as u64;
                self.remove_fragment(id);
                let is_stored = size <= self.free_bytes;
                if is_stored {
                    self.fragments.insert(id, (stamp, size));
                    self.free_bytes -= size;
                    self.written_bytes += size;
                }
                HolderResponse::Stored { id, stamp, is_stored, free_bytes: self.free_bytes }
            }
            HolderRequest::Read { request_id, id, length, .. } => {
                let data = (length == 0 || self.has_fragment(id)).then(|| create_placeholder(length as usize));
                HolderResponse::Data { request_id, data }
            }
            HolderRequest::ComputeDigests { .. } | HolderRequest::ReadRows { .. } => {
                unreachable!("this simulator has only the default restore policy")
            }
            HolderRequest::Pad { length } => HolderResponse::Padding(create_placeholder(length.into())),
            HolderRequest::Delete { floor, ids } => {
                for id in ids {
                    if self.fragments.get(&id).is_some_and(|&(stamp, _)| stamp < floor) {
                        self.remove_fragment(id);
                    }
                }
                HolderResponse::Deleted { free_bytes: self.free_bytes }
            }
            HolderRequest::ReportCapacity | HolderRequest::CancelReads => {
                HolderResponse::Capacity { free_bytes: self.free_bytes, tail_free_bytes: 0, is_charging: false }
            }
            HolderRequest::List { start } => {
                let fragments = self.fragments.iter().map(|(&id, &(stamp, _))| (id, stamp)).collect();
                HolderResponse::Inventory { start, fragments, next: None, free_bytes: self.free_bytes }
            }
        }
    }

    pub fn remove_fragment(&mut self, id: FragmentId) {
        self.free_bytes += self.fragments.remove(&id).map_or(0, |(_, size)| size);
    }
}
