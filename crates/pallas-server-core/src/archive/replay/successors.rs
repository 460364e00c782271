//! Makes a write from a lost stripe leave its records as they would be had the stripe never been lost.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use pallas_wire::record::apply_operation;
use pallas_wire::write::{Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES};
use serde_json::value::RawValue;

use super::queries::query_entries;
use super::{
    Effects, QueryFailure, QueryRunner, Replay, UNMATCHED_VERSION, conflicts_with_successors, list_edited_members,
};

impl Replay {
    /// Appends to `changes`, which ended at `position` in their branch, one `put` for each record that their successors
    /// edit, and removes the changes to the records that they replace. If none would be left, the write is a conflict.
    pub(super) fn append_successors(
        &mut self,
        run_query: QueryRunner<'_>,
        changes: &mut Vec<Change>,
        position: WritePosition,
    ) -> Result<(), QueryFailure> {
        let mut changes_by_key = BTreeMap::<_, Vec<_>>::new();
        changes.iter().for_each(|change| changes_by_key.entry(&change.key).or_default().push(change));
        let (mut results, mut replaced_keys) = (BTreeMap::new(), BTreeSet::new());
        for (key, changes) in changes_by_key {
            if !changes.iter().any(|change| conflicts_with_successors(&self.records, change)) {
                continue;
            }
            let version = self.find_unrivalled_version(run_query, changes[0])?.unwrap_or(UNMATCHED_VERSION);
            let current = match run_query(Query::Get { key: key.clone() })? {
                QueryResult::Record(record) => record.map(|record| record.value),
                _ => None,
            };
            let successors = self.list_successors(run_query, key, position)?;
            let mut effects = Effects::default();
            successors.iter().for_each(|entry| effects.add_entry(entry));
            if effects.is_replaced {
                replaced_keys.insert(key.clone());
                continue;
            }
            let salvaged = apply_all(current, changes.iter().map(|change| (change.operation, change.value.clone())));
            let result = apply_all(salvaged.clone(), select_overwritten_edits(&changes, successors, &effects));
            if let Some(result) = result.filter(|result| Some(result) != salvaged.as_ref()) {
                let change = Change::new(key.clone(), Operation::Put, result);
                results.insert(key.clone(), Change { if_version: Some(version), ..change });
            }
        }
        if changes.iter().all(|change| replaced_keys.contains(&change.key)) {
            changes[0].if_version = Some(UNMATCHED_VERSION);
            return Ok(());
        }
        changes.retain(|change| !replaced_keys.contains(&change.key));
        let byte_count: usize = changes.iter().chain(results.values()).map(|change| change.value.len()).sum();
        if changes.len() + results.len() > MAX_BATCH_CHANGES || byte_count > MAX_WRITE_BYTES {
            changes.retain(|change| !results.contains_key(&change.key));
        }
        changes.extend(results.into_values());
        Ok(())
    }

    fn list_successors(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        position: WritePosition,
    ) -> Result<Vec<LogEntry>, QueryFailure> {
        let (mut entries, mut cursor) = (Vec::new(), Some(position));
        while let Some(after) = cursor.filter(|&after| after < self.fork_position) {
            let page = query_entries(run_query, Query::History { key: key.clone(), after, limit: MAX_PAGE_ITEMS })?;
            let is_successor = |entry: &LogEntry| entry.position <= self.fork_position && entry.outcome.is_effective();
            entries.extend(page.items.into_iter().filter(is_successor));
            cursor = page.next;
        }
        Ok(entries)
    }
}

/// Skips an edit that cannot take effect, as the record store does beside a lost stripe.
fn apply_all(value: Option<Bytes>, operations: impl Iterator<Item = (Operation, Bytes)>) -> Option<Bytes> {
    operations.fold(value, |value, (operation, operand)| {
        apply_operation(value.as_ref(), operation, &operand).unwrap_or(value)
    })
}

/// Restricts `successors`, which are edits with `effects`, to the members on which `changes` undo them.
fn select_overwritten_edits(
    changes: &[&Change],
    successors: Vec<LogEntry>,
    effects: &Effects,
) -> impl Iterator<Item = (Operation, Bytes)> {
    let list_members = |change: &&Change| {
        let mut members = list_edited_members(change.operation, &change.value)?;
        members.retain(|member| {
            change.operation == Operation::Patch || effects.edited_members.get(member) == Some(&false)
        });
        Some(members)
    };
    let members = changes.iter().map(list_members).collect::<Option<Vec<_>>>();
    let members = members.map(|members| BTreeSet::from_iter(members.concat()));
    successors.into_iter().filter_map(move |entry| {
        let Some(members) = &members else { return Some((entry.operation, entry.value)) };
        let mut operand: BTreeMap<String, &RawValue> = serde_json::from_slice(&entry.value).ok()?;
        operand.retain(|member, _| members.contains(member));
        Some((entry.operation, serde_json::to_vec(&operand).ok()?.into()))
    })
}
