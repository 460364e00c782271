//! Facts about the writes of this log that their entries lack, and that a later salvage needs.
//!
//! The server logs them as lists in [`ORIGIN_COLLECTION`], whose ids start with the name of their kind.

use pallas_codec::entry::{Operation, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::erasure::InformedWrites;
use pallas_wire::ids::BranchId;
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::queries::{QueryFailure, QueryRunner, collect_pages, query_entries};
use super::write_ids::generate_write_id;
use crate::erasure::SERVER_AUTHOR;

pub trait Annotation: Serialize + DeserializeOwned {
    const ID_PREFIX: &str;
}

impl Annotation for InformedWrites {
    const ID_PREFIX: &str = "informed/";
}

/// A failed `patch` or `increment` that was the only change of its write, and had no `if_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnconditionalEdit(pub WriteId);

impl Annotation for UnconditionalEdit {
    const ID_PREFIX: &str = "unconditional/";
}

/// Whether a batch of a branch has an effect after the correction that ends with this list.
type BatchEffect = ((BranchId, WriteId), bool);

impl Annotation for BatchEffect {
    const ID_PREFIX: &str = "effects/";
}

/// Precedes the writes that a server from 0.4 on admits after a forced recovery. The log has it once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginStart;

impl Annotation for OriginStart {
    const ID_PREFIX: &str = "start/";
}

/// The value of a record must be an object.
#[derive(Default, Serialize, Deserialize)]
struct AnnotationList<Items> {
    items: Items,
}

/// Returns the write that logs `items`, or `None` if they are empty.
pub fn create_annotation_write<T: Annotation>(items: &[T]) -> Option<AdmittedWrite> {
    items.first()?;
    let value = serde_json::to_vec(&AnnotationList { items }).expect("an annotation has only integers");
    let id = generate_write_id(0, &value);
    let key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("{}{}", T::ID_PREFIX, id.producer) };
    let changes = vec![Change::new(key, Operation::Put, value)];
    Some(AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, SERVER_AUTHOR.into()))
}

/// The items of this log's lists of one kind, up to `cursor`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Annotations<Items> {
    pub items: Items,
    pub cursor: WritePosition,
}

impl<Items: IntoIterator<Item: Annotation> + Extend<Items::Item>> Annotations<Items> {
    pub fn read_new_lists(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        let filter =
            ChangeFilter { collection: Some(ORIGIN_COLLECTION.into()), id_prefix: Items::Item::ID_PREFIX.into() };
        let entries = collect_pages(self.cursor, |after| {
            query_entries(run_query, Query::Changes { filter: filter.clone(), after, limit: MAX_PAGE_ITEMS })
        })?;
        for entry in entries {
            let list: AnnotationList<Vec<Items::Item>> = serde_json::from_slice(&entry.value).unwrap_or_default();
            self.items.extend(list.items.into_iter().filter(|_| entry.outcome.is_effective()));
            self.cursor = entry.position;
        }
        Ok(())
    }
}
