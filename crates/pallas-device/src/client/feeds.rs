//! The live change feed.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_device_core::ClientError;
use pallas_wire::query::ChangeFilter;
use tokio::time::Instant;

use super::Device;
use crate::runtime::HostEvent;

const PAGE_ITEM_COUNT: u32 = 256;
/// A feed that has caught up asks at most this often, so that a busy site's writes reach it in groups.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval after a poll that failed, or that found only writes outside the filter.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Yields each saved write that passes a filter exactly once, in commit order, through outages and rebuilds.
pub struct ChangeFeed {
    device: Device,
    filter: ChangeFilter,
    /// Every entry up to this position has been returned or is in `entries`.
    position: WritePosition,
    entries: VecDeque<LogEntry>,
    next_poll_time: Instant,
}

impl Device {
    pub fn follow_changes(&self, filter: ChangeFilter, after: WritePosition) -> ChangeFeed {
        ChangeFeed {
            device: self.clone(),
            filter,
            position: after,
            entries: VecDeque::new(),
            next_poll_time: Instant::now(),
        }
    }
}

impl ChangeFeed {
    /// Waits for the next entry. Cancelling the call loses none. An error is permanent.
    pub async fn next_entry(&mut self) -> Result<LogEntry, ClientError> {
        loop {
            if let Some(entry) = self.entries.pop_front() {
                return Ok(entry);
            }
            tokio::time::sleep_until(self.next_poll_time).await;
            let delay = match self.fetch_page().await {
                Err(error) if error.is_transient() => RETRY_INTERVAL,
                result => result?,
            };
            self.next_poll_time = Instant::now() + delay;
        }
    }

    /// Returns the time to wait before the next call.
    async fn fetch_page(&mut self) -> Result<Duration, ClientError> {
        let next_position = WritePosition(self.position.0.saturating_add(1));
        self.device.send_host_event(HostEvent::WatchSaved(next_position)).await?;
        self.device.wait_for_status(|status| status.has_quorum && status.saved_position >= next_position.0).await?;
        let answer = self.device.list_changes(self.filter.clone(), self.position, PAGE_ITEM_COUNT).await?;
        self.position = answer.value.next.unwrap_or(answer.position).max(self.position);
        self.entries = answer.value.items.into();
        Ok(match answer.value.next {
            Some(_) => Duration::ZERO,
            None if self.entries.is_empty() => RETRY_INTERVAL,
            None => POLL_INTERVAL,
        })
    }
}
