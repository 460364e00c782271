//! The report of an import or of its dry run.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use pallas_codec::entry::WritePosition;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::write::Change;
use serde::Serialize;

use super::hash_key;
use super::plan::{Action, parse_descriptor};

/// The limit for each action. A dry run lists every record.
const MAX_LISTED_KEY_COUNT: usize = 100;

#[derive(Debug, Default, Serialize)]
pub struct ImportSummary {
    pub dry_run: bool,
    pub written: u64,
    /// The rows that the site already has.
    pub unchanged: u64,
    /// The rows whose record keeps another state.
    pub kept: u64,
    pub bad_rows: u64,
    /// The position of the last imported write.
    pub position: Option<WritePosition>,
    /// The records and attachments that are neither created nor unchanged.
    records: BTreeMap<Action, KeyList>,
}

#[derive(Debug, Default, Serialize)]
struct KeyList {
    count: usize,
    /// As `collection/id`, or `collection/id/attachments/name`.
    keys: Vec<String>,
    #[serde(skip)]
    key_hashes: HashSet<u128>,
}

impl ImportSummary {
    pub fn new(dry_run: bool, bad_rows: u64) -> Self {
        Self { dry_run, bad_rows, ..Self::default() }
    }

    pub(super) fn add_row(&mut self, change: &Change, action: Action) {
        *match action {
            Action::Unchanged => &mut self.unchanged,
            _ if action.is_write() => &mut self.written,
            _ => &mut self.kept,
        } += 1;
        if matches!(action, Action::Create | Action::Unchanged) {
            return;
        }
        let name = match parse_descriptor(change).map(|attachment| attachment.key) {
            Some(key) => format!("{}/{}/attachments/{}", key.collection, key.id, key.name),
            None if matches!(&*change.key.collection, ATTACHMENT_COLLECTION | CHUNK_COLLECTION) => return,
            None => format!("{}/{}", change.key.collection, change.key.id),
        };
        let list = self.records.entry(action).or_default();
        if list.key_hashes.insert(hash_key(&change.key)) {
            list.count += 1;
            list.keys.extend((self.dry_run || list.count <= MAX_LISTED_KEY_COUNT).then_some(name));
        }
    }
}

impl fmt::Display for ImportSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (action, KeyList { count, keys, .. }) in &self.records {
            let heading = match action {
                Action::Create | Action::Unchanged => continue,
                Action::Extend => "Extended by later writes of their history",
                Action::Replace => "Replaced or restored",
                Action::Update => "Updated in the file's columns",
                Action::Keep => {
                    "Kept with their attachments, because the site has another value or history, or has deleted them. \
                     --overwrite replaces them, and --update-columns sets only the file's columns"
                }
                Action::MissingChunks => "Skipped, because the files lack their bytes",
                Action::Erased => "Skipped with their attachments, because they were erased",
                Action::Incomplete => {
                    "Skipped, because the history lacks their earlier writes. Pass all its parts, in order, to one command"
                }
            };
            writeln!(formatter, "{heading} ({count}):")?;
            keys.iter().try_for_each(|key| writeln!(formatter, "  {}", key.replace(char::is_control, "\u{fffd}")))?;
            if *count > keys.len() {
                writeln!(formatter, "  and {} more; --dry-run lists all that differ", count - keys.len())?;
            }
        }
        let Self { written, unchanged, kept, bad_rows, .. } = self;
        let verb = if self.dry_run { "Would import" } else { "Imported" };
        write!(
            formatter,
            "{verb} {written} rows. {unchanged} were already in the site, {kept} were skipped, and {bad_rows} were bad."
        )
    }
}
