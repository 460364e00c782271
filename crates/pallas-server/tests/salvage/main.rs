//! Salvages random branches, and compares the result with what each branch showed (rules F5, F8 and E7).
//!
//! `PALLAS_SALVAGE_SEEDS=FIRST..END` selects other seeds, `PALLAS_SALVAGE_THREADS` the number of threads, and
//! `PALLAS_SALVAGE_VARIANTS` how many of the 8 variants each seed runs; 2 are one in each order.
//! With `--nocapture`, the test prints how many runs needed an adoption. Point `TMPDIR` to a file system in memory.

mod branch;
mod comparison;
mod log;
mod recovered_site;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use itertools::iproduct;
use pallas_codec::hash::Hash;
use pallas_server_core::salvage::{AdoptionOptions, AdoptionReport};

use self::branch::{Branch, generate_branch};
use self::comparison::{Comparison, describe_log};
use self::recovered_site::{RecoveredSite, Variant};

/// The digest of the branches that [`EARLIER_FAILED_SEEDS`] generate.
const EARLIER_BRANCH_DIGEST: &str = "05e0740acb092969750865a219a49cbd413520075846b95c1ff82bdad2872448";

/// Each of these has found a bug. They reach their cases only while they generate the same branches.
const EARLIER_FAILED_SEEDS: [u64; 55] = [
    41,
    71,
    170,
    579,
    878,
    941,
    420847,
    421885,
    429972,
    433605,
    433703,
    306810,
    308910,
    2280,
    4459,
    4656,
    5488,
    5574,
    103038,
    104191,
    107578,
    115,
    152,
    248,
    281,
    1016,
    1044,
    1397,
    914000119,
    914000135,
    914000748,
    914000997,
    917000694,
    919000150,
    919000224,
    919000335,
    919000731,
    922000380,
    922000581,
    923000409,
    485403416687,
    485403416700,
    485403416835,
    485403417356,
    485403417413,
    6100276540,
    6100300447,
    6100303300,
    6100307321,
    6100316696,
    930_203_736,
    930_204_393,
    930_334_860,
    930_336_489,
    952_004_165,
];

fn select_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("PALLAS_SALVAGE_SEEDS") else { return 0..40 };
    let (first, end) = text.split_once("..").expect("PALLAS_SALVAGE_SEEDS must be FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_branches_are_salvaged_in_any_order() {
    assert_eq!(list_failed_seeds(select_seeds()), [0; 0], "failed seeds");
}

#[test]
fn the_seeds_that_have_found_bugs_pass() {
    assert_eq!(list_failed_seeds(EARLIER_FAILED_SEEDS.into_iter()), [0; 0], "failed seeds");
}

#[test]
fn the_seeds_that_have_found_bugs_generate_their_original_branches() {
    let describe_branch = |seed| {
        let Branch { log, fork_position, states, record_ids, .. } = generate_branch(seed);
        let write_counts = states.iter().map(|state| (state.sealed_writes.len(), state.unsealed_writes.len()));
        (fork_position.0, log.get_position().0, Vec::from_iter(write_counts), record_ids)
    };
    let digest =
        Hash::compute(&serde_json::to_vec(&Vec::from_iter(EARLIER_FAILED_SEEDS.map(describe_branch))).unwrap());
    assert_eq!(
        digest.to_string(),
        EARLIER_BRANCH_DIGEST,
        "update the digest only for an added seed; a changed generator must keep the branches of the earlier ones"
    );
}

/// Returns the number of records that needed an adoption.
fn run_variant(seed: u64, branch: &Branch, variant: Variant) -> usize {
    let mut site = RecoveredSite::new(seed, branch, variant);
    site.salvage_all_sources();
    let comparison = Comparison::new(&site.log, branch);
    comparison.assert_writes_logged_once();
    comparison.assert_own_values(false);
    comparison.assert_equal_erasures(true);
    let linked_ids = comparison.list_linked_ids(comparison.list_written_ids());
    let differing_count = comparison.count_differing_records(&linked_ids);
    if variant.is_together {
        comparison.assert_equal_values(&linked_ids);
        if !site.has_lost_stripes && !variant.has_own_writes {
            comparison.assert_equal_conflicts(&linked_ids);
        }
    }

    let position = site.log.get_position();
    let dry_report = site.adopt_branch(AdoptionOptions { is_dry_run: true, includes_edited: false });
    assert_eq!(site.log.get_position(), position, "a dry run has logged a write");
    if dry_report != AdoptionReport::default() {
        assert_eq!(site.adopt_branch(AdoptionOptions::default()), dry_report);
    }
    assert!(
        dry_report.adopted_count >= differing_count,
        "{dry_report:?}, {}",
        Comparison::new(&site.log, branch).describe_logs()
    );
    let comparison = Comparison::new(&site.log, branch);
    comparison.assert_equal_values(&comparison.list_linked_ids(comparison.list_own_ids()));
    comparison.assert_own_values(false);

    let options = AdoptionOptions { is_dry_run: false, includes_edited: true };
    if dry_report.edited_count > 0 {
        site.adopt_branch(options);
    }
    let comparison = Comparison::new(&site.log, branch);
    comparison.assert_equal_values(&comparison.list_own_ids());
    comparison.assert_own_values(true);
    comparison.assert_branch_values_listed(&comparison.list_linked_ids(comparison.list_own_ids()));
    comparison.assert_equal_erasures(false);

    // Every start of a server reads the batches again.
    let position = site.log.get_position();
    site.salvage_batches_again();
    let report = site.adopt_branch(AdoptionOptions { is_dry_run: true, ..options });
    assert_eq!(
        (site.log.get_position(), report.adopted_count),
        (position, 0),
        "not finished:\n{}",
        describe_log(&site.log)
    );
    differing_count
}

fn list_failed_seeds(seeds: impl Iterator<Item = u64> + Send) -> Vec<u64> {
    let read_count = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (thread_count, variant_count) =
        (read_count("PALLAS_SALVAGE_THREADS", 2), read_count("PALLAS_SALVAGE_VARIANTS", 8));
    // For each variant: the runs, those that needed an adoption, and their records.
    let (seeds, failed_seeds, counts) =
        (Mutex::new(seeds), Mutex::new(Vec::new()), Mutex::new(BTreeMap::<_, [usize; 3]>::new()));
    let run_seed = |seed: u64| {
        let branch = generate_branch(seed);
        let variants = iproduct!([false, true], [false, true], [true, false]).cycle().skip(seed as usize / 2 % 4 * 2);
        for (has_restored_tail, has_own_writes, is_together) in variants.take(variant_count) {
            let variant = Variant { is_together, has_restored_tail, has_own_writes };
            let Ok(record_count) =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_variant(seed, &branch, variant)))
            else {
                println!("seed {seed} has failed with {variant:?}");
                return failed_seeds.lock().unwrap().push(seed);
            };
            let added_counts = [1, usize::from(record_count > 0), record_count];
            counts
                .lock()
                .unwrap()
                .entry(variant)
                .or_default()
                .iter_mut()
                .zip(added_counts)
                .for_each(|(sum, count)| *sum += count);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| std::iter::from_fn(|| seeds.lock().unwrap().next()).for_each(run_seed));
        }
    });
    for (variant, [run_count, adoption_count, record_count]) in counts.into_inner().unwrap() {
        println!("{variant:?}: {adoption_count} of {run_count} runs needed an adoption, for {record_count} records");
    }
    failed_seeds.into_inner().unwrap()
}
