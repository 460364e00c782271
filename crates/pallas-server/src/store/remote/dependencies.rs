//! What a write needs of a partial copy: its records before its admission, and its receipt if it is a duplicate.

use itertools::Itertools;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_model::record::{Evaluator, LogReader};
use pallas_server_core::archive::Urgency;
use pallas_wire::attachment::create_descriptor_prefix;
use pallas_wire::write::{AdmittedWrite, Receipt, Write};

use crate::store::block::create_entry_receipt;
use crate::store::error::Result;
use crate::store::layer::Order;
use crate::store::view::{View, combine_receipts};
use crate::store::{RecordStore, get_next_position};

impl RecordStore {
    /// Succeeds once every version of the records of `writes` is on this server.
    pub fn fetch_versions(&self, writes: &[AdmittedWrite]) -> Result<()> {
        let view = self.shared.get_view();
        let iter_keys = || writes.iter().flat_map(|admitted| &admitted.write.changes).map(|change| &change.key);
        // All are requested before the first is awaited.
        Self::run_without_waiting(Urgency::Backlog, || view.fetch_versions(iter_keys()))
            .or_else(|_| iter_keys().try_for_each(|key| view.fetch_versions(std::iter::once(key))))
    }

    /// Requests every section that applying `writes` may read. Returns the number of leading writes that lack none, or the
    /// error of the first.
    pub fn fetch_records(&self, writes: &[AdmittedWrite]) -> Result<usize> {
        let view = self.shared.get_view();
        let fetch_records = |admitted| self.shared.run_with_repair(|| view.fetch_write_records(admitted));
        let mut results = writes.iter().map(fetch_records).collect_vec();
        match results.iter().position(Result::is_err) {
            Some(0) => results.swap_remove(0).map(|()| 0),
            ready_count => Ok(ready_count.unwrap_or(results.len())),
        }
    }

    /// Returns the receipt of `write` if the log has an entry of it for each of its changes. That reads only its records.
    pub fn find_receipt_by_keys(&self, write: &Write) -> Result<Option<Receipt>> {
        let view = self.shared.get_view();
        self.shared.run_with_repair(|| {
            let keys = write.changes.iter().map(|change| &change.key).unique();
            let entries = keys
                .flat_map(|key| view.scan_versions(key, WritePosition(0)..=view.get_position(), Order::NewestFirst));
            let own_entries = entries.filter_ok(|entry| entry.write_id == write.id);
            let receipts: Vec<_> = own_entries.map_ok(|entry| create_entry_receipt(&entry)).try_collect()?;
            Ok(combine_receipts(&receipts).filter(|_| receipts.len() == write.changes.len()))
        })
    }
}

impl View {
    /// Some reads depend on the writes in between, such as that of a version behind an unseen `put`. So this fetches all
    /// versions of each record, and then evaluates `admitted` for the other records that it needs.
    fn fetch_write_records(&self, admitted: &AdmittedWrite) -> Result<()> {
        let changes = &admitted.write.changes;
        self.fetch_versions(changes.iter().map(|change| &change.key))?;
        let deletions = changes.iter().filter(|change| change.operation == Operation::Delete);
        let prefixes = deletions.map(|change| create_descriptor_prefix(&change.key.collection, &change.key.id));
        let results = prefixes.map(|prefix| self.fetch_versions(self.list_descriptor_keys(&prefix)?.iter()));
        results.fold(Ok(()), Result::and)?;
        Evaluator::new(self).evaluate_write(admitted, get_next_position(self.get_position())).map(drop)
    }

    /// It continues after an error, so that one round fetches everything.
    fn fetch_versions<'a>(&self, keys: impl Iterator<Item = &'a RecordKey>) -> Result<()> {
        let blocks = keys.flat_map(|key| {
            self.segments.iter().flat_map(move |segment| segment.select_key_blocks(key)).map(move |block| (key, block))
        });
        let readers = blocks.filter_map(|(key, block)| Some((key, block.get_remote_reader()?)));
        let readers = readers.filter(|(key, reader)| reader.get_outline().may_contain_key(key));
        readers.map(|(key, reader)| reader.fetch_versions(key)).fold(Ok(()), Result::and)
    }
}
