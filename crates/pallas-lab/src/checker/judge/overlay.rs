//! Judges an `available` or `stale` read: some saved version, with the device's later writes applied exactly once.

use std::collections::BTreeMap;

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
    enqueued_us: u64,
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
    if search.is_exhaustive && !is_order_ambiguous(own_writes, writes) {
        Judgement::Violated
    } else {
        Judgement::Undecided
    }
}

/// A write enters its outbox at some time between its request and its response. Each is given the earliest such time
/// that agrees with the log's order of its node's writes, in which unlogged writes come last.
fn order_writes<'a>(own_writes: &[OwnWrite], writes: &'a Writes<'_>) -> Vec<OverlaidWrite<'a>> {
    let create_overlaid_write = |own: &OwnWrite| {
        let write = &writes.all[own.index];
        let is_ineffective = write.logged.is_some_and(|item| !item.outcome.is_effective());
        OverlaidWrite { write, is_optional: !own.is_certain || is_ineffective, enqueued_us: 0 }
    };
    let mut overlay: Vec<_> = own_writes.iter().map(create_overlaid_write).collect();
    overlay.sort_by_key(|overlaid| overlaid.write.get_position().unwrap_or(u64::MAX));
    let mut max_sent_us_by_node = BTreeMap::new();
    for OverlaidWrite { write, enqueued_us, .. } in &mut overlay {
        let max_sent_us = max_sent_us_by_node.entry(write.request.node.as_str()).or_insert(0);
        *max_sent_us = write.sent.us.max(*max_sent_us);
        *enqueued_us = write.accepted.map_or(u64::MAX, |accepted| accepted.us).min(*max_sent_us);
    }
    overlay.sort_by_key(|overlaid| overlaid.enqueued_us);
    overlay
}

/// The log does not reveal the order of two concurrent requests to one node if it has neither, or if corruption may
/// have removed one from the outbox. A snapshot or a clone may then still deliver that write, after its successor.
fn is_order_ambiguous(own_writes: &[OwnWrite], writes: &Writes<'_>) -> bool {
    let precedes = |left: &Write<'_>, right: &Write<'_>| left.accepted.is_some_and(|time| time.us <= right.sent.us);
    own_writes.iter().filter(|own| own.may_be_corrupted || writes.all[own.index].logged.is_none()).any(|own| {
        let write = &writes.all[own.index];
        own_writes.iter().filter(|other| other.index != own.index).map(|other| &writes.all[other.index]).any(|other| {
            let is_concurrent = !precedes(write, other) && !precedes(other, write);
            is_concurrent
                && other.request.node == write.request.node
                && (other.logged.is_none() || own.may_be_corrupted)
        })
    })
}

impl Search<'_> {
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
