//! The fixed quick set of seeds.

use pallas_sim::campaign::{run_seed, run_seeds};
use pallas_sim::{Counter, Options, Situation};
use pallas_wire::simulation::RareState;

#[test]
fn the_quick_set_has_no_violation() {
    assert_eq!(run_seeds(0..200, |seed| run_seed(seed, Options::default())).violations, [].into());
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
    for situation in [Situation::TeamDeliveredByCarrier, Situation::CopiesTampered, Situation::CredentialRenewed] {
        assert!(report.occurrences.contains_key(&Counter::Site(situation)), "{situation:?} occurs in no seed");
    }
}

#[test]
fn copies_of_background_uploads_cause_no_violation() {
    let options = Options { has_relay: true, is_upload_forced: true, ..Options::default() };
    let report = run_seeds(100..140, |seed| run_seed(seed, options));
    assert_eq!(report.violations, [].into());
    for situation in [Situation::UploadDeliveredByCarrier, Situation::ObsoleteUploadCopyRejected] {
        assert!(report.occurrences.contains_key(&Counter::Site(situation)), "{situation:?} occurs in no seed");
    }
}

#[test]
fn partial_copies_of_records_cause_no_violation() {
    let options = Options { is_on_demand_forced: true, ..Options::default() };
    let report = run_seeds(20_240..20_280, |seed| run_seed(seed, options));
    assert_eq!(report.violations, [].into());
    for state in [RareState::SectionFetched, RareState::WriteAwaitedRecords] {
        assert!(report.occurrences.contains_key(&Counter::Protocol(state)), "{state:?} occurs in no seed");
    }
}

#[test]
fn rekeys_before_a_forced_recovery_cause_no_violation() {
    let options = Options { is_rekey_forced: true, is_flood_forced: true, ..Options::default() };
    assert_eq!(run_seeds(0..30, |seed| run_seed(seed, options)).violations, [].into());
}

#[test]
fn seeds_that_stalled_for_lack_of_space_make_progress() {
    let seeds = [70101949, 70242886, 70987311, 91000465, 91014690, 91017728, 91018656, 91018948, 91021357];
    let report = run_seeds(0..seeds.len() as u64, |index| run_seed(seeds[index as usize], Options::default()));
    assert_eq!(report.violations, [].into());
}

#[test]
fn a_rekey_does_not_repeat_its_step_on_a_full_site() {
    let report = run_seed(646, Options::default());
    assert_eq!(report.violations, [].into());
    assert!(report.step_count < 50_000, "the run took {} steps", report.step_count);
}

#[test]
fn no_seal_splits_a_bundle_whose_successor_lacks_space() {
    assert_eq!(run_seed(313_214_471, Options::default()).violations, [].into());
}

/// A page ends within a batch; a delayed page restores a copy that an own edit moves into a newer page that omitted it;
/// a feed shows an edit of a record that has entered a subscription; and an index page omits an uncached record whose own
/// write lacks its receipt. In the next two, a restart brings back marks that a full store could not replace. In the
/// last, an incomplete page omits a record whose absence a released edit has refuted.
#[test]
fn the_seeds_of_former_wrong_answers_have_no_violation() {
    for seed in [25_364, 153_702_671, 153_709_664, 26_606, 33_087, 36_721, 1_948, 8_365, 640_403_954] {
        assert_eq!(pallas_sim::campaign::run_answers_seed(seed, Options::default()).violations, [].into());
    }
}

#[test]
fn a_subscribed_record_with_an_own_saved_edit_is_readable_offline() {
    assert_eq!(pallas_sim::campaign::run_answers_seed(7_700_111_586, Options::default()).violations, [].into());
}

#[test]
fn a_write_that_an_upload_adds_during_the_healing_is_logged() {
    assert_eq!(run_seed(2_430, Options { is_erasure_forced: true, ..Options::default() }).violations, [].into());
}

#[test]
fn a_salvaged_marker_keeps_a_put_that_follows_each_erasure() {
    assert_eq!(run_seed(2_841, Options { is_erasure_forced: true, ..Options::default() }).violations, [].into());
}

#[test]
fn uploads_beside_erasures_and_forced_recoveries_cause_no_violation() {
    let options = Options { is_upload_forced: true, is_erasure_forced: true, ..Options::default() };
    assert_eq!(
        run_seeds(0..30, |seed| run_seed(seed, Options { is_flood_forced: seed % 2 == 0, ..options })).violations,
        [].into()
    );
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
        assert_eq!(run_seed(seed, Options::default()).violations, [].into(), "{bug}");
    }
}
