//! Decides whether a copy has every saved write. A backup, its verification and an export all use this test.

use std::path::PathBuf;

use itertools::Itertools;
use pallas_codec::entry::WritePosition;
use pallas_wire::ids::{BatchPosition, LogPoint};
use pallas_wire::register::EpochStart;
use serde::{Deserialize, Serialize};

use super::CopySnapshot;
use super::value_directory::parse_path;
use super::value_file::ValueFile;

/// Evidence that a copy lacks saved writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CopyGap {
    #[error("{0} of its stripes are missing or damaged")]
    UnreadableStripes(usize),
    #[error("a batch after position {} is missing or damaged", .0.0)]
    TruncatedTail(WritePosition),
    #[error("it ends at position {}, but the site has sealed position {}", end.0, sealed.0)]
    Outdated { end: WritePosition, sealed: WritePosition },
    #[error("value file {} is damaged or unreadable", .0.display())]
    DamagedValue(PathBuf),
    #[error("the batches after position {}, up to batch {}, are missing or damaged", end.0, last_batch.0)]
    MissingBatches { end: WritePosition, last_batch: BatchPosition },
    #[error("its newest value file is missing or damaged")]
    MissingValue,
    #[error("its file high-water-mark is missing or damaged, so its last write is unknown")]
    UnreadableMark,
    #[error("it holds several histories of the site, and nothing shows which is the current one")]
    SeveralHistories,
}

/// What a copy can restore.
pub(super) struct ReadableLog {
    pub end: LogPoint,
    pub last_epoch: Option<EpochStart>,
    /// Counts those of the newest complete value, also if `end` is that of an older one.
    pub unreadable_stripe_count: usize,
    /// Whether a batch after `end` is damaged or missing.
    pub is_truncated: bool,
    /// Whether the log has every write that the newest value has sealed.
    pub has_sealed_writes: bool,
}

impl CopySnapshot {
    /// Lists the gaps if `file` is restored. It needs no key, because the summary of `file` describes its batches.
    pub(super) fn list_gaps_of(&self, file: &ValueFile, unreadable_stripe_count: usize) -> Vec<CopyGap> {
        let summary = &file.summary;
        let tail = &self.find_tail_value(file).summary;
        let last_write = tail.last_write.unwrap_or(summary.sealed_position);
        self.list_gaps(ReadableLog {
            end: LogPoint { batch: tail.last_batch, write: last_write, ..LogPoint::default() },
            last_epoch: Some(EpochStart { epoch: summary.version.epoch, restore_point: WritePosition(0) }),
            unreadable_stripe_count,
            is_truncated: false,
            has_sealed_writes: summary.sealed_position >= self.get_sealed_position(),
        })
    }

    /// Returns the value whose batches end the log if `file` is restored.
    pub(super) fn find_tail_value<'a>(&'a self, file: &'a ValueFile) -> &'a ValueFile {
        let reaching = self.mark.and_then(|mark| mark.find_reaching_value(&self.values));
        reaching.filter(|reaching| reaching.summary.last_batch > file.summary.last_batch).unwrap_or(file)
    }

    pub(super) fn list_gaps(&self, log: ReadableLog) -> Vec<CopyGap> {
        let (end, mark) = (log.end.write, self.mark.unwrap_or_default());
        let lacks_batches = mark.exceeds_log(log.end, log.last_epoch.as_ref());
        // The longest manifest and a batch log that reaches the mark have every write, even without a value.
        let has_whole_log = self.values.is_empty() && !self.batches.is_empty() && !lacks_batches;
        let mut histories = self.values.iter().filter(|file| !file.is_quarantine()).map(|file| file.summary.genesis);
        let gaps = [
            (!histories.all_equal()).then_some(CopyGap::SeveralHistories),
            self.mark.is_none().then_some(CopyGap::UnreadableMark),
            (mark.exceeds_values(&self.values) && !has_whole_log).then_some(CopyGap::MissingValue),
            lacks_batches.then_some(CopyGap::MissingBatches { end, last_batch: mark.last_batch }),
            (log.unreadable_stripe_count > 0).then_some(CopyGap::UnreadableStripes(log.unreadable_stripe_count)),
            (log.is_truncated || self.is_batch_log_damaged).then_some(CopyGap::TruncatedTail(end)),
            (!log.has_sealed_writes).then(|| CopyGap::Outdated { end, sealed: self.get_sealed_position() }),
        ];
        let is_needed = |path: &&PathBuf| parse_path(path).is_none_or(|name| !name.is_superseded_by(&self.values));
        let damaged_values = self.damaged_values.iter().filter(is_needed).cloned().map(CopyGap::DamagedValue);
        gaps.into_iter().flatten().chain(damaged_values).collect()
    }

    pub(super) fn get_sealed_position(&self) -> WritePosition {
        self.values.last().map(|file| file.summary.sealed_position).unwrap_or_default()
    }
}
