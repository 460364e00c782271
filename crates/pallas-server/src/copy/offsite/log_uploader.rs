//! Uploads the spooled packs in order. It shares no queue with the stripes, so no merge delays it.

use std::time::{Duration, Instant, SystemTime};

use super::Result;
use super::objects::{LogOffset, Pack, PackName, VALUE_PREFIX};
use super::schedule::Uplink;
use super::writer::identify_destination;
use crate::copy::backup::Trigger;

/// A quiet site reports its time every 5 minutes, so that a follower can tell it from one that is offline.
const PACK_INTERVALS_PER_REPORT: u32 = 30;

#[derive(Default)]
pub(super) struct LogUploader {
    uploaded_at: Option<Instant>,
    has_failed: bool,
}

impl LogUploader {
    /// Uploads at most one pack, and returns whether it has.
    pub fn run_step(&mut self, uplink: &Uplink) -> Result<bool> {
        let (saved, cursor, is_report_due) = {
            let progress = uplink.progress.lock();
            (progress.saved, progress.cursor, progress.is_report_due)
        };
        let Some((saved, cursor)) = saved.zip(cursor).filter(|(saved, cursor)| saved.epoch == cursor.epoch) else {
            return Ok(false);
        };
        let report_interval = uplink.pack_interval * PACK_INTERVALS_PER_REPORT;
        let is_report_due = is_report_due || self.uploaded_at.is_none_or(|time| time.elapsed() >= report_interval);
        // Packs that continue no state of the bucket would only delay that state. A report shows that it is missing.
        let pack = cursor
            .is_connected
            .then(|| uplink.spool.lock().read_next_pack(cursor.epoch.branch(), cursor.offset))
            .flatten();
        let report = (is_report_due && (cursor.offset == saved.end || !cursor.is_connected) && saved.unix_time > 0)
            .then(|| Pack::create_report(saved.genesis, saved.epoch, saved.end, saved.unix_time));
        let Some(mut pack) = pack.or(report) else {
            record_position(uplink, saved.end, saved.unix_time);
            return Ok(false);
        };
        // A large request that fails counts against the budget, so a small one probes the uplink.
        if std::mem::replace(&mut self.has_failed, true) {
            uplink.bucket.list_objects(VALUE_PREFIX, None)?;
        }
        identify_destination(&uplink.bucket, &uplink.data_directory, Trigger::Schedule)?;
        pack.name.epoch = cursor.epoch;
        let stored_orders = uplink.progress.lock().stored_orders.clone();
        let (PackName { end, unix_time, .. }, is_empty) = (pack.name, pack.name.is_empty());
        uplink.bucket.write_object(pack.sign(&uplink.credential, &uplink.keyring, &stored_orders))?;
        (self.uploaded_at, self.has_failed) = (Some(Instant::now()), false);
        {
            let progress = &mut *uplink.progress.lock();
            progress.is_report_due &= !(is_report_due && is_empty);
            if let Some(current) = progress.cursor.as_mut().filter(|current| current.epoch == cursor.epoch && !is_empty)
            {
                current.offset = current.offset.max(end);
            }
        }
        uplink.spool.lock().remove_packs(|name| name.end <= end && !is_empty);
        record_position(uplink, end, unix_time);
        Ok(true)
    }
}

/// Updates the status, given that the saved log ended at `end` at `unix_time`.
fn record_position(uplink: &Uplink, end: LogOffset, unix_time: u64) {
    let progress = &mut *uplink.progress.lock();
    if let Some(cursor) = progress.cursor.filter(|cursor| cursor.is_connected) {
        progress.status.position = Some(cursor.offset.write.0);
        if progress.is_restorable && !progress.lacks_content && cursor.offset >= end && unix_time > 0 {
            progress.current_at = Some(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_time));
        }
    }
}
