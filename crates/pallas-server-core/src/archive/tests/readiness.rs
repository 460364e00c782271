use super::site::*;
use crate::archive::status::{Advice, DrillOutcome, DrillReport, ReadinessReport, Verdict};
use crate::archive::{AdminReply, AdminRequest, ArchiveConfig};

pub(super) fn check_readiness(site: &mut Site) -> ReadinessReport {
    let Ok(AdminReply::Readiness(report)) = site.send_admin_request(AdminRequest::CheckReadiness) else { panic!() };
    *report
}

fn run_drill(site: &mut Site) -> DrillReport {
    let Ok(AdminReply::Drill(report)) = site.send_admin_request(AdminRequest::RunDrill) else { panic!() };
    report
}

#[test]
fn a_check_counts_only_devices_that_answer_with_data() {
    let mut site = Site::start(40);
    site.seal_stripes(2);
    assert_eq!(check_readiness(&mut site).verdict, Verdict::Ready);

    site.devices[..20].iter_mut().for_each(|device| device.behavior = Behavior::Silent);
    site.corrupt_fragments(20..31);
    let report = check_readiness(&mut site);
    assert_eq!((report.verdict, report.now.device_count, report.now.margin), (Verdict::Blocked, 9, -1));
    assert!(matches!(&report.advice[..], [Advice::BringDevices { names }] if names.len() == 1));
}

#[test]
fn the_status_warns_while_a_stripe_lacks_one_reachable_fragment() {
    let mut site = Site::start(20);
    site.seal_stripes(1);
    let data_count = site.manifest().get_stripe(site.manifest().segments[0].stripes[0]).unwrap().data_count;
    site.disconnect(usize::from(data_count) - 1..20);
    site.run_for(MINUTE);
    let report = site.get_status().readiness.unwrap();
    assert_eq!((report.verdict, report.now.margin), (Verdict::Blocked, -1));
}

#[test]
fn a_check_asks_for_stable_devices_if_the_emptiest_hour_lacks_margin() {
    let mut site = Site::start(40);
    site.disconnect(3..40);
    site.run_for(10 * MINUTE);
    site.connect(3..40);
    site.seal_stripes(1);
    let report = check_readiness(&mut site);
    assert_eq!((report.verdict, report.advice), (Verdict::AtRisk, vec![Advice::AddStableDevices { count: 9 }]));
    assert_eq!(report.emptiest_hour.unwrap().coverage.device_count, 3);
}

#[test]
fn the_status_warns_of_scarce_storage_while_redundancy_is_still_full() {
    let mut site = Site::start_with(create_config(), 24, 1_000_000);
    site.seal_stripes(20);
    site.run_for(MINUTE);
    let report = site.get_status().readiness.unwrap();
    assert!(matches!(report.advice[..], [Advice::AddStorage { .. }]));
    assert_eq!(report.expansion, 4.0);
}

#[test]
fn a_drill_pulls_the_history_and_names_faulty_and_needed_devices() {
    let mut site = Site::start(40);
    site.seal_stripes(8);
    site.devices[3].behavior = Behavior::Corrupting;
    let report = run_drill(&mut site);
    assert_eq!((report.outcome, report.faulty_devices), (DrillOutcome::Passed, vec!["device-3".to_owned()]));
    assert!(site.sum_uploaded_bytes() >= site.get_status().stored_bytes);

    site.disconnect(0..32);
    let outcome = run_drill(&mut site).outcome;
    assert!(
        matches!(&outcome, DrillOutcome::Blocked { stripe_count: 8, needed_devices } if needed_devices.len() == 2),
        "{outcome:?}"
    );
}

#[test]
fn drills_run_on_their_schedule() {
    let config = ArchiveConfig { drill_interval: Some(10 * MINUTE), ..create_config() };
    let mut site = Site::start_with(config, 12, 100_000_000);
    site.seal_stripes(1);
    site.run_for(9 * MINUTE);
    assert_eq!(site.get_status().last_drill, None);
    site.run_for(2 * MINUTE);
    assert_eq!(site.get_status().last_drill.unwrap().outcome, DrillOutcome::Passed);
}
