//! The device's copy of the site's JSON Schemas, against which it checks each write before it accepts it (rule W10).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_model::schema::{RecordSchema, Violation};
use pallas_wire::client_message::{ReadAnswer, ReadRefusal};
use pallas_wire::collection::{SCHEMA_COLLECTION, is_reserved_collection};
use pallas_wire::query::{Query, QueryResult, SortOrder};
use pallas_wire::time::Instant;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use super::Client;
use super::reads::Purpose;
use crate::ClientError;
use crate::rows::{load_row, try_store_row};
use crate::session::Session;
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"schemas";

/// A page stays small enough for a saturated link.
const PAGE_ITEM_COUNT: u32 = 8;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Default, Serialize, Deserialize)]
struct SchemaSet {
    /// Each schema is at least as new as this. It is 0 if they are of another branch.
    position: WritePosition,
    by_collection: BTreeMap<String, Bytes>,
}

#[derive(Debug, Default)]
pub(super) struct Schemas {
    saved: SchemaSet,
    /// The highest position in a `ClientReply::SchemasChanged` of this branch.
    announced_position: WritePosition,
    /// The pages so far, and the `after` of the next.
    download: Option<(SchemaSet, String)>,
    next_time: Instant,
    /// By collection, the schema that was used last. `None` for one that does not compile, which restricts nothing.
    compiled: BTreeMap<String, (Bytes, Option<RecordSchema>)>,
}

impl Schemas {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self { saved: load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default(), ..Self::default() })
    }

    pub fn record_announcement(&mut self, position: WritePosition) {
        self.announced_position = self.announced_position.max(position);
    }

    pub fn get_position(&self) -> WritePosition {
        self.saved.position
    }

    pub fn end_session(&mut self) {
        (self.download, self.next_time) = Default::default();
    }

    /// The schemas apply until those of the new branch have arrived.
    pub fn start_generation(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.announced_position = WritePosition::default();
        if std::mem::take(&mut self.saved.position).0 > 0 {
            try_store_row(storage, Table::ClientState, ROW_KEY, &self.saved)?;
        }
        Ok(())
    }

    fn is_outdated(&self) -> bool {
        self.saved.position < self.announced_position
            || self.saved.position.0 == 0 && !self.saved.by_collection.is_empty()
    }

    fn compile_schema(&mut self, collection: &str, json: Bytes) {
        if self.compiled.get(collection).is_none_or(|(compiled_json, _)| *compiled_json != json) {
            let schema = RecordSchema::compile(&json).ok();
            self.compiled.insert(collection.into(), (json, schema));
        }
    }
}

impl Client {
    /// Returns the schemas that this device applies, by collection.
    pub fn list_schemas(&self, storage: &dyn Storage) -> Result<BTreeMap<String, Bytes>, StorageError> {
        let written = self.outbox.keys.list_keys(SCHEMA_COLLECTION).into_iter().map(|key| key.id);
        let mut schemas = BTreeMap::new();
        for collection in written.chain(self.schemas.saved.by_collection.keys().cloned()) {
            schemas.extend(self.find_schema(storage, &collection)?.map(|json| (collection, json)));
        }
        Ok(schemas)
    }

    /// Returns the saved schema of `collection`, or that of the device's own later write.
    fn find_schema(&self, storage: &dyn Storage, collection: &str) -> Result<Option<Bytes>, StorageError> {
        let (key, saved) =
            (RecordKey { collection: SCHEMA_COLLECTION.into(), id: collection.into() }, &self.schemas.saved);
        for index in self.outbox.keys.find_by_key(&key, 0).rev() {
            if let Some(write) = self.outbox.read_record_write(storage, index, &key)?
                && write.receipt.is_none_or(|receipt| receipt.position > saved.position)
                && let Some(change) = write.list_changes().last()
            {
                return Ok((change.operation == Operation::Put).then(|| change.value.clone()));
            }
        }
        Ok(saved.by_collection.get(collection).cloned())
    }

    /// Fails if the `changes` at `indexes` leave their one record, as the device shows it, in conflict with its schema.
    pub(super) fn check_schema(
        &mut self,
        storage: &mut dyn Storage,
        changes: &[Change],
        indexes: &[usize],
    ) -> Result<(), ClientError> {
        let last_index = indexes[indexes.len() - 1];
        let key @ RecordKey { collection, .. } = &changes[last_index].key;
        if is_reserved_collection(collection) {
            return Ok(());
        }
        let Some(json) = self.find_schema(storage, collection)? else { return Ok(()) };
        self.schemas.compile_schema(collection, json);
        let operations = indexes.iter().map(|&index| (changes[index].operation, &changes[index].value)).collect_vec();
        let needs_record =
            operations.iter().all(|(operation, _)| matches!(operation, Operation::Patch | Operation::Increment));
        let entry = needs_record.then(|| self.load_overlaid_entry(storage, key)).transpose()?;
        let (_, Some(schema)) = &self.schemas.compiled[collection] else { return Ok(()) };
        let current = entry.as_ref().and_then(|entry| entry.state.value());
        schema.check_changes(current, &operations).map_err(|Violation { member, reason, .. }| {
            let prefix = if changes.len() > 1 { format!("writes[{last_index}]: ") } else { String::new() };
            let subject = if member.is_empty() { "the record".into() } else { format!("member {member:?}") };
            let message = format!("{prefix}{subject} breaks the schema of collection {collection:?}: {reason}");
            ClientError::SchemaViolation { member, message }
        })
    }

    /// Asks for the next page of schemas if the device's are outdated, and returns the time of the next attempt.
    pub(super) fn poll_schemas(&mut self, now: Instant) -> Option<Instant> {
        if !self.schemas.is_outdated()
            || !self.session.as_ref().is_some_and(Session::is_serving)
            || self.reads.has_sent_read(Purpose::Schemas)
            || self.access.is_revoked()
        {
            return None;
        }
        if now < self.schemas.next_time {
            return Some(self.schemas.next_time);
        }
        let query = Query::List {
            collection: SCHEMA_COLLECTION.into(),
            prefix: String::new(),
            after: self.schemas.download.as_ref().map(|(_, after)| after.clone()),
            limit: PAGE_ITEM_COUNT,
            order: SortOrder::Ascending,
            as_of: None,
        };
        self.send_read(query, Purpose::Schemas);
        None
    }

    pub(super) fn handle_schema_page(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        reply: Result<ReadAnswer, ReadRefusal>,
    ) -> Result<(), StorageError> {
        let schemas = &mut self.schemas;
        let Ok((position, Ok(QueryResult::Records(page)))) =
            reply.map(|read| (read.answer.position, read.answer.result))
        else {
            schemas.next_time = now + RETRY_INTERVAL;
            return Ok(());
        };
        let mut set = schemas.download.take().map_or(SchemaSet { position, ..SchemaSet::default() }, |(set, _)| set);
        // A value shares the memory of its whole message.
        set.by_collection
            .extend(page.items.into_iter().map(|record| (record.id, Bytes::copy_from_slice(&record.value))));
        if let Some(next) = page.next {
            schemas.download = Some((set, next));
            return Ok(());
        }
        schemas.saved = set;
        schemas.next_time = if schemas.is_outdated() { now + RETRY_INTERVAL } else { now };
        schemas.compiled.retain(|collection, _| schemas.saved.by_collection.contains_key(collection));
        // Without space, the next start has the earlier schemas, and asks again.
        try_store_row(storage, Table::ClientState, ROW_KEY, &schemas.saved).map(drop)
    }
}
