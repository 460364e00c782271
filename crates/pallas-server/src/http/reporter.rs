//! Sends signed site reports to headquarters whenever the site has a link.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pallas_net::document::Document;
use pallas_status::finding::Headline;
use reqwest::{Client, Url};

use super::StatusSource;
use crate::handle::ServerStopped;

/// A change of state, level, advice, revocations or clock is reported within this time.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An unchanged site is reported this often. A request has about 1 kB, which a metered satellite link can afford.
const REPORT_INTERVAL: Duration = Duration::from_secs(15 * 60);
const MAX_CLOCK_STEP_SECONDS: u64 = 60;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Short enough to use a link that is up for a few minutes a day.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub(crate) fn start_reporter(source: StatusSource, url: Url) -> Result<()> {
    ensure!(matches!(url.scheme(), "http" | "https"), "the report URL {url} must start with http:// or https://");
    tokio::spawn(send_reports(source, Client::builder().timeout(REQUEST_TIMEOUT).build()?, url));
    Ok(())
}

async fn send_reports(source: StatusSource, client: Client, url: Url) -> Result<(), ServerStopped> {
    let (mut reported_summary, mut due_time, mut delay) = (None, Instant::now(), CHECK_INTERVAL);
    let (started_at, mut known_start_time) = (Instant::now(), 0);
    loop {
        tokio::time::sleep(delay).await;
        let signed = source.create_report().await?;
        let report = signed.report();
        let summary = Some((
            report.epoch,
            report.state,
            report.level,
            Headline::list_actions(&report.headline),
            signed.has_backup(),
            signed.count_revoked_keys(),
        ));
        let start_time = report.unix_time.saturating_sub(started_at.elapsed().as_secs());
        if start_time.abs_diff(known_start_time) > MAX_CLOCK_STEP_SECONDS {
            (known_start_time, due_time) = (start_time, Instant::now());
        }
        if summary == reported_summary && Instant::now() < due_time {
            continue;
        }
        let result = client.post(url.clone()).body(signed.to_text()).send().await;
        match result.and_then(reqwest::Response::error_for_status) {
            Ok(_) => (reported_summary, due_time, delay) = (summary, Instant::now() + REPORT_INTERVAL, CHECK_INTERVAL),
            Err(error) => {
                if delay == CHECK_INTERVAL {
                    tracing::warn!(%error, "cannot send the site report; retrying until the link returns");
                }
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        }
    }
}
