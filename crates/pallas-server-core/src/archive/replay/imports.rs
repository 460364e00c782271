//! Recognises the changes of a branch that an import of its history has restored already (rule F5).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId};
use pallas_wire::collection::{ORIGIN_COLLECTION, is_portable_collection};
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::Replay;
use super::origins::{ChangeId, Origin};
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, read_history};
use super::write_ids::generate_write_id;

/// The entries of one key above the fork position.
pub(super) struct KeyImports {
    write_ids: BTreeSet<WriteId>,
    /// The imported ones, by their time.
    copies: BTreeMap<i64, Vec<LogEntry>>,
}

impl Replay {
    /// Returns each imported change of `salvaged` as a write with the id of its copy, and then the other changes.
    pub(super) fn split_imported_changes(
        &mut self,
        run_query: QueryRunner<'_>,
        salvaged: SalvagedWrite,
        cache: &mut BTreeMap<RecordKey, KeyImports>,
    ) -> Result<Vec<SalvagedWrite>, QueryFailure> {
        if salvaged.positions.as_ref().is_some_and(|positions| *positions.end() <= self.fork.position) {
            return Ok(vec![salvaged]);
        }
        let (write, mut parts, mut others) = (&salvaged.admitted.write, Vec::new(), Vec::new());
        for ((change, origin), id) in write.changes.iter().zip(&salvaged.origins).zip(salvaged.list_change_ids()) {
            let mut copy_id = None;
            if origin.outcome.is_effective() && !origin.is_erasure && is_portable_collection(&change.key.collection) {
                let imports = match cache.entry(change.key.clone()) {
                    Entry::Occupied(imports) => imports.into_mut(),
                    Entry::Vacant(imports) => imports.insert(self.read_imports(run_query, &change.key)?),
                };
                copy_id = self.assign_copy(imports, &salvaged.admitted, change, id);
            }
            match copy_id {
                Some(copy_id) => parts.push(create_part(&salvaged, copy_id, &[(change, origin)])),
                None => others.push((change, origin)),
            }
        }
        if parts.is_empty() {
            return Ok(vec![salvaged]);
        }
        // The write needs a receipt, for its author and so that no outbox logs it again.
        let key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("imported/{}", write.id) };
        let placeholder = Change::new(key, Operation::Delete, "");
        if others.is_empty() {
            others.push((&placeholder, &salvaged.origins[0]));
        }
        parts.push(create_part(&salvaged, write.id, &others));
        Ok(parts)
    }

    fn read_imports(&self, run_query: QueryRunner<'_>, key: &RecordKey) -> Result<KeyImports, QueryFailure> {
        let mut imports = KeyImports { write_ids: BTreeSet::new(), copies: BTreeMap::new() };
        for entry in read_history(run_query, key, self.fork.position)? {
            imports.write_ids.insert(entry.write_id);
            if entry.write_id.producer.is_import() && entry.outcome.is_effective() {
                imports.copies.entry(entry.time_ms).or_default().push(entry);
            }
        }
        Ok(imports)
    }

    /// Returns the id of the copy of `change`. Equal changes need one copy each, so an alias records the assignment.
    fn assign_copy(
        &mut self,
        imports: &KeyImports,
        admitted: &AdmittedWrite,
        change: &Change,
        id: ChangeId,
    ) -> Option<WriteId> {
        let copies = imports.copies.get(&admitted.write.time_ms)?;
        let content = format!("imported\0{}\0{}\0{}", id.write_id, id.key_digest, id.occurrence);
        let alias = generate_write_id(self.fork.branch, content.as_bytes());
        let assigned_id = self.origins.resolve_write_id(alias);
        if assigned_id != alias {
            return Some(assigned_id);
        }
        if imports.write_ids.contains(&id.write_id) {
            return None;
        }
        let copy = copies.iter().find(|copy| {
            (&copy.device, copy.operation) == (&admitted.device, change.operation)
                && iter_significant_bytes(&copy.value).eq(iter_significant_bytes(&change.value))
                && !self.origins.has_alias(copy.write_id)
        })?;
        self.origins.insert_alias(alias, copy.write_id);
        Some(copy.write_id)
    }
}

/// An export changes the white space of a value.
fn iter_significant_bytes(value: &[u8]) -> impl Iterator<Item = &u8> {
    value.iter().filter(|byte| !byte.is_ascii_whitespace())
}

/// Returns a write of some `changes` of `salvaged`. It has no precondition, because only an effective write is imported.
fn create_part(salvaged: &SalvagedWrite, id: WriteId, changes: &[(&Change, &Origin)]) -> SalvagedWrite {
    let remove_precondition = |&(change, origin): &(&Change, &Origin)| {
        let mut origin = origin.clone();
        origin.conditions.iter_mut().for_each(|conditions| conditions.if_version = None);
        (Change { if_version: None, ..change.clone() }, origin)
    };
    let (changes, origins) = changes.iter().map(remove_precondition).unzip();
    let AdmittedWrite { write, device, authorization, .. } = &salvaged.admitted;
    let (write, device, authorization) = (Write { id, changes, ..*write }, device.clone(), authorization.clone());
    SalvagedWrite {
        admitted: AdmittedWrite { write, device, authorization, context: None },
        positions: salvaged.positions.clone(),
        origins,
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Outcome, ProducerId};
    use pallas_wire::compatibility::FormatLevel;

    use super::super::test_replay::{read_stripes, salvage_source};
    use super::*;
    use crate::erasure::test_log::{TestLog, create_key};

    #[test]
    fn a_change_counts_once_whichever_part_of_the_history_is_imported_before_its_salvage() {
        let create_increment = |id| Change::new(create_key(id), Operation::Increment, r#"{"count": 1}"#);
        let mut backup = TestLog::default();
        ["1", "2"].into_iter().for_each(|id| backup.save_change(id, Operation::Put, r#"{"count":0}"#));
        let mut branch = backup.clone();
        for ids in [&["1"][..], &["1", "2", "1"], &["1"]] {
            branch.save_changes(ids.iter().copied().map(create_increment).collect());
        }
        for (imported_count, is_sealed) in (0..=5).flat_map(|count| [(count, true), (count, false)]) {
            let (mut log, producer) = (backup.clone(), ProducerId::create_for_import([1; 12]));
            for (entry, sequence) in branch.entries[2..][..imported_count].iter().zip(1..) {
                let copy = Change::new(entry.key.clone(), entry.operation, r#"{"count":1}"#);
                log.save_write(&entry.device, WriteId { producer, sequence }, vec![copy]);
            }

            for positions in [7..=7, 1..=6, 1..=7] {
                let unseal_write = |sealed: SalvagedWrite| match is_sealed {
                    true => sealed,
                    false => SalvagedWrite::from_batch(sealed.admitted, *sealed.positions.unwrap().start()),
                };
                let writes = read_stripes(&branch, positions).into_iter().map(unseal_write).collect();
                salvage_source(&mut log, backup.get_position(), writes, FormatLevel::CURRENT);
            }

            let case = format!("imported_count {imported_count}, is_sealed {is_sealed}");
            for key in ["1", "2"].map(create_key) {
                assert_eq!(log.read_value(key.clone()), branch.read_value(key), "{case}");
            }
            assert!(log.entries.iter().all(|entry| entry.outcome == Outcome::Applied), "{case}");
            let write_ids = BTreeSet::from_iter(log.entries.iter().map(|entry| entry.write_id));
            assert!(branch.entries.iter().all(|entry| write_ids.contains(&entry.write_id)), "{case}");
        }
    }
}
