//! What a replay reads of the attachments of a record.

use std::collections::BTreeSet;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, is_reserved_collection};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query, QueryResult, SortOrder};

use super::Replay;
use super::history::KeyEntry;
use super::origins::Origin;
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
    /// Returns the entries above `after` of all descriptors of the record `key`, also of those that a read hides.
    pub(super) fn read_descriptor_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        after: WritePosition,
    ) -> Result<Vec<KeyEntry>, QueryFailure> {
        let id_prefix = create_descriptor_prefix(&key.collection, &key.id);
        let filter = ChangeFilter { collection: Some(ATTACHMENT_COLLECTION.into()), id_prefix };
        let changes = collect_pages(after, |after| {
            query_entries(run_query, Query::Changes { filter: filter.clone(), after, limit: MAX_PAGE_ITEMS })
        })?;
        let mut entries = Vec::new();
        for key in BTreeSet::from_iter(changes.into_iter().map(|entry| entry.key)) {
            entries.extend(self.read_key_entries(run_query, &key, after)?);
        }
        Ok(entries)
    }

    /// Returns whether a deletion of the record `key` would hide an attachment that the branch does not have. One
    /// whose author knew of the marker with the origin `deletion` does not count.
    pub(super) fn has_rival_attachment(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        deletion: Option<&Origin>,
    ) -> Result<bool, QueryFailure> {
        if is_reserved_collection(&key.collection) {
            return Ok(false);
        }
        for attachment in list_attachments(run_query, &create_descriptor_prefix(&key.collection, &key.id))? {
            let entries =
                self.read_key_entries(run_query, &attachment.key.create_descriptor_key(), self.fork.position)?;
            let mut rivals = entries.iter().filter(|logged| logged.is_rival() && !logged.entry.value.is_empty());
            if rivals.any(|logged| deletion.is_none_or(|origin| !logged.follows_erasure(origin))) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
