//! One record in a transfer file. The chunks of its uploads follow it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::record::validate_change;
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::collection::is_reserved_collection;
use serde::{Deserialize, Serialize};

use crate::correction::history::format_key;

/// Precedes the name of its site in the name of an author of another site.
const SITE_SEPARATOR: &str = " @";

/// The effective writes of a record and of each of its attachments. No history is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordHistories {
    pub record: Vec<LogEntry>,
    pub attachments: Vec<Vec<LogEntry>>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredRecord {
    key: RecordKey,
    writes: Vec<StoredWrite>,
    /// By name.
    attachments: Vec<(String, Vec<StoredWrite>)>,
}

#[derive(Serialize, Deserialize)]
struct StoredWrite {
    device: Arc<str>,
    time_ms: i64,
    operation: Operation,
    value: Bytes,
}

/// Returns the name of an author without that of its site.
pub fn get_device_name(author: &str) -> &str {
    author.split_once(SITE_SEPARATOR).map_or(author, |(device, _)| device)
}

/// Splits off the deletions with which `history` starts. They include its erased writes.
pub fn split_leading_deletions(history: &[LogEntry]) -> (&[LogEntry], &[LogEntry]) {
    history.split_at(history.iter().take_while(|entry| entry.operation == Operation::Delete).count())
}

impl RecordHistories {
    /// Lists each upload once, with the write that first published it, in the order of their chunks in the file.
    pub fn list_uploads(&self) -> Vec<(Attachment, &LogEntry)> {
        let uploads = self
            .attachments
            .iter()
            .flatten()
            .filter_map(|entry| Some((Attachment::parse(&entry.key, &entry.value)?, entry)));
        uploads.unique_by(|(upload, _)| upload.upload_id.clone()).collect()
    }

    /// Turns each write that publishes `upload` into a deletion, as an erasure does.
    pub fn remove_upload(&mut self, upload: &Attachment) {
        for entry in self.attachments.iter_mut().flatten() {
            if Attachment::parse(&entry.key, &entry.value).is_some_and(|other| other.upload_id == upload.upload_id) {
                (entry.operation, entry.value) = (Operation::Delete, Bytes::new());
            }
        }
    }

    /// Adds `site` to the names of its own authors, and omits each attachment that has no upload.
    pub fn to_stored(&self, site: &str) -> StoredRecord {
        let convert_entry = |entry: &LogEntry| {
            let is_foreign = entry.device.contains(SITE_SEPARATOR);
            let device = if is_foreign {
                entry.device.clone()
            } else {
                format!("{}{SITE_SEPARATOR}{site}", entry.device).into()
            };
            StoredWrite { device, time_ms: entry.time_ms, operation: entry.operation, value: entry.value.clone() }
        };
        let convert_history = |history: &[LogEntry]| Vec::from_iter(history.iter().map(convert_entry));
        let attachments = self.attachments.iter().filter_map(|history| {
            let upload = history.iter().find_map(|entry| Attachment::parse(&entry.key, &entry.value))?;
            Some((upload.key.name, convert_history(history)))
        });
        StoredRecord {
            key: self.record[0].key.clone(),
            writes: convert_history(&self.record),
            attachments: attachments.collect(),
        }
    }
}

impl StoredRecord {
    /// Fails unless each write is valid, and belongs to this record.
    pub fn into_histories(self) -> Result<RecordHistories> {
        ensure!(!is_reserved_collection(&self.key.collection), "collection {:?} is reserved", self.key.collection);
        let convert_attachment = |(name, writes): (String, _)| {
            let key = AttachmentKey::new(&self.key.collection, &self.key.id, &name);
            let history = convert_writes(&key.create_descriptor_key(), writes)?;
            let is_own = |entry: &LogEntry| match Attachment::parse(&entry.key, &entry.value) {
                Some(upload) => entry.operation == Operation::Put && upload.key == key,
                None => entry.operation == Operation::Delete,
            };
            ensure!(history.iter().all(is_own), "attachment {name:?} of {} is invalid", format_key(&self.key));
            Ok(history)
        };
        let attachments = self.attachments.into_iter().map(convert_attachment).try_collect()?;
        Ok(RecordHistories { record: convert_writes(&self.key, self.writes)?, attachments })
    }
}

/// The positions and write ids of the sender mean nothing at another site, so a file has none.
fn convert_writes(key: &RecordKey, writes: Vec<StoredWrite>) -> Result<Vec<LogEntry>> {
    ensure!(!writes.is_empty(), "{} has no write", format_key(key));
    let (position, write_id) = (WritePosition(0), WriteId { producer: ProducerId([0; 12]), sequence: 0 });
    let convert_write = |StoredWrite { device, time_ms, operation, value }| {
        validate_change(key, operation, &value)?;
        Ok(LogEntry {
            position,
            write_id,
            device,
            time_ms,
            key: key.clone(),
            operation,
            value,
            outcome: Outcome::Applied,
        })
    };
    writes.into_iter().map(convert_write).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_matches_its_golden_bytes() {
        let golden = b"\x01c\x011\x01\x0aana @north\x02\x00\x02{}\x01\x01a\x01\x0aana @north\x04\x03\x00";
        let stored: StoredRecord = postcard::from_bytes(golden).unwrap();
        assert_eq!(postcard::to_stdvec(&stored).unwrap(), golden);
        let RecordHistories { record, attachments } = stored.into_histories().unwrap();
        assert_eq!((&*record[0].device, record[0].time_ms, &record[0].value[..]), ("ana @north", 1, &b"{}"[..]));
        assert_eq!(attachments[0][0].key, AttachmentKey::new("c", "1", "a").create_descriptor_key());
    }
}
