//! Secondary indexes and subscriptions.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::response::IntoResponse;
use pallas_device::{
    Aggregation, Answer, AttachmentStatus, ClientError, Consistency, Device, GroupTotals, IndexCondition, ListOptions,
    Page, Selection, Source, SubscriptionStatus, WritePosition,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::extract::{NoParameters, Path, Query, Reader, list_query_pairs, parse_query, read_settings};
use super::reads::{ListParameters, PageParameters};
use super::representation::{JsonText, RecordBody, respond_with_page};
use super::writes::WaitParameters;
use super::{ApiError, ApiResult};

/// How the operands in a URL are read. Guessing would turn the text `007` into a number.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperandType {
    #[default]
    String,
    Number,
    Boolean,
    /// Any JSON text, such as the array for an index on several fields.
    Json,
}

impl OperandType {
    fn convert_to_json(self, operand: String) -> String {
        match self {
            Self::String => Value::String(operand).to_string(),
            Self::Number | Self::Boolean | Self::Json => operand,
        }
    }
}

const CONDITION_PARAMETERS: [&str; 5] = ["equal", "prefix", "min", "max", "type"];

#[derive(Default, Deserialize)]
#[serde(default)]
struct ConditionParameters {
    equal: Option<String>,
    prefix: Option<String>,
    min: Option<String>,
    max: Option<String>,
    r#type: OperandType,
}

/// The condition in a query, and its other parameters. `serde(flatten)` would accept unknown ones, and parse no numbers.
pub struct IndexQuery<T>(IndexCondition, T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for IndexQuery<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let ConditionParameters { equal, prefix, min, max, r#type } =
            parse_query(list_query_pairs(parts)).map_err(ApiError::from_invalid_request)?;
        let operands = [equal, min, max].map(|operand| operand.map(|operand| r#type.convert_to_json(operand)));
        let is_condition = |pair: &str| CONDITION_PARAMETERS.contains(&pair.split('=').next().unwrap_or_default());
        let other_parameters =
            parse_query(list_query_pairs(parts).filter(|pair| !is_condition(pair))).map_err(|error| {
                ApiError::from_invalid_request(format!(
                    "{error}; the condition takes {}",
                    CONDITION_PARAMETERS.join(", ")
                ))
            })?;
        Ok(Self(create_condition(prefix, operands)?, other_parameters))
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TotalsParameters {
    group_by: Option<String>,
    /// Fields joined by commas.
    sum: Option<String>,
    consistency: Consistency,
    subscription: Option<String>,
}

#[derive(Serialize)]
struct TotalsBody<'a> {
    groups: Vec<GroupBody<'a>>,
    source: Source,
    position: WritePosition,
    complete: bool,
}

#[derive(Serialize)]
struct GroupBody<'a> {
    key: JsonText,
    count: u64,
    sums: BTreeMap<&'a str, JsonText>,
    non_numeric_count: u64,
}

/// Either `collection` with an id `prefix`, or `index` with a condition.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct SelectionBody {
    collection: Option<String>,
    index: Option<String>,
    prefix: Option<String>,
    equal: Option<Box<RawValue>>,
    min: Option<Box<RawValue>>,
    max: Option<Box<RawValue>>,
    /// Only in a request.
    #[serde(skip_serializing)]
    attachment_bytes: Option<u64>,
}

impl TryFrom<SelectionBody> for Selection {
    type Error = ApiError;

    fn try_from(body: SelectionBody) -> ApiResult<Self> {
        let operands = [body.equal, body.min, body.max].map(|operand| operand.map(|json| json.get().to_owned()));
        match (body.collection, body.index, operands) {
            (Some(collection), None, [None, None, None]) => {
                Ok(Self::Prefix { collection, prefix: body.prefix.unwrap_or_default() })
            }
            (None, Some(name), operands) => {
                Ok(Self::Index { name, condition: create_condition(body.prefix, operands)? })
            }
            _ => Err(ApiError::from_invalid_request(
                "give either `collection` with an optional `prefix`, or `index` with a condition",
            )),
        }
    }
}

impl From<Selection> for SelectionBody {
    fn from(selection: Selection) -> Self {
        let parse_operand = |json| RawValue::from_string(json).ok();
        let mut body = Self::default();
        match selection {
            Selection::Prefix { collection, prefix } => {
                (body.collection, body.prefix) = (Some(collection), Some(prefix))
            }
            Selection::Index { name, condition } => {
                body.index = Some(name);
                match condition {
                    IndexCondition::Equal(operand) => body.equal = parse_operand(operand),
                    IndexCondition::Prefix(prefix) => body.prefix = Some(prefix),
                    IndexCondition::Range { min, max } => {
                        (body.min, body.max) = (min.and_then(parse_operand), max.and_then(parse_operand))
                    }
                }
            }
        }
        body
    }
}

#[derive(Serialize)]
struct SubscriptionBody {
    name: String,
    selection: SelectionBody,
    complete: bool,
    position: Option<WritePosition>,
    age_ms: Option<u64>,
    failure: Option<ApiError>,
    attachments: Option<AttachmentStatus>,
}

impl From<SubscriptionStatus> for SubscriptionBody {
    fn from(SubscriptionStatus { name, selection, position, age, error, attachments }: SubscriptionStatus) -> Self {
        Self {
            name,
            selection: selection.into(),
            complete: position.is_some(),
            position,
            age_ms: age.map(|age| age.as_millis() as u64),
            failure: error.map(ApiError::from),
            attachments,
        }
    }
}

pub async fn define_index(
    State(device): State<Device>,
    Path(name): Path<String>,
    Query(wait): Query<WaitParameters>,
    body: Body,
) -> ApiResult {
    wait.respond(&device, device.define_index(&name, &read_settings(body).await?).await?).await
}

pub async fn drop_index(
    State(device): State<Device>,
    Path(name): Path<String>,
    Query(wait): Query<WaitParameters>,
) -> ApiResult {
    wait.respond(&device, device.drop_index(&name).await?).await
}

pub async fn list_indexes(Reader(device): Reader, Query(page): Query<PageParameters<Option<String>>>) -> ApiResult {
    let options = ListOptions { after: page.after, limit: page.limit.into(), ..ListOptions::default() };
    Ok(respond_with_page(device.list_indexes(options).await?, RecordBody::from))
}

pub async fn query_index(
    Reader(device): Reader,
    Path(name): Path<String>,
    IndexQuery(condition, parameters): IndexQuery<ListParameters>,
) -> ApiResult {
    Ok(respond_with_page(device.query_index(&name, condition, parameters.into()).await?, RecordBody::from))
}

pub async fn compute_totals(
    Reader(device): Reader,
    Path(name): Path<String>,
    IndexQuery(condition, parameters): IndexQuery<TotalsParameters>,
) -> ApiResult {
    let TotalsParameters { group_by, sum, consistency, subscription } = parameters;
    let sum_fields = Vec::from_iter(sum.iter().flat_map(|fields| fields.split(',')));
    let aggregation = Aggregation { group_by, sum_fields: sum_fields.iter().copied().map(String::from).collect() };
    let Answer { value: groups, source, position, is_complete, .. } =
        device.compute_totals(&name, condition, aggregation, consistency, subscription).await?;
    let convert_group = |GroupTotals { key, record_count, sums, non_numeric_count }| GroupBody {
        key: JsonText(key.into()),
        count: record_count,
        sums: sum_fields.iter().copied().zip(sums.into_iter().map(|sum| JsonText(sum.into()))).collect(),
        non_numeric_count,
    };
    let groups = groups.into_iter().map(convert_group).collect();
    Ok(Json(TotalsBody { groups, source, position, complete: is_complete }).into_response())
}

pub async fn list_subscriptions(State(device): State<Device>, _: Query<NoParameters>) -> ApiResult {
    let items = device.list_subscriptions().await?.into_iter().map(SubscriptionBody::from).collect();
    Ok(Json(Page::<_, ()> { items, next: None }).into_response())
}

pub async fn get_subscription(
    State(device): State<Device>,
    _: Query<NoParameters>,
    Path(name): Path<String>,
) -> ApiResult {
    let subscription = device.list_subscriptions().await?.into_iter().find(|subscription| subscription.name == name);
    let subscription =
        subscription.ok_or_else(|| ClientError::NotFound(format!("subscription {name:?} does not exist")))?;
    Ok(Json(SubscriptionBody::from(subscription)).into_response())
}

pub async fn put_subscription(
    State(device): State<Device>,
    _: Query<NoParameters>,
    Path(name): Path<String>,
    body: Body,
) -> ApiResult {
    let body: SelectionBody = read_settings(body).await?;
    let attachment_bytes = body.attachment_bytes.unwrap_or(0);
    device.subscribe_with_attachments(&name, body.try_into()?, attachment_bytes).await?;
    get_subscription(State(device), Query(NoParameters {}), Path(name)).await
}

pub async fn delete_subscription(
    State(device): State<Device>,
    _: Query<NoParameters>,
    Path(name): Path<String>,
) -> ApiResult {
    device.unsubscribe(&name).await?;
    Ok(Json(json!({})).into_response())
}

fn create_condition(prefix: Option<String>, [equal, min, max]: [Option<String>; 3]) -> ApiResult<IndexCondition> {
    match (prefix, equal, min, max) {
        (Some(prefix), None, None, None) => Ok(IndexCondition::Prefix(prefix)),
        (None, Some(operand), None, None) => Ok(IndexCondition::Equal(operand)),
        (None, None, min, max) => Ok(IndexCondition::Range { min, max }),
        _ => Err(ApiError::from_invalid_request("give only one condition: `equal`, `prefix`, or `min` and `max`")),
    }
}
