use super::*;

/// Ten seconds in which the server uses one of its four cores and sends a tenth of the link's 1 MB/s.
fn create_profile() -> RebuildProfile {
    let mut profile = RebuildProfile::new(LinkCapacity { cell_count: 2, cell_bits_per_second: 4e6 }, 4);
    profile.samples.extend((0..=10).map(|seconds| ProfileSample {
        time_s: seconds as f64,
        link: LinkCounters { downlink_bytes: 100_000 * seconds, airtime_s: 0.8 * seconds as f64, ..Default::default() },
        server_times: ProcessTimes { elapsed_ms: 1000 * seconds, cpu_ms: 1000 * seconds, disk_ms: 50 * seconds },
        ..ProfileSample::default()
    }));
    profile.devices.push(DeviceRecord::default());
    profile.pull_start_s = Some(2.0);
    profile
}

#[test]
fn rebuild_that_never_serves_has_its_limit_and_an_unfinished_phase() {
    let rebuild = RebuildReport { time_to_elected_s: Some(1.0), stored_bytes: Some(20_000_000), ..Default::default() };
    let text = create_profile().build_breakdown(&rebuild).to_string();
    assert!(text.contains("**Not ready after 10.0 s.** The limit is **20.0 s**"), "{text}");
    assert!(
        text.contains("| pull, until serving (unfinished) | 10.0 s | 8.0 s | 25.0% | 5.0% | 10.0% | 60.0% | 80.0% |")
    );
    assert!(text.contains("| has had a write saved | 1 | - | - | -; 1 never | 1 waited |"), "{text}");
}

#[test]
fn phase_that_ends_with_an_earlier_one_is_omitted() {
    let rebuild = RebuildReport {
        time_to_elected_s: Some(1.0),
        time_to_serving_s: Some(6.0),
        time_to_complete_copy_s: Some(6.0),
        time_to_ready_s: Some(8.0),
        time_to_drain_s: Some(1.0),
        ..RebuildReport::default()
    };
    let phases = create_profile().build_breakdown(&rebuild).phases;
    assert_eq!(Vec::from_iter(phases.iter().map(|phase| phase.end_s)), [1.0, 2.0, 6.0, 8.0]);
    assert!(phases.iter().all(|phase| phase.is_finished));
}

#[test]
fn each_of_the_last_devices_has_one_cause() {
    let create_device =
        |seconds| DeviceRecord { sent_s: Some(f64::from(seconds)), sent_bytes: 10, ..Default::default() };
    let mut devices: Vec<_> = (1..=50).map(create_device).collect();
    devices[45].first_absence_s = Some(100.0);
    devices[46].sent_bytes = 20;
    devices[47].is_slow = true;
    devices[48] = DeviceRecord { first_absence_s: Some(1.0), is_slow: true, ..devices[48] };
    devices[49].sent_s = None;

    let milestone = Milestone::new("", &devices, |device| device.sent_s, |device| device.sent_bytes);

    assert_eq!([milestone.p50_s, milestone.p90_s, milestone.last_s], [25.0, 45.0, 49.0].map(Some));
    assert_eq!(milestone.unfinished, 1);
    assert_eq!(milestone.last_devices, Causes { absent: 1, slow_radio: 1, more_work: 1, waiting: 2 });
}
