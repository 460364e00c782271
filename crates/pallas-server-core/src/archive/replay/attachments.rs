//! What a replay reads of the attachments of a record.

use std::collections::BTreeSet;

use pallas_codec::entry::RecordKey;
use pallas_wire::attachment::{Attachment, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, is_reserved_collection};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query, QueryResult, SortOrder};

use super::Replay;
use super::history::KeyEntry;
use super::queries::{QueryFailure, QueryRunner, collect_pages, query_entries};

/// Lists the current attachments whose descriptors' ids start with `prefix`.
pub(super) fn list_attachments(run_query: QueryRunner<'_>, prefix: &str) -> Result<Vec<Attachment>, QueryFailure> {
    let (mut attachments, mut after) = (Vec::new(), None);
    loop {
        let (collection, order) = (ATTACHMENT_COLLECTION.into(), SortOrder::Ascending);
        let query = Query::List { collection, prefix: prefix.into(), after, limit: MAX_PAGE_ITEMS, order, as_of: None };
        let QueryResult::Records(page) = run_query(query)? else {
            return Err(QueryFailure("the result is not a page of records".into()));
        };
        attachments.extend(page.items.iter().filter_map(|record| serde_json::from_slice(&record.value).ok()));
        after = page.next;
        if after.is_none() {
            return Ok(attachments);
        }
    }
}

impl Replay {
    /// Returns the entries of the record `key` and of all its descriptors since its last erasure, in the order of the log.
    pub(super) fn read_record_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
    ) -> Result<Vec<KeyEntry>, QueryFailure> {
        let after = self.get_erased_position(key);
        let id_prefix = create_descriptor_prefix(&key.collection, &key.id);
        let filter = ChangeFilter { collection: Some(ATTACHMENT_COLLECTION.into()), id_prefix };
        let changes = collect_pages(after, |after| {
            query_entries(run_query, Query::Changes { filter: filter.clone(), after, limit: MAX_PAGE_ITEMS })
        })?;
        let mut entries = self.read_key_entries(run_query, key, after)?;
        for key in BTreeSet::from_iter(changes.into_iter().map(|entry| entry.key)) {
            entries.extend(self.read_key_entries(run_query, &key, after)?);
        }
        entries.sort_by_key(|logged| logged.entry.position);
        Ok(entries)
    }

    /// Returns whether a deletion of the record `key` would hide an attachment that the branch does not have.
    pub(super) fn has_rival_attachment(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
    ) -> Result<bool, QueryFailure> {
        if is_reserved_collection(&key.collection) {
            return Ok(false);
        }
        for attachment in list_attachments(run_query, &create_descriptor_prefix(&key.collection, &key.id))? {
            let entries =
                self.read_key_entries(run_query, &attachment.key.create_descriptor_key(), self.fork.position)?;
            if entries.iter().any(|logged| logged.is_rival() && !logged.entry.value.is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
