//! Replays the log on the reference model, which yields every version of every key.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};

use super::log::Log;
use super::read::{Listing, Read};
use super::writes::Writes;
use crate::checker::history::Timestamp;
use crate::checker::model::{Content, Prediction, RecordState};
use crate::checker::verdict::{Judgement, Observations};
use crate::checker::{Check, Consistency, KeyPrefix, LogItem, Outcome, PreloadModel, ReadAnswer, Term};
use crate::workload::{Key, Operation};

#[derive(Clone)]
pub struct Version {
    /// The first position at which the record has this state. The preloaded version starts at the preload's end.
    pub start_position: u64,
    pub state: RecordState,
    /// Meaningful only while the record exists.
    pub term: Term,
    /// When its write was requested.
    requested: Option<Timestamp>,
}

impl Version {
    fn from_preload(preload: &PreloadModel, key: &Key) -> Self {
        let (state, term) = (preload.get_state(key), preload.catalog.get_term(&key.collection, &key.id));
        Self { start_position: preload.get_last_position(), state, term, requested: None }
    }

    /// Whether `answer` may be this version, without any overlay.
    pub fn allows_answer(&self, answer: &ReadAnswer) -> bool {
        let is_version_equal = match (answer.version, self.state.version) {
            (None, _) => answer.value.is_none(),
            (Some(actual), Some(expected)) => actual == expected,
            (Some(actual), None) => actual <= self.start_position,
        };
        is_version_equal && self.state.content.allows_value(answer.value)
    }
}

pub struct Versions<'a> {
    preload: &'a PreloadModel,
    /// The keys in the log. Never empty, oldest first.
    by_key: BTreeMap<&'a Key, Vec<Version>>,
}

impl<'a> Versions<'a> {
    pub fn replay(
        log: &Log<'a>,
        writes: &Writes<'a>,
        reads: &[Read<'a>],
        listings: &[Listing<'a>],
        preload: &'a PreloadModel,
        observations: &mut Observations,
    ) -> Self {
        // Only an overlay of own writes needs the text of a superseded version.
        let mut overlaid_keys: HashSet<_> =
            reads.iter().filter(|read| read.consistency != Consistency::Confirmed).map(|read| read.key).collect();
        overlaid_keys.extend(listings.iter().flat_map(|listing| listing.own_writes.keys()));
        let (mut by_key, mut authors_by_key) = (BTreeMap::new(), HashMap::<_, HashSet<&str>>::new());
        for item in log.items.iter().filter(|item| item.outcome != Outcome::Lost) {
            let Some(key) = &item.key else { continue };
            let versions = by_key.entry(key).or_insert_with(|| vec![Version::from_preload(preload, key)]);
            // An overwrite needs an earlier write of another device. The preload's authors are not recorded.
            let authors = authors_by_key.entry(key).or_default();
            let has_other_author = log.preload_position > 0 || authors.iter().any(|author| *author != item.device);
            authors.extend(item.outcome.is_effective().then_some(item.device.as_str()));
            let current = versions.last_mut().expect("a key starts with one version");
            if let Some(mut version) = apply_item(&current.state.content, item, has_other_author, writes, observations)
            {
                if let Some((index, write)) =
                    preload.catalog.find_index(&key.collection).zip(writes.find_logged(item.position))
                {
                    let term = index.extract_term(write.request.op, write.get_value_text());
                    version.term = term.unwrap_or_else(|| current.term.clone());
                }
                if !overlaid_keys.contains(key) {
                    current.state.content = current.state.content.to_digest();
                }
                versions.push(version);
            }
        }
        Self { preload, by_key }
    }

    /// The versions that a read may return if it must reflect the log up to `min_position` and ended at `received`.
    /// The result is never empty.
    pub fn list_candidates(&self, key: &Key, min_position: u64, received: Timestamp) -> Cow<'_, [Version]> {
        let Some(versions) = self.by_key.get(key) else { return vec![Version::from_preload(self.preload, key)].into() };
        let start = versions.partition_point(|version| version.start_position <= min_position).saturating_sub(1);
        let is_requested = |version: &&Version| !version.requested.is_some_and(|time| received.precedes(time));
        versions[start..=start + versions[start + 1..].iter().take_while(is_requested).count()].into()
    }

    /// Returns those of `keys` that are in the log, in order, each with all its versions.
    pub fn iterate_logged_keys(&self, keys: &KeyPrefix) -> impl Iterator<Item = (&'a Key, &[Version])> {
        let later_keys = self.by_key.range::<Key, _>(keys.get_first_key()..);
        later_keys.take_while(|(key, _)| keys.contains_key(key)).map(|(key, versions)| (*key, &versions[..]))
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
        term: Term::Unknown,
        requested: write.map(|write| write.sent),
    })
}
