//! Equality, merge patch and increment on JSON text. Member order and the text of numbers are significant.
//!
//! Every input is text that `serde_json` has already validated.

use std::borrow::Cow;
use std::fmt;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

/// A hash of a JSON value that ignores only whitespace between tokens and the spelling of string escapes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueDigest(u64);

impl fmt::Debug for ValueDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "digest {}", self.0)
    }
}

impl ValueDigest {
    pub fn compute(json_text: &str) -> Self {
        let bytes = json_text.as_bytes();
        Self(if has_whitespace_or_escape(bytes) { xxh3_64(&canonicalize(bytes)) } else { xxh3_64(bytes) })
    }
}

/// Branch-free, because it runs over every byte of a preload.
fn has_whitespace_or_escape(bytes: &[u8]) -> bool {
    let (mut is_outside_string, mut has_whitespace) = (true, false);
    for &byte in bytes {
        is_outside_string ^= byte == b'"';
        has_whitespace |= is_outside_string & (byte <= b' ');
    }
    has_whitespace || bytes.contains(&b'\\')
}

fn canonicalize(mut bytes: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(bytes.len());
    while let Some(&byte) = bytes.first() {
        let length = if byte == b'"' { measure_string(bytes) } else { 1 };
        let (token, remainder) = bytes.split_at(length);
        if !byte.is_ascii_whitespace() {
            output.extend_from_slice(normalize_escapes(token).as_deref().unwrap_or(token));
        }
        bytes = remainder;
    }
    output
}

/// Returns the length, with both quotes, of the string at the start of `bytes`.
fn measure_string(bytes: &[u8]) -> usize {
    let mut index = 1;
    while index < bytes.len() && bytes[index] != b'"' {
        index += if bytes[index] == b'\\' { 2 } else { 1 };
    }
    bytes.len().min(index + 1)
}

/// Returns `None` for a token without escapes or with an unpaired surrogate.
fn normalize_escapes(token: &[u8]) -> Option<Vec<u8>> {
    let text: String = token.contains(&b'\\').then(|| serde_json::from_slice(token).ok())??;
    serde_json::to_vec(&text).ok()
}

type Members<'a> = IndexMap<String, Cow<'a, str>>;

/// Returns no members for a value that is not an object.
pub fn parse_members(json_text: &str) -> Members<'_> {
    let members: IndexMap<String, &RawValue> = serde_json::from_str(json_text).unwrap_or_default();
    members.into_iter().map(|(name, value)| (name, Cow::Borrowed(value.get()))).collect()
}

fn format_members(members: Members<'_>) -> String {
    let members: Vec<_> =
        members.into_iter().map(|(name, value)| format!("{}:{value}", serde_json::Value::String(name))).collect();
    format!("{{{}}}", members.join(","))
}

/// RFC 7396. A replaced member keeps its index and a new member is appended.
pub fn apply_merge_patch(target: &str, patch: &str) -> String {
    if !patch.starts_with('{') {
        return patch.to_owned();
    }
    let mut members = parse_members(target);
    for (name, value) in parse_members(patch) {
        if value == "null" {
            members.shift_remove(&name);
        } else {
            let member = members.entry(name).or_insert(Cow::Borrowed("{}"));
            *member = Cow::Owned(apply_merge_patch(member, &value));
        }
    }
    format_members(members)
}

#[derive(Debug, PartialEq, Eq)]
pub enum IncrementError {
    NotANumber,
    /// An operand has an exponent, or its digits or those of the sum exceed 64 bits. The model accepts any outcome.
    OutOfRange,
}

/// Adds each delta to its top-level member. A missing member counts as 0 and is appended.
pub fn apply_increment(target: &str, deltas: &str) -> Result<String, IncrementError> {
    let mut members = parse_members(target);
    for (name, delta) in parse_members(deltas) {
        let member = members.entry(name).or_insert(Cow::Borrowed("0"));
        *member = Cow::Owned(add_decimals(member, &delta)?);
    }
    Ok(format_members(members))
}

/// The sum has as many decimal places as the longer operand.
fn add_decimals(left: &str, right: &str) -> Result<String, IncrementError> {
    if ![left, right].iter().all(|text| text.starts_with(|first: char| first.is_ascii_digit() || first == '-')) {
        return Err(IncrementError::NotANumber);
    }
    let [left, right] = [left, right].map(|text| text.split_once('.').unwrap_or((text, "")));
    let place_count = left.1.len().max(right.1.len());
    let parse_units = |(integer, fraction)| format!("{integer}{fraction:0<place_count$}").parse::<i64>().ok();
    let sum = parse_units(left).zip(parse_units(right)).and_then(|(left, right)| left.checked_add(right));
    let sum = sum.ok_or(IncrementError::OutOfRange)?;
    let mut text = format!("{sum:0width$}", width = place_count + 1 + usize::from(sum < 0));
    if place_count > 0 {
        text.insert(text.len() - place_count, '.');
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_ignores_only_whitespace_and_escape_spelling() {
        let expected = ValueDigest::compute(r#"{"a":"é /","b":[1.0]}"#);
        assert_eq!(ValueDigest::compute("{ \"a\": \"\\u00e9 \\/\",\n\"b\": [ 1.0 ] }"), expected);
        for different in [r#"{"b":[1.0],"a":"é /"}"#, r#"{"a":"é /","b":[1.00]}"#, r#"{"a":"é/","b":[1.0]}"#] {
            assert_ne!(ValueDigest::compute(different), expected);
        }
        assert_ne!(ValueDigest::compute(r#"{"a":"\" x"}"#), ValueDigest::compute(r#"{"a":"\"x"}"#));
    }

    #[test]
    fn merge_patch_keeps_member_order_and_number_text() {
        for (target, patch, expected) in [
            (r#"{"x":1.50,"y":2,"z":3}"#, r#"{"w":1e2,"y":null,"z":4}"#, r#"{"x":1.50,"z":4,"w":1e2}"#),
            (r#"{"x":{"p":1,"q":2}}"#, r#"{"x":{"p":null,"r":[null]}}"#, r#"{"x":{"q":2,"r":[null]}}"#),
            (r#"{"x":[1],"y":null}"#, r#"{"x":{"p":{"q":null}}}"#, r#"{"x":{"p":{}},"y":null}"#),
        ] {
            assert_eq!(apply_merge_patch(target, patch), expected);
        }
    }

    #[test]
    fn increment_requires_numbers() {
        assert_eq!(apply_increment(r#"{"n":0.50}"#, r#"{"n":-1}"#).unwrap(), r#"{"n":-0.50}"#);
        assert_eq!(apply_increment(r#"{"n":5,"s":"x"}"#, r#"{"m":2,"n":-7}"#).unwrap(), r#"{"n":-2,"s":"x","m":2}"#);
        for target in [r#"{"n":"5"}"#, r#"{"n":[1]}"#, r#"{"n":null}"#] {
            assert_eq!(apply_increment(target, r#"{"n":1}"#), Err(IncrementError::NotANumber));
        }
        assert_eq!(apply_increment(r#"{"n":9223372036854775807}"#, r#"{"n":1}"#), Err(IncrementError::OutOfRange));
    }
}
