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
    assert_eq!(Vec::from_iter(select_seeds().filter(fails)), [0; 0], "failed seeds");
}
