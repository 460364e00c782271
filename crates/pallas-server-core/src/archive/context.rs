//! What every part of the archive shares: the time, the devices and the queues of outputs.

use std::collections::VecDeque;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_codec::keyring::KeyId;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::{BatchPosition, Epoch, LogPoint, Member};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::config::ArchiveConfig;
use super::confirmation::Confirmations;
use super::effect::{AdminError, AdminReply, ArchiveEffect, BlockFormat, JobId, RequestId, Work, Workspace};
use super::manifest::Manifest;
use super::pull::StripeFetcher;
use super::quarantine::Quarantine;
use super::restore::FullCopyReason;
use super::space::{Balances, SpaceLedger};
use super::status::SpaceStatus;
use crate::link::{Grant, Link, Transfer};
use crate::membership::presence::Presence;

/// A set of which a spare needs `required_count` members.
pub(crate) struct QuorumNeed {
    pub members: Vec<Member>,
    pub required_count: usize,
}

/// The part of a [`Context`] that outlasts an input.
pub(super) struct SharedState {
    pub rng: ChaCha8Rng,
    pub messages: VecDeque<(Member, HolderRequest)>,
    pub effects: VecDeque<ArchiveEffect>,
    /// The earliest future time passed to [`Context::is_due`] while handling the last input.
    pub deadline: Option<Instant>,
    pub last_error: Option<String>,
    pub tail: UnsealedTail,
    pub fetcher: StripeFetcher,
    /// What the record store has last been told, or `None` if that has failed.
    pub block_format: Option<BlockFormat>,
    /// Set if no restore of this epoch may leave a block on the devices.
    pub full_copy_requirement: Option<FullCopyReason>,
    /// Until then the link is left to the outboxes.
    pub drained_at: Instant,
    /// From this time, the size of the tail may start a seal.
    pub early_seal_time: Instant,
    /// No seal starts before this time.
    pub min_seal_time: Instant,
    pub ledger: SpaceLedger,
    pub space: Option<SpaceStatus>,
    pub quorum_needs: Vec<QuorumNeed>,
    /// The level of the last committed value.
    pub format_level: FormatLevel,
    /// The key that the last committed value selects.
    pub key_id: KeyId,
    /// The names of the running servers that are too old for `format_level`.
    pub outdated_servers: Vec<Arc<str>>,
    /// Whether a salvage may log further writes without the return of any device.
    pub is_salvaging: bool,
    /// Whether a device has come or gone, or a value was committed, since the last evaluation of readiness.
    pub is_readiness_outdated: bool,
    /// What a survey of the erasures has asked to log.
    pub erasure_writes: Vec<AdmittedWrite>,
    /// The restored content that a forced recovery has left without a margin, with the batch that names it, until the seal.
    pub weak_content: Vec<(BatchPosition, Hash)>,
    pub quarantine: Quarantine,
    /// When a device last stored a fragment of new content.
    pub content_stored_at: Instant,
    /// The epoch of the last forced recovery.
    pub branch_start_epoch: Epoch,
    pub confirmations: Confirmations,
    next_job: JobId,
    next_request_id: u64,
}

/// What has been saved since the last seal began.
#[derive(Clone, Copy, Default)]
pub(super) struct UnsealedTail {
    pub saved: LogPoint,
    pub raw_bytes: u64,
    pub first_saved_at: Option<Instant>,
    pub is_seal_requested: bool,
}

impl UnsealedTail {
    pub fn is_sealed(&self, sealed: LogPoint) -> bool {
        self.saved.write <= sealed.write && self.saved.batch <= sealed.batch
    }

    pub fn record_batch(&mut self, now: Instant, saved: LogPoint, raw_bytes: u64) {
        self.saved = saved;
        self.raw_bytes += raw_bytes;
        self.first_saved_at.get_or_insert(now);
    }
}

/// Exists while one input is handled.
pub(super) struct Context<'a> {
    pub config: &'a ArchiveConfig,
    pub now: Instant,
    pub presence: &'a mut Presence,
    pub link: &'a mut Link,
    pub state: &'a mut SharedState,
}

impl SharedState {
    pub fn new(seed: u64, first_job: JobId) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            messages: VecDeque::new(),
            effects: VecDeque::new(),
            deadline: None,
            last_error: None,
            tail: UnsealedTail::default(),
            fetcher: StripeFetcher::default(),
            block_format: Some(BlockFormat::default()),
            full_copy_requirement: None,
            drained_at: Instant::default(),
            early_seal_time: Instant::default(),
            ledger: SpaceLedger::default(),
            space: None,
            quorum_needs: Vec::new(),
            format_level: FormatLevel::V0_4,
            key_id: KeyId::INITIAL,
            outdated_servers: Vec::new(),
            min_seal_time: Instant::default(),
            is_salvaging: false,
            is_readiness_outdated: false,
            erasure_writes: Vec::new(),
            weak_content: Vec::new(),
            quarantine: Quarantine::default(),
            content_stored_at: Instant::default(),
            branch_start_epoch: Epoch::default(),
            confirmations: Confirmations::default(),
            next_job: first_job,
            next_request_id: 0,
        }
    }
}

impl<'a> Context<'a> {
    pub fn compute_balances(&self, manifest: &Manifest) -> Balances<'a> {
        Balances::new(self.config, self.presence, manifest, &self.state.ledger)
    }

    /// Returns whether `time` has come. If not, it schedules a timer for it.
    pub fn is_due(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.schedule_timer(time);
        }
        time <= self.now
    }

    pub fn schedule_timer(&mut self, time: Instant) {
        self.state.deadline = Some(self.state.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Returns the grant of `transfer`. If it may not start yet, it schedules a timer.
    pub fn poll_grant(&mut self, transfer: Transfer) -> Option<Grant> {
        self.link.poll_grant(self.now, transfer).map_err(|time| self.schedule_timer(time)).ok()
    }

    pub fn next_job(&self) -> JobId {
        self.state.next_job
    }

    pub fn allocate_job(&mut self) -> JobId {
        let job = self.state.next_job;
        self.state.next_job.0 += 1;
        job
    }

    pub fn allocate_request_id(&mut self) -> u64 {
        self.state.next_request_id += 1;
        self.state.next_request_id
    }

    /// Drops the request if `holder` is offline.
    pub fn send_request(&mut self, holder: HolderId, request: HolderRequest) {
        if let Some(device) = self.presence.get_device(holder).filter(|device| device.is_online()) {
            self.state.messages.push_back((device.member, request));
        }
    }

    pub fn start_work(&mut self, job: JobId, workspace: Workspace, work: Work) {
        self.state.effects.push_back(ArchiveEffect::Run { job, workspace, work });
    }

    pub fn send_reply(&mut self, request: RequestId, result: Result<AdminReply, AdminError>) {
        self.state.effects.push_back(ArchiveEffect::Reply { request, result });
    }

    /// Logs a failure and keeps it for the status.
    pub fn record_error(&mut self, activity: &str, error: impl std::fmt::Display) {
        tracing::warn!(%error, "{activity} failed");
        self.state.last_error = Some(format!("{activity} failed: {error}"));
    }
}
