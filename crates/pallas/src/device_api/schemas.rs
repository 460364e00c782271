//! The JSON Schemas of collections.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use pallas_device::{Device, Page};
use serde::Serialize;
use serde_json::value::RawValue;

use super::ApiResult;
use super::extract::{NoParameters, Path, Query, read_settings};
use super::representation::JsonText;
use super::writes::WaitParameters;

#[derive(Serialize)]
struct SchemaBody {
    collection: String,
    schema: JsonText,
}

pub async fn define_schema(
    State(device): State<Device>,
    Path(collection): Path<String>,
    Query(wait): Query<WaitParameters>,
    body: Body,
) -> ApiResult {
    let schema: Box<RawValue> = read_settings(body).await?;
    wait.respond(&device, device.define_schema(&collection, schema.get().to_owned()).await?).await
}

pub async fn drop_schema(
    State(device): State<Device>,
    Path(collection): Path<String>,
    Query(wait): Query<WaitParameters>,
) -> ApiResult {
    wait.respond(&device, device.drop_schema(&collection).await?).await
}

pub async fn list_schemas(State(device): State<Device>, _: Query<NoParameters>) -> ApiResult {
    let schemas = device.list_schemas().await?.into_iter();
    let items = schemas.map(|(collection, schema)| SchemaBody { collection, schema: JsonText(schema) }).collect();
    Ok(Json(Page::<_, ()> { items, next: None }).into_response())
}
