//! Judges an `available` or `stale` read: some saved version, with the device's later writes applied exactly once.

use super::reads::OwnWrite;
use super::versions::Version;
use super::writes::{Write, Writes};
use crate::checker::ReadAnswer;
use crate::checker::model::{Content, Prediction};
use crate::checker::verdict::Judgement;

/// Each optional write may double the number of possible results.
const MAX_RESULT_COUNT: usize = 64;
/// Bounds the search for one read, in applications of a write.
const MAX_STEP_COUNT: usize = 50_000;

struct OverlaidWrite<'a> {
    write: &'a Write<'a>,
    /// The store may lack the write, or may know that it did not take effect.
    is_optional: bool,
}

struct Search<'a> {
    overlay: Vec<OverlaidWrite<'a>>,
    step_count: usize,
    is_exhaustive: bool,
}

pub fn judge_overlay(
    answer: &ReadAnswer,
    bases: &[Version],
    own_writes: &[OwnWrite],
    writes: &Writes<'_>,
) -> Judgement {
    let mut search = Search { overlay: order_writes(own_writes, writes), step_count: 0, is_exhaustive: true };
    // The answer's version usually names the base, but an own saved write on top of an older base may also set it.
    let named_base = bases.binary_search_by_key(&answer.version, |base| base.state.version).ok();
    for base in named_base.map(|index| &bases[index]).into_iter().chain(bases.iter().rev()) {
        if search.step_count > MAX_STEP_COUNT {
            return Judgement::Undecided;
        }
        for result in search.list_results(base) {
            match (result.allows_value(answer.value), result) {
                (true, Content::Unknown) => search.is_exhaustive = false,
                (true, _) => return Judgement::Passed,
                (false, _) => {}
            }
        }
    }
    if search.is_exhaustive { Judgement::Violated } else { Judgement::Undecided }
}

/// Concurrent requests enter an outbox in any order. The log reveals the order of those that it holds.
fn order_writes<'a>(own_writes: &[OwnWrite], writes: &'a Writes<'_>) -> Vec<OverlaidWrite<'a>> {
    let get_position = |own: &OwnWrite| writes.all[own.index].get_position();
    let mut logged: Vec<_> = own_writes.iter().filter(|own| get_position(own).is_some()).collect();
    logged.sort_by_key(|own| get_position(own));
    let mut logged = logged.into_iter();
    let ordered =
        own_writes.iter().filter_map(|own| if get_position(own).is_some() { logged.next() } else { Some(own) });
    ordered
        .map(|own| {
            let write = &writes.all[own.index];
            let is_ineffective = write.logged.is_some_and(|item| !item.outcome.is_effective());
            OverlaidWrite { write, is_optional: !own.is_certain || is_ineffective }
        })
        .collect()
}

impl Search<'_> {
    fn list_results(&mut self, base: &Version) -> Vec<Content> {
        let mut results = vec![base.state.content.clone()];
        for OverlaidWrite { write, is_optional } in &self.overlay {
            if write.get_position().is_some_and(|position| position <= base.start_position) {
                continue;
            }
            self.step_count += results.len();
            let applied: Vec<_> = results.iter().map(|content| apply_write(content, write)).collect();
            if !is_optional {
                results.clear();
            }
            for content in applied {
                if results.len() == MAX_RESULT_COUNT {
                    self.is_exhaustive = false;
                } else if !results.contains(&content) {
                    results.push(content);
                }
            }
        }
        results
    }
}

fn apply_write(content: &Content, write: &Write<'_>) -> Content {
    match content.predict_write(write.request.op, write.get_value_text()) {
        Prediction::Effective(result) => result,
        Prediction::Conflict => content.clone(),
        Prediction::Undecided => Content::Unknown,
    }
}
