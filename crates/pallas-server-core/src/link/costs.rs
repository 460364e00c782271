//! What each device's bytes cost the shared link, learned from the transport's samples.

use std::time::Duration;

use pallas_wire::airtime::{ByteCost, CostSample, LONG_SAMPLE_BYTES, SHORT_SAMPLE_BYTES, SampleKind};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use rustc_hash::FxHashMap;

/// A device is slow if it costs more than this multiple of the site's base cost.
const SLOW_COST_RATIO: f64 = 3.0;
/// A sample that differs from the estimate by more than this factor is an outlier.
pub(super) const OUTLIER_RATIO: f64 = 3.0;
/// The same for the cost that a slow device reports.
const REPORT_TOLERANCE: f64 = 2.0;
const FALSE_REPORT_DIVISOR: usize = 50;
/// Once this many devices in a row have become slow, the whole site has changed, as when an access point fails.
const RESET_SLOWDOWN_COUNT: u32 = 3;
/// A fast device whose messages all arrive with pauses may have become slow.
const DISTRUST_BOUND_COUNT: u32 = 4;
/// Each upper bound raises an otherwise unsupported estimate by this factor, at most to the cost at 1 Mbit/s.
const BOUND_STEP_FACTOR: u32 = 5;
const MAX_ASSUMED_BYTE_AIRTIME: Duration = Duration::from_micros(8);
/// From this mean airtime of a short sample, it is cheaper to take that before a long one.
const MIN_COSTLY_PROBE_AIRTIME: Duration = Duration::from_micros(1_500);
/// One message should occupy the link no longer than this, because on a shared queue all others wait for it.
const MAX_MESSAGE_AIRTIME: Duration = Duration::from_millis(40);
/// The base cost is computed again once this share of the devices has been sampled.
const BASE_COST_REFRESH_DIVISOR: usize = 8;
const MIN_BASE_COST_DEVICES: usize = 5;

/// What supports an estimate, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    UpperBounds,
    ShortSample,
    LongSample,
}

#[derive(Clone, Copy)]
struct Estimate {
    cost: ByteCost,
    evidence: Evidence,
    /// The last sample, if it was an outlier. The next one decides between the two.
    outlier: Option<ByteCost>,
    /// How many of the last samples were upper bounds.
    upper_bound_count: u32,
    measured_at: Instant,
}

impl Estimate {
    fn new(now: Instant, cost: ByteCost, evidence: Evidence) -> Self {
        Self { cost, evidence, outlier: None, upper_bound_count: 0, measured_at: now }
    }

    fn add_sample(&mut self, now: Instant, CostSample { cost, kind }: CostSample, is_slow: bool) {
        self.measured_at = now;
        let evidence = match kind {
            SampleKind::UpperBound => return self.add_upper_bound(cost, is_slow),
            SampleKind::Short => Evidence::ShortSample,
            SampleKind::Long => Evidence::LongSample,
        };
        let is_consistent = cost.max(self.cost).get_ratio(cost.min(self.cost)) <= OUTLIER_RATIO;
        if self.evidence < evidence || (!is_consistent && self.outlier.is_some()) {
            *self = Self::new(now, cost, evidence);
        } else if is_consistent {
            *self = Self::new(now, self.cost.midpoint(cost), self.evidence);
        } else {
            self.outlier = Some(cost);
        }
    }

    /// A slow station on a busy Wi-Fi cell yields nothing but upper bounds. So does a fast one behind an overflowing
    /// queue, so the estimate rises only step by step.
    fn add_upper_bound(&mut self, bound: ByteCost, is_slow: bool) {
        self.upper_bound_count += 1;
        if self.upper_bound_count >= DISTRUST_BOUND_COUNT && !is_slow {
            (self.evidence, self.outlier) = (Evidence::UpperBounds, None);
        }
        if self.evidence == Evidence::UpperBounds {
            let airtime = self.cost.get_airtime(1);
            self.cost =
                ByteCost::from_transfer(1, (airtime * BOUND_STEP_FACTOR).min(MAX_ASSUMED_BYTE_AIRTIME.max(airtime)));
        }
        self.cost = self.cost.min(bound);
    }
}

pub struct LinkCosts {
    estimates: FxHashMap<HolderId, Estimate>,
    /// What each device has last reported of a rate probe.
    reports: FxHashMap<HolderId, ByteCost>,
    slow_report_count: usize,
    base_cost: ByteCost,
    /// The base cost before all estimates were discarded.
    previous_base_cost: Option<ByteCost>,
    /// The smoothed airtime of the first messages of devices.
    first_probe_airtime: Duration,
    samples_since_refresh: usize,
    /// How many devices have become slow since one was last confirmed as fast.
    slowdown_count: u32,
    /// When a pull last needed a slow device.
    pub slow_pull_time: Option<Instant>,
}

impl Default for LinkCosts {
    fn default() -> Self {
        Self {
            estimates: FxHashMap::default(),
            reports: FxHashMap::default(),
            slow_report_count: 0,
            base_cost: ByteCost::MIN,
            previous_base_cost: None,
            first_probe_airtime: Duration::from_millis(2),
            samples_since_refresh: 0,
            slowdown_count: 0,
            slow_pull_time: None,
        }
    }
}

impl LinkCosts {
    /// Returns whether it has discarded every estimate.
    pub fn record_sample(&mut self, now: Instant, holder: HolderId, sample: CostSample) -> bool {
        tracing::trace!(%holder, ?sample, "measured a link");
        let (is_slow, is_first) = (self.is_slow(holder), !self.estimates.contains_key(&holder));
        // Aggregation, or a pause of this process, can make many slow devices look fast at once, so that does not count.
        if let Some(Estimate { cost, evidence: Evidence::LongSample, outlier: None, .. }) = self.estimates.get(&holder)
            && sample.kind == SampleKind::Long
        {
            if sample.cost.get_ratio(self.base_cost) <= OUTLIER_RATIO {
                self.slowdown_count = 0;
            } else if sample.cost.get_ratio(*cost) > OUTLIER_RATIO {
                self.slowdown_count += 1;
            }
        }
        let estimate =
            self.estimates.entry(holder).or_insert(Estimate::new(now, self.base_cost, Evidence::UpperBounds));
        estimate.add_sample(now, sample, is_slow);
        if is_first {
            self.first_probe_airtime =
                (self.first_probe_airtime * 15 + estimate.cost.get_airtime(SHORT_SAMPLE_BYTES)) / 16;
        }
        if self.slowdown_count >= RESET_SLOWDOWN_COUNT {
            tracing::info!("the link rates of many devices have changed; measuring all again");
            *self = Self {
                first_probe_airtime: sample.cost.get_airtime(SHORT_SAMPLE_BYTES),
                previous_base_cost: Some(self.get_untried_cost()),
                reports: std::mem::take(&mut self.reports),
                slow_report_count: self.slow_report_count,
                ..Self::default()
            };
            return true;
        }
        self.samples_since_refresh += 1;
        if self.samples_since_refresh > self.estimates.len() / BASE_COST_REFRESH_DIVISOR {
            let measured = self.estimates.values().filter(|estimate| estimate.evidence == Evidence::LongSample);
            let mut costs: Vec<ByteCost> = measured.map(|estimate| estimate.cost).collect();
            costs.sort_unstable();
            self.base_cost = costs.get(costs.len() / 10).copied().unwrap_or(ByteCost::MIN);
            self.samples_since_refresh = 0;
        }
        false
    }

    /// A new `report` replaces an estimate that it contradicts. That of a fast device says only that it is not slow.
    pub fn record_report(&mut self, now: Instant, holder: HolderId, report: ByteCost) {
        let previous = self.reports.insert(holder, report);
        self.slow_report_count += usize::from(report.is_slow());
        self.slow_report_count -= usize::from(previous.is_some_and(ByteCost::is_slow));
        let cost = if report.is_slow() { report } else { self.base_cost.min(ByteCost::MIN_SLOW) };
        let is_contradicted = |estimate: &Estimate| match report.is_slow() {
            true => cost.max(estimate.cost).get_ratio(cost.min(estimate.cost)) > REPORT_TOLERANCE,
            false => estimate.cost.is_slow(),
        };
        if self.estimates.get(&holder).is_none_or(|estimate| previous != Some(report) && is_contradicted(estimate)) {
            self.estimates.insert(holder, Estimate::new(now, cost, Evidence::ShortSample));
        }
    }

    /// A few slow reports may stem from probes that a collapse has disturbed.
    pub fn has_slow_reports(&self) -> bool {
        self.slow_report_count > self.reports.len() / FALSE_REPORT_DIVISOR
    }

    /// Takes the cost that an earlier server measured, unless this one has its own estimate.
    pub fn record_hint(&mut self, now: Instant, holder: HolderId, cost: ByteCost) {
        self.estimates.entry(holder).or_insert(Estimate::new(now, cost, Evidence::ShortSample));
    }

    /// The cost of a device with a good signal on this site: the lowest decile.
    pub fn base_cost(&self) -> ByteCost {
        self.base_cost
    }

    /// The cost of a device without an estimate is low, so that it is tried.
    fn get_untried_cost(&self) -> ByteCost {
        self.previous_base_cost.map_or(self.base_cost, |cost| cost.min(self.base_cost))
    }

    pub fn get_cost(&self, holder: HolderId) -> ByteCost {
        let estimate = self.estimates.get(&holder);
        estimate.map_or(self.get_untried_cost(), |estimate| estimate.cost)
    }

    /// Like [`Self::get_cost`], but rounded to the base cost if it is near. Small differences are mostly noise.
    pub fn get_rounded_cost(&self, holder: HolderId) -> ByteCost {
        let cost = self.get_cost(holder);
        let is_usual = cost.max(self.base_cost).get_ratio(cost.min(self.base_cost)) <= SLOW_COST_RATIO;
        if is_usual { self.base_cost } else { cost }
    }

    /// Returns whether so many devices are measured that the base cost is that of a good signal.
    pub fn has_base_cost(&self) -> bool {
        self.estimates
            .values()
            .filter(|estimate| estimate.evidence == Evidence::LongSample)
            .nth(MIN_BASE_COST_DEVICES)
            .is_some()
    }

    /// Unlike [`Self::get_cost`], this expects an unmeasured device to be like the others that were measured lately.
    pub fn estimate_airtime(&self, holder: HolderId, byte_count: u64) -> Duration {
        let expected_cost = ByteCost::from_transfer(SHORT_SAMPLE_BYTES, self.first_probe_airtime);
        self.estimates.get(&holder).map_or(expected_cost, |estimate| estimate.cost).get_airtime(byte_count)
    }

    /// Returns whether `holder` is unmeasured, and the devices that were measured lately were often slow.
    pub fn is_probably_slow(&self, holder: HolderId) -> bool {
        let max_airtime = self.get_untried_cost().get_airtime(2 * SHORT_SAMPLE_BYTES);
        !self.estimates.contains_key(&holder) && self.first_probe_airtime > max_airtime.max(MIN_COSTLY_PROBE_AIRTIME)
    }

    pub fn get_bit_rate(&self, holder: HolderId) -> Option<u64> {
        Some(8 * self.estimates.get(&holder)?.cost.get_byte_count(Duration::from_secs(1)))
    }

    /// Ignores an outlier, so that one bad sample changes no ensemble.
    pub fn is_slow(&self, holder: HolderId) -> bool {
        self.estimates.get(&holder).is_some_and(|estimate| estimate.cost.get_ratio(self.base_cost) > SLOW_COST_RATIO)
    }

    pub fn has_slow_devices(&self) -> bool {
        self.estimates.keys().any(|&holder| self.is_slow(holder))
    }

    /// Returns the time of the last sample, or `None` unless the estimate is conclusive.
    pub fn get_measurement_time(&self, holder: HolderId) -> Option<Instant> {
        self.estimates
            .get(&holder)
            .filter(|estimate| estimate.outlier.is_none() && estimate.evidence > Evidence::UpperBounds)
            .map(|estimate| estimate.measured_at)
    }

    /// Returns whether aggregation may have hidden that `holder` is slow, because no long sample has been taken.
    pub fn needs_long_sample(&self, holder: HolderId) -> bool {
        !self.is_slow(holder)
            && self.estimates.get(&holder).is_none_or(|estimate| estimate.evidence < Evidence::LongSample)
    }

    /// Returns the size of the longest message to request of `holder`. It grows with the evidence that this is cheap.
    pub fn get_message_limit(&self, holder: HolderId) -> u64 {
        let evidence_limit = match self.estimates.get(&holder) {
            None => SHORT_SAMPLE_BYTES,
            Some(Estimate { evidence: Evidence::LongSample, outlier: None, .. }) => u64::MAX,
            Some(_) => LONG_SAMPLE_BYTES,
        };
        self.get_cost(holder).get_byte_count(MAX_MESSAGE_AIRTIME).clamp(SHORT_SAMPLE_BYTES, evidence_limit)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn create_sample(megabits_per_second: u64) -> CostSample {
        CostSample {
            cost: ByteCost::from_transfer(megabits_per_second, Duration::from_micros(8)),
            kind: SampleKind::Long,
        }
    }

    fn record_rates(costs: &mut LinkCosts, indexes: std::ops::Range<u8>, megabits_per_second: u64) {
        let sample = create_sample(megabits_per_second);
        indexes.for_each(|index| _ = costs.record_sample(Instant::default(), HolderId([index; 8]), sample));
    }

    #[test]
    fn one_outlier_shortens_requests_and_a_second_makes_the_device_slow() {
        let (mut costs, holder) = (LinkCosts::default(), HolderId([0; 8]));
        record_rates(&mut costs, 0..20, 50);
        record_rates(&mut costs, 0..1, 2);
        assert_eq!((costs.is_slow(holder), costs.get_message_limit(holder)), (false, LONG_SAMPLE_BYTES));
        record_rates(&mut costs, 0..1, 50);
        assert_eq!((costs.is_slow(holder), costs.get_message_limit(holder)), (false, 250_000));
        (0..2).for_each(|_| record_rates(&mut costs, 0..1, 2));
        assert!(costs.is_slow(holder));
    }

    #[test]
    fn no_device_is_slow_on_a_uniformly_slow_link() {
        let mut costs = LinkCosts::default();
        record_rates(&mut costs, 0..20, 5);
        assert!(!costs.is_slow(HolderId([0; 8])));
    }

    #[test]
    fn many_outliers_discard_every_estimate() {
        let mut costs = LinkCosts::default();
        record_rates(&mut costs, 0..20, 50);
        record_rates(&mut costs, 20..40, 2);
        record_rates(&mut costs, 0..10, 2);
        assert_eq!(costs.get_measurement_time(HolderId([30; 8])), None);
    }
}
