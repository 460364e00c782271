//! The pull of one stripe: which holders to ask, and the ranges that they have sent.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::stripe::{FragmentLocation, Stripe};

use super::requests::{Request, RequestTable};
use crate::archive::context::Context;
use crate::membership::presence::Presence;

/// One fragment that is being received.
struct FragmentBuffer {
    location: FragmentLocation,
    data: Vec<u8>,
    unrequested_ranges: Vec<Range<u32>>,
    missing_bytes: usize,
    /// False once another holder has been asked instead. The received ranges stay, in case this one is needed again.
    is_selected: bool,
}

impl FragmentBuffer {
    fn new(location: FragmentLocation, size: u32, max_range_bytes: u32) -> Self {
        let range_bytes = size.div_ceil(size.div_ceil(max_range_bytes));
        let starts = (0..size).step_by(range_bytes as usize).rev();
        Self {
            location,
            data: vec![0; size as usize],
            unrequested_ranges: starts.map(|start| start..size.min(start + range_bytes)).collect(),
            missing_bytes: size as usize,
            is_selected: true,
        }
    }

    fn is_complete(&self) -> bool {
        self.missing_bytes == 0
    }

    fn is_expected(&self) -> bool {
        self.is_selected || self.is_complete()
    }
}

pub(super) struct Transfer {
    pub stripe: Arc<Stripe>,
    /// The indexes of the verified fragments that the driver keeps on disk.
    pub kept_indexes: Vec<u8>,
    /// The indexes that are with the driver, or that turned out to be missing or corrupt.
    pub tried_indexes: Vec<u8>,
    buffers: Vec<FragmentBuffer>,
}

impl Transfer {
    pub fn new(stripe: Arc<Stripe>, kept_indexes: Vec<u8>) -> Self {
        Self { stripe, kept_indexes, tried_indexes: Vec::new(), buffers: Vec::new() }
    }

    /// The number of fragments still to be handed to the driver. It is at least one, which makes the driver decode.
    pub fn required_count(&self) -> usize {
        usize::from(self.stripe.data_count).saturating_sub(self.kept_indexes.len()).max(1)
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
        self.buffers.iter().filter(|buffer| buffer.is_complete()).count() >= self.required_count()
    }

    /// Stops counting on the holders that have been stalled for `hedge_delay`.
    pub fn hedge_stalled_fragments(&mut self, context: &mut Context, requests: &RequestTable, hedge_delay: Duration) {
        for buffer in self.buffers.iter_mut().filter(|buffer| buffer.is_selected && !buffer.is_complete()) {
            let stalled_at = requests.get_sender(buffer.location.holder).stalled_at;
            buffer.is_selected = !stalled_at.is_some_and(|stalled_at| context.is_due(stalled_at + hedge_delay));
        }
    }

    /// Requests as many ranges as the window and the senders allow.
    pub fn request_ranges(&mut self, context: &mut Context, requests: &mut RequestTable) {
        loop {
            for buffer in self.buffers.iter_mut().filter(|buffer| buffer.is_selected) {
                let FragmentLocation { holder, index } = buffer.location;
                while let Some(range) = buffer.unrequested_ranges.pop_if(|_| {
                    !requests.is_window_full() && requests.has_capacity(context, requests.get_sender(holder))
                }) {
                    requests.send_request(context, holder, self.stripe.get_fragment_id(index), range);
                }
            }
            if requests.is_window_full() || !self.select_next_source(context, requests) {
                return;
            }
        }
    }

    /// Selects one more fragment if fewer than k are expected, from the sender that has used the least airtime.
    fn select_next_source(&mut self, context: &Context, requests: &RequestTable) -> bool {
        let expected_count = self.buffers.iter().filter(|buffer| buffer.is_expected()).count();
        let lacking_count = self.required_count().saturating_sub(expected_count);
        if lacking_count == 0 {
            return false;
        }
        let candidates: Vec<_> = self
            .iter_unselected_sources(context.presence)
            .map(|location| (location, requests.get_sender(location.holder)))
            .filter(|(_, sender)| sender.stalled_at.is_none())
            .collect();
        let needs_avoided = candidates.iter().filter(|(_, sender)| !sender.is_avoided).count() < lacking_count;
        let best = candidates
            .into_iter()
            .filter(|&(_, sender)| requests.has_capacity(context, sender) && (needs_avoided || !sender.is_avoided))
            .min_by_key(|&(location, sender)| {
                let is_new = self.find_buffer(location.index).is_none();
                (sender.is_avoided, is_new, sender.outstanding_bytes, sender.airtime)
            });
        let Some((location, _)) = best else { return false };
        match self.find_buffer(location.index) {
            Some(position) => self.buffers[position].is_selected = true,
            None => {
                let (size, max_range_bytes) = (self.stripe.fragment_size(), context.config.max_range_bytes);
                self.buffers.push(FragmentBuffer::new(location, size as u32, max_range_bytes as u32));
            }
        }
        true
    }

    /// Returns whether no more fragments can arrive until another holder connects or recovers from a stall.
    pub fn is_exhausted(&self, presence: &Presence, requests: &RequestTable) -> bool {
        let is_pending = |buffer: &FragmentBuffer| !buffer.is_complete() && presence.is_online(buffer.location.holder);
        let is_stalled = |location: FragmentLocation| requests.get_sender(location.holder).stalled_at.is_some();
        !self.buffers.iter().any(is_pending) && self.iter_unselected_sources(presence).all(is_stalled)
    }

    /// Stores the answer to `request`. `None` means that the holder lacks the fragment.
    pub fn store_range(&mut self, request: &Request, data: Option<&Bytes>) {
        let Some(position) = self.find_buffer(request.id.index) else { return };
        match data {
            Some(data) => {
                let buffer = &mut self.buffers[position];
                buffer.data[request.range.start as usize..][..data.len()].copy_from_slice(data);
                buffer.missing_bytes -= data.len();
            }
            None => {
                self.buffers.swap_remove(position);
                self.tried_indexes.push(request.id.index);
            }
        }
    }

    /// Notes that `request` was lost with its connection.
    pub fn return_range(&mut self, request: Request) {
        if let Some(position) = self.find_buffer(request.id.index) {
            self.buffers[position].unrequested_ranges.push(request.range);
        }
    }

    pub fn deselect_offline_holders(&mut self, presence: &Presence) {
        self.buffers.iter_mut().for_each(|buffer| buffer.is_selected &= presence.is_online(buffer.location.holder));
    }

    /// Returns the complete fragments and frees all buffers.
    pub fn take_fragments(&mut self) -> Vec<(u8, Bytes)> {
        let complete = std::mem::take(&mut self.buffers).into_iter().filter(FragmentBuffer::is_complete);
        let fragments: Vec<_> = complete.map(|buffer| (buffer.location.index, buffer.data.into())).collect();
        self.tried_indexes.extend(fragments.iter().map(|(index, _)| index));
        fragments
    }

    fn iter_unselected_sources(&self, presence: &Presence) -> impl Iterator<Item = FragmentLocation> {
        self.iter_sources().filter(|location| {
            presence.is_online(location.holder)
                && self.find_buffer(location.index).is_none_or(|position| !self.buffers[position].is_expected())
        })
    }

    fn find_buffer(&self, index: u8) -> Option<usize> {
        self.buffers.iter().position(|buffer| buffer.location.index == index)
    }
}
