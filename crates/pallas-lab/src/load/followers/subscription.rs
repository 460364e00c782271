//! Keeps a subscription on its device, polls its position, and records pages of it for the checker.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use reqwest::Method;
use serde::Deserialize;

use super::Follower;
use crate::checker::{KeyPrefix, ListQuery};
use crate::load::{Load, api};
use crate::site::{Request, Site};

/// The poll period is a fifth of the lag, within these bounds.
const MIN_POLL_PERIOD: Duration = Duration::from_millis(200);
const MAX_POLL_PERIOD: Duration = Duration::from_secs(1);
/// A subscription that lacks no change is polled only to find out whether its store was replaced.
const IDLE_POLL_PERIOD: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const TRANSIENT_ERROR_CODES: [&str; 4] = ["offline", "restoring", "no_quorum", "overloaded"];
const SAMPLE_ITEM_COUNT: usize = 20;
const FULL_PAGE_ITEM_COUNT: usize = 1000;
/// A sample around a changed record lists the ids that share this many further characters with it.
const SAMPLE_PREFIX_LENGTH: usize = 3;

#[derive(Deserialize)]
struct SubscriptionStatus {
    complete: bool,
    position: Option<u64>,
    failure: Option<Failure>,
}

#[derive(Deserialize)]
struct Failure {
    error: String,
}

impl Follower {
    pub(super) async fn poll_subscription(self: Arc<Self>, load: Arc<Load>) {
        loop {
            if self.device.node.is_listening()
                && let Some(status) = self.fetch_or_create_subscription(&load.site).await
            {
                self.set_position(&load, status.position.filter(|_| status.complete));
                let code = status.failure.map(|failure| failure.error);
                self.state.lock().failure = code.filter(|code| !TRANSIENT_ERROR_CODES.contains(&code.as_str()));
            }
            if self.get_lag() == Some(Duration::ZERO) {
                let _ = tokio::time::timeout(IDLE_POLL_PERIOD, self.change_saved.notified()).await;
            }
            tokio::time::sleep((self.get_lag().unwrap_or_default() / 5).clamp(MIN_POLL_PERIOD, MAX_POLL_PERIOD)).await;
        }
    }

    async fn fetch_or_create_subscription(&self, site: &Site) -> Option<SubscriptionStatus> {
        let (node, path) = (&self.device.node, format!("/v1/subscriptions/{}", self.name));
        let mut response = site.send_request(node, &Request::new_get(&path, REQUEST_TIMEOUT)).await.ok()?;
        if response.status == 404 {
            let body = serde_json::to_vec(&self.keys).expect("two strings can be serialized").into();
            response =
                site.send_request(node, &Request::new(Method::PUT, path, Some(body), REQUEST_TIMEOUT)).await.ok()?;
        }
        match response.status {
            503 => None,
            200 => site.parse_response(node, &response, |_, body| serde_json::from_slice(body)),
            _ => {
                let failure = site.parse_response(node, &response, |_, body| serde_json::from_slice(body));
                Some(SubscriptionStatus { complete: false, position: None, failure })
            }
        }
    }

    /// Draws a small part of the subscription: around its latest change, or else at random.
    pub(in crate::load) fn draw_sample_prefix(&self, rng: &mut impl Rng) -> String {
        match self.state.lock().last_changed_id.as_ref().filter(|_| rng.random()) {
            Some(id) => id.chars().take(self.keys.prefix.len() + SAMPLE_PREFIX_LENGTH).collect(),
            None => format!("{}{:x}", self.keys.prefix, rng.random_range(0..16)),
        }
    }

    /// Records the first page of the subscription's records under `prefix`.
    pub(in crate::load) async fn record_sample(&self, site: &Site, prefix: String) {
        let path = self.format_list_path(&prefix, SAMPLE_ITEM_COUNT);
        let query = ListQuery::Subscription { keys: KeyPrefix { prefix, ..self.keys.clone() }, after_id: None };
        api::list_records(site, &self.device, path, query).await;
    }

    /// Records all pages of the subscription, and returns the number of its records. `None` if a request fails.
    pub async fn record_contents(&self, site: &Site) -> Option<usize> {
        let first_path = self.format_list_path(&self.keys.prefix, FULL_PAGE_ITEM_COUNT);
        let (mut path, mut after_id, mut record_count) = (first_path.clone(), None, 0);
        loop {
            let query = ListQuery::Subscription { keys: self.keys.clone(), after_id: after_id.clone() };
            let mut page = api::list_records(site, &self.device, path, query).await?;
            record_count += page.items.len();
            after_id = page.items.pop().map(|item| item.id).or(after_id);
            let Some(next) = page.next else { return Some(record_count) };
            path = format!("{first_path}&after={}", api::encode_component(&next));
        }
    }

    fn format_list_path(&self, prefix: &str, limit: usize) -> String {
        let [collection, prefix] = [&self.keys.collection, prefix].map(api::encode_component);
        format!("/v1/records/{collection}?subscription={}&prefix={prefix}&limit={limit}", self.name)
    }
}
