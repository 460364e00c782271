//! Searches by the scenario's `workload.index` after a rebuild.

use std::borrow::Cow;
use std::time::Duration;

use futures_util::future::join_all;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::load::api::format_record_path;
use crate::polling::POLL_PERIOD;
use crate::scenario::IndexedField;
use crate::site::{Device, Request, Site};
use crate::workload::{Key, Operation, TraceLine};

const INDEX_NAME: &str = "lab";
const SEARCH_COUNT: usize = 10;
const PAGE_ITEM_COUNT: usize = 5;
/// After this long, a search starts again on another device, because its device may have left.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, PartialEq)]
struct Record {
    #[serde(default)]
    id: String,
    value: Value,
    version: Option<u64>,
}

#[derive(Deserialize)]
struct RecordPage {
    items: Vec<Record>,
    next: Option<String>,
}

/// Returns the write that defines the index.
pub fn create_definition_line(index: &IndexedField) -> serde_json::Result<TraceLine<'static>> {
    let value = Some(Cow::Owned(serde_json::value::to_raw_value(index)?));
    Ok(TraceLine {
        device: 0,
        time_ms: 0,
        collection: "_indexes".into(),
        id: INDEX_NAME.into(),
        op: Operation::Put,
        value,
        attachment: None,
    })
}

/// Returns once some of `sampled_keys` have each been searched for by their own value. A wrong answer is a violation.
pub async fn search_sampled_records<DeviceFuture: Future<Output = std::sync::Arc<Device>>>(
    site: &Site,
    index: &IndexedField,
    sampled_keys: &[Key],
    choose_device: impl Fn() -> DeviceFuture,
) {
    let choose_device = &choose_device;
    let mut searches = Vec::new();
    for key in sampled_keys.iter().filter(|key| key.collection == index.collection).take(SEARCH_COUNT) {
        searches.push(async move {
            while search_record(site, &*choose_device().await, index, key).await.is_none() {
                tokio::time::sleep(POLL_PERIOD).await;
            }
        });
    }
    join_all(searches).await;
}

/// Returns `None` if `device` could not answer, or if the record changed during the search.
async fn search_record(site: &Site, device: &Device, index: &IndexedField, key: &Key) -> Option<()> {
    let read_record =
        || fetch_json::<Record>(site, device, format!("{}?consistency=confirmed", format_record_path(key)));
    let Some(record) = read_record().await? else { return Some(()) };
    let Some(text) = index.field.split('.').fold(&record.value, |value, name| &value[name]).as_str() else {
        return Some(());
    };
    let operand = utf8_percent_encode(text, NON_ALPHANUMERIC);
    let path =
        format!("/v1/indexes/{INDEX_NAME}/records?consistency=confirmed&limit={PAGE_ITEM_COUNT}&equal={operand}");
    let page = fetch_json::<RecordPage>(site, device, path).await?;
    if !page.is_some_and(|page| may_include_record(&page, &key.id)) {
        read_record().await?.filter(|current| *current == record)?;
        site.record_failure(format!("a search for {} = {text:?} on {} omitted {key}", index.field, device.node.name));
    }
    Some(())
}

/// Records with equal values are sorted by id, so `id` is on `page` unless it follows all of its items.
fn may_include_record(page: &RecordPage, id: &str) -> bool {
    page.items.iter().find(|item| *item.id >= *id).map_or(page.next.is_some(), |item| item.id == id)
}

/// Returns `Some(None)` for "not found", and `None` if `device` cannot answer now.
async fn fetch_json<T: DeserializeOwned>(site: &Site, device: &Device, path: String) -> Option<Option<T>> {
    let response = site.send_request(&device.node, &Request::new_get(path, RETRY_TIMEOUT)).await.ok()?;
    match response.status {
        200 => site.parse_response(&device.node, &response, |_, body| serde_json::from_slice(body)).map(Some),
        404 => Some(None),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_may_omit_only_records_that_belong_on_a_later_page() {
        let create_page = |next: Option<&str>| RecordPage {
            items: ["b", "d"].map(|id| Record { id: id.to_owned(), value: Value::Null, version: None }).into(),
            next: next.map(str::to_owned),
        };
        let judge_ids = |page: RecordPage| ["a", "b", "c", "d", "e"].map(|id| may_include_record(&page, id));
        assert_eq!(judge_ids(create_page(None)), [false, true, false, true, false]);
        assert_eq!(judge_ids(create_page(Some("cursor"))), [false, true, false, true, true]);
    }
}
