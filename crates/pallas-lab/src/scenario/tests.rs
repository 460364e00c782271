use std::path::Path;
use std::time::Duration;

use rand::SeedableRng;

use super::*;

const HEADER: &str = "duration = '100s'\n[[devices]]\ngroup = 'ward'\ncount = 10\n";

fn parse_scenario(rest: &str) -> Result<Scenario> {
    Scenario::parse(&format!("{HEADER}{}", rest.replace("; ", "\n")), 1)
}

#[test]
fn units_are_decimal_and_signed() {
    assert_eq!(BitRate::try_from("1.5 Mbit/s".to_owned()).unwrap(), BitRate(1.5e6));
    assert_eq!(TimeOffset::try_from("-8h".to_owned()).unwrap(), TimeOffset(-8 * 3_600_000));
    let scenario = parse_scenario("[workload]; history_bytes = '20GB'").unwrap();
    assert_eq!(scenario.workload.history_bytes.0, 20_000_000_000);
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let text = format!("\u{feff}{}", HEADER.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&text, 1).unwrap().count_devices(), 10);
}

#[test]
fn errors_name_their_cause() {
    for (text, expected) in [
        ("colour = 'red'", "unknown field `colour`"),
        ("online = '1s'", "`online` and `offline`"),
        ("[link]; rat = '1Mbit'", "unknown field `rat`"),
        ("[link]; rate = '1MB'", "not a rate"),
        ("[link]; cells = 0", "cells = 0"),
        ("[other_binary]; device_share = 0.5", "missing key `path`"),
        ("[other_binary]; path = 'no-such-file'", "is not a file"),
        ("[other_binary]; servers = ['spare']", "no event starts server"),
        ("[link]; loss = 2", "loss = 2"),
        ("subscribe = [{ collection = 'c', share = 0 }]", "share = 0"),
        ("[workload]; searches_per_second = 1", "needs workload.index"),
        ("[[events]]; at = '1s'; action = 'subscribe'; devices = 'ward'; share = 1", "missing key `collection`"),
        ("[[events]]; at = '1s'; action = 'heal'; count = 2", "unknown key `count`"),
        ("[[events]]; at = '1s'; action = 'set_link'; los = 0.1", "unknown field `los`"),
        ("[[events]]; at = '1s'; action = 'wipe'; server = 'primary'", "unknown server action"),
        ("[[events]]; at = '1s'; action = 'kill'; server = 'spare'", "no event starts server"),
        ("[[events]]; at = '1s'; action = 'start'; server = '../x'", "must consist of letters"),
        ("[[events]]; at = '1s'; action = 'kill'; devices = 'wards'", "unknown name \"wards\""),
        ("[[events]]; at = '1s'; action = 'kill'; devices = [10]", "device number 10"),
        ("[[events]]; at = '2m'; action = 'heal'", "exceeds the scenario's duration"),
    ] {
        let message = format!("{:#}", parse_scenario(text).unwrap_err());
        assert!(message.contains(expected), "{text}: {message}");
    }
}

#[test]
fn repetitions_interleave_and_simultaneous_events_keep_file_order() {
    let scenario = parse_scenario(
        "[[events]]; at = '20s'; action = 'kill'; server = 'serving'; \
         [[events]]; at = '10s'; every = '10s'; until = '30s'; action = 'heal'",
    )
    .unwrap();
    let actual: Vec<_> = scenario.list_live_events().map(|(time, event)| (time, event.description.as_str())).collect();
    let expected = [(10, "heal"), (20, "kill server=serving"), (20, "heal"), (30, "heal")];
    assert_eq!(actual, expected.map(|(seconds, description)| (Duration::from_secs(seconds), description)));
}

#[test]
fn group_keys_become_preload_actions() {
    let scenario = parse_scenario("replaced = 0.2; absent_since = '-3s'").unwrap();
    let actions = scenario.list_preload_actions(10_000, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let summarize_action = |(time, action): &(TimeOffset, Action)| match action {
        Action::Devices { selection, action, .. } => (time.0, *action, selection.terms.len()),
        _ => panic!("unexpected action {action:?}"),
    };
    let expected =
        [(-4000, DeviceAction::Replace, 1), (-3000, DeviceAction::Disconnect, 10), (-2000, DeviceAction::Replace, 1)];
    assert_eq!(actions.iter().map(summarize_action).collect::<Vec<_>>(), expected);
}

#[test]
fn random_schedules_depend_only_on_the_seed_and_damage_at_most_two_stores() {
    use DeviceAction::{Clone, Corrupt, Destroy, Rollback, Wipe};
    let text = format!("{HEADER}[random]\nuntil = '80s'\nmean_gap = '1s'");
    let generate_events = |seed| Scenario::parse(&text, seed).unwrap().events;
    for seed in 0..50 {
        let events = generate_events(seed);
        assert_eq!(events, generate_events(seed));
        assert_ne!(events, generate_events(seed + 1));
        let is_damage = |event: &&Event| {
            matches!(event.action, Action::Devices { action: Destroy | Wipe | Rollback | Clone | Corrupt, .. })
        };
        assert!(events.iter().filter(is_damage).count() <= 2);
    }
}

#[test]
fn random_runs_draw_hidden_stations_damaged_files_and_another_binary() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/random.toml");
    let overrides = [toml::toml! { other_binary = { path = "Cargo.toml" } }];
    let scenarios =
        Vec::from_iter((0..100).map(|seed| Fleet::load(&path, seed, &overrides).unwrap().sites.remove(0).scenario));
    let predicates: [fn(&&Scenario) -> bool; 4] = [
        |scenario| LinkConfig::from_keys(&scenario.link).unwrap().hidden_groups > 1,
        |scenario| scenario.events.iter().any(|event| event.description.starts_with("damage_file")),
        |scenario| (0..20).filter(|number| scenario.other_binary.includes_device(*number)).count() >= 10,
        |scenario| !scenario.other_binary.servers.is_empty(),
    ];
    let counts = predicates.map(|predicate| scenarios.iter().filter(predicate).count());
    assert!(counts.iter().all(|count| (20..90).contains(count)), "{counts:?}");
}

#[test]
fn the_fleet_has_40_sites_and_12000_devices() {
    let fleet = Fleet::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/fleet.toml"), 1, &[]).unwrap();
    let device_count: usize = fleet.sites.iter().map(|site| site.scenario.count_devices()).sum();
    assert_eq!((fleet.sites.len(), device_count), (40, 12_000));
}

#[test]
fn committed_scenarios_are_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths: Vec<_> = crate::files::list_files(&directory).map(|(path, _)| path).collect();
    assert!(!paths.is_empty());
    for path in paths {
        Fleet::load(&path, 1, &[]).unwrap();
    }
}
