//! The description of a profile: its collections, their share of the records, and how their records change.

use super::Revision;
use crate::workload::generator::json_writer::JsonWriter;

/// Appends members to the open object of a write's `value`, or characters to the open string of its `id`.
pub type Renderer = fn(&mut JsonWriter, Revision<'_>);

pub struct Schema {
    /// Each collection with its percentage of the records.
    pub collections: &'static [(&'static Collection, u64)],
    pub hot_keys: HotKeys,
}

/// Records that exist from the start and are written without end, the one of rank r at a rate of 1 / r.
pub struct HotKeys {
    pub collection: &'static Collection,
    pub count: u64,
    /// Hot writes per write to any other record.
    pub write_ratio: f64,
}

pub struct Collection {
    pub name: &'static str,
    /// Scales the mean number of edits relative to other collections.
    pub edit_weight: f64,
    /// The longest time from a record's creation to its last edit.
    pub max_lifetime_days: u64,
    /// The percentage of edited records whose last edit is a delete.
    pub delete_percent: u64,
    /// The percentage of edits made on the device that created the record.
    pub creator_edit_percent: u64,
    pub render_id: Renderer,
    pub render_put: Renderer,
    pub patch: Option<PartialWrite>,
    pub increment: Option<PartialWrite>,
}

#[derive(Clone, Copy)]
pub struct PartialWrite {
    /// The percentage of edits that use this operation.
    pub percent: u64,
    pub render_value: Renderer,
}

/// Members of a document that change together.
#[derive(Clone, Copy)]
pub struct Section {
    pub name: &'static str,
    /// The percentage of puts that change the section.
    pub put_percent: u64,
    /// Whether every patch changes the section.
    pub is_patched: bool,
}

impl Section {
    pub const fn new(name: &'static str, put_percent: u64) -> Self {
        Self { name, put_percent, is_patched: false }
    }

    pub const fn new_patched(name: &'static str, put_percent: u64) -> Self {
        Self { name, put_percent, is_patched: true }
    }
}

/// Renders a record's id as a random UUID.
pub fn render_uuid(json: &mut JsonWriter, revision: Revision<'_>) {
    json.push_uuid(revision.record.get_random("id"));
}
