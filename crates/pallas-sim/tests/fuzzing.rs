//! The seeded, quick part of fuzzing. It has a process of its own, so that the memory limit applies to it alone.

use pallas_sim::campaign::run_seeds;
use pallas_sim::fuzzing::run_fuzz_seed;
use pallas_sim::{Counter, Options, Situation};

/// An allocation beyond the limit aborts the test. One decompression may take 64 MiB, and two threads run.
#[global_allocator]
static ALLOCATOR: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 512 << 20);

#[test]
fn altered_messages_and_rows_cause_no_panic_or_unbounded_allocation() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    let report = pool.install(|| run_seeds(0..200, |seed| run_fuzz_seed(seed, Options::default())));
    assert_eq!(report.violations, [].into());
    for situation in [Situation::MessageFuzzed, Situation::StoredRowFuzzed] {
        assert!(report.occurrences.contains_key(&Counter::Site(situation)), "{situation:?}");
    }
}
