//! Search folding. A change needs new versions of the index runs and of the rows of the device's cache.

use std::collections::HashMap;
use std::sync::LazyLock;

use caseless::Caseless;
use hanconv::RawDictionary;
use icu_properties::props::{
    CanonicalCombiningClass, DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup, Script,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_normalization::UnicodeNormalization;

const KATAKANA_OFFSET: u32 = 0x60;

/// In the folded text of a `words` index, stands for an invisible character that may or may not end a word.
const SOFT_BOUNDARY: char = '\u{200b}';
const ZERO_WIDTH_NON_JOINER: char = '\u{200c}';

/// Sequences that look or sound the same, and that Unicode does not normalize. The first becomes the second.
const EQUIVALENT_SEQUENCES: [(&str, &str); 3] = [
    // Khmer's subscripts da and ta.
    ("\u{17d2}\u{178a}", "\u{17d2}\u{178f}"),
    // Burmese jha, typed as ca with a medial ya.
    ("\u{1005}\u{103b}", "\u{1008}"),
    // Malayalam's two signs for au.
    ("\u{d46}\u{d57}", "\u{d57}"),
];

/// Appends `text` without the distinctions that a search ignores, and with one space between words.
pub(super) fn append_folded(text: &str, keeps_soft_boundaries: bool, output: &mut String) {
    let start = output.len();
    for token in text.split(char::is_whitespace) {
        if output.len() > start && !output.ends_with(' ') {
            output.push(' ');
        }
        if token.is_ascii() {
            output.extend(token.chars().map(|character| character.to_ascii_lowercase()));
        } else {
            output.push_str(fold_token(token, keeps_soft_boundaries).trim_matches(SOFT_BOUNDARY));
        }
    }
    output.truncate(start + output[start..].trim_end_matches(' ').len());
}

fn fold_token(token: &str, keeps_soft_boundaries: bool) -> String {
    // An acute accent that stands for an apostrophe would decompose into a space.
    let characters = token.chars().map(|character| if character == '´' { '\'' } else { character });
    let mut characters = Vec::from_iter(characters.nfkd().default_case_fold().nfkd());
    let mut folded = String::with_capacity(token.len());
    for index in 0..characters.len() {
        // Thai and Lao are typed with the nikhahit before or after the tone mark.
        if let ['\u{e4d}' | '\u{ecd}', '\u{e48}'..='\u{e4b}' | '\u{ec8}'..='\u{ecb}', ..] = characters[index..] {
            characters.swap(index, index + 1);
        }
        match resolve_burmese_homoglyph(&characters, index) {
            SOFT_BOUNDARY | ZERO_WIDTH_NON_JOINER if keeps_soft_boundaries => {
                folded.extend(characters.get(index + 1).filter(|next| !is_mark(**next)).map(|_| SOFT_BOUNDARY));
            }
            character => append_base(character, &mut folded),
        }
    }
    for (variant, base) in EQUIVALENT_SEQUENCES {
        if folded.contains(variant) {
            folded = folded.replace(variant, base);
        }
    }
    folded
}

/// The Burmese letters wa and ra look like the digits zero and seven. The neighbours tell which is meant.
fn resolve_burmese_homoglyph(characters: &[char], index: usize) -> char {
    const WA: char = '\u{101d}';
    const RA: char = '\u{101b}';
    const ZERO: char = '\u{1040}';
    const SEVEN: char = '\u{1047}';
    const ASAT: char = '\u{103a}';
    let (character, following) = (characters[index], &characters[index + 1..]);
    if ![WA, ZERO, SEVEN].contains(&character) {
        return character;
    }
    let starts_syllable = following.first().is_some_and(|next| is_mark(*next)) || following.get(1) == Some(&ASAT);
    let neighbours = || characters[..index].last().into_iter().chain(following.first());
    match character {
        SEVEN if starts_syllable => RA,
        SEVEN => SEVEN,
        _ if starts_syllable => WA,
        _ if neighbours().any(|neighbour| neighbour.is_numeric()) => ZERO,
        _ if neighbours().any(|neighbour| neighbour.is_alphabetic() || is_mark(*neighbour)) => WA,
        _ => character,
    }
}

/// Amharic has several series of letters for each of the sounds h, s, ts and the glottal stop.
fn fold_ethiopic(character: char) -> Option<char> {
    const SERIES_LENGTH: u32 = 8;
    let vowel_index = u32::from(character) % SERIES_LENGTH;
    let series = match char::from_u32(u32::from(character) - vowel_index)? {
        'ሐ' | 'ኀ' | 'ኸ' => 'ሀ',
        'ሠ' => 'ሰ',
        'ዐ' => 'አ',
        'ፀ' => 'ጸ',
        series => series,
    };
    Some(match char::from_u32(u32::from(series) + vowel_index)? {
        'ሃ' => 'ሀ',
        'ኣ' => 'አ',
        'ሇ' => 'ኋ',
        'ቈ' => 'ቆ',
        'ኰ' => 'ኮ',
        'ጐ' => 'ጎ',
        'ዉ' => 'ው',
        letter => letter,
    })
}

/// Returns the simplified form of a traditional Chinese or a modern Japanese character.
fn fold_han(character: char) -> char {
    // Constants, so that the library's large dictionaries of phrases are not linked.
    const TO_SIMPLIFIED: &str = RawDictionary::TSCharacters.text();
    const TO_JAPANESE: &str = RawDictionary::JPVariants.text();
    static SIMPLIFIED_FORMS: LazyLock<HashMap<char, char>> = LazyLock::new(|| {
        let parse_pair = |line: &str| {
            let (traditional, forms) = line.split_once('\t')?;
            traditional.parse::<char>().ok().zip(forms.chars().next())
        };
        let mut forms = HashMap::from_iter(TO_SIMPLIFIED.lines().filter_map(parse_pair));
        for (traditional, japanese) in TO_JAPANESE.lines().filter_map(parse_pair) {
            let simplified = forms.get(&traditional).copied().unwrap_or(traditional);
            forms.entry(japanese).or_insert(simplified);
        }
        forms
    });
    // A simplified form may also be the Japanese form of another character.
    let simplify = |character| SIMPLIFIED_FORMS.get(&character).copied().unwrap_or(character);
    simplify(simplify(character))
}

/// Returns the other accepted spelling of `text` if it has one: `Mueller` for `Müller`, or `आनन्द` for `आनंद`. Folding
/// them into one would break the search for `Muller`, or for the prefix `आनं`.
pub(super) fn expand_spelling(text: &str) -> Option<String> {
    let composed = (!text.is_ascii()).then(|| String::from_iter(text.nfc().flat_map(char::to_lowercase)))?;
    let (mut characters, mut expanded) = (composed.chars().peekable(), String::new());
    while let Some(character) = characters.next() {
        let mut buffer = [0; 4];
        expanded.push_str(match (character, characters.peek()) {
            ('ä', _) => "ae",
            ('ö' | 'ø', _) => "oe",
            ('ü', _) => "ue",
            ('å', _) => "aa",
            ('đ', _) => "dj",
            ('\u{902}', Some('क'..='घ')) => "ङ्",
            ('\u{902}', Some('च'..='झ')) => "ञ्",
            ('\u{902}', Some('ट'..='ढ')) => "ण्",
            ('\u{902}', Some('त'..='न')) => "न्",
            ('\u{902}', Some('प'..='म')) => "म्",
            _ => character.encode_utf8(&mut buffer),
        });
    }
    (expanded != composed).then_some(expanded)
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
        // The keyboards of Arabic script type the same letters with different code points. Unicode has no mapping.
        '\u{649}' | '\u{6cc}' | '\u{6cd}' | '\u{6ce}' | '\u{6d0}' | '\u{6d2}' => output.push('\u{64a}'),
        '\u{6a9}' | '\u{6aa}' => output.push('\u{643}'),
        '\u{6ab}' => output.push('\u{6af}'),
        '\u{6ba}' => output.push('\u{646}'),
        '\u{629}' | '\u{6be}' | '\u{6c1}' | '\u{6c3}' | '\u{6d5}' => output.push('\u{647}'),
        '\u{671}' => output.push('\u{627}'),
        '\u{621}' | '\u{640}' => {}
        // The final forms of Hebrew letters.
        '\u{5da}' | '\u{5dd}' | '\u{5df}' | '\u{5e3}' | '\u{5e5}' => {
            output.extend(char::from_u32(u32::from(character) + 1))
        }
        // Devanagari's candrabindu, Gurmukhi's tippi, Assamese ra, Bengali's khanda ta and Tamil's sha.
        '\u{901}' => output.push('\u{902}'),
        '\u{a70}' => output.push('\u{a02}'),
        'ৰ' => output.push('র'),
        'ৎ' => output.push_str("ত্"),
        'ஶ' => output.push('ஸ'),
        // Older Malayalam keyboards type a chillu as its consonant and a virama.
        'ൺ'..='ൿ' => output.extend([['ണ', 'ന', 'ര', 'ല', 'ള', 'ക'][character as usize - 'ൺ' as usize], '\u{d4d}']),
        'แ' => output.push_str("เเ"),
        'ແ' => output.push_str("ເເ"),
        'ヶ' => output.push('け'),
        _ if script == Script::Han => output.push(fold_han(character)),
        _ if script == Script::Ethiopic => output.extend(fold_ethiopic(character)),
        '‘' | '’' | '\u{2b9}' | '\u{2bb}'..='\u{2bf}' => output.push('\''),
        'ə' | 'ǝ' => output.push('e'),
        'ァ'..='ヶ' => output.extend(char::from_u32(u32::from(character) - KATAKANA_OFFSET)),
        _ if has_ascii_form => output.extend(any_ascii::any_ascii_char(character).chars().flat_map(char::to_lowercase)),
        _ => output.push(character),
    }
}

pub(super) fn is_mark(character: char) -> bool {
    GeneralCategoryGroup::Mark.contains(get_category(character))
}

fn get_category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}
