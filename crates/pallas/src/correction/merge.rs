//! Three-way merges of records, member by member. Every value keeps its text, and an array is one value.

use std::borrow::Cow;

use bytes::Bytes;
use indexmap::IndexMap;
use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, RecordKey};
use pallas_model::record::apply_operation;
use pallas_server::admin::record_history::is_equal_value;
use pallas_wire::collection::is_reserved_collection;
use serde_json::value::RawValue;

use super::history::State;

pub type Members<'a> = IndexMap<String, &'a RawValue>;

/// A member with two values. `None` is a missing one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The names from the record down to the member. It is empty for the whole record.
    pub path: Vec<String>,
    pub old: Option<String>,
    pub new: Option<String>,
}

#[derive(Debug)]
pub struct Merge {
    pub state: State,
    /// The members that both sides have changed differently. `state` has their `new` values.
    pub conflicts: Vec<Difference>,
}

/// Applies to `target` the changes that lead from `base` to `edited`.
///
/// A record conflicts as a whole if one side has deleted it or both have created it. So does an attachment.
pub fn merge_states(key: &RecordKey, base: &State, target: &State, edited: &State) -> Merge {
    merge_edit(key, [base, target, edited], None)
}

/// Applies to `target` what `entry` has done to a record whose states around it were `before` and `after`.
pub fn rebase_entry(entry: &LogEntry, before: &State, after: &State, target: &State) -> Merge {
    if entry.operation == Operation::Increment
        && let Ok(state) = apply_operation(target.as_ref(), entry.operation, &entry.value)
    {
        return Merge { state, conflicts: Vec::new() };
    }
    let patch = (entry.operation == Operation::Patch).then(|| get_text(&entry.value));
    merge_edit(&entry.key, [before, target, after], patch)
}

/// Lists the innermost members in which two states differ.
pub fn list_differences(key: &RecordKey, old: &State, new: &State) -> Vec<Difference> {
    let (mut differences, texts) = (Vec::new(), [old, new].map(|state| state.as_ref().map(get_text)));
    add_differences(&mut Vec::new(), texts, !is_reserved_collection(&key.collection), &mut differences);
    differences
}

pub fn are_states_equal(left: &State, right: &State) -> bool {
    are_values_equal(left.as_ref().map(get_text), right.as_ref().map(get_text))
}

pub fn parse_members(object: &str) -> Option<Members<'_>> {
    serde_json::from_str(object).ok()
}

pub fn format_object<'a>(members: impl IntoIterator<Item = (&'a String, impl std::fmt::Display)>) -> String {
    let members = members.into_iter().map(|(name, value)| format!("{}:{value}", serde_json::Value::from(&**name)));
    format!("{{{}}}", members.format(","))
}

pub fn get_text(value: &Bytes) -> &str {
    str::from_utf8(value).unwrap_or_default()
}

/// A `patch` changes each member that it names, also one that already has its value.
fn merge_edit(key: &RecordKey, states: [&State; 3], patch: Option<&str>) -> Merge {
    let (texts, mut merger) = (states.map(|state| state.as_ref().map(get_text)), Merger::default());
    let value = match texts {
        _ if is_reserved_collection(&key.collection) || texts.contains(&None) => {
            merger.select_value(texts, patch.is_some())
        }
        _ => merger.merge_value(texts, patch),
    };
    Merge { state: value.map(|text| text.into_owned().into()), conflicts: merger.conflicts }
}

#[derive(Default)]
struct Merger {
    path: Vec<String>,
    conflicts: Vec<Difference>,
}

impl Merger {
    fn merge_value<'a>(&mut self, texts: [Option<&'a str>; 3], patch: Option<&str>) -> Option<Cow<'a, str>> {
        let [base, target, edited] = texts;
        let is_trivial = base == target || base == edited && patch.is_none();
        // A missing object is an empty one, unless the edit has removed it.
        let objects = (!is_trivial && edited.is_some()).then(|| texts.map(|text| parse_members(text.unwrap_or("{}"))));
        let Some([Some(base_members), Some(target_members), Some(edited_members)]) = objects else {
            return self.select_value(texts, patch.is_some());
        };
        let (patch_members, mut merged) = (patch.and_then(parse_members).unwrap_or_default(), Vec::new());
        for name in list_names(&target_members, &edited_members) {
            let texts = [&base_members, &target_members, &edited_members].map(|members| Some(members.get(name)?.get()));
            self.path.push(name.clone());
            merged.extend(
                self.merge_value(texts, patch_members.get(name).map(|value| value.get())).map(|value| (name, value)),
            );
            self.path.pop();
        }
        (target.is_some() || !merged.is_empty()).then(|| format_object(merged).into())
    }

    fn select_value<'a>(
        &mut self,
        [base, target, edited]: [Option<&'a str>; 3],
        is_patched: bool,
    ) -> Option<Cow<'a, str>> {
        if base != target && !is_patched && are_values_equal(base, edited) {
            return target.map(Cow::Borrowed);
        }
        if !are_values_equal(base, target) && !are_values_equal(target, edited) {
            self.conflicts.push(create_difference(&self.path, [target, edited]));
        }
        edited.map(Cow::Borrowed)
    }
}

fn add_differences(
    path: &mut Vec<String>,
    texts: [Option<&str>; 2],
    has_members: bool,
    differences: &mut Vec<Difference>,
) {
    if texts[0] == texts[1] {
        return;
    }
    let [Some(old), Some(new)] = texts.map(|text| text.filter(|_| has_members).and_then(parse_members)) else {
        return differences.extend((!are_values_equal(texts[0], texts[1])).then(|| create_difference(path, texts)));
    };
    for name in list_names(&old, &new) {
        path.push(name.clone());
        add_differences(path, [&old, &new].map(|members| Some(members.get(name)?.get())), true, differences);
        path.pop();
    }
}

fn list_names<'a>(first: &'a Members, second: &'a Members) -> impl Iterator<Item = &'a String> {
    first.keys().chain(second.keys().filter(|name| !first.contains_key(*name)))
}

fn create_difference(path: &[String], texts: [Option<&str>; 2]) -> Difference {
    let [old, new] = texts.map(|text| text.map(str::to_owned));
    Difference { path: path.to_vec(), old, new }
}

/// An app that parses a record and writes it again may change its white space and escapes, and turn `1.50` into `1.5`.
fn are_values_equal(left: Option<&str>, right: Option<&str>) -> bool {
    fn trim_zeros(text: &str) -> &str {
        let is_decimal = text.contains('.') && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'-' | b'.'));
        if is_decimal { text.trim_end_matches('0').trim_end_matches('.') } else { text }
    }
    left == right
        || left
            .zip(right)
            .is_some_and(|(left, right)| is_equal_value(trim_zeros(left).as_bytes(), trim_zeros(right).as_bytes()))
}
