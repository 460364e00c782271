//! Finds the values of one field in JSON text, without building a tree.

use std::borrow::Cow;

use serde::Deserialize;
use serde::de::{Deserializer, Error, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

/// Returns the values at the dotted `path` of the object `json`. An array contributes each of its elements.
pub(super) fn find_field_values<'a>(json: &'a [u8], path: &str) -> Vec<&'a RawValue> {
    let (name, remaining_path) = path.split_once('.').map_or((path, None), |(name, rest)| (name, Some(rest)));
    let Some(member) = find_member(json, name) else { return Vec::new() };
    let is_array = member.get().starts_with('[');
    let values = if is_array { serde_json::from_str(member.get()).unwrap_or_default() } else { vec![member] };
    match remaining_path {
        None => values,
        Some(path) => values.into_iter().flat_map(|value| find_field_values(value.get().as_bytes(), path)).collect(),
    }
}

/// Returns whether the object `json` has the member with which the dotted `path` starts.
pub(super) fn has_member(json: &[u8], path: &str) -> bool {
    find_member(json, path.split_once('.').map_or(path, |(name, _)| name)).is_some()
}

fn find_member<'a>(json: &'a [u8], name: &str) -> Option<&'a RawValue> {
    serde_json::Deserializer::from_slice(json).deserialize_map(MemberFinder { name }).ok()?
}

/// Returns the text of `json` if it is a string, with replacement characters for an unpaired surrogate.
pub(super) fn parse_text(json: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&serde_json::from_str::<StringBytes<'_>>(json).ok()?.0).into_owned())
}

/// A JSON string as WTF-8, which unlike `str` can hold an unpaired surrogate. It borrows unless there are escapes.
struct StringBytes<'a>(Cow<'a, [u8]>);

impl<'de> Deserialize<'de> for StringBytes<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(StringVisitor)
    }
}

struct StringVisitor;

impl<'de> Visitor<'de> for StringVisitor {
    type Value = StringBytes<'de>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON string")
    }

    fn visit_borrowed_bytes<E: Error>(self, bytes: &'de [u8]) -> Result<Self::Value, E> {
        Ok(StringBytes(bytes.into()))
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Self::Value, E> {
        Ok(StringBytes(bytes.to_vec().into()))
    }
}

/// Yields the last member called `name`, which is the one that `patch` and `increment` keep.
struct MemberFinder<'a> {
    name: &'a str,
}

impl<'de> Visitor<'de> for MemberFinder<'_> {
    type Value = Option<&'de RawValue>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some(StringBytes(name)) = members.next_key()? {
            if *name == *self.name.as_bytes() {
                found = Some(members.next_value()?);
            } else {
                members.next_value::<IgnoredAny>()?;
            }
        }
        Ok(found)
    }
}
