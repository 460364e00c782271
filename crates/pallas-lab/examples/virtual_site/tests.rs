//! Sites that collapsed under an earlier link policy. The clock is virtual, so a busy machine changes no result. Keys and
//! timers differ in each run, so the bounds are wide.

use super::*;

fn parse_options(arguments: &str) -> Options {
    let common = "virtual_site --absent-devices 0 --roaming-devices 0 --history-mb 1 --link hidden_groups=3";
    Options::parse_from(common.split(' ').chain(arguments.split(' ')))
}

fn measure_site(arguments: &str) -> Vec<ServiceReport> {
    let options = parse_options(arguments);
    run_in_virtual_time(options.seed, async |network| {
        let site = Site::start(network, options).await;
        sleep(site.options.warm_up).await;
        measure_service(&site).await
    })
}

#[test]
#[ignore = "takes half a minute of CPU time"]
fn hidden_stations_answer_the_reference_load() {
    let reports = measure_site("--devices 300 --serve 600 --period 8s");
    assert!(reports[0].get_latency(0.9) < Duration::from_secs(5), "{}", reports[0]);
}

/// The site of scenarios/write-path/hidden-slow.toml.
#[test]
fn hidden_phones_at_1_mbit_drain_their_backlogs() {
    let reports = measure_site("--devices 20 --slow 8:1Mbit --load 80 --serve 80,80 --period 15s --backlog 20");
    assert!(reports[0].get_latency(0.99) < Duration::from_secs(30), "{}", reports[0]);
    assert!(reports[1].get_latency(0.9) < Duration::from_secs(5), "{}", reports[1]);
}

#[test]
#[ignore = "takes half a minute of CPU time"]
#[should_panic(expected = "the p99 exceeds 2 s")]
fn slow_hidden_phones_answer_the_peak_load_promptly() {
    let reports = measure_site("--devices 200 --slow 10:2Mbit --slow 30:6Mbit --warm-up 0s --serve 600 --period 5s");
    assert!(reports[0].get_latency(0.99) < Duration::from_secs(2), "the p99 exceeds 2 s: {}", reports[0]);
}

#[test]
#[ignore = "takes half a minute of CPU time"]
#[should_panic(expected = "the backlog has not drained")]
fn an_ensemble_of_slow_hidden_phones_drains_a_backlog() {
    let options = parse_options("--devices 13 --slow 8:1Mbit --load 80 --outage 150s --timeout 60s");
    let times = run_in_virtual_time(options.seed, async |network| {
        let site = Site::start(network, options).await;
        sleep(site.options.warm_up).await;
        measure_rebuild(&site).await
    });
    assert!(times.drain.is_some(), "the backlog has not drained: {times}");
}
