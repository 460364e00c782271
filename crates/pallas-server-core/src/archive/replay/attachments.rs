//! What a replay reads of the attachments of a record.

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, is_reserved_collection};
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult, SortOrder};

use super::Replay;
use super::history::KeyEntry;
use super::queries::{QueryFailure, QueryRunner};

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
    /// Returns the entries above `after` of the descriptors that are listed for the record `key`.
    pub(super) fn read_descriptor_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        after: WritePosition,
    ) -> Result<Vec<KeyEntry>, QueryFailure> {
        let mut entries = Vec::new();
        if !is_reserved_collection(&key.collection) {
            for attachment in list_attachments(run_query, &create_descriptor_prefix(&key.collection, &key.id))? {
                entries.extend(self.read_key_entries(run_query, &attachment.key.create_descriptor_key(), after)?);
            }
        }
        Ok(entries)
    }

    /// Returns whether a deletion of the record `key` would hide an attachment that the branch does not have.
    pub(super) fn has_rival_attachment(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
    ) -> Result<bool, QueryFailure> {
        let entries = self.read_descriptor_entries(run_query, key, self.fork.position)?;
        Ok(entries.iter().any(|logged| logged.is_rival() && !logged.entry.value.is_empty()))
    }
}
