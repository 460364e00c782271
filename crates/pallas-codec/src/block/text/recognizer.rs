//! Finds the typed fields of a scalar text.

use super::field::{BytesFormat, FieldKind};
use super::identifier::IdentifierFormat;
use super::number::{DecimalText, MAX_DECIMAL_DIGITS, MAX_HEX_DIGITS, NumberFormat};
use super::timestamp::TimestampFormat;
use super::words::get_escape_length;

/// Shorter runs of hexadecimal digits are more often words or codes.
const MIN_HEX_LENGTH: usize = 6;
/// From this length, a run is hexadecimal even if its letters and digits do not alternate.
const MIN_CERTAIN_HEX_LENGTH: usize = 12;
const MIN_BASE64_LENGTH: usize = 20;
/// A word that alternates more often between letters and digits is a random code, and is not split into numbers.
const MAX_DIGIT_TRANSITIONS: usize = 3;
/// A longer word is not split either, because each of its numbers would scan the rest again.
const MAX_SPLIT_RUN_LENGTH: usize = 128;
/// Later fields of a text share one hint.
const HINT_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq)]
pub enum Field {
    Number(NumberFormat, i64),
    Identifier(IdentifierFormat, u128),
    Bytes(BytesFormat, Vec<u8>),
}

impl Field {
    pub fn get_kind(&self) -> FieldKind {
        match *self {
            Self::Number(format, _) => FieldKind::Number(format),
            Self::Identifier(format, _) => FieldKind::Identifier(format),
            Self::Bytes(format, _) => FieldKind::Bytes(format),
        }
    }
}

#[derive(Clone, Default)]
pub struct SplitText {
    pub template: Vec<u8>,
    pub fields: Vec<Field>,
}

/// The format that one field usually has. It resolves ambiguous text: `1234` may be zero-padded or hexadecimal,
/// and `1.25` may be `1.250` without its trailing zero. A consistent choice keeps the field in one column.
#[derive(Clone, Copy, Default)]
struct FormatHint {
    format: Option<NumberFormat>,
    confidence: u8,
}

impl FormatHint {
    const MIN_CONFIDENCE: u8 = 6;
    const MAX_CONFIDENCE: u8 = 32;

    /// Returns the hinted format if it is more likely than `detected` to be that of the field.
    fn vote(&mut self, detected: NumberFormat, text: &[u8], run_length: usize) -> Option<NumberFormat> {
        let has_width = |format: NumberFormat| format.parse(text).is_some_and(|(_, length)| length == run_length);
        let is_confirmed = match self.format {
            Some(format) if format == detected => true,
            _ if matches!(detected, NumberFormat::Timestamp(_)) => false,
            Some(format @ (NumberFormat::ZeroPadded { .. } | NumberFormat::Hex { .. })) => has_width(format),
            _ => false,
        };
        if is_confirmed {
            self.confidence = (self.confidence + 1).min(Self::MAX_CONFIDENCE);
            return self.format;
        }
        self.confidence = self.confidence.saturating_sub(2);
        match (self.format, detected) {
            (Some(format), _) if format.is_compatible_with(detected) && format.parse(text).is_some() => {
                self.confidence = Self::MAX_CONFIDENCE.min(self.confidence + 3);
                Some(format)
            }
            (Some(format), _) if format.is_compatible_with(detected) => {
                self.format = Some(detected);
                None
            }
            (Some(NumberFormat::Decimal { .. }), NumberFormat::Decimal { .. })
                if self.confidence >= Self::MIN_CONFIDENCE =>
            {
                self.format
            }
            _ if self.confidence == 0 || matches!(detected, NumberFormat::ZeroPadded { .. }) => {
                *self = Self { format: Some(detected), confidence: 1 };
                None
            }
            _ => None,
        }
    }
}

/// Splits the texts of one path.
#[derive(Clone, Default)]
pub struct Recognizer {
    hints: [FormatHint; HINT_COUNT],
}

impl Recognizer {
    /// Splits `text`, which must not contain the placeholder marker. Stops once the template exceeds `max_length`.
    pub fn split_text(&mut self, text: &[u8], max_length: usize, split: &mut SplitText) {
        split.template.clear();
        split.fields.clear();
        if text.len() <= max_length && is_plain_text(text) {
            return split.template.extend_from_slice(text);
        }
        let mut offset = 0;
        while offset < text.len() && split.template.len() <= max_length {
            let hint = &mut self.hints[split.fields.len().min(HINT_COUNT - 1)];
            match recognize_token(text[..offset].last().copied(), &text[offset..], hint) {
                (Some(field), length) => {
                    split.template.extend(field.get_kind().to_placeholder());
                    split.fields.push(field);
                    offset += length;
                }
                (None, length) => {
                    split.template.extend_from_slice(&text[offset..][..length]);
                    offset += length;
                }
            }
        }
    }
}

/// Returns whether `text` has no digit, and is too short or has too many spaces to be encoded data.
#[inline]
fn is_plain_text(text: &[u8]) -> bool {
    let has_digit = text.iter().fold(false, |found, byte| found | byte.is_ascii_digit());
    !has_digit && (text.len() < MIN_BASE64_LENGTH || text.contains(&b' '))
}

/// Returns the field at the start of `text` and its length, or the length of the literal text there.
fn recognize_token(previous_byte: Option<u8>, text: &[u8], hint: &mut FormatHint) -> (Option<Field>, usize) {
    // Base64 is a whole string, or ends a data URL or a prefixed digest.
    if matches!(previous_byte, None | Some(b',' | b':'))
        && let Some((field, length)) = recognize_base64(text)
    {
        return (Some(field), length);
    }
    let run = take_while(text, |byte| byte.is_ascii_alphanumeric());
    let (recognized, literal_length) = match text {
        [b'\\', ..] => (None, get_escape_length(text)),
        [b'-', b'0'..=b'9', ..] if matches!(previous_byte, None | Some(b' ' | b',' | b'(')) => {
            (recognize_number(detect_decimal(text), text, 0, hint), 1)
        }
        _ if run.is_empty() => (None, 1 + take_while(&text[1..], |byte| !byte.is_ascii()).len()),
        _ => recognize_in_run(text, run, hint),
    };
    recognized.map_or((None, literal_length), |(field, length)| (Some(field), length))
}

/// Handles a `text` that starts with `run`, a maximal run of ASCII letters and digits.
fn recognize_in_run(text: &[u8], run: &[u8], hint: &mut FormatHint) -> (Option<(Field, usize)>, usize) {
    let is_hex = run.len() >= MIN_HEX_LENGTH && run.iter().all(u8::is_ascii_hexdigit);
    if (is_hex || run[0].is_ascii_digit())
        && let Some(((format, value), length)) = IdentifierFormat::parse_prefix(text, run.len())
        && (length > MAX_DECIMAL_DIGITS + 1 || !run.iter().all(u8::is_ascii_digit))
    {
        return (Some((Field::Identifier(format, value), length)), 0);
    }
    let letter_count = take_while(run, |byte| !byte.is_ascii_digit()).len();
    if letter_count == run.len() {
        return (None, run.len());
    }
    let is_uppercase = run.iter().any(u8::is_ascii_uppercase);
    let transition_count = count_transitions(run, |byte| byte.is_ascii_digit());
    let hex_format = NumberFormat::Hex { width: run.len().min(MAX_HEX_DIGITS) as u8, is_uppercase };
    let min_transitions = if run.len() >= MIN_CERTAIN_HEX_LENGTH || hint.format == Some(hex_format) { 1 } else { 2 };
    if is_hex && transition_count >= min_transitions {
        let field = match run.len() > MAX_HEX_DIGITS && run.len().is_multiple_of(2) {
            true => recognize_bytes(BytesFormat::Hex { is_uppercase }, run),
            false => recognize_number(hex_format, text, run.len(), hint),
        };
        return (field, run.len());
    }
    if transition_count > MAX_DIGIT_TRANSITIONS || run.len() > MAX_SPLIT_RUN_LENGTH {
        return (None, run.len());
    }
    if letter_count > 0 {
        return (None, letter_count);
    }
    let digit_count = take_while(run, |byte| byte.is_ascii_digit()).len();
    let padded = NumberFormat::ZeroPadded { width: digit_count.min(MAX_DECIMAL_DIGITS) as u8 };
    let mut formats =
        TimestampFormat::detect(text).map(NumberFormat::Timestamp).into_iter().chain([detect_decimal(text), padded]);
    (formats.find_map(|format| recognize_number(format, text, digit_count, hint)), digit_count)
}

fn recognize_number(
    detected: NumberFormat,
    text: &[u8],
    run_length: usize,
    hint: &mut FormatHint,
) -> Option<(Field, usize)> {
    let parse = |format: NumberFormat| format.parse(text).map(|(value, length)| (Field::Number(format, value), length));
    let field = parse(detected)?;
    hint.vote(detected, text, run_length).filter(|&hinted| hinted != detected).and_then(parse).or(Some(field))
}

fn detect_decimal(text: &[u8]) -> NumberFormat {
    let fraction = DecimalText::split(text).fraction;
    let scale = fraction.len().min(MAX_DECIMAL_DIGITS) as u8;
    NumberFormat::Decimal { scale, min_scale: if fraction.ends_with(b"0") { scale } else { scale.min(1) } }
}

/// Accepts a run of base64 characters whose letter case changes as often as in random data, unlike in names.
fn recognize_base64(text: &[u8]) -> Option<(Field, usize)> {
    let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'/' | b'-' | b'_' | b'=');
    let run = (text.len() >= MIN_BASE64_LENGTH).then(|| take_while(text, is_base64))?;
    let run = Some(&run[..run.len() / 4 * 4]).filter(|run| run.len() >= MIN_BASE64_LENGTH)?;
    let is_frequent = |predicate: fn(&u8) -> bool| 6 * run.iter().filter(|byte| predicate(byte)).count() >= run.len();
    let is_random = is_frequent(u8::is_ascii_uppercase)
        && is_frequent(u8::is_ascii_lowercase)
        && 5 * count_transitions(run, |byte| byte.is_ascii_uppercase()) >= run.len();
    let format = is_random.then(|| BytesFormat::Base64 { is_url_safe: memchr::memchr2(b'-', b'_', run).is_some() })?;
    recognize_bytes(format, run)
}

fn recognize_bytes(format: BytesFormat, run: &[u8]) -> Option<(Field, usize)> {
    Some((Field::Bytes(format, format.parse(run)?), run.len()))
}

fn take_while(text: &[u8], predicate: impl Fn(u8) -> bool) -> &[u8] {
    &text[..text.iter().position(|&byte| !predicate(byte)).unwrap_or(text.len())]
}

fn count_transitions(run: &[u8], classify: impl Fn(u8) -> bool) -> usize {
    run.windows(2).filter(|pair| classify(pair[0]) != classify(pair[1])).count()
}
