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

/// Known issue: in the first two seeds an erased value stays readable, in the third a record has conflicts that its
/// branch lacks, and in the last a repeated salvage logs a further marker.
#[test]
#[should_panic(expected = "known seeds fail")]
fn the_seeds_of_known_differences_pass() {
    assert_eq!(list_failed_seeds([914000119, 914000997, 914000135, 914000748]), [0; 0], "known seeds fail");
}

fn list_failed_seeds(seeds: impl IntoIterator<Item = u64>) -> Vec<u64> {
    let fails = |&seed: &u64| {
        let run_seed = || {
            let branch = generate_branch(seed);
            let mut site = RecoveredSite::new(seed, &branch);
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
        std::panic::catch_unwind(run_seed).inspect_err(|_| println!("seed {seed} has failed")).is_err()
    };
    seeds.into_iter().filter(fails).collect()
}
