//! The sealed history on the devices: its manifest, placement, restore, repair and deletion.

pub mod message;
mod stripe;

use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

use self::message::{HolderRequest, HolderResponse};
pub use self::stripe::{FragmentId, FragmentLocation, HolderId, Stamp, Stripe, StripeContent};
use crate::ids::{Epoch, LogPoint, Member};
use crate::quorum::Ensemble;
use crate::time::Instant;

/// The archive's part of the register value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRoot {
    pub sealed: LogPoint,
    /// The root of the manifest, or `None` before the first seal.
    pub manifest: Option<Stripe>,
    pub deletion_floor: Stamp,
}

#[derive(Clone, Debug, Default)]
pub struct ArchiveConfig {}

#[derive(Clone, Debug, PartialEq)]
pub enum ArchiveEffect {
    DropStripes(Vec<Hash>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ArchiveEvent {
    StripeDamaged(Hash),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The size of the sealed history before erasure coding.
    pub stored_bytes: u64,
    pub restore: Option<RestoreStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreStatus {
    pub total_bytes: u64,
    pub verified_bytes: u64,
    pub remaining_seconds: Option<u64>,
    pub needed_devices: Vec<String>,
}

pub struct Archive {}

#[expect(unused_variables)]
impl Archive {
    pub fn new(config: ArchiveConfig, seed: u64) -> Self {
        Self {}
    }
    pub fn start_epoch(&mut self, now: Instant, epoch: Epoch, root: ArchiveRoot) {}
    pub fn on_serving(&mut self, now: Instant) {}
    pub fn stop_epoch(&mut self) {}
    pub fn on_online(&mut self, now: Instant, member: Member, name: Arc<str>) {}
    pub fn on_offline(&mut self, now: Instant, member: Member) {}
    pub fn on_member_failed(&mut self, now: Instant, member: Member) {}
    pub fn on_message(&mut self, now: Instant, member: Member, response: HolderResponse) {}
    pub fn on_event(&mut self, now: Instant, event: ArchiveEvent) {}
    pub fn on_timer(&mut self, now: Instant) {}
    pub fn next_deadline(&self) -> Option<Instant> {
        None
    }
    pub fn poll_message(&mut self) -> Option<(Member, HolderRequest)> {
        None
    }
    pub fn poll_effect(&mut self) -> Option<ArchiveEffect> {
        None
    }
    pub fn is_restored(&self) -> bool {
        true
    }
    pub fn on_saved(&mut self, now: Instant, point: LogPoint, raw_bytes: u64) {}
    pub fn request_seal(&mut self, now: Instant) {}
    pub fn take_proposal(&mut self) -> Option<ArchiveRoot> {
        None
    }
    pub fn on_committed(&mut self, now: Instant) {}
    pub fn is_holding_admission(&self) -> bool {
        false
    }
    pub fn on_tail_drained(&mut self, now: Instant) {}
    pub fn select_voters(&mut self, now: Instant, current: &[Member]) -> Option<Vec<Member>> {
        None
    }
    pub fn select_ensemble(&mut self, now: Instant, current: Option<&Ensemble>) -> Option<Ensemble> {
        None
    }
    pub fn get_status(&self, now: Instant) -> ArchiveStatus {
        ArchiveStatus::default()
    }
}
