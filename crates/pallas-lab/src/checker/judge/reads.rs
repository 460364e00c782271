//! Checks reads, and the real-time order of writes, in one pass in the order of their requests.
//!
//! An operation must take effect at or after every position that was known to be saved when it began. Each confirmed
//! read is given the earliest such position at which its answer is correct, and that position binds later operations.
//! The earliest choice never excludes a valid linearization, so no backtracking is needed.

use std::collections::HashMap;

use super::frontier::Frontier;
use super::log::Log;
use super::overlay::judge_overlay;
use super::read::Read;
use super::servers::Servers;
use super::versions::{Version, Versions};
use super::writes::{Write, Writes};
use crate::checker::history::Timestamp;
use crate::checker::model::Content;
use crate::checker::verdict::{Judgement, Observations};
use crate::checker::{Check, Consistency, ReadAnswer, ReadReply, Source, ValueDigest};
use crate::workload::Key;

/// Reads this close to the first serving sample of a rebuilt server also count toward promise 3.
const REBUILD_MARGIN_US: u64 = 10_000_000;

pub struct ReadJudge<'a> {
    log: &'a Log<'a>,
    writes: &'a Writes<'a>,
    versions: &'a Versions<'a>,
    servers: &'a Servers,
    frontier: Frontier,
    /// The first value read of each version whose content the model does not know. Later reads must agree with it.
    first_read_values: HashMap<(&'a Key, u64), Option<ValueDigest>>,
}

impl<'a> ReadJudge<'a> {
    pub fn new(log: &'a Log<'a>, writes: &'a Writes<'a>, versions: &'a Versions<'a>, servers: &'a Servers) -> Self {
        let frontier = Frontier::new(writes, servers);
        Self { log, writes, versions, servers, frontier, first_read_values: HashMap::new() }
    }

    pub fn check_operations(mut self, reads: &'a [Read<'a>], observations: &mut Observations) {
        let mut reads: Vec<_> = reads.iter().collect();
        reads.sort_by_key(|read| read.sent.us);
        let mut writes = self.writes.all.iter().peekable();
        for read in reads {
            while let Some(write) = writes.next_if(|write| write.sent.us <= read.sent.us) {
                self.check_write(write, observations);
            }
            self.check_availability(read, observations);
            if let ReadReply::Answer(answer) = read.reply {
                self.check_answer(read, answer, observations);
            }
        }
        writes.for_each(|write| self.check_write(write, observations));
    }

    fn check_write(&mut self, write: &Write<'_>, observations: &mut Observations) {
        let Some(position) = write.get_position() else { return };
        let saved_position = self.frontier.advance_to(write.sent);
        observations.add(Check::RealTimeWriteOrder, position > saved_position, || {
            format!("{write} is logged at position {position}, but position {saved_position} was saved before it began")
        });
    }

    fn check_availability(&self, read: &Read<'_>, observations: &mut Observations) {
        if !self.servers.may_serve_within(read.sent.us..read.received.us) {
            let is_confirmed = matches!(read.reply, ReadReply::Answer(answer) if answer.source == Source::Confirmed);
            observations.add(Check::NoAnswerWithoutServer, !is_confirmed, || {
                format!("{} while no server was serving", describe_read(read))
            });
        }
    }

    fn check_answer(&mut self, read: &Read<'a>, answer: &ReadAnswer, observations: &mut Observations) {
        let is_confirmed = read.consistency == Consistency::Confirmed || answer.source == Source::Confirmed;
        let min_position = if is_confirmed { self.frontier.advance_to(read.sent) } else { 0 };
        let candidates = &*self.versions.list_candidates(read.key, min_position, read.received);
        let judgement = match (read.consistency, answer.source) {
            (Consistency::Confirmed, Source::Confirmed) => self.linearize_read(read, answer, candidates),
            (Consistency::Confirmed, _) | (Consistency::Available, Source::Stale) => Judgement::Violated,
            _ => judge_overlay(answer, candidates, &read.own_writes, self.writes),
        };
        for check in self.select_checks(read, min_position) {
            observations.add(check, self.log.limit_judgement(judgement, read.received), || {
                let (content, version) = (candidates[0].state.content.to_digest(), candidates[0].state.version);
                let expected = format!("{} possible versions from {version:?} ({content:?})", candidates.len());
                format!(
                    "{}; expected one of {expected}, under {} own writes",
                    describe_read(read),
                    read.own_writes.len()
                )
            });
        }
    }

    fn linearize_read(&mut self, read: &Read<'a>, answer: &ReadAnswer, candidates: &[Version]) -> Judgement {
        let Some(version) = candidates.iter().find(|version| version.allows_answer(answer)) else {
            return Judgement::Violated;
        };
        self.frontier.add_position(read.received, version.start_position);
        if version.state.content != Content::Unknown {
            return Judgement::Passed;
        }
        let first_value = *self.first_read_values.entry((read.key, version.start_position)).or_insert(answer.value);
        if first_value == answer.value { Judgement::Undecided } else { Judgement::Violated }
    }

    /// One answer is evidence for every promise whose situation it occurred in.
    fn select_checks(&self, read: &Read<'a>, min_position: u64) -> Vec<Check> {
        let own_write_check = self.find_first_own_acknowledgement(read).map(|acknowledged| {
            let is_after_rebuild = self.servers.has_rebuild_within(acknowledged.us..read.received.us);
            if is_after_rebuild { Check::OwnWriteAfterRebuild } else { Check::OwnWrite }
        });
        if read.consistency != Consistency::Confirmed {
            return vec![own_write_check.unwrap_or(Check::AvailableRead)];
        }
        let interval_us = read.sent.us.saturating_sub(REBUILD_MARGIN_US)..read.received.us + REBUILD_MARGIN_US;
        let rebuild_check = self.servers.has_rebuild_within(interval_us).then_some(Check::ReadAroundRebuild);
        let final_check = (min_position >= self.log.get_last_position()).then_some(Check::FinalRecord);
        [Some(Check::ConfirmedRead), own_write_check, rebuild_check, final_check].into_iter().flatten().collect()
    }

    /// When the first own write that `read` must include was acknowledged: as saved for a confirmed read, otherwise
    /// as accepted.
    fn find_first_own_acknowledgement(&self, read: &Read<'a>) -> Option<Timestamp> {
        if read.consistency != Consistency::Confirmed {
            return self.writes.all[read.own_writes.iter().find(|own| own.is_certain)?.index].accepted;
        }
        let mut receipts =
            self.writes.list_own(read.device, read.key).flat_map(|index| &self.writes.all[index].receipts);
        receipts.next().map(|receipt| receipt.received).filter(|received| received.precedes(read.sent))
    }
}

fn describe_read(read: &Read<'_>) -> String {
    let Read { node, key, consistency, reply, sent, .. } = read;
    format!("the {consistency:?} read of {key} on {node} at sent_us {} returned {reply:?}", sent.us)
}
