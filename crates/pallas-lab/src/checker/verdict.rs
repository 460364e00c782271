//! Counts the observations of each check and reports them by promise.

use std::collections::HashMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::promise::{Check, PROMISES, Promise};

/// One fault usually violates a check many times. All violations are counted; this many are described.
const MAX_MESSAGES_PER_CHECK: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub check: Check,
    pub message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckReport {
    pub check: Check,
    pub description: String,
    /// Observations that support the promise.
    pub passed: u64,
    pub violated: u64,
    /// Observations that the record neither confirms nor contradicts.
    pub undecided: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PromiseResult {
    Passed,
    Violated,
    /// No observation supports or contradicts the promise.
    Untested,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PromiseReport {
    pub promise: Promise,
    pub statement: String,
    pub result: PromiseResult,
    pub checks: Vec<CheckReport>,
}

/// The run is correct exactly if `violations` is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    pub promises: Vec<PromiseReport>,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}/{:?}: {}", self.promise, self.check, self.message)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:68}{:>9}{:>9}{:>10}", "", "passed", "violated", "undecided")?;
        for promise in &self.promises {
            writeln!(formatter, "{}: {:?}", promise.statement, promise.result)?;
            for CheckReport { description, passed, violated, undecided, .. } in &promise.checks {
                writeln!(formatter, "  {description:66}{passed:9}{violated:9}{undecided:10}")?;
            }
        }
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "violation of {violation}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    Passed,
    Violated,
    Undecided,
}

impl From<bool> for Judgement {
    fn from(is_correct: bool) -> Self {
        if is_correct { Self::Passed } else { Self::Violated }
    }
}

#[derive(Default)]
struct Counters {
    passed: u64,
    violated: u64,
    undecided: u64,
    messages: Vec<String>,
}

#[derive(Default)]
pub struct Observations {
    counters: HashMap<Check, Counters>,
}

impl Observations {
    /// Counts one observation. `describe_violation` runs only for a violation that will be reported.
    pub fn add(&mut self, check: Check, judgement: impl Into<Judgement>, describe_violation: impl FnOnce() -> String) {
        let counters = self.counters.entry(check).or_default();
        match judgement.into() {
            Judgement::Passed => counters.passed += 1,
            Judgement::Undecided => counters.undecided += 1,
            Judgement::Violated => {
                counters.violated += 1;
                if counters.messages.len() < MAX_MESSAGES_PER_CHECK {
                    counters.messages.push(describe_violation());
                }
            }
        }
    }

    pub fn into_verdict(mut self) -> Verdict {
        let mut verdict = Verdict::default();
        for definition in PROMISES {
            let (promise, mut checks) = (definition.promise, Vec::new());
            for &(check, description) in definition.checks {
                let Counters { passed, violated, undecided, messages } =
                    self.counters.remove(&check).unwrap_or_default();
                verdict.violations.extend(messages.into_iter().map(|message| Violation { promise, check, message }));
                checks.push(CheckReport { check, description: description.to_owned(), passed, violated, undecided });
            }
            let (statement, result) = (definition.statement.to_owned(), summarize_checks(&checks));
            verdict.promises.push(PromiseReport { promise, statement, result, checks });
        }
        assert!(self.counters.is_empty(), "PROMISES lacks the checks {:?}", self.counters.keys());
        verdict
    }
}

fn summarize_checks(checks: &[CheckReport]) -> PromiseResult {
    if checks.iter().any(|check| check.violated > 0) {
        PromiseResult::Violated
    } else if checks.iter().any(|check| check.passed > 0) {
        PromiseResult::Passed
    } else {
        PromiseResult::Untested
    }
}
