//! A condition, resolved for one index.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::TermRange;
use super::compound::{OVERFLOW_TERM, append_range, create_overflow_term};
use super::term::{MAX_ROW_TERM_BYTES, TermEncoding};
use super::words::{list_compounds, split_tokens, split_words};
use pallas_wire::index::IndexTerm;

/// Decides which records satisfy a condition, and under which term a query lists each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermMatcher {
    /// Ascending and disjoint. Every matching record has a term in one of them.
    ranges: Vec<TermRange>,
    /// The tokens of a word search, all of which a record must have.
    tokens: Vec<SearchToken>,
    /// Not stored, because a device resolves the conditions of its subscriptions again when it loads them.
    #[serde(skip)]
    variants: Vec<Variant>,
    /// For an index on several fields, the terms that each of the first fields must have. Not stored either.
    #[serde(skip)]
    pub(super) field_ranges: Vec<TermRange>,
    /// The rows of such an index whose first field is in the first of those.
    #[serde(skip)]
    first_field_rows: Option<TermRange>,
}

/// Another spelling of some adjacent tokens, as one word. A record that has it needs none of those tokens.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Variant {
    token_indexes: Range<usize>,
    word: TermRange,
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
        Self {
            ranges: vec![range],
            tokens: Vec::new(),
            variants: Vec::new(),
            field_ranges: Vec::new(),
            first_field_rows: None,
        }
    }
}

impl TermMatcher {
    /// `range` has the rows whose first fields are in `field_ranges`.
    pub(super) fn from_fields(range: TermRange, field_ranges: Vec<TermRange>) -> Self {
        let first_field_rows = Some(append_range(IndexTerm::default(), &field_ranges[0]));
        Self { field_ranges, first_field_rows, ..range.into() }
    }

    /// For an index on several fields, returns the same condition for an index on only the first. `None` if it matches
    /// records that lack the field.
    pub(super) fn restrict_to_first_field(&self) -> Option<Self> {
        Some(self.field_ranges.first().filter(|range| range.start > IndexTerm::create_null())?.clone().into())
    }

    /// Matches the records that have all words of the folded `text`, in any order. `None` if `text` has no word.
    /// `expanded_text` is another spelling of `text`, token by token.
    pub(super) fn from_words(text: &str, expanded_text: Option<&str>, is_prefix: bool) -> Option<Self> {
        let create_range = |word: &str| match IndexTerm::from_folded(word) {
            term if is_prefix => term.into_prefix_range(),
            term => term.clone()..term.into_successor(),
        };
        let create_token = |parts: &Vec<&str>| SearchToken {
            joined: create_range(&parts.concat()),
            words: parts.iter().flat_map(|part| split_words(part)).map(create_range).collect(),
            phrases: parts.iter().copied().filter(|part| split_words(part).len() > 1).map(str::to_owned).collect(),
        };
        let token_parts = split_tokens(text);
        let mut variants = Vec::from_iter(list_compounds(&token_parts));
        let spellings = split_tokens(expanded_text.unwrap_or_default()).into_iter().zip(&token_parts).enumerate();
        for (index, (expanded, parts)) in spellings {
            variants.extend((expanded != *parts).then(|| (index..index + 1, expanded.concat())));
        }
        let variants =
            variants.into_iter().map(|(token_indexes, word)| Variant { token_indexes, word: create_range(&word) });
        let tokens = token_parts.iter().map(create_token).collect();
        let matcher = Self { tokens, variants: variants.collect(), ..TermRange::default().into() };

        let (token_index, scanned_words) = matcher.choose_scanned_words()?;
        let mut ranges = Vec::from_iter(scanned_words.into_iter().chain(matcher.list_variants(token_index)).cloned());
        // Two of these ranges are either disjoint or nested.
        ranges.sort_by(|left, right| left.start.cmp(&right.start));
        ranges.dedup_by(|inner, outer| outer.contains(&inner.start));
        Some(Self { ranges, ..matcher })
    }

    /// Returns the index of the token with the longest word, which probably has the fewest candidates, and that word
    /// alone and joined with the rest of its token. Ties are broken so that word order does not matter.
    fn choose_scanned_words(&self) -> Option<(usize, [&TermRange; 2])> {
        let tokens = self.tokens.iter().enumerate();
        let words =
            tokens.flat_map(|(index, token)| token.words.iter().map(move |word| (index, [word, &token.joined])));
        words.max_by_key(|(_, [word, _])| (word.start.0.len(), &word.start))
    }

    fn list_variants(&self, token_index: usize) -> impl Iterator<Item = &TermRange> {
        let variants = self.variants.iter().filter(move |variant| variant.token_indexes.contains(&token_index));
        variants.map(|variant| &variant.word)
    }

    /// Returns the parts of the index that a query scans, in ascending order.
    pub fn get_ranges(&self) -> Vec<TermRange> {
        let convert_range = |TermRange { start, end }: &TermRange| {
            start.to_row_term()..if end.exceeds_row() { end.to_row_term().into_successor() } else { end.clone() }
        };
        let overflow_range = (!self.field_ranges.is_empty()).then(|| create_overflow_term().into_prefix_range());
        self.ranges.iter().map(convert_range).chain(overflow_range).collect()
    }

    /// Returns whether a current row with `term`, which is in [`Self::get_ranges`], proves that its record matches.
    pub fn is_conclusive_row(&self, term: &[u8]) -> bool {
        self.tokens.is_empty() && term.len() < MAX_ROW_TERM_BYTES && term != OVERFLOW_TERM
    }

    /// Returns true only if the index has several fields, and the first one of the row with `term` does not match.
    pub fn excludes_first_field(&self, term: &[u8]) -> bool {
        let is_outside = |rows: &TermRange| !(&rows.start.0[..]..&rows.end.0[..]).contains(&term);
        self.is_conclusive_row(term) && self.first_field_rows.as_ref().is_some_and(is_outside)
    }

    /// Returns the term under which a record with the ascending `terms` is listed, or `None` if it does not match.
    pub(super) fn find_term<'a>(&self, terms: &'a [IndexTerm]) -> Option<&'a IndexTerm> {
        let has_term = |range: &TermRange| {
            terms.get(terms.partition_point(|term| *term < range.start)).is_some_and(|term| *term < range.end)
        };
        let has_phrase =
            |phrase: &String| terms.iter().filter_map(IndexTerm::as_text).any(|text| text.contains(phrase));
        let has_token = |token: &SearchToken| {
            has_term(&token.joined) || (token.words.iter().all(has_term) && token.phrases.iter().all(has_phrase))
        };
        // `is_matched[count]` says whether the record has the first `count` tokens.
        let mut is_matched = vec![true];
        for (index, token) in self.tokens.iter().enumerate() {
            let is_completed_by = |Variant { token_indexes, word }: &Variant| {
                token_indexes.end == index + 1 && is_matched[token_indexes.start] && has_term(word)
            };
            is_matched.push((is_matched[index] && has_token(token)) || self.variants.iter().any(is_completed_by));
        }
        is_matched[self.tokens.len()].then_some(())?;
        // A variant lists only the records that lack the word as it was typed.
        let typed_words = self.choose_scanned_words().map(|(_, words)| words);
        let scanned_terms = terms.iter().filter(|term| self.ranges.iter().any(|range| range.contains(term)));
        scanned_terms.min_by_key(|term| !typed_words.iter().flatten().any(|word| word.contains(term)))
    }

    /// Returns true only if every record that matches `other` matches this too.
    pub fn covers_matcher(&self, other: &Self) -> bool {
        let covers = |outer: &TermRange, inner: &TermRange| outer.start <= inner.start && inner.end <= outer.end;
        let is_range_implied = |range: &TermRange| {
            let implies_range = |(index, token): (usize, &SearchToken)| {
                other.list_variants(index).chain([&token.joined]).all(|word| covers(range, word))
                    && token.words.iter().any(|word| covers(range, word))
            };
            other.ranges.iter().all(|inner| covers(range, inner)) || other.tokens.iter().enumerate().any(implies_range)
        };
        let is_required = |token: &SearchToken| {
            let mut other_tokens = other.tokens.iter().enumerate();
            other_tokens.any(|(index, other_token)| other_token == token && other.list_variants(index).next().is_none())
        };
        match &self.tokens[..] {
            [] => self.ranges.iter().any(is_range_implied),
            tokens => self == other || tokens.iter().all(|token| is_required(token) || is_range_implied(&token.joined)),
        }
    }
}
