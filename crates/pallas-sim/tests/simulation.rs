//! The fixed quick set of seeds.

use pallas_sim::campaign::{Report, run_seed, run_seeds};
use pallas_sim::{Counter, Options, Situation};
use pallas_wire::simulation::RareState;

#[track_caller]
fn assert_occurrences(report: &Report, counters: impl IntoIterator<Item = Counter>) {
    for counter in counters {
        assert!(report.occurrences.contains_key(&counter), "{counter:?} occurs in no seed");
    }
}

#[test]
fn the_quick_set_has_no_violation_and_includes_shortages_of_space() {
    let report = run_seeds(0..200, |seed| run_seed(seed, Options::default()));
    assert_eq!(report.violations, [].into());
    // A manifest, a seal and an unsaved batch lack space, and the status must report writes that wait.
    let states = [RareState::PublicationReduced, RareState::PrefixSealed, RareState::RecoveryReserveUsed];
    assert_occurrences(&report, states.map(Counter::Protocol));
    assert_occurrences(&report, [Situation::WritesStalled, Situation::SpaceAdded].map(Counter::Site));
    assert_occurrences(&report, [Counter::Protocol(RareState::MergeStepStarted)]);
}

#[test]
fn servers_with_two_addresses_cause_no_violation() {
    let options = Options { has_second_addresses: true, ..Options::default() };
    assert_eq!(run_seeds(0..100, |seed| run_seed(seed, options)).violations, [].into());
}

#[test]
fn carriers_cause_no_violation_with_erasures_and_forced_recoveries() {
    let options = Options { has_relay: true, ..Options::default() };
    let flood_options = Options { is_flood_forced: true, is_erasure_forced: true, ..options };
    let report = run_seeds(0..60, |seed| run_seed(seed, if seed % 3 == 0 { flood_options } else { options }));
    assert_eq!(report.violations, [].into());
    assert_occurrences(
        &report,
        [Situation::TeamDeliveredByCarrier, Situation::CopiesTampered, Situation::CredentialRenewed].map(Counter::Site),
    );
}

#[test]
fn copies_of_background_uploads_cause_no_violation() {
    let options = Options { has_relay: true, is_upload_forced: true, ..Options::default() };
    let report = run_seeds(100..140, |seed| run_seed(seed, options));
    assert_eq!(report.violations, [].into());
    assert_occurrences(
        &report,
        [Situation::UploadDeliveredByCarrier, Situation::ObsoleteUploadCopyRejected].map(Counter::Site),
    );
}

#[test]
fn partial_copies_of_records_cause_no_violation() {
    let options = Options { is_on_demand_forced: true, ..Options::default() };
    let report = run_seeds(20_240..20_280, |seed| run_seed(seed, options));
    assert_eq!(report.violations, [].into());
    assert_occurrences(&report, [RareState::SectionFetched, RareState::WriteAwaitedRecords].map(Counter::Protocol));
}

#[test]
fn rekeys_before_a_forced_recovery_cause_no_violation() {
    let options = Options { is_rekey_forced: true, is_flood_forced: true, ..Options::default() };
    assert_eq!(run_seeds(0..30, |seed| run_seed(seed, options)).violations, [].into());
}

#[test]
fn uploads_beside_erasures_and_forced_recoveries_cause_no_violation() {
    let options = Options { is_upload_forced: true, is_erasure_forced: true, ..Options::default() };
    let report = run_seeds(0..30, |seed| run_seed(seed, Options { is_flood_forced: seed % 2 == 0, ..options }));
    assert_eq!(report.violations, [].into());
    assert_occurrences(&report, [Counter::Protocol(RareState::BackgroundUploadCompleted)]);
}

#[test]
fn a_page_that_equals_a_subpage_of_its_publication_keeps_the_listed_fragments() {
    for (seed, is_upload_forced) in [(650_841_973, false), (650_902_385, false), (651_043_549, true)] {
        assert_eq!(run_seed(seed, Options { is_upload_forced, ..Options::default() }).violations, [].into());
    }
}

#[test]
fn a_seed_replays_exactly_and_differs_from_the_next() {
    let run_range = |seeds| run_seeds(seeds, |seed| run_seed(seed, Options::default()));
    assert_eq!(run_range(0..10), run_range(0..10));
    assert_ne!(run_range(0..1).fingerprint, run_range(1..2).fingerprint);
}

#[cfg(debug_assertions)]
#[test]
#[ignore = "slow; .ci/run-tests runs it"]
fn each_mutation_fails_a_seed_that_passes_without_it() {
    for bug in pallas_sim::Bug::list_all() {
        let violation =
            pallas_sim::campaign::find_violation(0..2_000, Options { bug: Some(bug), ..Options::default() });
        let (seed, _) = violation.unwrap_or_else(|| panic!("no seed catches {bug}"));
        let control_options = Options { has_relay: bug.needs_relay(), ..Options::default() };
        assert_eq!(run_seed(seed, control_options).violations, [].into(), "{bug}");
    }
}
