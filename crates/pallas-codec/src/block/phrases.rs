//! Finds the text that a dictionary has in common with some values. An erasure must remove that text too, unless
//! another record has it.

use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::Dictionary;
use super::text::field::PLACEHOLDER_MARKER;
use super::text::words::split_words;

/// The numbers of words in a phrase. They cover a name, a full name of common words, and a part of a passage.
const PHRASE_LENGTHS: [usize; 4] = [1, 2, 3, 6];

/// The hashes of phrases. Punctuation does not count, and a number ends a phrase.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PhraseSet(HashSet<u64>);

impl PhraseSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_text(&mut self, text: &[u8]) {
        visit_phrases(text, |phrase| _ = self.0.insert(phrase));
    }

    pub fn remove_text(&mut self, text: &[u8]) {
        visit_phrases(text, |phrase| _ = self.0.remove(&phrase));
    }

    pub fn intersect_with(&mut self, other: &Self) {
        self.0.retain(|phrase| other.0.contains(phrase));
    }
}

impl Dictionary {
    /// Returns those of `phrases` that this dictionary stores.
    pub fn find_phrases(&self, phrases: &PhraseSet) -> PhraseSet {
        let mut found = HashSet::default();
        let mut search_text = |text: &[u8]| visit_phrases(text, |phrase| found.extend(phrases.0.get(&phrase)));
        self.language.visit_texts(&mut search_text);
        search_text(self.passages.get_text());
        self.sections.templates.iter().for_each(|template| search_text(template));
        self.sections.schema.iter().flat_map(|schema| schema.iter_member_keys()).for_each(search_text);
        PhraseSet(found)
    }
}

fn visit_phrases(text: &[u8], mut visit_phrase: impl FnMut(u64)) {
    let mut word_hashes = Vec::new();
    for word in split_words(text) {
        let word = word.trim_ascii_start();
        if matches!(word, [b'"' | PLACEHOLDER_MARKER, ..]) {
            word_hashes.clear();
            continue;
        }
        let has_escape = word.contains(&b'\\');
        for (index, part) in word.split(|byte| byte.is_ascii_digit() && !has_escape).enumerate() {
            if index > 0 {
                word_hashes.clear();
            }
            if part.iter().all(u8::is_ascii_punctuation) || matches!(part, [b'\\', _]) {
                continue;
            }
            word_hashes.push(xxh3_64(part));
            for start in PHRASE_LENGTHS.iter().filter_map(|&length| word_hashes.len().checked_sub(length)) {
                visit_phrase(word_hashes[start..].iter().fold(0u64, |hash, word| hash.rotate_left(7) ^ word));
            }
        }
    }
}
