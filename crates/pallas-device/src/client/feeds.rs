//! The live change feed.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use pallas_codec::entry::LogEntry;
use pallas_device_core::{ClientError, Consistency, Read, ReadValue, Source};
use pallas_wire::ids::Epoch;
use pallas_wire::query::{ChangeFilter, Query};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::reads::report_unexpected_answer;
use super::{Answer, ChangeCursor, Device};

/// A page has half as many items after each failure, because a saturated link carries only small answers.
const MAX_PAGE_ITEM_COUNT: u32 = 256;
/// The largest page takes less at 50 kbit/s. The loss of the connection ends a read at once.
const PAGE_TIMEOUT: Duration = Duration::from_hours(1);
/// A feed that has caught up, and to which the server does not push, asks at most this often, so that a busy site's writes reach it in groups.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval after a poll that failed, or that found only writes outside the filter.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

type PageRead = Pin<Box<dyn Future<Output = Result<Answer<ReadValue>, ClientError>> + Send>>;

/// Yields each saved write that passes a filter exactly once, in commit order, through outages and rebuilds.
/// A forced recovery reuses positions, so it ends the feed with an error.
pub struct ChangeFeed {
    device: Device,
    filter: ChangeFilter,
    /// Every entry up to this position has been returned or is in `entries`.
    cursor: ChangeCursor,
    entries: VecDeque<LogEntry>,
    next_poll_time: Instant,
    page_item_count: u32,
    /// Outlasts a cancelled call, so that the next one does not download the page again. The mutex keeps the feed `Sync`.
    page_read: Mutex<Option<PageRead>>,
}

impl Device {
    /// `after` is the `cursor` of a list or an earlier feed, or a plain position.
    pub fn follow_changes(&self, filter: ChangeFilter, after: impl Into<ChangeCursor>) -> ChangeFeed {
        ChangeFeed {
            device: self.clone(),
            filter,
            cursor: after.into(),
            entries: VecDeque::new(),
            next_poll_time: Instant::now(),
            page_item_count: MAX_PAGE_ITEM_COUNT,
            page_read: Mutex::default(),
        }
    }
}

impl ChangeFeed {
    /// Waits for the next entry. Cancelling the call loses none. An error is permanent.
    pub async fn next_entry(&mut self) -> Result<LogEntry, ClientError> {
        loop {
            if let Some(entry) = self.entries.pop_front() {
                self.device.record_shown_position(self.create_cursor(&entry), Some(&self.filter));
                return Ok(entry);
            }
            if self.next_poll_time > Instant::now() {
                tokio::time::sleep_until(self.next_poll_time).await;
            }
            let delay = match self.fetch_page().await {
                Err(error) if error.is_transient() => RETRY_INTERVAL,
                result => result?,
            };
            self.next_poll_time = Instant::now() + delay;
        }
    }

    /// Returns the cursor from which another feed continues after `entry`, which this one has just returned.
    pub fn create_cursor(&self, entry: &LogEntry) -> ChangeCursor {
        ChangeCursor { position: entry.position, ..self.cursor }
    }

    /// Returns the time to wait before the next call.
    async fn fetch_page(&mut self) -> Result<Duration, ClientError> {
        // A device that has had no server knows no branch.
        self.device.wait_for_status(|status| status.epoch > 0).await?;
        self.cursor = self.device.resolve_cursor(self.cursor, &self.filter).await?;
        // Without a server, it may be the device that has missed a forced recovery.
        let status = self.device.wait_for_status(|status| status.has_quorum).await?;
        self.cursor.check_branch(Epoch::from(status.epoch).branch())?;
        let answer = self.read_page().await?;
        self.cursor.check_branch(answer.cursor.branch.unwrap_or_default())?;
        let ReadValue::Entries(page) = answer.value else { return Err(report_unexpected_answer()) };
        let position = page.next.unwrap_or(answer.position).max(self.cursor.position);
        self.cursor = ChangeCursor { position, ..answer.cursor };
        self.entries = page.items.into();
        Ok(match page.next {
            Some(_) => Duration::ZERO,
            // No round confirms a frame.
            None if answer.source != Source::Confirmed => Duration::ZERO,
            None if self.entries.is_empty() => RETRY_INTERVAL,
            None => POLL_INTERVAL,
        })
    }

    async fn read_page(&mut self) -> Result<Answer<ReadValue>, ClientError> {
        let query =
            Query::Changes { filter: self.filter.clone(), after: self.cursor.position, limit: self.page_item_count };
        let read = Read { timeout: PAGE_TIMEOUT, is_stream: true, ..Read::new(query, Consistency::Confirmed) };
        let device = self.device.clone();
        let result =
            self.page_read.get_mut().get_or_insert_with(|| Box::pin(async move { device.run_read(read).await })).await;
        let item_count = if result.is_ok() { self.page_item_count * 2 } else { self.page_item_count / 2 };
        (*self.page_read.get_mut(), self.page_item_count) = (None, item_count.clamp(1, MAX_PAGE_ITEM_COUNT));
        result
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::WritePosition;
    use pallas_wire::client_message::ReadRefusal;
    use tokio::sync::{mpsc, watch};

    use super::*;
    use crate::Status;
    use crate::runtime::Command;

    fn create_device(commands: mpsc::Sender<Command>, status: watch::Receiver<Status>) -> Device {
        let (network, read_recording, shown_positions) = Default::default();
        Device { commands, status, network, read_recording, shown_positions }
    }

    #[tokio::test]
    async fn a_page_outlasts_the_usual_timeout_and_a_cancelled_call_and_shrinks_after_a_refusal() {
        let (commands, mut receiver) = mpsc::channel(1);
        let device = create_device(commands, watch::channel(Default::default()).1);
        let mut feed = device.follow_changes(ChangeFilter::default(), WritePosition(0));
        for expected_limit in [256, 128] {
            let (read, responder) = tokio::select! {
                _ = feed.read_page() => panic!("the read ended without an answer"),
                Some(Command::Read(read, responder)) = receiver.recv() => (read, responder),
            };
            assert!(matches!(read.query, Query::Changes { limit, .. } if limit == expected_limit));
            assert!(read.timeout > 10 * Read::DEFAULT_TIMEOUT);
            assert!(responder.send(Err(ReadRefusal::Overloaded.into())).is_ok());
            assert!(matches!(feed.read_page().await, Err(ClientError::Refused(ReadRefusal::Overloaded))));
        }
    }

    /// Returns the first result of a feed after `cursor`, if the device goes from `first_epoch` to `second_epoch`.
    async fn follow_across_epochs(cursor: &str, first_epoch: u64, second_epoch: u64) -> Result<(), ClientError> {
        let (commands, mut receiver) = mpsc::channel(1);
        let (status_sender, status) = watch::channel(Status { epoch: first_epoch, ..Status::default() });
        let mut feed =
            create_device(commands, status).follow_changes(ChangeFilter::default(), cursor.parse::<ChangeCursor>()?);
        let run_device = async {
            tokio::task::yield_now().await;
            let status = Status { epoch: second_epoch, has_quorum: true, saved_position: 50, ..Status::default() };
            status_sender.send_replace(status);
            receiver.recv().await;
        };
        tokio::select! {
            biased;
            result = feed.next_entry() => result.map(drop),
            () = run_device => Ok(()),
        }
    }

    #[tokio::test]
    async fn a_feed_fails_if_its_position_is_of_another_branch() {
        let create_epoch = |generation| u64::from(Epoch { generation, number: 2 });
        for (cursor, first_epoch) in [("40", 1), ("60", 1), ("40@0", create_epoch(1)), ("40@0", 0), ("40@2", 1)] {
            let result = follow_across_epochs(cursor, first_epoch, create_epoch(1)).await;
            assert!(matches!(result, Err(ClientError::InvalidRequest(_))), "cursor {cursor}: {result:?}");
        }
        assert_eq!(follow_across_epochs("40", 1, create_epoch(256)).await, Ok(()), "the branch is the same");
        assert_eq!(follow_across_epochs("0", 1, create_epoch(1)).await, Ok(()), "every branch has position 0");
        assert!(follow_across_epochs("40", 0, create_epoch(1)).await.is_err(), "another device has shown the position");
        assert_eq!(follow_across_epochs("40@1", 1, create_epoch(1)).await, Ok(()), "the device was behind");
    }
}
