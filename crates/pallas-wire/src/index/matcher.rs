//! A condition, resolved for one index.

use serde::{Deserialize, Serialize};

use super::TermRange;
use super::term::IndexTerm;
use super::text::{split_parts, split_words};

/// Decides which records satisfy a condition, and under which term a query lists each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermMatcher {
    /// Ascending and disjoint. Every matching record has a term in one of them.
    ranges: Vec<TermRange>,
    /// The tokens of a word search, all of which a record must have.
    tokens: Vec<SearchToken>,
}

/// The text between two spaces of a word search. It matches without its punctuation, or else part by part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SearchToken {
    joined: TermRange,
    words: Vec<TermRange>,
    /// The parts of several words, in a script without spaces. Their words must be adjacent.
    phrases: Vec<String>,
}

impl From<TermRange> for TermMatcher {
    fn from(range: TermRange) -> Self {
        Self { ranges: vec![range], tokens: Vec::new() }
    }
}

impl TermMatcher {
    /// Matches the records that have all words of the folded `text`, in any order. `None` if `text` has no word.
    pub(super) fn from_words(text: &str, is_prefix: bool) -> Option<Self> {
        let create_range = |word: &str| match IndexTerm::from_folded(word) {
            term if is_prefix => term.into_prefix_range(),
            term => term.clone()..term.into_successor(),
        };
        let create_token = |parts: Vec<&str>| SearchToken {
            joined: create_range(&parts.concat()),
            words: parts.iter().flat_map(|part| split_words(part)).map(create_range).collect(),
            phrases: parts.into_iter().filter(|part| split_words(part).len() > 1).map(str::to_owned).collect(),
        };
        let tokens =
            Vec::from_iter(text.split(' ').map(split_parts).filter(|parts| !parts.is_empty()).map(create_token));
        // The longest word probably has the fewest candidates. Ties are broken so that word order does not matter.
        let words = tokens.iter().flat_map(|token| token.words.iter().map(move |word| (word, &token.joined)));
        let (word, joined) = words.max_by_key(|(word, _)| (word.start.0.len(), &word.start))?;
        let mut ranges = vec![word.clone()];
        if !word.contains(&joined.start) {
            ranges.insert(usize::from(word.start < joined.start), joined.clone());
        }
        Some(Self { ranges, tokens })
    }

    /// Returns the parts of the index that a query scans, in ascending order.
    pub fn get_ranges(&self) -> &[TermRange] {
        &self.ranges
    }

    /// Returns the term under which a record with the ascending `terms` is listed, or `None` if it does not match.
    pub(super) fn find_term(&self, terms: Vec<IndexTerm>) -> Option<IndexTerm> {
        let has_term = |range: &TermRange| {
            terms.get(terms.partition_point(|term| *term < range.start)).is_some_and(|term| *term < range.end)
        };
        let has_phrase =
            |phrase: &String| terms.iter().filter_map(IndexTerm::as_text).any(|text| text.contains(phrase));
        let has_token = |token: &SearchToken| {
            has_term(&token.joined) || (token.words.iter().all(has_term) && token.phrases.iter().all(has_phrase))
        };
        self.tokens.iter().all(has_token).then_some(())?;
        terms.into_iter().find(|term| self.ranges.iter().any(|range| range.contains(term)))
    }

    /// Returns true only if every record that matches `other` matches this too.
    pub fn covers_matcher(&self, other: &Self) -> bool {
        let covers = |outer: &TermRange, inner: &TermRange| outer.start <= inner.start && inner.end <= outer.end;
        let is_range_implied = |range: &TermRange| {
            let implies_range = |token: &SearchToken| {
                covers(range, &token.joined) && token.words.iter().any(|word| covers(range, word))
            };
            other.ranges.iter().all(|inner| covers(range, inner)) || other.tokens.iter().any(implies_range)
        };
        match &self.tokens[..] {
            [] => self.ranges.iter().any(is_range_implied),
            tokens => tokens.iter().all(|token| other.tokens.contains(token) || is_range_implied(&token.joined)),
        }
    }
}
