//! Defines the scenario's `workload.index`, and searches it after a rebuild.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;

use super::device_choice::choose_connected_device;
use crate::checker::IndexedField;
use crate::load::api::{self, INDEX_NAME};
use crate::polling::POLL_PERIOD;
use crate::site::{Server, Site};
use crate::workload::{Operation, TraceLine};

const SEARCH_COUNT: usize = 10;
/// After this long, a search starts again on another device, because its device may have left.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);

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

/// Returns once searches for the first few of `texts` have been answered. The checker judges the pages.
pub async fn search_sampled_texts(site: &Site, server: &Server, texts: &[Arc<str>]) {
    let mut searches = Vec::new();
    for text in texts.iter().take(SEARCH_COUNT) {
        searches.push(async move {
            loop {
                let device = choose_connected_device(site, server).await;
                if tokio::time::timeout(RETRY_TIMEOUT, api::search_records(site, &device, text)).await == Ok(true) {
                    return;
                }
                tokio::time::sleep(POLL_PERIOD).await;
            }
        });
    }
    join_all(searches).await;
}
