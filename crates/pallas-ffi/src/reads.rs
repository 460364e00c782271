//! Reads of records, lists and log entries, and the live change feed.

use pallas_device::{
    Answer, ChangeCursor, ChangeFilter, ConcurrentEdit, Conflict, Consistency, DeviceValue, Operation, Outcome,
    PeerChange, RecordKey, RecordView, SortOrder, Source, WriteId, WritePosition,
};

use crate::device::Device;
use crate::error::Result;
use crate::feed::Feed;
use crate::scalars::JsonText;

#[uniffi::remote(Enum)]
enum Consistency {
    Available,
    Confirmed,
    Stale,
}

#[uniffi::remote(Enum)]
enum SortOrder {
    Ascending,
    Descending,
}

#[uniffi::remote(Enum)]
enum Source {
    Confirmed,
    Stale,
    Local,
}

#[uniffi::remote(Record)]
struct RecordView {
    id: String,
    value: JsonText,
    version: Option<WritePosition>,
    edit_position: Option<WritePosition>,
    has_pending_writes: bool,
    #[uniffi(default = [])]
    peer_changes: Vec<PeerChange>,
    #[uniffi(default = [])]
    concurrent_edits: Vec<ConcurrentEdit>,
}

#[uniffi::remote(Record)]
struct PeerChange {
    device: String,
    time_ms: i64,
    write_count: u64,
    members: Vec<String>,
    uncertain_count: u64,
}

#[uniffi::remote(Record)]
struct ConcurrentEdit {
    member: String,
    values: Vec<DeviceValue>,
}

#[uniffi::remote(Record)]
struct DeviceValue {
    device: String,
    value: Option<JsonText>,
}

#[uniffi::remote(Record)]
struct ChangeFilter {
    #[uniffi(default = None)]
    collection: Option<String>,
    #[uniffi(default = "")]
    id_prefix: String,
}

#[derive(uniffi::Record)]
pub struct ListOptions {
    /// The `next` of the previous page.
    #[uniffi(default = None)]
    after: Option<String>,
    #[uniffi(default = 100)]
    limit: u32,
    #[uniffi(default = None)]
    consistency: Option<Consistency>,
    /// Searches only the records of this subscription, on the device.
    #[uniffi(default = None)]
    subscription: Option<String>,
    #[uniffi(default = None)]
    order: Option<SortOrder>,
    /// Without a server or a subscription, lists the records that the device has instead of failing.
    #[uniffi(default = false)]
    allow_partial: bool,
    /// Adds the pending writes that the device has from its peers.
    #[uniffi(default = false)]
    include_peers: bool,
}

pub fn convert_options(options: Option<ListOptions>) -> pallas_device::ListOptions {
    options.map_or_else(
        Default::default,
        |ListOptions { after, limit, consistency, subscription, order, allow_partial, include_peers }| {
            pallas_device::ListOptions {
                after,
                limit,
                consistency: consistency.unwrap_or_default(),
                subscription,
                order: order.unwrap_or_default(),
                allow_partial,
                include_peers,
            }
        },
    )
}

#[derive(uniffi::Record)]
pub struct RecordAnswer {
    /// Absent if the record does not exist.
    record: Option<RecordView>,
    source: Source,
    position: WritePosition,
}

impl From<Answer<Option<RecordView>>> for RecordAnswer {
    fn from(Answer { value, source, position, .. }: Answer<Option<RecordView>>) -> Self {
        Self { record: value, source, position }
    }
}

/// A page may be short or empty and still have a `next`.
#[derive(uniffi::Record)]
pub struct RecordPage {
    items: Vec<RecordView>,
    next: Option<String>,
    source: Source,
    /// The page includes every write up to this position.
    position: WritePosition,
    /// Where a change feed starts after this page.
    #[uniffi(default = "")]
    cursor: String,
    /// False if the page may lack records, because the device has no copy of them.
    is_complete: bool,
}

impl From<Answer<pallas_device::RecordPage>> for RecordPage {
    fn from(Answer { value, source, position, cursor, is_complete }: Answer<pallas_device::RecordPage>) -> Self {
        Self { items: value.items, next: value.next, source, position, cursor: cursor.to_string(), is_complete }
    }
}

#[derive(uniffi::Record)]
pub struct LogEntry {
    position: WritePosition,
    write_id: WriteId,
    device: String,
    time_ms: i64,
    key: RecordKey,
    operation: Operation,
    value: JsonText,
    outcome: Outcome,
    /// In a list of conflicts, the record just before this write, if it existed.
    previous: Option<RecordView>,
    /// In a change feed, where another feed continues after this write.
    #[uniffi(default = None)]
    cursor: Option<String>,
}

impl From<pallas_device::LogEntry> for LogEntry {
    fn from(entry: pallas_device::LogEntry) -> Self {
        let pallas_device::LogEntry { position, write_id, device, time_ms, key, operation, value, outcome } = entry;
        Self {
            position,
            write_id,
            device: device.to_string(),
            time_ms,
            key,
            operation,
            value,
            outcome,
            previous: None,
            cursor: None,
        }
    }
}

#[derive(uniffi::Record)]
pub struct EntryPage {
    items: Vec<LogEntry>,
    next: Option<WritePosition>,
    source: Source,
    position: WritePosition,
    /// Where the changes after this page start.
    #[uniffi(default = "")]
    cursor: String,
}

impl From<Answer<pallas_device::EntryPage>> for EntryPage {
    fn from(answer: Answer<pallas_device::EntryPage>) -> Self {
        Self {
            items: answer.value.items.into_iter().map(Into::into).collect(),
            next: answer.value.next,
            source: answer.source,
            position: answer.position,
            cursor: answer.cursor.to_string(),
        }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Reads a record. One that is merely not cached while the device is offline is an error.
    #[uniffi::method(default(consistency = None))]
    pub async fn get(&self, collection: String, id: String, consistency: Option<Consistency>) -> Result<RecordAnswer> {
        Ok(self.0.get(&collection, &id, consistency.unwrap_or_default()).await?.into())
    }

    /// As `get`, with the pending writes that the device has from its peers on top.
    #[uniffi::method(default(consistency = None))]
    pub async fn get_with_peers(
        &self,
        collection: String,
        id: String,
        consistency: Option<Consistency>,
    ) -> Result<RecordAnswer> {
        Ok(self.0.get_with_peers(&collection, &id, consistency.unwrap_or_default()).await?.into())
    }

    /// Lists the records whose id starts with `prefix`, in the order of their ids.
    #[uniffi::method(default(prefix = "", options = None))]
    pub async fn list_records(
        &self,
        collection: String,
        prefix: String,
        options: Option<ListOptions>,
    ) -> Result<RecordPage> {
        Ok(self.0.list(&collection, &prefix, convert_options(options)).await?.into())
    }

    /// Lists the writes to one record after position `after`, oldest first.
    #[uniffi::method(default(after = 0, limit = 100))]
    pub async fn list_history(&self, collection: String, id: String, after: u64, limit: u32) -> Result<EntryPage> {
        Ok(self.0.list_history(&collection, &id, WritePosition(after), limit).await?.into())
    }

    /// Lists the site's writes after position `after`, in commit order.
    #[uniffi::method(default(after = 0, limit = 100))]
    pub async fn list_changes(&self, filter: ChangeFilter, after: u64, limit: u32) -> Result<EntryPage> {
        Ok(self.0.list_changes(filter, WritePosition(after), limit).await?.into())
    }

    /// As `list_changes`, after the `cursor` of a page or an entry. Fails if that predates a forced recovery.
    #[uniffi::method(default(limit = 100))]
    pub async fn list_changes_from(&self, filter: ChangeFilter, cursor: String, limit: u32) -> Result<EntryPage> {
        Ok(self.0.list_changes(filter, cursor.parse::<ChangeCursor>()?, limit).await?.into())
    }

    /// Lists the unresolved writes whose outcome is not `applied`.
    #[uniffi::method(default(after = 0, limit = 100))]
    pub async fn list_conflicts(&self, filter: ChangeFilter, after: u64, limit: u32) -> Result<EntryPage> {
        let Answer { value: page, source, position, cursor, .. } =
            self.0.list_conflicts(filter, WritePosition(after), limit).await?;
        let convert_conflict =
            |Conflict { entry, previous }| LogEntry { previous: previous.map(Into::into), ..entry.into() };
        Ok(EntryPage {
            items: page.items.into_iter().map(convert_conflict).collect(),
            next: page.next,
            source,
            position,
            cursor: cursor.to_string(),
        })
    }

    /// For a caller that may fail to pass an answer on to the app.
    pub fn defer_reads(&self) -> DeferredReads {
        let (reader, reads) = self.0.defer_reads();
        DeferredReads { reader, reads }
    }

    pub fn follow_changes(&self, filter: ChangeFilter, after: WritePosition) -> ChangeFeed {
        ChangeFeed(Feed::new(self.0.follow_changes(filter, after)))
    }

    /// As `follow_changes`, after the `cursor` of a page or an entry. The feed fails if that predates a forced recovery.
    pub fn follow_changes_from(&self, filter: ChangeFilter, cursor: String) -> Result<ChangeFeed> {
        Ok(ChangeFeed(Feed::new(self.0.follow_changes(filter, cursor.parse::<ChangeCursor>()?))))
    }
}

#[derive(uniffi::Object)]
pub struct DeferredReads {
    reader: pallas_device::Device,
    reads: pallas_device::DeferredReads,
}

#[uniffi::export]
impl DeferredReads {
    /// Returns a handle whose reads count as seen only after `record_reads`.
    pub fn get_reader(&self) -> Device {
        Device(self.reader.clone())
    }

    pub fn record_reads(&self) {
        self.reads.try_record_reads();
    }
}

/// Yields each saved write that passes a filter exactly once, in commit order, through outages and rebuilds.
#[derive(uniffi::Object)]
pub struct ChangeFeed(Feed<pallas_device::ChangeFeed, LogEntry>);

#[uniffi::export(async_runtime = "tokio")]
impl ChangeFeed {
    pub async fn wait_for_entry(&self) -> Result<()> {
        if let Some(mut source) = self.0.lock_if_empty().await {
            let entry = source.next_entry().await?;
            self.0.set_item(LogEntry { cursor: Some(source.create_cursor(&entry).to_string()), ..entry.into() });
        }
        Ok(())
    }

    pub fn take_entry(&self) -> Option<LogEntry> {
        self.0.take_item()
    }
}
