//! The words of folded text. A *token* is the text between two spaces, and a *part* that between punctuation.

use std::ops::Range;

use unicode_segmentation::UnicodeSegmentation;

use super::text::is_mark;

/// A compound such as `de la Cruz` is also a word without its spaces, if it has at most this many tokens.
const MAX_COMPOUND_TOKEN_COUNT: usize = 3;

/// A longer text is no name. Its compounds are not indexed, because they would triple its terms.
const MAX_NAME_TOKEN_COUNT: usize = 12;

const ARABIC_ARTICLE: &str = "\u{627}\u{644}";

/// Splits a folded token, which has no white space, at its punctuation. A number such as `1.5` stays whole.
pub(super) fn split_parts(token: &str) -> Vec<&str> {
    let is_digit_at = |index: usize| token.as_bytes().get(index).is_some_and(u8::is_ascii_digit);
    let separators = token.char_indices().filter(|&(index, character)| match character {
        '.' | ',' => !(is_digit_at(index.wrapping_sub(1)) && is_digit_at(index + 1)),
        _ => !(character.is_alphanumeric() || is_mark(character)),
    });
    let mut start = 0;
    let parts = separators
        .chain([(token.len(), ' ')])
        .map(|(end, separator)| &token[std::mem::replace(&mut start, end + separator.len_utf8())..end]);
    parts.filter(|part| !part.is_empty()).collect()
}

/// Splits a part at Unicode's word boundaries (UAX 29). In a script without spaces, each character is a word. So is each
/// syllable of Korean, which has no space within a name.
pub(super) fn split_words(part: &str) -> Vec<&str> {
    if part.is_ascii() {
        return vec![part];
    }
    let mut words = Vec::new();
    for word in part.split_word_bounds() {
        match word.contains(|character| matches!(character, '\u{1100}'..='\u{11ff}')) {
            true => words.extend(word.graphemes(true)),
            false => words.push(word),
        }
    }
    words
}

/// Returns the parts of each token of `text` that has any.
pub(super) fn split_tokens(text: &str) -> Vec<Vec<&str>> {
    text.split(' ').map(split_parts).filter(|parts| !parts.is_empty()).collect()
}

/// Yields each run of several `tokens` that may be written as one word, with that word. Two numbers never join.
pub(super) fn list_compounds(tokens: &[Vec<&str>]) -> impl Iterator<Item = (Range<usize>, String)> {
    let join_tokens = |run: &[Vec<&str>]| {
        run.iter().try_fold(String::new(), |word, parts| {
            let joins_numbers = word.ends_with(char::is_numeric) && parts[0].starts_with(char::is_numeric);
            (!joins_numbers).then(|| word + &parts.concat())
        })
    };
    let runs = (2..=MAX_COMPOUND_TOKEN_COUNT).flat_map(|length| tokens.windows(length).enumerate());
    runs.filter_map(move |(start, run)| Some((start..start + run.len(), join_tokens(run)?)))
}

/// Visits the words of the folded `text`. A token with punctuation is also a word without it, as in `ndiaye`.
pub(super) fn visit_words(text: &str, mut visit_term: impl FnMut(&str)) {
    let mut visit_word = |word: &str| {
        visit_term(word);
        if let Some(stem) = word.strip_prefix(ARABIC_ARTICLE).filter(|stem| stem.chars().count() > 2) {
            visit_term(stem);
        }
    };
    for token in text.split_whitespace() {
        if token.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            visit_word(token);
            continue;
        }
        split_parts(token).into_iter().flat_map(split_words).for_each(&mut visit_word);
        let compounds = token.split_word_bounds().chain(token.split(['-', ',', '/'])).chain([token]).map(split_parts);
        compounds.filter(|parts| parts.len() > 1).for_each(|parts| visit_word(&parts.concat()));
    }
    if text.split(' ').nth(MAX_NAME_TOKEN_COUNT).is_none() {
        list_compounds(&split_tokens(text)).for_each(|(_, word)| visit_term(&word));
    }
}
