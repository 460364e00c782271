//! The reservations of admitted writes and of running jobs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pallas_codec::hash::Hash;
use pallas_wire::ids::{BatchPosition, LogPoint};
use pallas_wire::stripe::{FragmentLocation, HolderId, Stripe};
use rustc_hash::FxHashMap;

use crate::archive::effect::JobId;
use crate::archive::status::JobKind;

struct UnsealedBatch {
    end: LogPoint,
    segment_bytes: u64,
    is_sealable: bool,
}

/// The fragments of one stripe that are planned and not acknowledged.
struct PlannedFragments {
    fragment_bytes: u64,
    holders: Vec<HolderId>,
}

struct JobAccount {
    kind: JobKind,
    planned: BTreeMap<Hash, PlannedFragments>,
    stored_bytes: FxHashMap<HolderId, u64>,
}

/// A built seal. Each of its stripes counts by its fragments instead, once those are planned.
struct BuiltSeal {
    job: JobId,
    unplanned_stripes: BTreeSet<Hash>,
    planned_bytes: u64,
}

/// What the unfinished jobs take on one device.
#[derive(Clone, Copy, Default)]
pub(super) struct JobUsage {
    pub planned_bytes: u64,
    pub stored_bytes: u64,
    /// The part of both that belongs to a seal or a manifest.
    pub sealing_bytes: u64,
}

#[derive(Default)]
pub struct SpaceLedger {
    /// Every batch above the sealed position, saved or not, oldest first.
    batches: VecDeque<UnsealedBatch>,
    batch_segment_bytes: u64,
    /// The upper bound of an admitted large write whose last chunk is in no batch yet.
    pub large_write_segment_bytes: u64,
    /// The size of the committed history and of placed content. Summing the manifest would take too long for each batch.
    pub stored_bytes: u64,
    built_seal: Option<BuiltSeal>,
    jobs: BTreeMap<JobId, JobAccount>,
}

impl SpaceLedger {
    /// Reserves `segment_bytes`, the most that the batch which ends at `end` adds to a segment.
    pub fn reserve_batch(&mut self, end: LogPoint, segment_bytes: u64, is_sealable: bool) {
        self.batches.push_back(UnsealedBatch { end, segment_bytes, is_sealable });
        self.batch_segment_bytes += segment_bytes;
    }

    pub fn release_batches(&mut self, sealed: BatchPosition) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.end.batch <= sealed) {
            self.batch_segment_bytes -= batch.segment_bytes;
        }
    }

    pub fn has_reservations(&self) -> bool {
        !self.batches.is_empty() || self.large_write_segment_bytes > 0
    }

    /// Returns the most that the admitted writes still have to place, before erasure coding.
    pub fn sum_unsealed_bytes(&self) -> u64 {
        (self.batch_segment_bytes + self.large_write_segment_bytes).saturating_sub(self.get_planned_seal_bytes())
    }

    /// Returns the size of the running seal's planned stripes, which are unsealed again if it is abandoned.
    pub(super) fn get_planned_seal_bytes(&self) -> u64 {
        self.built_seal.as_ref().map_or(0, |seal| seal.planned_bytes)
    }

    /// Returns the end of a seal with about half the bytes of one up to `end`, or `None` if none has fewer writes.
    pub fn find_shorter_prefix(&self, end: LogPoint) -> Option<LogPoint> {
        let (mut prefix, mut prefix_bytes, max_bytes) = (None, 0, self.sum_segment_bytes(end) / 2);
        for batch in self.batches.iter().take_while(|batch| batch.end.write < end.write) {
            prefix_bytes += batch.segment_bytes;
            if batch.is_sealable && (prefix.is_none() || prefix_bytes <= max_bytes) {
                prefix = Some(batch.end);
            }
        }
        prefix
    }

    fn sum_segment_bytes(&self, end: LogPoint) -> u64 {
        self.batches.iter().take_while(|batch| batch.end.batch <= end.batch).map(|batch| batch.segment_bytes).sum()
    }

    /// Records that `job` seals the batches up to `end` as `stripes`, whose size replaces their upper bounds.
    pub fn record_built_seal(&mut self, job: JobId, end: LogPoint, stripes: &[Stripe]) {
        let bound = u128::from(self.sum_segment_bytes(end).max(1));
        let actual_bytes: u128 = stripes.iter().map(|stripe| u128::from(stripe.content.size)).sum();
        for batch in self.batches.iter_mut().take_while(|batch| batch.end.batch <= end.batch) {
            batch.segment_bytes = (u128::from(batch.segment_bytes) * actual_bytes).div_ceil(bound) as u64;
        }
        self.batch_segment_bytes = self.batches.iter().map(|batch| batch.segment_bytes).sum();
        let unplanned_stripes = stripes.iter().map(Stripe::hash).collect();
        self.built_seal = Some(BuiltSeal { job, unplanned_stripes, planned_bytes: 0 });
    }

    /// Makes `locations` the fragments of `stripe` that `job` is about to send, in place of those of its last round.
    pub fn reserve_fragments(&mut self, job: JobId, kind: JobKind, stripe: &Stripe, locations: &[FragmentLocation]) {
        if let Some(seal) = self.built_seal.as_mut().filter(|seal| seal.job == job)
            && seal.unplanned_stripes.remove(&stripe.hash())
        {
            seal.planned_bytes += u64::from(stripe.content.size);
        }
        let holders = locations.iter().map(|location| location.holder).collect();
        let create_account = || JobAccount { kind, planned: BTreeMap::new(), stored_bytes: FxHashMap::default() };
        let account = self.jobs.entry(job).or_insert_with(create_account);
        account.planned.insert(stripe.hash(), PlannedFragments { fragment_bytes: stripe.fragment_size(), holders });
    }

    pub fn release_fragments(&mut self, job: JobId, stripe: Hash) {
        self.jobs.entry(job).and_modify(|account| _ = account.planned.remove(&stripe));
    }

    /// Ends the reservation of one fragment, which the report of `holder` now includes if it `is_stored`.
    pub fn record_response(&mut self, job: JobId, stripe: Hash, holder: HolderId, is_stored: bool) {
        if let Some(account) = self.jobs.get_mut(&job)
            && let Some(planned) = account.planned.get_mut(&stripe)
            && let Some(index) = planned.holders.iter().position(|&other| other == holder)
        {
            planned.holders.swap_remove(index);
            *account.stored_bytes.entry(holder).or_default() += if is_stored { planned.fragment_bytes } else { 0 };
        }
    }

    /// Forgets a job whose fragments are now listed or garbage.
    pub fn release_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
        self.built_seal.take_if(|seal| seal.job == job);
    }

    pub(super) fn sum_job_usage(&self) -> FxHashMap<HolderId, JobUsage> {
        let mut usages = FxHashMap::<HolderId, JobUsage>::default();
        for account in self.jobs.values() {
            let is_sealing = matches!(account.kind, JobKind::Seal | JobKind::Manifest);
            let planned = (account.planned.values())
                .flat_map(|planned| planned.holders.iter().map(|&holder| (holder, planned.fragment_bytes, 0)));
            let stored = account.stored_bytes.iter().map(|(&holder, &bytes)| (holder, 0, bytes));
            for (holder, planned_bytes, stored_bytes) in planned.chain(stored) {
                let usage = usages.entry(holder).or_default();
                usage.planned_bytes += planned_bytes;
                usage.stored_bytes += stored_bytes;
                usage.sealing_bytes += if is_sealing { planned_bytes + stored_bytes } else { 0 };
            }
        }
        usages
    }
}
