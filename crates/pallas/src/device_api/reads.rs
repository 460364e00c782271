//! Reads of records, lists, history, changes and conflicts.

use axum::Json;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use pallas_device::{
    Answer, ChangeCursor, ChangeFilter, ClientError, Consistency, ListOptions, RecordKey, SortOrder, WritePosition,
};
use serde::Deserialize;

use super::extract::{Path, Query, Reader};
use super::representation::{ConflictBody, EntryBody, RecordBody, SourcedBody, respond_with_page};
use super::{ApiError, ApiResult};

/// The `limit` parameter of a page.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Limit(Option<std::num::NonZeroU32>);

impl From<Limit> for u32 {
    fn from(limit: Limit) -> Self {
        limit.0.map_or(ListOptions::DEFAULT_LIMIT, Self::from)
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GetParameters {
    pub consistency: Consistency,
}

/// The `include` parameter of a read.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Inclusion {
    Peers,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordParameters {
    consistency: Consistency,
    include: Option<Inclusion>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListParameters {
    prefix: String,
    after: Option<String>,
    limit: Limit,
    consistency: Consistency,
    subscription: Option<String>,
    order: SortOrder,
    partial: bool,
    include: Option<Inclusion>,
}

impl From<ListParameters> for ListOptions {
    fn from(parameters: ListParameters) -> Self {
        Self {
            after: parameters.after,
            limit: parameters.limit.into(),
            consistency: parameters.consistency,
            subscription: parameters.subscription,
            order: parameters.order,
            allow_partial: parameters.partial,
            include_peers: parameters.include.is_some(),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PageParameters<Cursor: Default> {
    pub after: Cursor,
    pub limit: Limit,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChangeParameters {
    collection: Option<String>,
    prefix: String,
    pub after: ChangeCursor,
    limit: Limit,
}

impl ChangeParameters {
    pub fn create_filter(&self) -> ChangeFilter {
        ChangeFilter { collection: self.collection.clone(), id_prefix: self.prefix.clone() }
    }
}

pub async fn get_record(
    Reader(device): Reader,
    Path(key): Path<RecordKey>,
    Query(RecordParameters { consistency, include }): Query<RecordParameters>,
) -> ApiResult {
    let Answer { value, source, position, .. } = match include {
        Some(Inclusion::Peers) => device.get_with_peers(&key.collection, &key.id, consistency).await?,
        None => device.get(&key.collection, &key.id, consistency).await?,
    };
    let Some(record) = value else {
        let error = ClientError::NotFound(format!("collection {:?} has no record {:?}", key.collection, key.id));
        return Ok((StatusCode::NOT_FOUND, Json(SourcedBody { body: ApiError::from(error), source, position }))
            .into_response());
    };
    Ok(Json(SourcedBody { body: RecordBody::from(record), source, position }).into_response())
}

pub async fn list_records(
    Reader(device): Reader,
    Path(collection): Path<String>,
    Query(parameters): Query<ListParameters>,
) -> ApiResult {
    let prefix = parameters.prefix.clone();
    Ok(respond_with_page(device.list(&collection, &prefix, parameters.into()).await?, RecordBody::from))
}

pub async fn list_history(
    Reader(device): Reader,
    Path(key): Path<RecordKey>,
    Query(page): Query<PageParameters<WritePosition>>,
) -> ApiResult {
    Ok(respond_with_page(
        device.list_history(&key.collection, &key.id, page.after, page.limit.into()).await?,
        EntryBody::from,
    ))
}

pub async fn list_changes(Reader(device): Reader, Query(page): Query<ChangeParameters>) -> ApiResult {
    let answer = device.list_changes(page.create_filter(), page.after, page.limit.into()).await?;
    Ok(respond_with_page(answer, EntryBody::from))
}

pub async fn list_conflicts(Reader(device): Reader, Query(page): Query<ChangeParameters>) -> ApiResult {
    let answer = device.list_conflicts(page.create_filter(), page.after.position, page.limit.into()).await?;
    Ok(respond_with_page(answer, ConflictBody::from))
}
