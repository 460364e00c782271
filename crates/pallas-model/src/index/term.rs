//! The order-preserving encoding of indexed values.

use pallas_wire::index::{IndexTerm, TextMatching};

use super::TermRange;
use super::extraction::parse_text;
use super::text::append_folded;

/// Only a field of an index on several has it.
const NULL_TAG: u8 = 0;
const BOOLEAN_TAG: u8 = 1;
const NUMBER_TAG: u8 = 2;
const STRING_TAG: u8 = 3;

/// A row of an index holds only this prefix of its term, which bounds pages and cursors. Conditions apply to whole terms.
/// It is about the most whose cursor fits into a URL, so the order differs from that of 0.3.0 only where paging failed.
pub(super) const MAX_ROW_TERM_BYTES: usize = 30_000;

/// Constructs and inspects the bytes of a term.
pub(crate) trait TermEncoding: Sized {
    /// Encodes one valid JSON value. Null, objects and arrays have no term.
    fn from_json(json: &str, matching: TextMatching) -> Option<Self>;

    fn from_text(text: &str, matching: TextMatching) -> Self;

    fn from_folded(text: &str) -> Self;

    fn create_null() -> Self;

    /// Returns the number of leading bytes that every term of this type has.
    fn get_fixed_size(&self) -> usize;

    /// Returns `None` unless this is the term of a string.
    fn as_text(&self) -> Option<&str>;

    /// Returns the part of this term that a row holds.
    fn to_row_term(&self) -> Self;

    fn exceeds_row(&self) -> bool;

    /// Returns the lowest term above this one.
    fn into_successor(self) -> Self;

    /// Returns the terms that start with this string or empty term. Neither UTF-8 nor a tag contains the byte 255.
    fn into_prefix_range(self) -> TermRange;

    /// Returns all terms of this term's type.
    fn get_type_range(&self) -> TermRange;
}

impl TermEncoding for IndexTerm {
    fn from_json(json: &str, matching: TextMatching) -> Option<Self> {
        match json.as_bytes().first()? {
            b'"' => Some(Self::from_text(&parse_text(json)?, matching)),
            b't' | b'f' => Some(Self(vec![BOOLEAN_TAG, u8::from(json == "true")])),
            _ => encode_number(json),
        }
    }

    fn from_text(text: &str, matching: TextMatching) -> Self {
        let mut encoded = String::with_capacity(text.len() + 1);
        encoded.push(char::from(STRING_TAG));
        match matching {
            TextMatching::Exact => encoded.push_str(text),
            _ => append_folded(text, matching == TextMatching::Words, &mut encoded),
        }
        Self(encoded.into_bytes())
    }

    fn from_folded(text: &str) -> Self {
        Self::from_text(text, TextMatching::Exact)
    }

    fn create_null() -> Self {
        Self(vec![NULL_TAG])
    }

    fn get_fixed_size(&self) -> usize {
        let payload_size = match self.0.first() {
            Some(&BOOLEAN_TAG) => size_of::<bool>(),
            Some(&NUMBER_TAG) => size_of::<f64>() + size_of::<i128>(),
            _ => 0,
        };
        self.0.len().min(1 + payload_size)
    }

    fn as_text(&self) -> Option<&str> {
        str::from_utf8(self.0.strip_prefix(&[STRING_TAG])?).ok()
    }

    fn to_row_term(&self) -> Self {
        Self(self.0[..self.0.len().min(MAX_ROW_TERM_BYTES)].to_vec())
    }

    fn exceeds_row(&self) -> bool {
        self.0.len() > MAX_ROW_TERM_BYTES
    }

    fn into_successor(mut self) -> Self {
        self.0.push(0);
        self
    }

    fn into_prefix_range(self) -> TermRange {
        let end = Self([&self.0[..], &[u8::MAX]].concat());
        self..end
    }

    fn get_type_range(&self) -> TermRange {
        Self(vec![self.0[0]])..Self(vec![self.0[0] + 1])
    }
}

/// Encodes the nearest double, then an integer's distance from it, so that long numeric ids stay distinct.
fn encode_number(json: &str) -> Option<IndexTerm> {
    // Adding zero turns -0 into 0.
    let nearest = json.parse::<f64>().ok()? + 0.0;
    let ordered_double = if nearest < 0.0 { !nearest.to_bits() } else { nearest.to_bits() | 1 << 63 };
    let distance = json.parse::<i128>().map_or(0, |integer| integer - nearest as i128);
    let ordered_distance = distance ^ i128::MIN;
    Some(IndexTerm([&[NUMBER_TAG][..], &ordered_double.to_be_bytes(), &ordered_distance.to_be_bytes()].concat()))
}
