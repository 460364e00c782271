//! Checks the pages of subscriptions and searches: each record on a page, and each record that it omits.
//!
//! A page includes all writes up to its `position`, so it shows each record in its range at that position or later.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::frontier::Frontier;
use super::log::Log;
use super::overlay::judge_overlay;
use super::read::Listing;
use super::versions::{Version, Versions};
use super::writes::Writes;
use crate::checker::model::Content;
use crate::checker::verdict::{Judgement, Observations};
use crate::checker::{Catalog, Check, KeyPrefix, ListQuery, ListedRecord, ReadAnswer, RecordPage, Source, Term};
use crate::workload::Key;

pub struct ListJudge<'a> {
    pub log: &'a Log<'a>,
    pub writes: &'a Writes<'a>,
    pub versions: &'a Versions<'a>,
    pub catalog: &'a Catalog,
}

impl<'a> ListJudge<'a> {
    pub fn check_pages(&self, listings: &[Listing<'a>], mut frontier: Frontier, observations: &mut Observations) {
        let ids_by_text = self.find_searched_ids(listings);
        let mut listings: Vec<_> = listings.iter().collect();
        listings.sort_by_key(|listing| listing.sent.us);
        for listing in listings {
            match listing.query {
                ListQuery::Subscription { keys, after_id } => {
                    self.check_subscription(listing, keys, after_id.as_deref(), observations);
                }
                ListQuery::Search { text } => {
                    let (page, min_position) = (listing.page, frontier.advance_to(listing.sent));
                    let is_current = page.position >= min_position && page.source == Source::Confirmed && page.complete;
                    observations.add(Check::CurrentSearch, is_current, || {
                        format!("{}, but position {min_position} was saved before", describe_page(listing))
                    });
                    self.check_search(listing, text, &ids_by_text[text.as_str()], observations);
                }
            }
        }
    }

    fn get_indexed_collection(&self) -> &'a str {
        self.catalog.index.as_ref().map_or("", |index| &index.collection)
    }

    /// Returns, for each searched text, the ids of the records that have it at any time.
    fn find_searched_ids(&self, listings: &[Listing<'a>]) -> HashMap<&'a str, BTreeSet<&'a str>> {
        let mut ids_by_text = HashMap::new();
        for listing in listings {
            if let ListQuery::Search { text } = listing.query {
                ids_by_text.insert(text.as_str(), BTreeSet::new());
            }
        }
        let keys = KeyPrefix { collection: self.get_indexed_collection().to_owned(), prefix: String::new() };
        let logged = self.versions.iterate_logged_keys(&keys);
        let logged = logged.flat_map(|(key, versions)| versions.iter().map(|version| (key.id.as_str(), &version.term)));
        for (id, term) in self.catalog.iterate_records(&keys.collection, "").chain(logged) {
            if let Term::Text(text) = term
                && let Some(ids) = ids_by_text.get_mut(&**text)
            {
                ids.insert(id);
            }
        }
        ids_by_text
    }

    fn check_subscription(
        &self,
        listing: &Listing<'a>,
        keys: &KeyPrefix,
        after_id: Option<&str>,
        observations: &mut Observations,
    ) {
        let page = listing.page;
        let is_in_range = |id: &str| id.starts_with(&keys.prefix) && Some(id) > after_id;
        let is_well_formed = is_sorted(page) && page.items.iter().all(|item| is_in_range(&item.id));
        if !is_well_formed {
            return observations.add(Check::SubscribedRecord, false, || describe_ids(listing));
        }
        let preloaded = self.catalog.iterate_records(&keys.collection, after_id.unwrap_or(&keys.prefix));
        let preloaded =
            preloaded.map(|(id, _)| id).take_while(|id| id.starts_with(&keys.prefix) && covers_id(page, id));
        let logged = self.versions.iterate_logged_keys(keys).map(|(key, _)| key.id.as_str());
        let own = listing.own_writes.keys().map(|key| key.id.as_str());
        let known_ids = preloaded.chain(logged.take_while(|id| covers_id(page, id))).chain(own);
        for (id, item) in join_ids(page, known_ids.filter(|id| is_in_range(id))) {
            let key = Key { collection: keys.collection.clone(), id: id.to_owned() };
            let (candidates, answer) =
                (self.versions.list_candidates(&key, page.position, listing.received), create_answer(item, page));
            let judgement = match listing.own_writes.get(&key) {
                _ if item.is_none() && !page.complete => Judgement::Undecided,
                Some(own_writes) => judge_overlay(&answer, &candidates, own_writes, self.writes),
                None => judge_answer(&answer, candidates.iter()),
            };
            observations.add(Check::SubscribedRecord, self.log.limit_judgement(judgement, listing.received), || {
                describe_record(listing, &key, item, &candidates)
            });
        }
    }

    fn check_search(&self, listing: &Listing<'a>, text: &str, ids: &BTreeSet<&str>, observations: &mut Observations) {
        let page = listing.page;
        if !is_sorted(page) {
            return observations.add(Check::SearchedRecord, false, || describe_ids(listing));
        }
        let has_text = |version: &Version| {
            version.state.content != Content::Absent && matches!(&version.term, Term::Text(term) if **term == *text)
        };
        for (id, item) in join_ids(page, ids.iter().copied().take_while(|id| covers_id(page, id))) {
            let key = Key { collection: self.get_indexed_collection().to_owned(), id: id.to_owned() };
            let (candidates, answer) =
                (self.versions.list_candidates(&key, page.position, listing.received), create_answer(item, page));
            let may_match = |version: &Version| version.allows_answer(&answer) && may_fold_to(&version.term, text);
            let judgement = match judge_answer(&answer, candidates.iter().filter(|version| has_text(version))) {
                _ if item.is_none() => (!candidates.iter().all(has_text)).into(),
                Judgement::Violated if candidates.iter().any(may_match) => Judgement::Undecided,
                judgement => judgement,
            };
            observations.add(Check::SearchedRecord, self.log.limit_judgement(judgement, listing.received), || {
                describe_record(listing, &key, item, &candidates)
            });
        }
    }
}

/// Records with equal indexed values are sorted by id too.
fn is_sorted(page: &RecordPage) -> bool {
    page.items.is_sorted_by(|left, right| left.id < right.id)
}

/// Returns false if a record with `id` may be on a later page.
fn covers_id(page: &RecordPage, id: &str) -> bool {
    page.next.is_none() || page.items.last().is_some_and(|last| id <= last.id.as_str())
}

/// Returns the items of `page`, and those of `known_ids` that it covers and omits.
fn join_ids<'a>(
    page: &'a RecordPage,
    known_ids: impl Iterator<Item = &'a str>,
) -> BTreeMap<&'a str, Option<&'a ListedRecord>> {
    let mut records: BTreeMap<_, _> = known_ids.filter(|id| covers_id(page, id)).map(|id| (id, None)).collect();
    records.extend(page.items.iter().map(|item| (item.id.as_str(), Some(item))));
    records
}

fn create_answer(item: Option<&ListedRecord>, page: &RecordPage) -> ReadAnswer {
    ReadAnswer { value: item.map(|item| item.value), version: item.and_then(|item| item.version), source: page.source }
}

fn judge_answer<'a>(answer: &ReadAnswer, mut candidates: impl Iterator<Item = &'a Version>) -> Judgement {
    match candidates.find(|version| version.allows_answer(answer)) {
        Some(version) if version.state.content == Content::Unknown => Judgement::Undecided,
        version => version.is_some().into(),
    }
}

/// Whether the index may fold `term` and `text` to one value. The model knows the folding only of ASCII letters and digits.
fn may_fold_to(term: &Term, text: &str) -> bool {
    let is_plain = |text: &str| text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    match term {
        Term::Text(term) => !is_plain(term) || !is_plain(text) || term.eq_ignore_ascii_case(text),
        Term::Unknown => true,
        Term::None => false,
    }
}

fn describe_page(Listing { node, sent, query, page, .. }: &Listing<'_>) -> String {
    let RecordPage { source, position, .. } = page;
    format!("{query:?} on {node} at sent_us {} gave a {source:?} page at position {position}", sent.us)
}

fn describe_ids(listing: &Listing<'_>) -> String {
    let ids: Vec<_> = listing.page.items.iter().map(|item| &item.id).collect();
    format!("{} whose ids are out of order or out of range: {ids:?}", describe_page(listing))
}

fn describe_record(listing: &Listing<'_>, key: &Key, item: Option<&ListedRecord>, candidates: &[Version]) -> String {
    let Version { state, term, .. } = &candidates[0];
    format!(
        "{} with {item:?} for {key}; expected one of {} possible versions from {:?} ({:?}, indexed as {term:?}), under \
         {} own writes",
        describe_page(listing),
        candidates.len(),
        state.version,
        state.content.to_digest(),
        listing.own_writes.get(key).map_or(0, Vec::len),
    )
}
