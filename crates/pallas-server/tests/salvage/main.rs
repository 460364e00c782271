//! Salvages random branches in a random order, and compares the result with what each branch showed (rule F8).
//!
//! `PALLAS_SALVAGE_SEEDS=FIRST..END` selects other seeds.

mod branch;
mod comparison;
mod log;
mod recovered_site;

use std::ops::Range;

use self::branch::generate_branch;
use self::comparison::{assert_site_matches_branch, describe_log};
use self::recovered_site::RecoveredSite;

fn select_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("PALLAS_SALVAGE_SEEDS") else { return 0..40 };
    let (first, end) = text.split_once("..").expect("PALLAS_SALVAGE_SEEDS must be FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn a_record_that_only_one_branch_wrote_ends_as_that_branch_showed_it() {
    assert_eq!(list_failed_seeds(select_seeds()), [0; 0], "failed seeds");
}

#[test]
fn the_tail_that_follows_a_lost_stripe_regains_its_outcomes() {
    assert_eq!(run_seeds(select_seeds(), true), [0; 0], "failed seeds");
}

#[test]
fn a_restored_batch_ends_with_its_effect_although_one_of_its_records_is_erased_later() {
    assert_eq!(run_seeds([115, 152, 281], true), [0; 0]);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_restored_batch_loses_its_conflict_although_the_tail_erases_one_of_its_records() {
    assert_eq!(run_seeds([248], true), [0; 0], "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_open_conflicts_are_those_of_the_branch_after_a_lost_stripe() {
    assert_eq!(run_seeds([1016, 1044, 1397], true), [0; 0], "known issue");
}

#[test]
fn no_conflict_shows_an_erased_value_whose_deletion_was_lost() {
    assert_eq!(list_failed_seeds([914000119]), [0; 0]);
}

#[test]
fn no_rejected_deletion_shows_an_erased_value_whose_deletion_was_lost() {
    assert_eq!(list_failed_seeds([914000997]), [0; 0]);
}

#[test]
fn a_record_has_no_conflicts_that_its_branch_lacks() {
    assert_eq!(list_failed_seeds([914000135]), [0; 0]);
}

#[test]
fn a_repeated_salvage_logs_no_further_marker() {
    assert_eq!(list_failed_seeds([914000748]), [0; 0]);
}

#[test]
fn a_repeated_salvage_logs_no_change_that_a_retained_marker_has_removed() {
    assert_eq!(list_failed_seeds([917000694]), [0; 0]);
}

#[test]
fn a_later_put_that_its_outbox_has_logged_as_erased_is_restored() {
    assert_eq!(list_failed_seeds([919000335]), [0; 0]);
}

#[test]
fn an_overwrite_that_has_edited_an_erased_value_stays_listed() {
    assert_eq!(list_failed_seeds([919000224]), [0; 0]);
}

#[test]
fn a_conflict_that_its_branch_has_resolved_is_resolved_beside_a_rival() {
    assert_eq!(list_failed_seeds([919000150]), [0; 0]);
}

#[test]
fn a_repeated_salvage_logs_no_further_resolution() {
    assert_eq!(list_failed_seeds([919000731]), [0; 0]);
}

#[test]
fn a_batch_that_resolves_an_erased_conflict_keeps_its_effect() {
    assert_eq!(list_failed_seeds([922000380, 922000581]), [0; 0]);
}

#[test]
#[should_panic(expected = "known issue")]
fn an_unsealed_overwrite_of_a_record_with_a_shared_erasure_is_listed() {
    assert_eq!(list_failed_seeds([923000409]), [0; 0], "known issue");
}

fn list_failed_seeds(seeds: impl IntoIterator<Item = u64>) -> Vec<u64> {
    run_seeds(seeds, false)
}

/// Returns the seeds that fail.
fn run_seeds(seeds: impl IntoIterator<Item = u64>, has_restored_tail: bool) -> Vec<u64> {
    let fails = |&seed: &u64| {
        let run_seed = |has_own_writes| {
            let branch = generate_branch(seed);
            let mut site = RecoveredSite::new(seed, &branch, has_own_writes, has_restored_tail);
            site.salvage_all_sources();
            assert_site_matches_branch(&site, &branch);
            // Every start of a server reads the batches again.
            let position = site.log.get_position();
            site.salvage_batches_again();
            assert_eq!(
                site.log.get_position(),
                position,
                "a repeated salvage has logged a write:\n{}",
                describe_log(&site.log)
            );
        };
        std::panic::catch_unwind(|| [true, false].map(run_seed))
            .inspect_err(|_| println!("seed {seed} has failed"))
            .is_err()
    };
    seeds.into_iter().filter(fails).collect()
}
