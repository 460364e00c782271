use std::ops::Range;
use std::time::Duration;

use pallas_wire::stripe::{HolderId, Stripe};

use super::site::*;
use crate::archive::memory_workspace::MemoryFiles;
use crate::archive::{AdminReply, AdminRequest};

/// A site whose fragments have about 25 kB, like those of a full-size history.
fn create_site(device_count: usize, stripe_count: usize) -> Site {
    let config = crate::archive::ArchiveConfig { max_data_count: 8, ..create_unspread_config() };
    let mut site = Site::start_with(config, device_count, 100_000_000);
    site.seal_stripes(stripe_count);
    site
}

fn set_airtime_factor(site: &mut Site, indexes: Range<usize>, factor: f64) {
    site.devices[indexes].iter_mut().for_each(|device| device.airtime_factor = factor);
}

/// Returns the seconds that the k cheapest fragments of every stripe take at the true rates.
fn compute_optimum(site: &Site) -> f64 {
    let get_factor =
        |holder| site.devices.iter().find(|device| HolderId::from(device.member) == holder).unwrap().airtime_factor;
    let compute_seconds = |stripe: &Stripe| {
        let mut factors: Vec<f64> = stripe.locations.iter().map(|location| get_factor(location.holder)).collect();
        factors.sort_by(f64::total_cmp);
        factors[..stripe.data_count.into()].iter().sum::<f64>() * stripe.fragment_size() as f64 / LINK_BYTES_PER_SECOND
    };
    site.manifest().iter_stripes().map(|stripe| compute_seconds(stripe)).sum()
}

#[track_caller]
fn assert_near_optimum(duration: Duration, optimum_seconds: f64) {
    assert!(duration.as_secs_f64() < 1.15 * optimum_seconds, "took {duration:?}; the optimum is {optimum_seconds} s");
}

#[test]
fn a_rebuild_asks_slow_holders_only_for_a_probe() {
    let mut site = create_site(50, 150);
    set_airtime_factor(&mut site, 0..10, 25.0);
    assert_near_optimum(site.rebuild_from_devices(), compute_optimum(&site));
    assert!(site.devices[..10].iter().all(|device| device.uploaded_bytes < 10_000));
    let mean_bytes = site.sum_uploaded_bytes() / 40;
    assert!(site.devices.iter().all(|device| device.uploaded_bytes < mean_bytes * 3 / 2));
}

#[test]
fn a_rebuild_that_needs_slow_holders_uses_the_cheapest_and_check_predicts_it() {
    let mut site = create_site(40, 50);
    set_airtime_factor(&mut site, 3..7, 4.0);
    set_airtime_factor(&mut site, 7..40, 25.0);
    let duration = site.rebuild_from_devices();
    assert_near_optimum(duration, compute_optimum(&site));

    let Ok(AdminReply::Readiness(report)) = site.send_admin_request(AdminRequest::CheckReadiness) else {
        panic!("no report")
    };
    let margin_seconds = report.expected_rebuild_seconds as f64 - duration.as_secs_f64();
    assert!((0.0..7.0).contains(&margin_seconds), "the estimate exceeds the rebuild by {margin_seconds} s");
}

/// No fragment of 6.4 kB gives this link model a long sample, so every turn is a probe.
#[test]
fn a_probe_of_small_fragments_fills_its_grant() {
    let config = crate::archive::ArchiveConfig { max_data_count: 32, ..create_unspread_config() };
    let mut site = Site::start_with(config, 128, 100_000_000);
    site.seal_stripes(100);
    let (duration, optimum_seconds) = (site.rebuild_from_devices(), compute_optimum(&site));
    assert!(duration.as_secs_f64() < 2.5 * optimum_seconds, "took {duration:?}; the optimum is {optimum_seconds} s");
}

#[test]
fn a_rebuild_follows_rates_that_swap() {
    let mut site = create_site(40, 300);
    set_airtime_factor(&mut site, 0..20, 4.0);
    let optimum_seconds = compute_optimum(&site);
    site.start_server(MemoryFiles::default());
    site.run_for(4 * SECOND);
    set_airtime_factor(&mut site, 0..20, 1.0);
    set_airtime_factor(&mut site, 20..40, 4.0);
    assert_near_optimum(4 * SECOND + site.finish_restore(), optimum_seconds);
}

#[test]
fn a_rebuild_learns_to_use_several_cells_at_once() {
    let mut site = create_site(50, 300);
    set_airtime_factor(&mut site, 0..50, 5.0);
    site.cell_count = 5;
    let (duration, optimum_seconds) = (site.rebuild_from_devices(), compute_optimum(&site) / 5.0);
    assert!(duration.as_secs_f64() < 1.4 * optimum_seconds, "took {duration:?}; the optimum is {optimum_seconds} s");
}

#[test]
fn a_rebuild_fills_every_reported_cell() {
    let mut site = create_site(50, 300);
    set_airtime_factor(&mut site, 0..50, 5.0);
    (site.cell_count, site.reports_cells) = (5, true);
    assert_near_optimum(site.rebuild_from_devices(), compute_optimum(&site) / 5.0);
}

#[test]
fn a_holder_that_stops_answering_costs_one_turn() {
    let mut site = create_site(50, 150);
    let baseline_duration = site.rebuild_from_devices();
    site.start_server(MemoryFiles::default());
    site.run_for(SECOND);
    site.devices[..5].iter_mut().for_each(|device| device.behavior = Behavior::Silent);
    let delay = (SECOND + site.finish_restore()).saturating_sub(baseline_duration);
    assert!(delay < 5 * Duration::from_millis(100), "{delay:?}");
}

#[test]
fn new_stripes_go_to_fast_devices_if_those_are_enough() {
    let mut site = create_site(70, 30);
    set_airtime_factor(&mut site, 0..15, 25.0);
    site.rebuild_from_devices();
    site.seal_stripes(8);
    let slow_holders: Vec<HolderId> = site.devices[..15].iter().map(|device| device.member.into()).collect();
    for stripe in site.manifest().iter_segment_stripes(site.manifest().segments.last().unwrap()) {
        assert!(stripe.locations.iter().all(|location| !slow_holders.contains(&location.holder)));
    }
}
