//! Rule S7: fetch the manifest, then each stripe that the local disk lacks, and verify all of them.
//!
//! Under [`RestorePolicy::Records`], it leaves the attachments on the devices that those verify in place (rule S11).
//! Under [`RestorePolicy::OnDemand`], it also leaves the blocks with outlines, and fetches only those (rule S12).
//!
//! Every stripe moves through pulling, decoding and ingestion on its own, so the three overlap. The driver writes a
//! decoded stripe to disk, so slow ingestion neither idles the link nor fills the memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::DecodeError;
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;

use super::airtime::estimate_pull_airtime;
use super::context::Context;
use super::coverage::{Shortfall, StripeShortfalls, name_needed_devices};
use super::effect::{JobId, LocalInventory, Work, WorkError, WorkOutput, Workspace};
use super::manifest::{HolderDigests, Manifest, Page};
use super::progress::ProgressMeter;
use super::pull::{Fetch, FetchReason, Priority, StripeFetcher};
use super::status::{RestorePolicy, RestoreStatus};
use super::verification::InPlaceVerifier;
use crate::membership::presence::Presence;

const MAX_NAMED_STRIPES: usize = 8;
const REREAD_INTERVAL: Duration = Duration::from_secs(15);
/// A segment lists the stripes of its dictionary first. They are rarely more than one in this many.
const STRIPES_PER_DICTIONARY_STRIPE: usize = 8;
/// The record store decodes a small segment in full, so its stripes come first too, while the transfer hides that time.
const SMALL_SEGMENT_STRIPE_COUNT: usize = 20;
/// After those stripes, but before the others, because the status predicts nothing until the whole manifest is read.
const ATTACHMENT_SUBPAGE_RANK: usize = usize::MAX / 2;
/// Stripes that cannot be verified in place are pulled once fewer stripes than this keep the link busy. Until then,
/// further holders may connect.
const MIN_BUSY_STRIPE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StripeKind {
    Root,
    Page,
    /// Not waited for: a serving server goes on pulling it.
    Presence,
    Data,
    /// A block of which only the outline is fetched.
    Outline,
}

/// Why a restore copies every record, although the site's policy is [`RestorePolicy::OnDemand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FullCopyReason {
    #[error("a forced recovery or its salvage is in progress")]
    Recovery,
    #[error("a forced recovery has left gaps in the history")]
    Gaps,
    #[error("the disk was full, so the server has deleted its older copy")]
    DiskFull,
    #[error("the history has not been rewritten for the policy yet, or is too small to gain from it")]
    NoOutlines,
    #[error("copying everything takes only a few seconds more")]
    SmallHistory,
    #[error("the connected devices could not verify the records with a margin of 4 devices")]
    NoMargin,
    /// Their frames leave too little time for the sections of a busy site. See journal/on-demand-restore.md.
    #[error("some devices cannot hear each other, so fetching records on demand would be too slow")]
    HiddenStations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Listing,
    Fetching,
    Installing,
    Complete,
}

#[derive(PartialEq, Eq)]
pub(super) enum RestorePurpose {
    Rebuild,
    Drill,
    /// Installs no segment, and ignores the data stripes that an earlier pass verified.
    Prefetch {
        skipped_stripes: BTreeSet<Hash>,
    },
    /// Installs no segment, and fetches only those that overlap `ranges`.
    Salvage {
        ranges: Vec<RangeInclusive<WritePosition>>,
        /// The stripes that the salvage of a base awaits. A segment that ends up to `shared_position` goes without them.
        awaited_stripes: BTreeSet<Hash>,
        shared_position: WritePosition,
    },
}

impl RestorePurpose {
    fn get_fetch_reason(&self) -> FetchReason {
        match self {
            Self::Rebuild => FetchReason::Rebuild,
            Self::Drill => FetchReason::Drill,
            Self::Prefetch { .. } => FetchReason::Prefetch,
            Self::Salvage { .. } => FetchReason::Salvage,
        }
    }
}

struct UnverifiedStripe {
    stripe: Arc<Stripe>,
    kind: StripeKind,
    priority: Priority,
}

impl UnverifiedStripe {
    fn get_size(&self) -> u64 {
        let content = self.stripe.content;
        (if self.kind == StripeKind::Outline { content.outline_size } else { content.size }).into()
    }
}

struct OutlinedPage {
    stripes: Vec<Arc<Stripe>>,
    digests: HolderDigests,
}

/// Its owner must end the fetch of `job` when it drops the restore.
pub(super) struct Restore {
    pub job: JobId,
    pub manifest: Manifest,
    purpose: RestorePurpose,
    workspace: Workspace,
    phase: Phase,
    root: Option<Arc<Stripe>>,
    pub local: LocalInventory,
    /// Whether the site's policy and the server's configuration may leave stripes on the devices.
    pub may_leave_attachments: bool,
    /// Set if no block may stay on the devices, or none has.
    pub full_copy_reason: Option<FullCopyReason>,
    /// The blocks with outlines that the disk lacks, by page, until the whole manifest shows whether they stay.
    undecided_pages: Vec<OutlinedPage>,
    /// The stripes that stay on the devices until the server serves, in the order of the manifest. Until the restore is
    /// complete, it includes `pulled_stripes`.
    pub remote_stripes: Vec<Hash>,
    pub verifier: InPlaceVerifier,
    /// The stripes that `verifier` has left to a pull, and those of which no section could be fetched.
    pulled_stripes: BTreeSet<Hash>,
    unverified: BTreeMap<Hash, UnverifiedStripe>,
    /// The stripes whose local file was damaged or unreadable.
    rejected_stripes: BTreeSet<Hash>,
    next_reread_at: Instant,
    total_bytes: u64,
    verified_bytes: u64,
    transfer_meter: ProgressMeter,
    verification_meter: ProgressMeter,
    started_at: Instant,
}

impl Restore {
    pub fn start(context: &mut Context, root: Option<Stripe>, purpose: RestorePurpose) -> Self {
        let workspace = match purpose {
            RestorePurpose::Drill => Workspace::Scratch,
            RestorePurpose::Salvage { .. } => Workspace::Salvage,
            _ => Workspace::Live,
        };
        let job = context.allocate_job();
        context.start_work(job, workspace, Work::ListStripes);
        context.state.fetcher.start_fetch(context.now, job, workspace);
        Self {
            job,
            manifest: Manifest::default(),
            may_leave_attachments: purpose == RestorePurpose::Rebuild,
            full_copy_reason: None,
            undecided_pages: Vec::new(),
            remote_stripes: Vec::new(),
            verifier: InPlaceVerifier::default(),
            pulled_stripes: BTreeSet::new(),
            purpose,
            workspace,
            phase: Phase::Listing,
            root: root.map(Arc::new),
            local: LocalInventory::default(),
            unverified: BTreeMap::new(),
            rejected_stripes: BTreeSet::new(),
            next_reread_at: context.now + REREAD_INTERVAL,
            total_bytes: 0,
            verified_bytes: 0,
            transfer_meter: ProgressMeter::default(),
            verification_meter: ProgressMeter::default(),
            started_at: context.now,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.phase == Phase::Complete
    }

    /// Returns whether the restore cannot fetch anything more until other devices connect.
    pub fn is_blocked(&self, fetcher: &StripeFetcher) -> bool {
        let is_waiting =
            self.phase == Phase::Fetching || self.pulled_stripes.iter().any(|hash| !self.is_verified(*hash));
        is_waiting && self.verifier.is_settled() && fetcher.get_fetch(self.job).is_blocked()
    }

    pub fn started_at(&self) -> Instant {
        self.started_at
    }

    pub fn remaining_stripe_count(&self) -> usize {
        self.unverified.len()
    }

    /// `hash` must be a stripe of a segment that this restore fetches.
    pub fn is_verified(&self, hash: Hash) -> bool {
        !self.unverified.contains_key(&hash)
    }

    pub fn is_root_read(&self) -> bool {
        self.root.is_none() || self.manifest.root.is_some()
    }

    /// Returns whether the presence statistics of earlier servers have been loaded, if there are any.
    pub fn has_statistics(&self) -> bool {
        self.is_root_read() && self.manifest.presence_page.is_none_or(|hash| !self.unverified.contains_key(&hash))
    }

    /// Stops waiting for the presence statistics, unless the online devices can supply them.
    pub fn skip_blocked_statistics(&mut self, fetcher: &StripeFetcher, presence: &Presence) {
        let blocked = fetcher.list_shortfalls(self.job, presence);
        self.unverified
            .retain(|hash, unverified| unverified.kind != StripeKind::Presence || !blocked.contains_key(hash));
    }

    /// Handles the result of work of [`Self::job`]. After an error, the restore cannot continue.
    pub fn on_finished(
        &mut self,
        context: &mut Context,
        result: Result<WorkOutput, WorkError>,
    ) -> Result<(), WorkError> {
        match result {
            Ok(WorkOutput::Listed(local)) => {
                (self.local, self.phase) = (local, Phase::Fetching);
                if let Some(root) = self.root.clone() {
                    self.acquire_stripe(context, root, StripeKind::Root, None);
                }
            }
            Ok(WorkOutput::Decoded(hash)) => self.verify_stripe(context, hash),
            Ok(WorkOutput::Metadata { hash, payload }) => {
                self.load_metadata(context, hash, &payload).map_err(WorkError::from_cause)?;
            }
            Ok(WorkOutput::Verified(hash)) => {
                self.mark_verified(hash);
                if self.phase != Phase::Fetching {
                    self.remote_stripes.retain(|&remote| remote != hash);
                }
            }
            // The pull of the whole stripe may have replaced that of its outline.
            Ok(WorkOutput::OutlineRead { hash, is_authentic })
                if self.unverified.get(&hash).is_some_and(|unverified| unverified.kind == StripeKind::Outline) =>
            {
                if is_authentic {
                    drop(self.mark_verified(hash))
                } else {
                    self.pull_remote_stripe(context, hash)
                }
            }
            Ok(WorkOutput::Done) => self.phase = Phase::Complete,
            Ok(_) => {}
            Err(WorkError::Damaged(hash)) => {
                if !self.unverified.contains_key(&hash) {
                    return Err(WorkError::Damaged(hash));
                }
                self.local.stripes.remove(&hash);
                self.rejected_stripes.insert(hash);
                self.fetch_stripe(context, hash);
            }
            Err(error) => return Err(error),
        }
        self.decide_pages(context);
        self.install_if_verified(context);
        Ok(())
    }

    /// Reads the rejected local files again that the devices cannot replace, because a read error may be transient.
    pub fn reread_blocked_stripes(&mut self, context: &mut Context) {
        if self.rejected_stripes.is_empty()
            || !self.is_blocked(&context.state.fetcher)
            || !context.is_due(self.next_reread_at)
        {
            return;
        }
        self.next_reread_at = context.now + REREAD_INTERVAL;
        for (stripe, kept_indexes) in context.state.fetcher.take_blocked_stripes(self.job, &self.rejected_stripes) {
            self.local.fragments.insert((stripe.hash(), stripe.data_count), kept_indexes);
            self.verify_stripe(context, stripe.hash());
        }
    }

    /// Continues without the remaining stripes, if all of them are blocked and in `permitted_losses`.
    pub fn skip_lost_stripes(&mut self, context: &mut Context, permitted_losses: &BTreeSet<Hash>) {
        let is_dispensable =
            |hash: &Hash| permitted_losses.contains(hash) || Some(*hash) == self.manifest.presence_page;
        if self.is_blocked(&context.state.fetcher) && self.unverified.keys().all(is_dispensable) {
            let lost = self.unverified.extract_if(.., |hash, _| permitted_losses.contains(hash));
            self.manifest.remove_lost_stripes(&lost.map(|(hash, _)| hash).collect());
            context.state.fetcher.refresh_blocked_stripes(self.job, &self.manifest);
            self.install_if_verified(context);
        }
    }

    /// Continues the verification in place, and pulls the stripes for which that fails.
    pub fn verify_remote_stripes(&mut self, context: &mut Context) {
        self.decide_pages(context);
        if self.phase != Phase::Fetching || !self.verifier.has_unfinished_pages() {
            return;
        }
        let blocked_count = context.state.fetcher.get_fetch(self.job).blocked_count();
        // A request covers many pages, so the first waits for the last page that can arrive.
        if !self.is_manifest_read() && self.unverified.len() > blocked_count {
            return;
        }
        let verified = self.verifier.run_due_work(context, &self.manifest, |hash| !self.unverified.contains_key(&hash));
        if !verified.is_empty() {
            RareState::AttachmentVerifiedInPlace.record();
            self.cancel_pulls(context, verified);
            if !self.verifier.has_unfinished_pages() {
                tracing::info!(elapsed = ?(context.now - self.started_at), "verified the remaining stripes in place");
            }
        }
        if self.unverified.len() < blocked_count + MIN_BUSY_STRIPE_COUNT {
            for stripe in self.verifier.take_unverifiable_stripes() {
                RareState::UnverifiableAttachmentPulled.record();
                // A block that the disk has is verified there.
                if !stripe.has_outline() || !self.local.stripes.contains(&stripe.hash()) {
                    self.pull_remote_stripe(context, stripe.hash());
                }
            }
        }
        self.install_if_verified(context);
    }

    /// Pulls the whole of `hash`, one of `remote_stripes`.
    pub fn pull_remote_stripe(&mut self, context: &mut Context, hash: Hash) {
        let Some(stripe) = self.manifest.get_stripe(hash).cloned() else { return };
        if self.pulled_stripes.insert(hash) {
            context.state.fetcher.withdraw_stripes(self.job, &[hash].into());
            self.total_bytes -= self.unverified.remove(&hash).map_or(0, |outline| outline.get_size());
            self.acquire_stripe(context, stripe, StripeKind::Data, None);
        }
    }

    /// Stops pulling those of the stripes that are `verified` in place and have not arrived.
    fn cancel_pulls(&mut self, context: &mut Context, verified: Vec<Hash>) {
        let pulled = BTreeSet::from_iter(verified.into_iter().filter(|hash| self.pulled_stripes.contains(hash)));
        for hash in context.state.fetcher.withdraw_stripes(self.job, &pulled) {
            self.pulled_stripes.remove(&hash);
            self.total_bytes -= self.unverified.remove(&hash).map_or(0, |entry| entry.get_size());
            if let Some(stripe) = self.manifest.get_stripe(hash).filter(|stripe| stripe.has_outline()) {
                self.acquire_stripe(context, stripe.clone(), StripeKind::Outline, None);
            }
        }
    }

    fn install_if_verified(&mut self, context: &mut Context) {
        if self.phase == Phase::Fetching
            && self.undecided_pages.is_empty()
            && self.verifier.is_settled()
            && self.unverified.values().all(|unverified| unverified.kind == StripeKind::Presence)
        {
            if matches!(self.purpose, RestorePurpose::Prefetch { .. } | RestorePurpose::Salvage { .. }) {
                self.phase = Phase::Complete;
            } else {
                self.phase = Phase::Installing;
                self.remote_stripes.retain(|hash| !self.pulled_stripes.contains(hash));
                self.record_full_copy_reason();
                let create_work =
                    if self.remote_stripes.is_empty() { Work::InstallSegments } else { Work::InstallPartialSegments };
                context.start_work(self.job, self.workspace, create_work(self.manifest.list_segments()));
            }
        }
    }

    fn record_full_copy_reason(&mut self) {
        let has_outline = |hash: &Hash| self.manifest.get_stripe(*hash).is_some_and(|stripe| stripe.has_outline());
        let mut outlined = self.manifest.iter_required_stripes().filter(|stripe| stripe.has_outline()).peekable();
        let reason = if self.pulled_stripes.iter().any(has_outline) {
            Some(FullCopyReason::NoMargin)
        } else {
            let is_pulled = |stripe: &Arc<Stripe>| !self.local.stripes.contains(&stripe.hash());
            (outlined.peek().is_none() || outlined.any(is_pulled)).then_some(FullCopyReason::NoOutlines)
        };
        let is_full_copy =
            self.manifest.restore_policy == RestorePolicy::OnDemand && !self.remote_stripes.iter().any(has_outline);
        self.full_copy_reason = self.full_copy_reason.or(reason).filter(|_| is_full_copy);
        if let Some(reason) = self.full_copy_reason.filter(|_| self.purpose == RestorePurpose::Rebuild) {
            tracing::info!(%reason, "copied every record before serving");
        }
    }

    pub fn record_progress(&mut self, context: &Context) {
        self.transfer_meter.record_total(context.now, context.state.fetcher.get_fetch(self.job).received_bytes);
        self.verification_meter.record_total(context.now, self.verified_bytes);
    }

    pub fn is_manifest_read(&self) -> bool {
        self.is_root_read() && self.unverified.values().all(|unverified| unverified.kind != StripeKind::Page)
    }

    /// Returns whether the online devices can supply every required stripe, even after f of them have failed.
    pub fn has_safe_margin(&self, fetcher: &StripeFetcher, presence: &Presence) -> bool {
        let Fetch { faulty_holders, .. } = fetcher.get_fetch(self.job);
        let is_usable = |holder| presence.is_online(holder) && !faulty_holders.contains(&holder);
        self.is_manifest_read()
            && self.find_blocked_stripes(fetcher, presence).is_empty()
            && self
                .manifest
                .iter_required_stripes()
                .all(|stripe| stripe.compute_margin(is_usable) >= FAULT_BOUND as i32)
    }

    pub fn list_shortfalls(&self, fetcher: &StripeFetcher, presence: &Presence) -> StripeShortfalls {
        StripeShortfalls {
            shortfalls: self.find_blocked_stripes(fetcher, presence).into_values().collect(),
            is_complete: self.is_manifest_read() && self.verifier.is_settled(),
        }
    }

    fn find_blocked_stripes(&self, fetcher: &StripeFetcher, presence: &Presence) -> BTreeMap<Hash, Shortfall> {
        let mut blocked = fetcher.list_shortfalls(self.job, presence);
        blocked.retain(|&hash, _| Some(hash) != self.manifest.presence_page);
        blocked
    }

    pub fn get_status(&self, fetcher: &StripeFetcher, presence: &Presence, now: Instant) -> RestoreStatus {
        let shortfalls = self.find_blocked_stripes(fetcher, presence);
        let (received_bytes, is_manifest_read) = (fetcher.get_fetch(self.job).received_bytes, self.is_manifest_read());
        let unverified_bytes = self.total_bytes - self.verified_bytes;
        let unpulled_bytes = fetcher.sum_missing_bytes(self.job).min(unverified_bytes);
        let local_stripes = self.unverified.iter().filter(|(hash, _)| self.local.stripes.contains(hash));
        let unread_bytes: u64 = local_stripes.map(|(_, unverified)| u64::from(unverified.stripe.content.size)).sum();
        let remaining_seconds = match unpulled_bytes {
            // After a transfer, `verification_meter` holds the rate of the link, not that of the verification.
            0 if received_bytes > unread_bytes => None,
            0 => self.verification_meter.estimate_seconds(now, self.verified_bytes, unverified_bytes),
            _ => self.transfer_meter.estimate_seconds(now, received_bytes, unpulled_bytes),
        };
        RestoreStatus {
            total_bytes: self.total_bytes,
            verified_bytes: self.verified_bytes,
            received_bytes,
            fetched_bytes: if is_manifest_read {
                self.total_bytes.saturating_sub(unpulled_bytes + unread_bytes)
            } else {
                0
            },
            unpulled_bytes,
            tail_bytes: 0,
            transferred_tail_bytes: 0,
            remaining_seconds: remaining_seconds.filter(|_| is_manifest_read && shortfalls.is_empty()),
            blocked_stripe_count: shortfalls.len(),
            blocked_stripes: shortfalls.keys().take(MAX_NAMED_STRIPES).map(Hash::to_string).collect(),
            needed_devices: name_needed_devices(presence, &Vec::from_iter(shortfalls.into_values())),
        }
    }

    /// A stripe with a `rank` precedes those with a higher one or none.
    fn acquire_stripe(&mut self, context: &mut Context, stripe: Arc<Stripe>, kind: StripeKind, rank: Option<usize>) {
        let (hash, reason) = (stripe.hash(), self.purpose.get_fetch_reason());
        let is_skipped = kind == StripeKind::Data
            && matches!(&self.purpose, RestorePurpose::Prefetch { skipped_stripes } if skipped_stripes.contains(&hash));
        if is_skipped || self.unverified.contains_key(&hash) {
            return;
        }
        let priority = rank.map_or(Priority::unranked(reason), |rank| Priority::ranked(reason, rank));
        let unverified = self.unverified.entry(hash).or_insert(UnverifiedStripe { stripe, kind, priority });
        self.total_bytes += unverified.get_size();
        if kind == StripeKind::Outline {
            context.state.fetcher.add_outline(self.job, unverified.stripe.clone(), priority);
        } else if self.local.stripes.contains(&hash) {
            self.verify_stripe(context, hash);
        } else {
            self.fetch_stripe(context, hash);
        }
    }

    fn fetch_stripe(&mut self, context: &mut Context, hash: Hash) {
        let UnverifiedStripe { stripe, priority, .. } = &self.unverified[&hash];
        let kept_indexes = self.local.fragments.remove(&(hash, stripe.data_count)).unwrap_or_default();
        context.state.fetcher.add_stripe(self.job, stripe.clone(), kept_indexes, *priority);
    }

    fn verify_stripe(&mut self, context: &mut Context, hash: Hash) {
        let Some(UnverifiedStripe { kind, .. }) = self.unverified.get(&hash) else { return };
        let work = match kind {
            StripeKind::Data if self.workspace == Workspace::Salvage => Work::VerifyStripe(hash),
            StripeKind::Data => Work::IngestStripe(hash),
            _ => Work::ReadMetadata(hash),
        };
        context.start_work(self.job, self.workspace, work);
    }

    fn mark_verified(&mut self, hash: Hash) -> Option<(Arc<Stripe>, StripeKind)> {
        let unverified = self.unverified.remove(&hash)?;
        self.verified_bytes += unverified.get_size();
        Some((unverified.stripe, unverified.kind))
    }

    fn load_metadata(&mut self, context: &mut Context, hash: Hash, payload: &[u8]) -> Result<(), DecodeError> {
        match self.mark_verified(hash) {
            Some((root, StripeKind::Root)) => {
                self.manifest = Manifest::decode_root(root, payload)?;
                if let RestorePurpose::Salvage { ranges, awaited_stripes, shared_position } = &self.purpose {
                    self.manifest.restrict_to_ranges(ranges);
                    self.manifest.segments.retain(|segment| {
                        segment.positions.end() > shared_position
                            || segment.page.is_none_or(|page| !awaited_stripes.contains(&page))
                    });
                }
                let pages = self.manifest.segments.iter().map(|segment| (segment.page, StripeKind::Page));
                let children = pages.chain([(self.manifest.presence_page, StripeKind::Presence)]);
                let children =
                    children.filter_map(|(hash, kind)| Some((self.manifest.get_stripe(hash?)?.clone(), kind)));
                for (stripe, kind) in children.collect::<Vec<_>>() {
                    self.acquire_stripe(context, stripe, kind, Some(0));
                }
            }
            Some((_, StripeKind::Page)) => self.load_page(context, hash, payload)?,
            // The page of a drill is no newer than what this server knows.
            Some((_, StripeKind::Presence)) if self.purpose != RestorePurpose::Drill => {
                context.presence.restore_page(payload)?
            }
            Some((_, StripeKind::Presence | StripeKind::Data | StripeKind::Outline)) | None => {}
        }
        Ok(())
    }

    fn load_page(&mut self, context: &mut Context, hash: Hash, payload: &[u8]) -> Result<(), DecodeError> {
        let mut page = Page::clone(&*self.manifest.load_page(hash, payload)?);
        let mut segments = self.manifest.segments.iter_mut();
        let Some(segment) = segments.find(|segment| segment.iter_pages().any(|page| page == hash)) else {
            return Ok(());
        };
        let urgent_count = if segment.page == Some(hash) {
            let record_count = page.records.len() + page.subpage_record_count;
            record_count.div_ceil(STRIPES_PER_DICTIONARY_STRIPE).max(SMALL_SEGMENT_STRIPE_COUNT)
        } else {
            0
        };
        if let RestorePurpose::Salvage { awaited_stripes, shared_position, .. } = &self.purpose
            && segment.positions.end() <= shared_position
        {
            segment.remove_stripes(awaited_stripes);
            for stripes in
                [&mut page.records, &mut page.attachments, &mut page.record_subpages, &mut page.attachment_subpages]
            {
                stripes.retain(|stripe| !awaited_stripes.contains(&stripe.hash()));
            }
        }
        for subpage in page.record_subpages {
            self.acquire_stripe(context, subpage, StripeKind::Page, Some(0));
        }
        let is_on_demand = self.may_leave_attachments && self.manifest.restore_policy == RestorePolicy::OnDemand;
        let digests = page.digests.clone().filter(|_| is_on_demand);
        let stripes = Vec::from_iter(page.records.extract_if(.., |stripe| digests.is_some() && stripe.has_outline()));
        self.undecided_pages
            .extend(digests.filter(|_| !stripes.is_empty()).map(|digests| OutlinedPage { stripes, digests }));
        for (index, stripe) in page.records.into_iter().enumerate() {
            self.acquire_stripe(context, stripe, StripeKind::Data, (index < urgent_count).then_some(index));
        }
        for subpage in page.attachment_subpages {
            self.acquire_stripe(context, subpage, StripeKind::Page, Some(ATTACHMENT_SUBPAGE_RANK));
        }
        self.acquire_attachments(context, page.attachments, page.digests.as_ref());
        Ok(())
    }

    /// Once no page is on its way, fetches either the outlines of `undecided_pages` or their whole blocks.
    fn decide_pages(&mut self, context: &mut Context) {
        if self.undecided_pages.is_empty() {
            return;
        }
        let blocked_count = context.state.fetcher.get_fetch(self.job).blocked_count();
        if !self.is_manifest_read() && self.unverified.len() > blocked_count {
            return;
        }
        let pages = std::mem::take(&mut self.undecided_pages);
        let is_missing = |stripe: &&Arc<Stripe>| !self.local.stripes.contains(&stripe.hash());
        let missing = pages.iter().flat_map(|page| &page.stripes).filter(is_missing);
        let airtime: Duration =
            missing.map(|stripe| estimate_pull_airtime(&context.link.costs, stripe, |_| true)).sum();
        let has_gaps = self.manifest.segments.iter().any(|segment| segment.has_gaps);
        let is_small = airtime < context.config.min_on_demand_saving && !airtime.is_zero();
        let reasons = [
            has_gaps.then_some(FullCopyReason::Gaps),
            is_small.then_some(FullCopyReason::SmallHistory),
            (context.link.has_hidden_stations(context.now) && !airtime.is_zero())
                .then_some(FullCopyReason::HiddenStations),
        ];
        self.full_copy_reason = context.state.full_copy_requirement.or(reasons.into_iter().flatten().next());
        for OutlinedPage { stripes, digests } in pages {
            let mut has_remote_stripe = false;
            for stripe in &stripes {
                if self.full_copy_reason.is_some() || self.local.stripes.contains(&stripe.hash()) {
                    self.acquire_stripe(context, stripe.clone(), StripeKind::Data, None);
                    continue;
                }
                self.remote_stripes.push(stripe.hash());
                // Devices compute digests only for a server with an epoch.
                if self.purpose == RestorePurpose::Rebuild {
                    self.acquire_stripe(context, stripe.clone(), StripeKind::Outline, None);
                    has_remote_stripe = true;
                }
            }
            if has_remote_stripe {
                self.verifier.add_page(context.now, stripes, &digests);
            }
        }
    }

    fn acquire_attachments(
        &mut self,
        context: &mut Context,
        stripes: Vec<Arc<Stripe>>,
        digests: Option<&HolderDigests>,
    ) {
        let digests = digests.filter(|_| self.manifest.restore_policy != RestorePolicy::Full);
        if !self.may_leave_attachments || digests.is_none() && !context.config.defers_attachments {
            return stripes.into_iter().for_each(|stripe| self.acquire_stripe(context, stripe, StripeKind::Data, None));
        }
        self.remote_stripes.extend(stripes.iter().map(|stripe| stripe.hash()));
        // Devices compute digests only for a server with an epoch.
        if let Some(digests) = digests
            && self.purpose == RestorePurpose::Rebuild
            && !context.config.defers_attachments
        {
            self.verifier.add_page(context.now, stripes, digests);
        }
    }
}
