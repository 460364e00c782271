//! Merges the records of a transfer file into a site.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{Operation, RecordKey};
use pallas_server::admin::AdminClient;
use pallas_wire::attachment::Attachment;
use pallas_wire::write::Change;
use serde::Serialize;

use super::file::VerifiedFile;
use super::history_merge::{HistoryPair, MergedWrite};
use super::record::{RecordHistories, StoredRecord, split_leading_deletions};
use crate::correction::bulk_load::BulkLoad;
use crate::correction::history::{format_key, is_upload_erased, read_histories, replay_history};
use crate::export::list_chunk_keys;

/// The number of unrelated records that an error names.
const MAX_NAMED_RECORDS: usize = 20;

/// What to do with a record whose id the site already uses, although their histories share no write since their creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum UnrelatedPolicy {
    /// Leave it out: they are different subjects
    Skip,
    /// Merge their members: they are the same subject
    Merge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordResult {
    Created,
    Updated,
    Unchanged,
    /// This site has deleted it after all of the file's writes.
    Deleted,
    Erased,
    Unrelated,
}

impl RecordResult {
    pub fn is_skipped(self) -> bool {
        matches!(self, Self::Deleted | Self::Erased | Self::Unrelated)
    }
}

#[derive(Debug, Serialize)]
pub struct RecordReport {
    #[serde(flatten)]
    pub key: RecordKey,
    pub result: RecordResult,
    /// The writes that are listed as `overwrote`.
    pub conflicts: usize,
}

pub struct Importer<'a> {
    pub file: &'a VerifiedFile,
    pub key: DataKey,
    pub unrelated_policy: Option<UnrelatedPolicy>,
}

/// A record of the file.
struct IncomingRecord {
    histories: RecordHistories,
    /// Each upload, and the index of its first chunk among the file's contents.
    uploads: Vec<(Attachment, usize)>,
}

impl Importer<'_> {
    /// Returns what an import would do, and changes nothing.
    pub fn preview_records(&self, server: &mut AdminClient) -> Result<Vec<RecordReport>> {
        let reports: Vec<_> = self
            .read_records()
            .map(|record| self.plan_record(server, record?.histories).map(|plan| plan.0))
            .try_collect()?;
        let unrelated = reports.iter().filter(|report| report.result == RecordResult::Unrelated).collect_vec();
        if self.unrelated_policy.is_none() && !unrelated.is_empty() {
            bail!(
                "this site uses the ids of {} of the records for records with another history, such as {}; if they are the \
                 same subjects, pass --unrelated merge, and otherwise --unrelated skip",
                unrelated.len(),
                unrelated.iter().take(MAX_NAMED_RECORDS).map(|report| format_key(&report.key)).join(", ")
            );
        }
        Ok(reports)
    }

    /// Returns once the records are saved. A record is committed together with its attachments.
    pub fn import_records(&self, data_directory: &Path) -> Result<Vec<RecordReport>> {
        let (mut records, mut reports) = (self.read_records().peekable(), Vec::new());
        while records.peek().is_some() {
            let mut load = BulkLoad::open(data_directory)?;
            while let Some(record) = records.next_if(|_| !load.is_full()) {
                let IncomingRecord { histories, uploads } = record?;
                let (report, writes) = self.plan_record(&mut load.server, histories)?;
                for (upload, first_index) in &uploads {
                    let is_published = |write: &&MergedWrite| {
                        Attachment::parse(&write.change.key, &write.change.value).as_ref() == Some(upload)
                    };
                    if let Some(publication) = writes.iter().find(is_published) {
                        self.add_missing_chunks(&mut load, upload, *first_index, publication)?;
                    }
                }
                for MergedWrite { device, time_ms, change, is_conflict } in writes {
                    load.add_write(device, time_ms, change, is_conflict)?;
                }
                reports.push(report);
            }
            load.commit()?;
        }
        Ok(reports)
    }

    fn read_records(&self) -> impl Iterator<Item = Result<IncomingRecord>> {
        let mut index = 0;
        let mut read_record = move |count| {
            if index >= count {
                return Ok(None);
            }
            index += 1;
            let histories = self.file.read_content::<StoredRecord>(index - 1, &self.key)?.into_histories()?;
            let mut uploads = Vec::new();
            for (upload, _) in histories.list_uploads() {
                let chunk_count = list_chunk_keys(&upload).count();
                uploads.push((upload, index));
                index += chunk_count;
            }
            Ok(Some(IncomingRecord { histories, uploads }))
        };
        std::iter::from_fn(move || read_record(self.file.count_contents()).transpose())
    }

    fn plan_record(
        &self,
        server: &mut AdminClient,
        mut incoming: RecordHistories,
    ) -> Result<(RecordReport, Vec<MergedWrite>)> {
        for (upload, _) in incoming.clone().list_uploads() {
            if is_upload_erased(server, &upload)? {
                incoming.remove_upload(&upload);
            }
        }
        let keys = [&incoming.record]
            .into_iter()
            .chain(&incoming.attachments)
            .map(|history| history[0].key.clone())
            .collect_vec();
        let local_histories = read_histories(server, &keys)?;
        let (deletions, local) = split_leading_deletions(&local_histories[0]);
        let (pair, key) = (HistoryPair::new(local, &incoming.record), keys[0].clone());
        let skip_record = |result| Ok((RecordReport { key: key.clone(), result, conflicts: 0 }, Vec::new()));
        // Only a record that was knowingly created after its erasure may continue.
        let is_erased = server.summarize_records(vec![key.clone()])?[0].is_erased;
        if is_erased && (!pair.is_related() || HistoryPair::new(deletions, &incoming.record).has_shared_write()) {
            return skip_record(RecordResult::Erased);
        } else if !local.is_empty() && !pair.is_related() && self.unrelated_policy != Some(UnrelatedPolicy::Merge) {
            return skip_record(RecordResult::Unrelated);
        }
        let author = Arc::from(format!("transfer from {}", self.file.sender.name));
        let time_ms = jiff::Timestamp::now().as_millisecond();
        let mut writes = pair.merge_histories(&author, time_ms);
        let is_deleted = match writes.last() {
            Some(write) => write.change.operation == Operation::Delete,
            None => replay_history(local).is_none(),
        };
        if is_deleted {
            return skip_record(RecordResult::Deleted);
        }
        for (local, incoming) in local_histories[1..].iter().zip(&incoming.attachments) {
            writes.extend(HistoryPair::new(local, incoming).merge_histories(&author, time_ms));
        }
        let result = match (local.is_empty(), writes.is_empty()) {
            (true, _) => RecordResult::Created,
            (false, false) => RecordResult::Updated,
            (false, true) => RecordResult::Unchanged,
        };
        Ok((RecordReport { key, result, conflicts: writes.iter().filter(|write| write.is_conflict).count() }, writes))
    }

    fn add_missing_chunks(
        &self,
        load: &mut BulkLoad,
        upload: &Attachment,
        first_index: usize,
        publication: &MergedWrite,
    ) -> Result<()> {
        let summaries = load.server.summarize_records(list_chunk_keys(upload).collect())?;
        for ((key, index), summary) in list_chunk_keys(upload).zip(first_index..).zip(summaries) {
            if summary.value_hash.is_none() {
                let change = Change::new(key, Operation::Put, self.file.read_content::<Bytes>(index, &self.key)?);
                load.add_write(publication.device.clone(), publication.time_ms, change, false)?;
            }
        }
        Ok(())
    }
}
