//! The pull of one stripe: which holders to ask, and the ranges that they have sent.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::stripe::{FragmentLocation, HolderId, Stripe};

use super::Priority;
use super::requests::{Request, RequestTable};
use crate::archive::context::Context;
use crate::archive::effect::JobId;
use crate::membership::presence::Presence;

/// Fragments whose airtimes differ by less than this factor are equally cheap, so that the upload is spread.
const AIRTIME_TOLERANCE: f64 = 1.25;
/// Added to the airtime of a fragment whose holder has sent a bad one.
const AVOIDANCE_PENALTY: Duration = Duration::from_secs(3600);

/// Each cancelled turn in a row multiplies the airtime of a holder's fragments by this.
const FAILURE_PENALTY_FACTOR: u32 = 3;

/// One fragment that is being received. It stays when a cheaper one replaces it, in case it is needed again.
struct FragmentBuffer {
    location: FragmentLocation,
    data: Vec<u8>,
    unrequested_ranges: Vec<Range<u32>>,
    missing_bytes: usize,
}

impl FragmentBuffer {
    fn new(location: FragmentLocation, size: usize) -> Self {
        let unrequested_ranges = std::iter::once(0..size as u32).collect();
        Self { location, data: vec![0; size], unrequested_ranges, missing_bytes: size }
    }

    fn is_complete(&self) -> bool {
        self.missing_bytes == 0
    }

    fn sum_unrequested_bytes(&self) -> u64 {
        self.unrequested_ranges.iter().map(|range| range.len() as u64).sum()
    }

    /// Takes a range of about `max_bytes`. A small remainder is included, because it is not worth a request.
    fn take_range(&mut self, max_bytes: u32) -> Option<Range<u32>> {
        let range = self.unrequested_ranges.pop()?;
        if range.len() as u32 <= max_bytes + max_bytes / 4 {
            return Some(range);
        }
        self.unrequested_ranges.push(range.start + max_bytes..range.end);
        Some(range.start..range.start + max_bytes)
    }
}

/// An incomplete fragment whose holder is online.
struct Source {
    location: FragmentLocation,
    /// What the ranges that are not requested yet would take.
    airtime: Duration,
    is_started: bool,
}

pub(super) struct Transfer {
    pub job: JobId,
    pub priority: Priority,
    pub stripe: Arc<Stripe>,
    /// The indexes of the verified fragments that the driver keeps on disk.
    pub kept_indexes: Vec<u8>,
    /// The indexes that are with the driver, or that turned out to be missing or corrupt.
    pub tried_indexes: Vec<u8>,
    /// The `tried_indexes` before the last retry. The stripe counts as blocked while they are asked for again.
    pub retried_indexes: Vec<u8>,
    /// Set if only this many leading bytes of each fragment are pulled, for the stripe's outline. None of those is kept.
    pub prefix_size: Option<u32>,
    buffers: Vec<FragmentBuffer>,
}

impl Transfer {
    pub fn new(job: JobId, priority: Priority, stripe: Arc<Stripe>, kept_indexes: Vec<u8>) -> Self {
        let (tried_indexes, retried_indexes, buffers) = Default::default();
        Self { job, priority, stripe, kept_indexes, tried_indexes, retried_indexes, prefix_size: None, buffers }
    }

    /// Returns the number of bytes that are pulled of each fragment.
    fn get_fragment_size(&self) -> u64 {
        self.prefix_size.map_or_else(|| self.stripe.fragment_size(), u64::from)
    }

    /// Returns the number of bytes that are pulled of the stripe.
    pub fn get_size(&self) -> u64 {
        self.prefix_size.map_or(self.stripe.content.size, |size| size * u32::from(self.stripe.data_count)).into()
    }

    /// Two jobs may fetch the same stripe, each into its own workspace.
    pub fn get_key(&self) -> (JobId, Hash) {
        (self.job, self.stripe.hash())
    }

    /// The number of fragments still to be handed to the driver.
    pub fn required_count(&self) -> usize {
        usize::from(self.stripe.data_count).saturating_sub(self.kept_indexes.len())
    }

    /// Returns what the required fragments that are nearest to completion still lack.
    pub fn sum_missing_bytes(&self) -> u64 {
        let mut sizes = Vec::from_iter(self.buffers.iter().map(|buffer| buffer.missing_bytes as u64));
        sizes.sort_unstable();
        sizes.truncate(self.required_count());
        (self.required_count() - sizes.len()) as u64 * self.get_fragment_size() + sizes.iter().sum::<u64>()
    }

    /// Iterates over the fragments that could still be useful, whether or not their holders are online.
    pub fn iter_sources(&self) -> impl Iterator<Item = FragmentLocation> {
        let is_useful = |index| !self.kept_indexes.contains(&index) && !self.tried_indexes.contains(&index);
        self.stripe.locations.iter().copied().filter(move |location| is_useful(location.index))
    }

    pub fn count_online_sources(&self, presence: &Presence) -> usize {
        self.iter_sources().filter(|location| presence.is_online(location.holder)).count()
    }

    pub fn has_enough_fragments(&self) -> bool {
        self.count_complete_fragments() >= self.required_count()
    }

    fn count_complete_fragments(&self) -> usize {
        self.buffers.iter().filter(|buffer| buffer.is_complete()).count()
    }

    /// Returns whether the fragments that are complete or fully requested are too few.
    pub fn needs_requests(&self) -> bool {
        self.buffers.iter().filter(|buffer| buffer.unrequested_ranges.is_empty()).count() < self.required_count()
    }

    /// Returns whether a part of a fragment has been requested from a holder other than `holder`.
    pub fn has_foreign_partial_fragment(&self, holder: HolderId) -> bool {
        self.buffers.iter().any(|buffer| buffer.location.holder != holder && !buffer.unrequested_ranges.is_empty())
    }

    /// Returns how many bytes `holder` could still be asked for, whatever they cost.
    pub fn sum_unrequested_bytes(&self, holder: HolderId) -> u64 {
        let locations = self.stripe.locations.iter().filter(|location| location.holder == holder);
        locations.filter(|_| self.needs_requests()).map(|location| self.count_unrequested_bytes(location.index)).sum()
    }

    fn count_unrequested_bytes(&self, index: u8) -> u64 {
        let buffer = self.find_buffer(index).map(|position| &self.buffers[position]);
        buffer.map_or(self.get_fragment_size(), FragmentBuffer::sum_unrequested_bytes)
    }

    /// Lists the fragments of which a range may be requested next, because they are among the cheapest.
    pub fn list_candidates(&self, context: &Context, requests: &RequestTable) -> Vec<FragmentLocation> {
        if !self.needs_requests() {
            return Vec::new();
        }
        let lacking_count = self.required_count() - self.count_complete_fragments();
        let sources = select_cheapest_sources(self.list_sources(context, requests), lacking_count);
        sources.into_iter().filter(|source| !source.airtime.is_zero()).map(|source| source.location).collect()
    }

    pub fn take_range(&mut self, location: FragmentLocation, max_bytes: u32) -> Option<Range<u32>> {
        self.open_buffer(location).take_range(max_bytes)
    }

    fn list_sources(&self, context: &Context, requests: &RequestTable) -> Vec<Source> {
        let (presence, link, now) = (&*context.presence, &*context.link, context.now);
        let create_source = |location @ FragmentLocation { holder, index }| {
            let buffer = self.find_buffer(index).map(|position| &self.buffers[position]);
            if buffer.is_some_and(FragmentBuffer::is_complete) || !presence.is_online(holder) {
                return None;
            }
            let byte_count = self.count_unrequested_bytes(index);
            let penalty = AVOIDANCE_PENALTY * u32::from(requests.get_sender(holder).is_avoided);
            let cost = link.scheduler.correct_cost(now, holder, link.costs.get_rounded_cost(holder));
            let airtime = match link.scheduler.count_recent_failures(now, holder) {
                _ if byte_count == 0 => Duration::ZERO,
                0 => cost.get_airtime(byte_count) + penalty,
                count => cost.get_airtime(self.get_fragment_size()) * FAILURE_PENALTY_FACTOR.pow(count) + penalty,
            };
            Some(Source { location, airtime, is_started: buffer.is_some() })
        };
        self.iter_sources().filter_map(create_source).collect()
    }

    fn open_buffer(&mut self, location: FragmentLocation) -> &mut FragmentBuffer {
        let position = self.find_buffer(location.index).unwrap_or_else(|| {
            self.buffers.push(FragmentBuffer::new(location, self.get_fragment_size() as usize));
            self.buffers.len() - 1
        });
        &mut self.buffers[position]
    }

    /// Returns whether no more fragments can arrive until another holder connects.
    pub fn is_exhausted(&self, presence: &Presence) -> bool {
        let is_complete = |index| self.find_buffer(index).is_some_and(|position| self.buffers[position].is_complete());
        self.iter_sources().all(|location| !presence.is_online(location.holder) || is_complete(location.index))
    }

    /// Stores the answer to `request`. `None` means that the holder lacks the fragment.
    pub fn store_range(&mut self, request: &Request, data: Option<&Bytes>) {
        let Some(position) = self.find_buffer(request.id.index) else { return };
        match data {
            Some(data) => {
                let buffer = &mut self.buffers[position];
                // The range of a cancelled request counts only if it has not been requested again.
                if request.turn.is_none()
                    && buffer.unrequested_ranges.extract_if(.., |range| *range == request.range).count() == 0
                {
                    return;
                }
                buffer.data[request.range.start as usize..][..data.len()].copy_from_slice(data);
                buffer.missing_bytes -= data.len();
            }
            None => {
                self.buffers.swap_remove(position);
                self.tried_indexes.push(request.id.index);
            }
        }
    }

    /// Notes that `request` was cancelled, or lost with its connection.
    pub fn return_range(&mut self, request: Request) {
        if let Some(position) = self.find_buffer(request.id.index) {
            self.buffers[position].unrequested_ranges.push(request.range);
        }
    }

    /// Returns the complete fragments and frees all buffers.
    pub fn take_fragments(&mut self) -> Vec<(u8, Bytes)> {
        let complete = std::mem::take(&mut self.buffers).into_iter().filter(FragmentBuffer::is_complete);
        let fragments: Vec<_> = complete.map(|buffer| (buffer.location.index, buffer.data.into())).collect();
        self.tried_indexes.extend(fragments.iter().map(|(index, _)| index).filter(|_| self.prefix_size.is_none()));
        fragments
    }

    fn find_buffer(&self, index: u8) -> Option<usize> {
        self.buffers.iter().position(|buffer| buffer.location.index == index)
    }
}

/// Returns the `sources` that are about as cheap as the `lacking_count` cheapest. Once that many are clearly cheaper or
/// started, it returns only those.
fn select_cheapest_sources(mut sources: Vec<Source>, lacking_count: usize) -> Vec<Source> {
    let Some(last_index) = lacking_count.min(sources.len()).checked_sub(1) else { return sources };
    let threshold = sources.select_nth_unstable_by_key(last_index, |source| source.airtime).1.airtime;
    let (lower_limit, upper_limit) = (threshold.div_f64(AIRTIME_TOLERANCE), threshold.mul_f64(AIRTIME_TOLERANCE));
    sources.retain(|source| source.airtime <= upper_limit);
    let is_chosen = |source: &Source| source.airtime < lower_limit || source.is_started;
    if sources.iter().filter(|source| is_chosen(source)).count() >= lacking_count {
        sources.sort_by_key(|source| (!is_chosen(source), source.airtime, source.location.index));
        sources.truncate(lacking_count);
    }
    sources
}
