//! Verification in place (rule S11): holders read and hash their fragments of a page's deferrable stripes, and the server
//! compares their digests with the page's.
//!
//! Each idle holder gets the next pages that need it, so fast devices read more than slow ones. See
//! journal/verification-in-place.md.

mod estimate;
mod page;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::compatibility::Release;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{HolderId, Stripe};
use pallas_wire::time::Instant;
use rustc_hash::FxHashSet;

pub(super) use self::estimate::VerificationEstimate;
use self::page::{PageVerification, ShareState};
use super::context::Context;
use super::manifest::{HolderDigests, Manifest};
use crate::link::{Class, Flow, MESSAGE_ACCESS_AIRTIME};
use crate::membership::presence::{DeviceRecord, Presence};

/// An evaluation reads every unfinished page, so the responses of this period share one.
const EVALUATION_DELAY: Duration = Duration::from_millis(100);
/// A request ends with the page that brings its fragments to the first size, or itself to the second.
const MAX_REQUEST_FRAGMENT_BYTES: u64 = 32 << 20;
const MAX_REQUEST_BYTES: u64 = 12 << 10;
/// Requests are too short for turns, which would leave the link idle between them. They take this share of its time.
const LINK_SHARE: f64 = 0.7;
/// A timer that is this late delays no request.
const MAX_PACING_CREDIT: Duration = Duration::from_millis(10);
/// A response is late after this time, plus that of reading its fragments at the rate of a cheap phone's flash.
const RESPONSE_DELAY: Duration = Duration::from_millis(1_500);
const FLASH_BYTES_PER_SECOND: f64 = 30e6;
/// After this multiple of that time, the stripes that depend on the response are pulled.
const TIMEOUT_MULTIPLE: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lateness {
    OnTime,
    /// Other holders are asked too.
    Late,
    TimedOut,
}

struct DigestRequest {
    request_id: u64,
    page_indexes: Vec<usize>,
    sent_at: Instant,
    expected_duration: Duration,
    lateness: Lateness,
}

#[derive(Default)]
pub(super) struct InPlaceVerifier {
    /// The unfinished pages, by the order of their arrival.
    pages: BTreeMap<usize, PageVerification>,
    added_page_count: usize,
    /// The stripes that are neither verified nor returned by [`Self::take_unverifiable_stripes`].
    pending_stripes: FxHashSet<Hash>,
    /// The holders whose digests count, as of the last evaluation.
    usable_holders: FxHashSet<HolderId>,
    /// Those of them that may get a request before the next evaluation, the next one last.
    idle_holders: Vec<HolderId>,
    requests: BTreeMap<HolderId, DigestRequest>,
    next_request_at: Instant,
    /// `None` while nothing has changed since the last evaluation.
    next_evaluation_at: Option<Instant>,
    /// Whether [`Self::take_unverifiable_stripes`] has not seen the last evaluation.
    is_search_due: bool,
    /// The holders that have returned a wrong digest.
    pub faulty_holders: BTreeSet<HolderId>,
}

impl InPlaceVerifier {
    /// `digests` must cover exactly the listed fragments of `stripes`.
    pub fn add_page(&mut self, now: Instant, stripes: Vec<Arc<Stripe>>, digests: &HolderDigests) {
        self.pending_stripes.extend(stripes.iter().map(|stripe| stripe.hash()));
        self.pages.insert(self.added_page_count, PageVerification::new(stripes, digests));
        self.added_page_count += 1;
        self.next_evaluation_at = Some(now);
    }

    pub fn has_unfinished_pages(&self) -> bool {
        !self.pages.is_empty()
    }

    /// Returns whether each stripe is verified, or left to the caller to pull.
    pub fn is_settled(&self) -> bool {
        self.pending_stripes.is_empty()
    }

    pub fn on_online(&mut self, now: Instant) {
        self.schedule_evaluation(now);
        // The release of the new connection is recorded only after this input.
        self.next_evaluation_at = self.next_evaluation_at.map(|time| time.max(now + Duration::from_millis(1)));
    }

    pub fn on_offline(&mut self, now: Instant, holder: HolderId) {
        self.usable_holders.remove(&holder);
        self.idle_holders.retain(|&idle| idle != holder);
        if let Some(request) = self.requests.remove(&holder) {
            self.record_digests(holder, &request.page_indexes, std::iter::repeat(None));
        }
        self.schedule_evaluation(now);
    }

    /// Ignores a `response` to any other request.
    pub fn on_response(&mut self, now: Instant, holder: HolderId, response: &HolderResponse) {
        let HolderResponse::Digests { request_id, digests } = response else { return };
        let answered = self.requests.extract_if(holder..=holder, |_, request| request.request_id == *request_id).next();
        if let Some((_, request)) = answered {
            // No listed share has the digest 0, so one that the response lacks does not match.
            let digests = digests.iter().copied().map(u64::from_le_bytes).chain(std::iter::repeat(0));
            self.record_digests(holder, &request.page_indexes, digests.map(Some));
            self.schedule_evaluation(now);
        }
    }

    /// Returns the stripes that have become verified. `is_local` tells whether an unverifiable stripe has been pulled.
    pub fn run_due_work(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        is_local: impl Fn(Hash) -> bool,
    ) -> Vec<Hash> {
        self.check_deadlines(context);
        let is_due = self.next_evaluation_at.take_if(|time| context.is_due(*time)).is_some();
        let verified = if is_due { self.evaluate_pages(context, is_local) } else { Vec::new() };
        while let Some(&holder) = self.idle_holders.last() {
            if self.pages.values().any(|page| page.needs_holder(holder)) {
                if !context.is_due(self.next_request_at) {
                    break;
                } else if let Err(time) = context.link.poll_message(context.now, Class::Interactive, Flow::Placement) {
                    context.schedule_timer(time);
                    break;
                }
                self.send_request(context, manifest, holder);
            }
            self.idle_holders.pop();
        }
        verified
    }

    /// Returns the stripes that the connected devices cannot verify, each only once. They remain candidates for
    /// [`Self::run_due_work`], because further devices may connect before they are pulled.
    pub fn take_unverifiable_stripes(&mut self) -> Vec<Arc<Stripe>> {
        if !self.idle_holders.is_empty() || !std::mem::take(&mut self.is_search_due) {
            return Vec::new();
        }
        let has_timed_out =
            |holder| self.requests.get(&holder).is_some_and(|request| request.lateness == Lateness::TimedOut);
        let is_included = |holder, state| {
            self.usable_holders.contains(&holder) && (state == ShareState::Matching || !has_timed_out(holder))
        };
        let stripes =
            Vec::from_iter(self.pages.values_mut().flat_map(|page| page.take_unverifiable_stripes(is_included)));
        stripes.iter().for_each(|stripe| _ = self.pending_stripes.remove(&stripe.hash()));
        stripes
    }

    fn schedule_evaluation(&mut self, now: Instant) {
        self.next_evaluation_at.get_or_insert(now + EVALUATION_DELAY);
    }

    fn record_digests(&mut self, holder: HolderId, page_indexes: &[usize], digests: impl Iterator<Item = Option<u64>>) {
        for (index, digest) in page_indexes.iter().zip(digests) {
            let state = self.pages.get_mut(index).map(|page| page.record_digest(holder, digest));
            if state == Some(ShareState::Mismatching) {
                RareState::DigestMismatched.record();
                self.faulty_holders.insert(holder);
            }
        }
    }

    fn check_deadlines(&mut self, context: &mut Context) {
        for request in self.requests.values_mut() {
            let lateness = if !context.is_due(request.sent_at + request.expected_duration) {
                Lateness::OnTime
            } else if !context.is_due(request.sent_at + request.expected_duration * TIMEOUT_MULTIPLE) {
                Lateness::Late
            } else {
                Lateness::TimedOut
            };
            if std::mem::replace(&mut request.lateness, lateness) != lateness {
                self.next_evaluation_at.get_or_insert(context.now + EVALUATION_DELAY);
            }
        }
    }

    fn evaluate_pages(&mut self, context: &Context, is_local: impl Fn(Hash) -> bool) -> Vec<Hash> {
        let usable = context.presence.iter().filter(|(_, device)| can_verify(context.presence, device));
        self.idle_holders = usable.map(|(holder, _)| holder).collect();
        self.usable_holders = self.idle_holders.iter().copied().collect();
        self.idle_holders.retain(|holder| !self.requests.contains_key(holder));
        self.idle_holders.sort_by_cached_key(|&holder| !context.link.costs.is_slow(holder));

        let is_usable = |holder| self.usable_holders.contains(&holder);
        let is_expected = |holder| {
            is_usable(holder) && self.requests.get(&holder).is_some_and(|request| request.lateness == Lateness::OnTime)
        };
        let verified = self.pages.values_mut().flat_map(|page| page.evaluate(is_usable, is_expected, &is_local));
        let verified = Vec::from_iter(verified);
        verified.iter().for_each(|hash| _ = self.pending_stripes.remove(hash));
        self.pages.retain(|_, page| !page.is_finished());
        self.is_search_due = true;
        verified
    }

    fn send_request(&mut self, context: &mut Context, manifest: &Manifest, holder: HolderId) {
        let (mut page_indexes, mut groups, mut message_bytes, mut fragment_bytes) = (Vec::new(), Vec::new(), 0, 0);
        for (&index, page) in self.pages.iter_mut().filter(|(_, page)| page.needs_holder(holder)) {
            let (prefixes, byte_count) = page.request_share(manifest, holder);
            message_bytes += prefixes.count_bytes() as u64;
            fragment_bytes += byte_count;
            page_indexes.push(index);
            groups.push(prefixes);
            if message_bytes >= MAX_REQUEST_BYTES || fragment_bytes >= MAX_REQUEST_FRAGMENT_BYTES {
                break;
            }
        }
        let (request_id, sent_at) = (context.allocate_request_id(), context.now);
        context.link.charge_message(sent_at, Class::Interactive, holder, message_bytes);
        tracing::debug!(%holder, message_bytes, fragment_bytes, "requested digests");
        let expected_duration =
            RESPONSE_DELAY + Duration::from_secs_f64(fragment_bytes as f64 / FLASH_BYTES_PER_SECOND);
        context.schedule_timer(sent_at + expected_duration);
        context.send_request(holder, HolderRequest::ComputeDigests { request_id, groups });
        let lateness = Lateness::OnTime;
        self.requests.insert(holder, DigestRequest { request_id, page_indexes, sent_at, expected_duration, lateness });
        // The response needs the channel too.
        let airtime =
            context.link.costs.get_rounded_cost(holder).get_airtime(message_bytes) + 2 * MESSAGE_ACCESS_AIRTIME;
        let earliest_time = Instant(sent_at.0.saturating_sub(MAX_PACING_CREDIT));
        self.next_request_at = self.next_request_at.max(earliest_time) + airtime.div_f64(LINK_SHARE);
    }
}

/// A revoked device is no redundancy (rule I4), and one of release 0.4 computes no digests.
pub(super) fn can_verify(presence: &Presence, device: &DeviceRecord) -> bool {
    device.is_eligible() && presence.find_release(device.member) >= Some(Release::V0_5)
}
