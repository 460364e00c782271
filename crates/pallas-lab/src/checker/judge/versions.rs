//! Replays the log on the reference model, which yields every version of every key that was written or read.

use std::collections::{HashMap, HashSet};

use super::log::Log;
use super::read::Read;
use super::writes::Writes;
use crate::checker::history::Timestamp;
use crate::checker::model::{Content, Prediction, RecordState};
use crate::checker::verdict::{Judgement, Observations};
use crate::checker::{Check, Consistency, LogItem, Outcome, PreloadModel};
use crate::workload::{Key, Operation};

pub struct Version {
    /// The first position at which the record has this state. The preloaded version starts at the preload's end.
    pub start_position: u64,
    pub state: RecordState,
    /// When its write was requested.
    requested: Option<Timestamp>,
}

pub struct Versions<'a> {
    /// Never empty, oldest first.
    by_key: HashMap<&'a Key, Vec<Version>>,
}

impl<'a> Versions<'a> {
    pub fn replay(
        log: &Log<'a>,
        writes: &Writes<'a>,
        reads: &[Read<'a>],
        preload: &PreloadModel,
        observations: &mut Observations,
    ) -> Self {
        // Only an overlay of own writes needs the text of a superseded version.
        let overlaid_keys: HashSet<_> =
            reads.iter().filter(|read| read.consistency != Consistency::Confirmed).map(|read| read.key).collect();
        let create_versions = |key: &&Key| {
            vec![Version { start_position: log.preload_position, state: preload.get_state(key), requested: None }]
        };
        let (mut by_key, mut authors_by_key) = (HashMap::new(), HashMap::<_, HashSet<&str>>::new());
        for read in reads {
            by_key.entry(read.key).or_insert_with_key(create_versions);
        }
        for item in log.items.iter().filter(|item| item.outcome != Outcome::Lost) {
            let Some(key) = &item.key else { continue };
            let versions = by_key.entry(key).or_insert_with_key(create_versions);
            // An overwrite needs an earlier write of another device. The preload's authors are not recorded.
            let authors = authors_by_key.entry(key).or_default();
            let has_other_author = log.preload_position > 0 || authors.iter().any(|author| *author != item.device);
            authors.extend(item.outcome.is_effective().then_some(item.device.as_str()));
            let current = &mut versions.last_mut().expect("a key starts with one version").state.content;
            if let Some(version) = apply_item(current, item, has_other_author, writes, observations) {
                if !overlaid_keys.contains(key) {
                    *current = current.to_digest();
                }
                versions.push(version);
            }
        }
        Self { by_key }
    }

    /// The versions that a read may return if it must reflect the log up to `min_position` and ended at `received`.
    /// The result is never empty.
    pub fn list_candidates(&self, key: &Key, min_position: u64, received: Timestamp) -> &[Version] {
        let versions = &self.by_key[key];
        let start = versions.partition_point(|version| version.start_position <= min_position).saturating_sub(1);
        let is_requested = |version: &&Version| !version.requested.is_some_and(|time| received.precedes(time));
        &versions[start..=start + versions[start + 1..].iter().take_while(is_requested).count()]
    }
}

/// Checks the outcome of `item`, and returns the version that it creates if the log says that it took effect.
fn apply_item(
    current: &Content,
    item: &LogItem,
    has_other_author: bool,
    writes: &Writes<'_>,
    observations: &mut Observations,
) -> Option<Version> {
    let write = writes.find_logged(item.position);
    let prediction = write.map(|write| current.predict_write(write.request.op, write.get_value_text()));
    let (judgement, content) = match prediction {
        Some(Prediction::Effective(content)) => {
            let is_overwrite =
                item.outcome == Outcome::Overwrote && item.op != Some(Operation::Increment) && has_other_author;
            ((item.outcome == Outcome::Applied || is_overwrite).into(), content)
        }
        Some(Prediction::Conflict) => ((item.outcome == Outcome::Conflict).into(), Content::Unknown),
        Some(Prediction::Undecided) | None => (Judgement::Undecided, Content::Unknown),
    };
    observations.add(Check::WriteOutcome, judgement, || {
        format!("the outcome of {item:?} is wrong for a record that is {:?}", current.to_digest())
    });
    item.outcome.is_effective().then(|| Version {
        start_position: item.position,
        state: RecordState { content, version: Some(item.position) },
        requested: write.map(|write| write.sent),
    })
}
