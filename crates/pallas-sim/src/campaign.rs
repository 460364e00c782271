//! Runs seeds in parallel, and adds up their results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use pallas_wire::simulation::{set_mutation, take_rare_state_counts};
use rayon::iter::{ParallelBridge, ParallelIterator};

use crate::answers::check_answers;
use crate::environment::Counter;
use crate::provisional::check_provisional_reads;
use crate::scenario::run_scenario;
use crate::settings::{Bug, Options};
use crate::violation::{Check, Violation};
use crate::world::World;

thread_local! {
    /// The seed that this thread is running, for a panic hook in a build that cannot unwind.
    pub static CURRENT_SEED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Occurrences {
    pub total_count: u64,
    /// The number of seeds with at least one occurrence.
    pub seed_count: u64,
}

/// The results of one or more seeds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub seed_count: u64,
    pub step_count: u64,
    pub virtual_time: Duration,
    /// A digest of every message and its time. Equal builds give equal digests for equal seeds.
    pub fingerprint: u64,
    pub occurrences: BTreeMap<Counter, Occurrences>,
    pub violations: BTreeMap<u64, Violation>,
}

impl Report {
    fn merge(mut self, other: Self) -> Self {
        self.seed_count += other.seed_count;
        self.step_count += other.step_count;
        self.virtual_time += other.virtual_time;
        self.fingerprint ^= other.fingerprint;
        for (counter, added) in other.occurrences {
            let occurrences = self.occurrences.entry(counter).or_default();
            occurrences.total_count += added.total_count;
            occurrences.seed_count += added.seed_count;
        }
        self.violations.extend(other.violations);
        self
    }
}

pub fn run_seed(seed: u64, options: Options) -> Report {
    run_world(seed, options, |world| {
        check_answers(seed, false)?;
        check_provisional_reads(seed)?;
        run_scenario(world)
    })
}

/// Runs only the part of `seed` that checks a device's answers against their model.
pub fn run_answers_seed(seed: u64, options: Options) -> Report {
    run_world(seed, options, |_| check_answers(seed, options.is_tracing).and_then(|()| check_provisional_reads(seed)))
}

/// Runs `scenario` on the world of `seed`. A panic counts as a violation.
pub(crate) fn run_world(
    seed: u64,
    options: Options,
    scenario: impl FnOnce(&mut World) -> Result<(), Violation>,
) -> Report {
    CURRENT_SEED.set(seed);
    set_mutation(if let Some(Bug::Protocol(mutation)) = options.bug { Some(mutation) } else { None });
    let has_relay = options.has_relay || options.bug.is_some_and(Bug::needs_relay);
    let mut world = World::new(seed, Options { has_relay, ..options });
    let result = catch_unwind(AssertUnwindSafe(|| scenario(&mut world))).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Violation {
            check: Check::NoPanic,
            time: world.environment.now,
            description: message.unwrap_or_default().into(),
        })
    });
    let rare_states = take_rare_state_counts().into_iter().map(|(state, count)| (Counter::Protocol(state), count));
    let counts = world.environment.counts.into_iter().chain(rare_states);
    Report {
        seed_count: 1,
        step_count: world.step_count,
        virtual_time: world.environment.now,
        fingerprint: world.fingerprint,
        occurrences: counts
            .map(|(counter, total_count)| (counter, Occurrences { total_count, seed_count: 1 }))
            .collect(),
        violations: result.err().map(|violation| (seed, violation)).into_iter().collect(),
    }
}

/// Calls `run` for each of `seeds` on rayon's thread pool.
pub fn run_seeds(seeds: Range<u64>, run: impl Fn(u64) -> Report + Send + Sync) -> Report {
    seeds.par_bridge().map(run).reduce(Report::default, Report::merge)
}

/// Returns one of the first of `seeds` that has a violation.
pub fn find_violation(seeds: Range<u64>, options: Options) -> Option<(u64, Violation)> {
    seeds.par_bridge().find_map_any(|seed| run_seed(seed, options).violations.pop_first())
}
