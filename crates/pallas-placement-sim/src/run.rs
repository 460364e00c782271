//! One case: a site is loaded, runs for a number of days, and is sampled at random moments of its server's death.

use pallas_server_core::archive::status::{JobKind, Verdict};
use pallas_server_core::archive::{AdminReply, AdminRequest, ArchiveConfig, ArchiveEvent, RequestId};
use pallas_wire::compatibility::FormatLevel;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Options;
use crate::attendance::{DAY, HOUR, MINUTE, Seconds, WEEK, generate_schedules};
use crate::rebuild::NEVER;
use crate::report::{Report, Sample};
use crate::site::{Event, Site};

/// The history is loaded on the second day, and sampling starts a week later.
const WARM_UP_DAYS: u64 = 9;
/// Attendance continues for this long after the last sample, so that long waits are measured too.
const LOOKAHEAD_DAYS: u64 = 30;
/// Besides the seal that follows each change of the ensemble.
const SEAL_INTERVAL: Seconds = 30 * MINUTE;
const IMMUTABLE_SEGMENT_BYTES: u64 = 64 << 20;
const DESTROYED_DEVICE_COUNT: usize = 2;

pub fn run_case(options: &Options, device_count: usize, stable_count: usize) -> Report {
    let rng = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let mut site = create_loaded_site(options, device_count, stable_count, rng);
    let period = WARM_UP_DAYS * DAY..(WARM_UP_DAYS + options.days) * DAY;
    site.run_until(period.start);
    (site.register.measured_seconds, site.register.stalled_seconds) = (0, 0);
    site.devices.iter_mut().for_each(|device| device.written_bytes = 0);

    let mut report = Report { device_count, stable_count, ..Report::default() };
    let mut times: Vec<Seconds> = (0..options.samples).map(|_| rng.random_range(period.clone())).collect();
    times.sort_unstable_by_key(|&time| std::cmp::Reverse(time));
    report.daily_traffic_totals.push(get_traffic(&site));
    for day_end in period.step_by(DAY as usize).map(|day_start| day_start + DAY) {
        while let Some(time) = times.pop_if(|time| *time < day_end) {
            site.run_until(time);
            report.samples.push(sample_death(&mut site, rng));
        }
        site.run_until(day_end);
        report.daily_traffic_totals.push(get_traffic(&site));
        report.max_stored_bytes =
            report.max_stored_bytes.max(site.archive.get_status(site.now, &site.presence).stored_bytes);
        if day_end.is_multiple_of(WEEK) {
            site.devices.iter_mut().choose(rng).into_iter().for_each(|device| device.lose_fragments());
        }
    }
    let max_written_bytes = site.devices.iter().map(|device| device.written_bytes).max();
    Report {
        writable_share: 1.0 - site.register.stalled_seconds as f64 / site.register.measured_seconds as f64,
        max_daily_flash_bytes: max_written_bytes.unwrap_or(0) / options.days,
        ..report
    }
}

pub fn create_loaded_site(options: &Options, device_count: usize, stable_count: usize, rng: &mut ChaCha8Rng) -> Site {
    let day_count = WARM_UP_DAYS + options.days;
    let schedules = generate_schedules(device_count, stable_count, day_count + LOOKAHEAD_DAYS, options.doze, rng);
    let schedules = schedules.into_iter().map(|schedule| {
        let mean_bytes = options.storage.as_u64();
        (schedule, rng.random_range(mean_bytes / 2..=mean_bytes * 3 / 2))
    });
    let config = ArchiveConfig {
        merge_policy: options.merge_policy,
        scan_interval: std::time::Duration::from_secs(options.scan_seconds),
        max_expansion: options.max_expansion,
        attachment_expansion: options.attachment_expansion,
        audit_interval: std::time::Duration::from_secs(options.audit_days * DAY),
        slice_stripe_count: options.slice_stripes,
        // Only the checks of the samples are read.
        readiness_delay: std::time::Duration::from_secs(DAY),
        drill_interval: None,
        ..ArchiveConfig::default()
    };
    let mut site = Site::new(config, options.stripe_size.as_u64(), schedules.collect(), rng);
    site.register.value.membership.format_level = FormatLevel(options.format_level);
    site.run_until(DAY + 10 * HOUR);
    let history_bytes = options.history.as_u64();
    let segment_bytes =
        if options.merge_policy.is_base(history_bytes) { history_bytes } else { IMMUTABLE_SEGMENT_BYTES };
    while site.register.saved.write.0 < history_bytes {
        site.save_batch(segment_bytes);
        site.run_until(site.get_time() + 10);
    }
    site.daily_photo_count = options.daily_photos;
    site.register.raw_bytes_per_second = options.daily_growth.as_u64() / DAY;
    (0..day_count * DAY).step_by(SEAL_INTERVAL as usize).for_each(|delay| site.schedule_event(delay, Event::Seal));
    site
}

/// The destroyed devices are online members of the ensemble, which are also voters and hold the most fragments.
fn sample_death(site: &mut Site, rng: &mut ChaCha8Rng) -> Sample {
    let (time, online_count, mut device_waits) = (site.get_time(), site.online_count, site.list_device_waits());
    let intact_device_waits = device_waits.clone();
    let members = site.register.get_ensemble().into_iter().flat_map(|ensemble| &ensemble.members);
    for member in members.filter(|member| site.is_online(member)).choose_multiple(rng, DESTROYED_DEVICE_COUNT) {
        device_waits[site.indexes_by_member[member]] = NEVER;
    }
    let wait = site.compute_rebuild_wait(&device_waits);
    let is_blocked_without_losses =
        wait.get_total() > 0 && site.compute_rebuild_wait(&intact_device_waits).get_total() > 0;
    let is_check_ready = run_check(site) == Verdict::Ready;
    // A check takes up to 3 s, in which a set may be replaced or a device may arrive.
    let is_check_wrong = is_check_ready
        && is_blocked_without_losses
        && site.compute_rebuild_wait(&site.list_device_waits()).get_total() > 0;
    Sample { time, online_count, wait, is_check_ready, is_check_wrong }
}

pub fn run_check(site: &mut Site) -> Verdict {
    let event = ArchiveEvent::Requested { request: RequestId(0), body: AdminRequest::CheckReadiness };
    site.call_archive(|archive, now, presence, link| archive.on_event(now, presence, link, event));
    loop {
        site.run_until(site.get_time() + 1);
        if let Some(AdminReply::Readiness(report)) = site.last_reply.take() {
            return report.verdict;
        }
    }
}

/// Returns the bytes that repairs, merges, and seals and manifests have sent so far.
fn get_traffic(site: &Site) -> [u64; 3] {
    let traffic = site.archive.get_status(site.now, &site.presence).traffic;
    let get_bytes = |kind| traffic.get(&kind).copied().unwrap_or(0);
    [get_bytes(JobKind::Repair), get_bytes(JobKind::Merge), get_bytes(JobKind::Seal) + get_bytes(JobKind::Manifest)]
}
