//! Splits a template into words, and a word into characters.

use super::field::{PLACEHOLDER_MARKER, PLACEHOLDER_SIZE};

/// The length of `\uXXXX`.
const UNICODE_ESCAPE_LENGTH: usize = 6;

/// The symbol after the last character of a word. A character's symbol is its code point, or one of the below.
pub const END_OF_WORD: i64 = -1;
/// Plus a UTF-16 code unit: its escape with lowercase digits, as Python's `json.dumps` writes it.
const ESCAPE_BASE: i64 = 0x11_0000;
/// Plus a byte that is not part of valid UTF-8.
const RAW_BYTE_BASE: i64 = 0x12_0000;

/// Returns the length of the escape sequence at the start of `text`, which starts with a backslash.
pub fn get_escape_length(text: &[u8]) -> usize {
    text.len().min(if text.get(1) == Some(&b'u') { UNICODE_ESCAPE_LENGTH } else { 2 })
}

/// Returns the symbol and the length of the first character of `text`, which is not empty.
#[inline]
pub fn parse_character(text: &[u8]) -> (i64, usize) {
    match text[0] {
        b'\\' => {
            parse_unicode_escape(text).map_or((b'\\'.into(), 1), |unit| (ESCAPE_BASE + unit, UNICODE_ESCAPE_LENGTH))
        }
        byte @ ..0x80 => (byte.into(), 1),
        byte => match bstr::decode_utf8(text) {
            (Some(character), length) => (character as i64, length),
            (None, _) => (RAW_BYTE_BASE + i64::from(byte), 1),
        },
    }
}

/// Appends the text of `symbol`. Returns `None` if it is no character.
#[inline]
pub fn render_character(symbol: i64, output: &mut Vec<u8>) -> Option<()> {
    match symbol {
        0..0x80 => output.push(symbol as u8),
        RAW_BYTE_BASE.. => output.push((symbol - RAW_BYTE_BASE).try_into().ok()?),
        ESCAPE_BASE.. => {
            output.extend_from_slice(b"\\u");
            ESCAPE_DIGITS.render(symbol - ESCAPE_BASE, output)?;
        }
        _ => output.extend_from_slice(char::from_u32(symbol.try_into().ok()?)?.encode_utf8(&mut [0; 4]).as_bytes()),
    }
    Some(())
}

const ESCAPE_DIGITS: super::number::NumberFormat = super::number::NumberFormat::Hex { width: 4, is_uppercase: false };

fn parse_unicode_escape(text: &[u8]) -> Option<i64> {
    Some(ESCAPE_DIGITS.parse(text.strip_prefix(b"\\u")?)?.0)
}

/// Returns `template` without its final punctuation, and that punctuation. A space precedes the text, so that its first
/// word is the same as after a space.
pub fn split_ending(template: &[u8]) -> (Vec<u8>, Option<u8>) {
    let ending = template.last().copied().filter(u8::is_ascii_punctuation);
    ([b" ", &template[..template.len() - usize::from(ending.is_some())]].concat(), ending)
}

/// Splits `text` into words. A word is an optional space, then a run of letters and digits or one other character.
pub fn split_words(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let space_length = usize::from(matches!(text, [b' ', _, ..]));
        let length = space_length + measure_word(text.get(space_length..).filter(|rest| !rest.is_empty())?);
        text.split_off(..length)
    })
}

fn measure_word(text: &[u8]) -> usize {
    let mut length = 0;
    while length < text.len() {
        let (symbol, character_length) = parse_character(&text[length..]);
        if !is_word_character(symbol) {
            return match text[0] {
                _ if length > 0 => length,
                PLACEHOLDER_MARKER => PLACEHOLDER_SIZE.min(text.len()),
                b'\\' => get_escape_length(text),
                _ => character_length,
            };
        }
        length += character_length;
    }
    length
}

#[inline]
fn is_word_character(symbol: i64) -> bool {
    match if symbol >= ESCAPE_BASE { symbol - ESCAPE_BASE } else { symbol } {
        _ if symbol >= RAW_BYTE_BASE => false,
        code_point @ ..0x80 => (code_point as u8).is_ascii_alphanumeric(),
        // Punctuation: Latin-1, Arabic, Devanagari, Myanmar, Ethiopic and general.
        0x80..0xC0 | 0x60C | 0x61B | 0x61F | 0x6D4 | 0x964 | 0x104A..=0x104B | 0x1361..=0x1368 | 0x2000..0x2070 => {
            false
        }
        // Scripts without spaces, where each character is a word: Thai, Lao, Khmer, Japanese and Chinese.
        0xE00..0xF00 | 0x1780..0x1800 | 0x3000..0xA000 | 0xFF00..0xFFF0 => false,
        _ => true,
    }
}
