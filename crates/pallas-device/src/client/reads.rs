//! Reads of records, lists and log entries.

use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_device_core::{ClientError, Consistency, PartialPages, Read, ReadOutput, ReadValue, RecordView, Source};
use pallas_model::record::{validate_collection, validate_key};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::query::{ChangeFilter, Conflict, Page, Query, QueryError, SortOrder};

use super::{ChangeCursor, Device, STORAGE_TIMEOUT, create_key};
use crate::runtime::Command;

/// The device stores each record of a page and its read version in one transaction, which delays its writes and votes.
const MAX_RECORD_PAGE_ITEMS: u32 = 2000;

/// A page may be short or empty and still have a `next`.
pub type RecordPage = Page<RecordView, String>;
pub type ConflictPage = Page<Conflict, WritePosition>;
pub type EntryPage = Page<LogEntry, WritePosition>;

/// The result of a read, and where it came from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer<T> {
    pub value: T,
    pub source: Source,
    /// `value` includes every write up to this position.
    pub position: WritePosition,
    /// Where the changes after this answer start: at the `next` of a page of changes, or else at `position`.
    pub cursor: ChangeCursor,
    /// False for a page that may lack records, because the device has no copy of them.
    pub is_complete: bool,
}

impl<T> Answer<T> {
    pub(super) fn try_map<U>(
        self,
        convert: impl FnOnce(T) -> Result<U, ClientError>,
    ) -> Result<Answer<U>, ClientError> {
        let Self { value, source, position, cursor, is_complete } = self;
        Ok(Answer { value: convert(value)?, source, position, cursor, is_complete })
    }
}

#[derive(Clone, Debug)]
pub struct ListOptions {
    /// The `next` of the previous page.
    pub after: Option<String>,
    pub limit: u32,
    /// Unless it is `Confirmed`, a subscription that holds all the requested records answers when the server does not.
    pub consistency: Consistency,
    /// Searches only the records of this subscription, on the device.
    pub subscription: Option<String>,
    pub order: SortOrder,
    /// Without a server or a subscription, lists the records that the device has instead of failing.
    pub allow_partial: bool,
    /// As in [`Device::get_with_peers`].
    pub include_peers: bool,
}

impl ListOptions {
    pub const DEFAULT_LIMIT: u32 = 100;
}

impl Default for ListOptions {
    fn default() -> Self {
        Self {
            after: None,
            limit: Self::DEFAULT_LIMIT,
            consistency: Consistency::default(),
            subscription: None,
            order: SortOrder::default(),
            allow_partial: false,
            include_peers: false,
        }
    }
}

impl Device {
    /// Reads a record. The value is `None` if the record does not exist; one that is merely not cached is an error.
    pub async fn get(
        &self,
        collection: &str,
        id: &str,
        consistency: Consistency,
    ) -> Result<Answer<Option<RecordView>>, ClientError> {
        self.read_record(create_key(collection, id), consistency, false).await
    }

    /// As [`Self::get`], with the pending writes that the device has from its peers on top.
    pub async fn get_with_peers(
        &self,
        collection: &str,
        id: &str,
        consistency: Consistency,
    ) -> Result<Answer<Option<RecordView>>, ClientError> {
        self.read_record(create_key(collection, id), consistency, true).await
    }

    async fn read_record(
        &self,
        key: RecordKey,
        consistency: Consistency,
        includes_peers: bool,
    ) -> Result<Answer<Option<RecordView>>, ClientError> {
        validate_key(&key)?;
        self.run_read(Read { includes_peers, ..Read::new(Query::Get { key }, consistency) }).await?.try_map(|value| {
            match value {
                ReadValue::Record(value) => Ok(value),
                _ => Err(report_unexpected_answer()),
            }
        })
    }

    /// Lists the records whose id starts with `prefix`, in the order of their ids.
    pub async fn list(
        &self,
        collection: &str,
        prefix: &str,
        options: ListOptions,
    ) -> Result<Answer<RecordPage>, ClientError> {
        validate_collection(collection)?;
        let (after, limit, order) = (options.after.clone(), options.limit, options.order);
        self.read_records(
            Query::List { collection: collection.into(), prefix: prefix.into(), after, limit, order, as_of: None },
            options,
        )
        .await
    }

    /// Lists the writes to one record after position `after`, oldest first.
    pub async fn list_history(
        &self,
        collection: &str,
        id: &str,
        after: WritePosition,
        limit: u32,
    ) -> Result<Answer<EntryPage>, ClientError> {
        let key = create_key(collection, id);
        validate_key(&key)?;
        self.read_entries(Query::History { key, after, limit }).await
    }

    /// Lists the site's writes after `after`, in commit order. Fails if `after` predates a forced recovery.
    pub async fn list_changes(
        &self,
        filter: ChangeFilter,
        after: impl Into<ChangeCursor>,
        limit: u32,
    ) -> Result<Answer<EntryPage>, ClientError> {
        let after = self.resolve_cursor(after.into(), &filter).await?;
        let mut answer =
            self.read_entries(Query::Changes { filter: filter.clone(), after: after.position, limit }).await?;
        after.check_branch(answer.cursor.branch.unwrap_or_default())?;
        answer.cursor.position = answer.value.next.unwrap_or(answer.position);
        let last_position = answer.value.items.last().map(|entry| entry.position);
        for position in last_position.into_iter().chain([answer.cursor.position]) {
            self.record_shown_position(ChangeCursor { position, ..answer.cursor }, Some(&filter));
        }
        // An app may also list changes only to learn the newest position.
        self.record_shown_position(ChangeCursor { position: answer.position, ..answer.cursor }, None);
        if answer.value.next.is_some() {
            answer.value.next = Some(self.create_next_position(answer.cursor).await?);
        }
        Ok(answer)
    }

    /// Lists the writes whose outcome is not `applied`, except those passed to [`Self::resolve_conflict`].
    pub async fn list_conflicts(
        &self,
        filter: ChangeFilter,
        after: WritePosition,
        limit: u32,
    ) -> Result<Answer<ConflictPage>, ClientError> {
        self.run_query(Query::Conflicts { filter, after, limit }, Consistency::Confirmed).await?.try_map(|value| {
            match value {
                ReadValue::Conflicts(value) => Ok(value),
                _ => Err(report_unexpected_answer()),
            }
        })
    }

    pub(super) async fn read_records(
        &self,
        mut query: Query,
        options: ListOptions,
    ) -> Result<Answer<RecordPage>, ClientError> {
        if let Query::List { limit, .. } | Query::Index { limit, .. } = &mut query {
            *limit = MAX_RECORD_PAGE_ITEMS.min(*limit);
        }
        let partial_pages = match &query {
            _ if options.allow_partial => PartialPages::Allowed,
            // No subscription holds attachments, and those that an app added offline must be listed.
            Query::List { collection, .. } if collection == ATTACHMENT_COLLECTION => PartialPages::LastResort,
            _ => PartialPages::Refused,
        };
        let (subscription, includes_peers) = (options.subscription, options.include_peers);
        let read = Read { subscription, partial_pages, includes_peers, ..Read::new(query, options.consistency) };
        let answer = self.run_read(read).await?;
        self.record_shown_position(answer.cursor, None);
        answer.try_map(|value| match value {
            ReadValue::Records(value) => Ok(value),
            _ => Err(report_unexpected_answer()),
        })
    }

    async fn read_entries(&self, query: Query) -> Result<Answer<EntryPage>, ClientError> {
        self.run_query(query, Consistency::Confirmed).await?.try_map(|value| match value {
            ReadValue::Entries(value) => Ok(value),
            _ => Err(report_unexpected_answer()),
        })
    }

    pub(super) async fn run_query(
        &self,
        query: Query,
        consistency: Consistency,
    ) -> Result<Answer<ReadValue>, ClientError> {
        self.run_read(Read::new(query, consistency)).await
    }

    pub(super) async fn run_read(&self, read: Read) -> Result<Answer<ReadValue>, ClientError> {
        let output =
            self.send_command(read.timeout + STORAGE_TIMEOUT, |responder| Command::Read(read, responder)).await?;
        let cursor = ChangeCursor { position: output.position, branch: Some(output.get_branch()) };
        let ReadOutput { value, source, position, is_complete, shown_versions } = output;
        self.record_read(shown_versions).await;
        Ok(Answer { value, source, position, cursor, is_complete })
    }
}

pub(super) fn report_unexpected_answer() -> ClientError {
    QueryError::Invalid("the server's answer belongs to another kind of query".into()).into()
}
