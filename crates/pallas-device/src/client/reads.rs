//! Reads of records, lists and log entries.

use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_device_core::{ClientError, Consistency, Read, ReadOutput, ReadValue, RecordView, Source};
use pallas_wire::query::{ChangeFilter, Page, Query, QueryError};
use pallas_wire::record::{validate_collection, validate_key};

use super::{Device, STORAGE_TIMEOUT, create_key};
use crate::runtime::Command;

/// A page may be short or empty and still have a `next`.
pub type RecordPage = Page<RecordView, String>;
pub type EntryPage = Page<LogEntry, WritePosition>;

/// The result of a read, and where it came from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer<T> {
    pub value: T,
    pub source: Source,
    /// `value` includes every write up to this position, so a change feed can start after it.
    pub position: WritePosition,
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
}

impl ListOptions {
    pub const DEFAULT_LIMIT: u32 = 100;
}

impl Default for ListOptions {
    fn default() -> Self {
        Self { after: None, limit: Self::DEFAULT_LIMIT, consistency: Consistency::default(), subscription: None }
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
        let key = create_key(collection, id);
        validate_key(&key)?;
        match self.run_query(Query::Get { key }, consistency).await? {
            ReadOutput { value: ReadValue::Record(value), source, position } => Ok(Answer { value, source, position }),
            _ => Err(report_unexpected_answer()),
        }
    }

    /// Lists the records whose id starts with `prefix`, in the order of their ids.
    pub async fn list(
        &self,
        collection: &str,
        prefix: &str,
        options: ListOptions,
    ) -> Result<Answer<RecordPage>, ClientError> {
        validate_collection(collection)?;
        let (after, limit) = (options.after.clone(), options.limit);
        self.read_records(
            Query::List { collection: collection.into(), prefix: prefix.into(), after, limit, as_of: None },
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

    /// Lists the site's writes after position `after`, in commit order.
    pub async fn list_changes(
        &self,
        filter: ChangeFilter,
        after: WritePosition,
        limit: u32,
    ) -> Result<Answer<EntryPage>, ClientError> {
        self.read_entries(Query::Changes { filter, after, limit }).await
    }

    /// Lists the writes whose outcome is not `applied`, except those passed to [`Self::resolve_conflict`].
    pub async fn list_conflicts(
        &self,
        filter: ChangeFilter,
        after: WritePosition,
        limit: u32,
    ) -> Result<Answer<EntryPage>, ClientError> {
        self.read_entries(Query::Conflicts { filter, after, limit }).await
    }

    pub(super) async fn read_records(
        &self,
        query: Query,
        options: ListOptions,
    ) -> Result<Answer<RecordPage>, ClientError> {
        match self
            .run_read(Read { subscription: options.subscription, ..Read::new(query, options.consistency) })
            .await?
        {
            ReadOutput { value: ReadValue::Records(value), source, position } => Ok(Answer { value, source, position }),
            _ => Err(report_unexpected_answer()),
        }
    }

    async fn read_entries(&self, query: Query) -> Result<Answer<EntryPage>, ClientError> {
        match self.run_query(query, Consistency::Confirmed).await? {
            ReadOutput { value: ReadValue::Entries(value), source, position } => Ok(Answer { value, source, position }),
            _ => Err(report_unexpected_answer()),
        }
    }

    pub(super) async fn run_query(&self, query: Query, consistency: Consistency) -> Result<ReadOutput, ClientError> {
        self.run_read(Read::new(query, consistency)).await
    }

    async fn run_read(&self, read: Read) -> Result<ReadOutput, ClientError> {
        self.send_command(read.timeout + STORAGE_TIMEOUT, |responder| Command::Read(read, responder)).await
    }
}

pub(super) fn report_unexpected_answer() -> ClientError {
    QueryError::Invalid("the server's answer belongs to another kind of query".into()).into()
}
