//! The device's side of custody in one session with a server (rule P5). It reports what it carries, and the server
//! decides what to fetch.

use std::time::Duration;

use pallas_wire::relay::{CarriedRanges, CustodyReply, CustodyRequest, MAX_RANGE_COUNT};
use pallas_wire::time::Instant;

use super::copy_store::CopyStore;
use super::peers::Peers;
use crate::storage::{Storage, StorageError};

/// The device's own backlog goes first, unless it takes longer than this.
const MAX_INVENTORY_DELAY: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct Delivery {
    is_proof_requested: bool,
    /// When the server began to serve this device.
    start_time: Option<Instant>,
    /// The number of ranges in the last inventory, unless it is outdated.
    reported_range_count: Option<usize>,
    is_uploading: bool,
    pub requests: Vec<CustodyRequest>,
}

/// What decides when a device reports its copies.
pub struct ReportConditions {
    pub time_ms: i64,
    pub has_pending_writes: bool,
    pub has_copied_uploads: bool,
    /// Keeps the inventories of a large site out of the first seconds of service.
    pub min_delay: Duration,
}

impl Delivery {
    /// Called when the device has stored further copies.
    pub fn invalidate_inventory(&mut self) {
        self.reported_range_count = None;
    }

    /// Makes the requests that are due while the server is serving, and returns the next deadline.
    pub fn send_due_requests(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        peers: &Peers,
        copies: &mut CopyStore,
        conditions: ReportConditions,
    ) -> Result<Option<Instant>, StorageError> {
        if peers.find_proof().is_none() && !std::mem::replace(&mut self.is_proof_requested, true) {
            self.requests.push(CustodyRequest::RequestProof);
        }
        if std::mem::replace(&mut self.is_uploading, conditions.has_copied_uploads) != self.is_uploading {
            self.requests.push(CustodyRequest::SetUploading(self.is_uploading));
        }
        let delay = if conditions.has_pending_writes { MAX_INVENTORY_DELAY } else { conditions.min_delay };
        let due_time = *self.start_time.get_or_insert(now) + delay;
        if self.reported_range_count.is_some() || copies.is_empty() {
            return Ok(None);
        }
        if now < due_time {
            return Ok(Some(due_time));
        }
        copies.record_report(storage, conditions.time_ms)?;
        let inventory = CarriedRanges::from_iter(copies.iter_ranges(|_| true));
        self.reported_range_count = Some(inventory.0.len());
        self.requests.push(CustodyRequest::Inventory(inventory));
        Ok(None)
    }

    pub fn handle_reply(
        &mut self,
        storage: &mut dyn Storage,
        peers: &mut Peers,
        copies: &mut CopyStore,
        reply: CustodyReply,
    ) -> Result<(), StorageError> {
        match reply {
            CustodyReply::Proof(proof) => peers.store_proof(storage, *proof)?,
            CustodyReply::Fetch { cursor, max_bytes } => {
                self.requests.push(CustodyRequest::Deliver(copies.read_copies(storage, cursor, max_bytes as usize)?));
            }
            CustodyReply::Sealed(ranges) => {
                ranges.0.iter().for_each(|range| copies.discard_range(range));
                // A full inventory may have omitted ranges.
                self.reported_range_count.take_if(|range_count| *range_count == MAX_RANGE_COUNT);
            }
        }
        Ok(())
    }
}
