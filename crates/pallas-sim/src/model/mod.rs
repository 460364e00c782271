//! Exhaustive checks of abstract models of the register and of tail recovery.
//!
//! In both models, one step delivers a request and records its response. That covers delayed, lost and duplicated
//! messages, because any earlier request may be delivered at any time and a server may ignore any response.

mod register;
mod tail;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

pub use self::register::RegisterModel;
pub use self::tail::TailModel;

/// The result of exploring one model.
#[derive(Debug)]
pub struct ModelReport {
    pub state_count: usize,
    /// The name of each failed property, with the actions that violate it. An unreachable state has no actions.
    pub failures: Vec<(&'static str, Vec<String>)>,
}

/// Explores every state of `model`, or stops at the first counterexample.
pub fn check_model<M>(model: M) -> ModelReport
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let properties = model.properties();
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let (invariants, examples): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation.discovery_is_failure());
    let mut failures = Vec::new();
    for property in invariants {
        if let Some(path) = checker.discovery(property.name) {
            failures.push((property.name, path.into_actions().iter().map(|action| format!("{action:?}")).collect()));
        }
    }
    if failures.is_empty() {
        let unreached = examples.iter().filter(|property| checker.discovery(property.name).is_none());
        failures.extend(unreached.map(|property| (property.name, Vec::new())));
    }
    ModelReport { state_count: checker.unique_state_count(), failures }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_failures(report: ModelReport) -> Vec<&'static str> {
        report.failures.into_iter().map(|(name, _)| name).collect()
    }

    #[test]
    fn the_register_is_safe_across_a_voter_change_and_a_succession() {
        assert_eq!(check_model(RegisterModel::new(2)).failures, []);
    }

    #[test]
    fn the_register_fails_with_a_smaller_quorum() {
        let failures = list_failures(check_model(RegisterModel { quorum: 2, ..RegisterModel::new(2) }));
        assert_eq!(failures, [register::ONE_WINNER]);
    }

    #[test]
    fn the_register_fails_without_the_joint_value() {
        let failures = list_failures(check_model(RegisterModel { has_joint_step: false, ..RegisterModel::new(2) }));
        assert_eq!(failures, [register::COMMITS_SURVIVE]);
    }

    #[test]
    fn tail_recovery_is_safe_and_decides() {
        assert_eq!(check_model(TailModel::new(5, 2, 4, 1)).failures, []);
    }

    #[test]
    fn tail_recovery_fails_with_a_smaller_quorum() {
        let model = TailModel::new(5, 2, 4, 1);
        for lowered in [TailModel { fence_quorum: 2, ..model }, TailModel { write_quorum: 3, ..model }] {
            assert_eq!(list_failures(check_model(lowered)), [tail::SAVED_BATCHES_SURVIVE]);
        }
    }

    #[test]
    fn tail_recovery_blocks_if_w_is_below_k_plus_2f() {
        assert_eq!(list_failures(check_model(TailModel::new(5, 2, 3, 1))), [tail::ALL_ANSWERS_DECIDE]);
    }
}
