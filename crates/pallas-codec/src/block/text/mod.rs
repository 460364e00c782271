//! The structure of scalar text: a template of literal words with typed fields.
//!
//! `Patient/0b6e…c1 seen 2024-03-01` is the template `Patient/<uuid> seen <date>` and two field values. Rendering
//! and parsing a field are part of the format. Recognizing fields and splitting words are the encoder's choice.

pub mod field;
pub mod identifier;
pub mod matching;
pub mod number;
pub mod recognizer;
pub mod timestamp;
pub mod words;

use self::number::MAX_DECIMAL_DIGITS;

/// Appends `source[range]`. Copying a fixed size and truncating is faster than a call of `memcpy` for a short range.
#[inline(always)]
pub fn append_range(output: &mut Vec<u8>, source: &[u8], range: std::ops::Range<usize>) {
    match source[range.start..].first_chunk::<32>() {
        Some(chunk) if range.len() <= chunk.len() => {
            let length = output.len() + range.len();
            output.extend_from_slice(chunk);
            output.truncate(length);
        }
        _ => output.extend_from_slice(&source[range]),
    }
}

/// Parses all of `digits`. An empty slice is 0.
pub fn parse_digits(digits: &[u8]) -> Option<i64> {
    let append_digit = |value: i64, byte: &u8| byte.is_ascii_digit().then(|| value * 10 + i64::from(byte - b'0'));
    (digits.len() <= MAX_DECIMAL_DIGITS).then(|| digits.iter().try_fold(0, append_digit))?
}
