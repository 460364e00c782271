//! A site that collapsed under an earlier link policy. Keys and timers differ in each run, so the bound is wide.

use super::*;

fn parse_options(arguments: &str) -> Options {
    let common = "virtual_site --absent-devices 0 --roaming-devices 0 --skip-drain";
    Options::parse_from(common.split(' ').chain(arguments.split(' ')))
}

#[test]
#[ignore = "takes half a minute of CPU time"]
fn hidden_stations_answer_the_reference_load() {
    let options = parse_options("--devices 300 --link hidden_groups=3 --history-mb 1 --serve 600 --period 8s");
    let reports = run_in_virtual_time(options.seed, async |network| {
        let site = Site::start(network, options).await;
        sleep(WARM_UP_DURATION).await;
        measure_service(&site).await
    });
    assert!(reports[0].get_latency(0.9) < Duration::from_secs(5), "{}", reports[0]);
}
