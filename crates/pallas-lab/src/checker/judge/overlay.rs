//! Judges an `available` or `stale` read: some saved version, with the device's later writes applied exactly once.

use std::collections::{BTreeMap, HashMap};

use super::read::OwnWrite;
use super::versions::Version;
use super::writes::{Write, Writes};
use crate::checker::ReadAnswer;
use crate::checker::model::{Content, Prediction};
use crate::checker::verdict::Judgement;

/// Each optional write may double the number of possible results.
const MAX_RESULT_COUNT: usize = 64;
/// Bounds the search for one read, in writes that it applies or copies.
const MAX_STEP_COUNT: usize = 50_000;

struct OverlaidWrite<'a> {
    write: &'a Write<'a>,
    /// The store may lack the write, or may know that it did not take effect.
    is_optional: bool,
    /// See [`OwnWrite::may_be_skipped`].
    may_be_skipped: bool,
    enqueued_us: u64,
}

impl OverlaidWrite<'_> {
    /// The log position, or `u64::MAX` for an unlogged write.
    fn get_sort_position(&self) -> u64 {
        self.write.get_position().unwrap_or(u64::MAX)
    }

    /// Whether `self` is before `other` in every outbox that holds both.
    fn must_precede(&self, other: &Self) -> bool {
        let precedes = |left: &Write<'_>, right: &Write<'_>| left.accepted.is_some_and(|time| time.us <= right.sent.us);
        if self.write.request.node != other.write.request.node {
            // A clone inherits writes before it accepts any.
            return self.write.sent.us < other.write.sent.us;
        }
        let is_logged_first = self.get_sort_position() < other.get_sort_position() && !other.may_be_skipped;
        precedes(self.write, other.write) || (is_logged_first && !precedes(other.write, self.write))
    }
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
            if search.match_result(answer, &result) {
                return Judgement::Passed;
            }
        }
    }
    if !search.is_exhaustive {
        return Judgement::Undecided;
    }
    let unordered_position = search.find_last_unordered_position();
    for base in bases.iter().rev().filter(|base| Some(base.start_position) < unordered_position) {
        if search.has_matching_order(answer, base) {
            return Judgement::Passed;
        }
    }
    if search.is_exhaustive { Judgement::Violated } else { Judgement::Undecided }
}

/// A write enters its outbox at some time between its request and its response. Each is given the earliest such time
/// that agrees with the log's order of its node's writes, in which unlogged writes come last.
fn order_writes<'a>(own_writes: &[OwnWrite], writes: &'a Writes<'_>) -> Vec<OverlaidWrite<'a>> {
    let create_overlaid_write = |own: &OwnWrite| {
        let write = &writes.all[own.index];
        let is_ineffective = write.logged.is_some_and(|item| !item.outcome.is_effective());
        OverlaidWrite {
            write,
            is_optional: !own.is_certain || is_ineffective,
            may_be_skipped: own.may_be_skipped,
            enqueued_us: 0,
        }
    };
    let mut overlay: Vec<_> = own_writes.iter().map(create_overlaid_write).collect();
    overlay.sort_by_key(OverlaidWrite::get_sort_position);
    let mut max_sent_us_by_node = BTreeMap::new();
    for OverlaidWrite { write, enqueued_us, .. } in &mut overlay {
        let max_sent_us = max_sent_us_by_node.entry(write.request.node.as_str()).or_insert(0);
        *max_sent_us = write.sent.us.max(*max_sent_us);
        *enqueued_us = write.accepted.map_or(u64::MAX, |accepted| accepted.us).min(*max_sent_us);
    }
    overlay.sort_by_key(|overlaid| overlaid.enqueued_us);
    overlay
}

impl Search<'_> {
    /// Whether `result` certainly equals `answer`. An unknown content that may equal it clears `is_exhaustive`.
    fn match_result(&mut self, answer: &ReadAnswer, result: &Content) -> bool {
        let (is_allowed, is_known) = (result.allows_value(answer.value), *result != Content::Unknown);
        self.is_exhaustive &= is_known || !is_allowed;
        is_allowed && is_known
    }

    /// A base at or after the returned position has only one order of its later writes. `None` if every base has.
    fn find_last_unordered_position(&self) -> Option<u64> {
        let writes = || self.overlay.iter().enumerate();
        writes()
            .filter(|(_, left)| left.may_be_skipped || left.write.logged.is_none())
            .flat_map(|left| writes().filter(move |right| left.0 != right.0).map(move |right| (left.1, right.1)))
            .filter(|(left, right)| !left.must_precede(right) && !right.must_precede(left))
            .map(|(left, right)| left.get_sort_position().min(right.get_sort_position()))
            .max()
    }

    /// Searches depth-first through the orders that `must_precede` allows for the writes after `base`. Orders that
    /// reach the same content with the same remaining writes are continued once.
    fn has_matching_order(&mut self, answer: &ReadAnswer, base: &Version) -> bool {
        let is_later = |&index: &usize| self.overlay[index].get_sort_position() > base.start_position;
        let later_indexes: Vec<_> = (0..self.overlay.len()).filter(is_later).collect();
        let mut stack = vec![(later_indexes, base.state.content.clone())];
        let mut visited = HashMap::<Vec<usize>, Vec<Content>>::new();
        while let Some((remaining, content)) = stack.pop() {
            let required: Vec<_> =
                remaining.iter().copied().filter(|&index| !self.overlay[index].is_optional).collect();
            if required.is_empty() && self.match_result(answer, &content) {
                return true;
            }
            for &next in &remaining {
                let is_earlier = |index: usize| index != next && self.overlay[index].must_precede(&self.overlay[next]);
                if required.iter().copied().any(is_earlier) {
                    continue;
                }
                self.step_count += remaining.len();
                if self.step_count > MAX_STEP_COUNT {
                    self.is_exhaustive = false;
                    return false;
                }
                let successors: Vec<_> =
                    remaining.iter().copied().filter(|&index| index != next && !is_earlier(index)).collect();
                let result = apply_write(&content, self.overlay[next].write);
                let results = visited.entry(successors.clone()).or_default();
                if !results.contains(&result) {
                    results.push(result.clone());
                    stack.push((successors, result));
                }
            }
        }
        false
    }

    fn list_results(&mut self, base: &Version) -> Vec<Content> {
        let mut results = vec![base.state.content.clone()];
        for OverlaidWrite { write, is_optional, .. } in &self.overlay {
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
