//! The model of what an app has seen, and of the outcomes that its `put` may therefore have.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, Outcome, WriteId, WritePosition};
use pallas_device_core::{ReadValue, RecordView};
use pallas_model::record::apply_operation;
use pallas_wire::query::Query;
use pallas_wire::write::Change;
use serde_json::Value;

/// The members that a write sets. An increment hides nothing.
const MEMBERS: [&str; 2] = ["ward", "note"];

#[derive(Default)]
pub struct Outcomes {
    /// The version in the latest answer for each record, unless that found no record.
    shown_versions: BTreeMap<String, Option<WritePosition>>,
    /// The id, name and value of each member that an answer or an own write has had.
    shown_members: BTreeSet<(String, &'static str, String)>,
    /// For each write, the versions that its app had been shown of its records.
    read_versions: BTreeMap<(WriteId, String), WritePosition>,
    /// The changes whose `if_version` is from the latest answer.
    conditional_changes: BTreeSet<(WriteId, String)>,
}

impl Outcomes {
    pub fn record_answer(&mut self, query: &Query, value: &ReadValue) {
        match (query, value) {
            (Query::Get { key }, ReadValue::Record(None)) => _ = self.shown_versions.remove(&key.id),
            (_, ReadValue::Record(Some(record))) => self.record_view(record),
            (_, ReadValue::Records(page)) => page.items.iter().for_each(|record| self.record_view(record)),
            _ => {}
        }
    }

    fn record_view(&mut self, record: &RecordView) {
        self.shown_versions.insert(record.id.clone(), record.version);
        self.shown_members.extend(list_members(&record.id, &record.value));
    }

    /// A power loss ends the app, and takes the marks of its latest reads.
    pub fn forget_versions(&mut self) {
        self.shown_versions.clear();
    }

    /// Only the first change of a record can replace what the other device wrote.
    pub fn record_write(&mut self, write_id: WriteId, changes: &[Change]) {
        let values = changes.iter().filter(|change| !change.value.is_empty());
        self.shown_members.extend(values.flat_map(|change| list_members(&change.key.id, &change.value)));
        let mut keys = BTreeSet::new();
        for change in changes.iter().filter(|change| keys.insert(&change.key)) {
            let Some(&Some(version)) = self.shown_versions.get(&change.key.id) else { continue };
            let key = (write_id, change.key.id.clone());
            match change.if_version {
                None => _ = self.read_versions.insert(key, version),
                Some(expected) => self.conditional_changes.extend((expected == version).then_some(key)),
            }
        }
    }

    /// Checks each `applied` own `put` in `log` that directly replaces what the other device wrote.
    pub fn check_log(&self, log: &[LogEntry]) -> Result<(), String> {
        let mut states = BTreeMap::new();
        for entry in log.iter().filter(|entry| entry.outcome.is_effective()) {
            let (previous, value) = states.remove(&entry.key).unzip();
            let (previous, value): (Option<&LogEntry>, _) = (previous, value.flatten());
            if let Some(previous) = previous.filter(|previous| previous.device != entry.device)
                && (entry.operation, entry.outcome) == (Operation::Put, Outcome::Applied)
            {
                self.check_put(entry, previous, value.as_deref())?;
            }
            let value = apply_operation(value.as_ref(), entry.operation, &entry.value);
            states.insert(&entry.key, (entry, value.expect("an effective entry applies")));
        }
        Ok(())
    }

    fn check_put(&self, put: &LogEntry, previous: &LogEntry, replaced: Option<&[u8]>) -> Result<(), String> {
        let key = (put.write_id, put.key.id.clone());
        if let Some(version) = self.read_versions.get(&key).filter(|&&version| version < previous.position) {
            return Err(format!("{put:?} follows a read of {version:?}, and replaces {previous:?}"));
        }
        let replaced = replaced.filter(|_| self.conditional_changes.contains(&key));
        let members = replaced.map(|value| list_members(&put.key.id, value)).unwrap_or_default();
        match members.into_iter().find(|member| !self.shown_members.contains(member)) {
            Some(member) => Err(format!("the conditional {put:?} replaces {member:?}, which no answer has shown")),
            None => Ok(()),
        }
    }
}

fn list_members(id: &str, record: &[u8]) -> Vec<(String, &'static str, String)> {
    let record: Value = serde_json::from_slice(record).expect("a record is JSON");
    let names = MEMBERS.into_iter().filter(|name| !record[name].is_null());
    names.map(|name| (id.to_owned(), name, record[name].to_string())).collect()
}
