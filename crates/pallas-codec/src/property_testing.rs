//! The configuration of this crate's property tests.

use proptest::prelude::ProptestConfig;
use proptest::test_runner::RngSeed;

/// A fixed seed and `cases` cases. `PROPTEST_RNG_SEED` and `PROPTEST_CASES` override them.
pub fn create_config(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}
