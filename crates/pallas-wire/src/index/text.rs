//! Search folding and word boundaries.

use caseless::Caseless;
use icu_properties::props::{
    CanonicalCombiningClass, DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup, Script,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_normalization::UnicodeNormalization;
use unicode_segmentation::UnicodeSegmentation;

const ZERO_WIDTH_SPACE: char = '\u{200b}';
const KATAKANA_OFFSET: u32 = 0x60;

/// Appends `text` without the distinctions that a search ignores, and with one space between words.
pub(super) fn append_folded(text: &str, output: &mut String) {
    let tokens = text.split(|character: char| character.is_whitespace() || character == ZERO_WIDTH_SPACE);
    let start = output.len();
    for token in tokens {
        if output.len() > start && !output.ends_with(' ') {
            output.push(' ');
        }
        if token.is_ascii() {
            output.extend(token.chars().map(|character| character.to_ascii_lowercase()));
        } else {
            // An acute accent that stands for an apostrophe would decompose into a space.
            let characters = token.chars().map(|character| if character == '´' { '\'' } else { character });
            characters.nfkd().default_case_fold().nfkd().for_each(|character| append_base(character, output));
        }
    }
    output.truncate(start + output[start..].trim_end_matches(' ').len());
}

/// Appends the form that `character`, which is decomposed and case-folded, shares with its variants.
fn append_base(character: char, output: &mut String) {
    let (category, script) = (get_category(character), CodePointMapData::<Script>::new().get(character));
    // The vowel signs of Indic and Southeast Asian scripts and the voicing marks of kana are not optional in writing.
    let is_optional_mark = category == GeneralCategory::NonspacingMark
        && match CodePointMapData::<CanonicalCombiningClass>::new().get(character) {
            CanonicalCombiningClass::KanaVoicing => false,
            CanonicalCombiningClass::Nukta => true,
            _ => {
                [Script::Inherited, Script::Arabic, Script::Hebrew, Script::Syriac, Script::Ethiopic].contains(&script)
            }
        };
    if is_optional_mark || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character) {
        return;
    }
    let has_ascii_form = script == Script::Latin
        || matches!(category, GeneralCategory::DecimalNumber | GeneralCategory::DashPunctuation);
    match character {
        // Arabic, Persian and Urdu keyboards type the same letters with different code points. Unicode has no mapping.
        '\u{649}' | '\u{6cc}' | '\u{6d2}' => output.push('\u{64a}'),
        '\u{6a9}' => output.push('\u{643}'),
        '\u{629}' | '\u{6be}' | '\u{6c1}' | '\u{6c3}' | '\u{6d5}' => output.push('\u{647}'),
        '\u{671}' => output.push('\u{627}'),
        '\u{640}' => {}
        '‘' | '’' | '\u{2b9}' | '\u{2bb}'..='\u{2bf}' => output.push('\''),
        'ə' | 'ǝ' => output.push('e'),
        'ァ'..='ヶ' => output.extend(char::from_u32(u32::from(character) - KATAKANA_OFFSET)),
        _ if has_ascii_form => output.extend(any_ascii::any_ascii_char(character).chars().flat_map(char::to_lowercase)),
        _ => output.push(character),
    }
}

/// Splits a folded token, which has no white space, at its punctuation. A number such as `1.5` stays whole.
pub(super) fn split_parts(token: &str) -> Vec<&str> {
    let is_digit_at = |index: usize| token.as_bytes().get(index).is_some_and(u8::is_ascii_digit);
    let separators = token.char_indices().filter(|&(index, character)| match character {
        '.' | ',' => !(is_digit_at(index.wrapping_sub(1)) && is_digit_at(index + 1)),
        _ => !(character.is_alphanumeric() || GeneralCategoryGroup::Mark.contains(get_category(character))),
    });
    let mut start = 0;
    let parts = separators
        .chain([(token.len(), ' ')])
        .map(|(end, separator)| &token[std::mem::replace(&mut start, end + separator.len_utf8())..end]);
    parts.filter(|part| !part.is_empty()).collect()
}

/// Splits a part at Unicode's word boundaries (UAX 29). In a script without spaces, each character is a word.
pub(super) fn split_words(part: &str) -> Vec<&str> {
    if part.is_ascii() { vec![part] } else { part.split_word_bounds().collect() }
}

/// Visits the words of the folded `text`. A token with punctuation is also a word without it, as in `ndiaye`.
pub(super) fn visit_words(text: &str, mut visit_word: impl FnMut(&str)) {
    for token in text.split_whitespace() {
        if token.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            visit_word(token);
            continue;
        }
        split_parts(token).into_iter().flat_map(split_words).for_each(&mut visit_word);
        let compounds = token.split_word_bounds().chain([token]).map(split_parts);
        compounds.filter(|parts| parts.len() > 1).for_each(|parts| visit_word(&parts.concat()));
    }
}

fn get_category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}
