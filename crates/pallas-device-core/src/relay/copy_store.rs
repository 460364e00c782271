//! The copies of other devices' writes that this device carries (rule P4).
//!
//! The copies of one producer under one credential form a *series*. A row's key has its range of sequences, so the index is
//! loaded without reading any copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use pallas_codec::entry::{ProducerId, WriteId};
use pallas_codec::signing::PublicKey;
use pallas_wire::identity::{Certificate, RevocationList, Role};
use pallas_wire::relay::{
    AuthoredCopies, CarriedRange, CopyCursor, CustodyMessage, MAX_RANGE_COUNT, PeerMessage, WriteCopy,
};
use serde::{Deserialize, Serialize};

use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

/// A copy expires this long after a serving server was first told of it.
const EXPIRY_MS: i64 = 30 * 24 * 3_600_000;

/// One transaction deletes at most this many copies, so that it never delays a vote for long.
const MAX_DELETION_COUNT: usize = 1_000;

type SeriesId = (PublicKey, ProducerId);

#[derive(Debug, Serialize, Deserialize)]
struct SeriesRow {
    id: SeriesId,
    chain: Vec<Certificate>,
    /// The predecessor of the producer's first write, once the series has had that.
    first_predecessor: Option<WriteId>,
    /// The wall clock when a server was first told of the newest copy.
    report_time_ms: Option<i64>,
}

#[derive(Debug)]
struct Series {
    /// The key of `row`, and the prefix of the keys of the copies.
    number: u32,
    row: SeriesRow,
    /// The first sequence of each copy, by its last. Copies may overlap, but none contains another.
    copies: BTreeMap<u64, u64>,
    /// The copies that end at or below this sequence are being deleted.
    obsolete_sequence: u64,
}

impl Series {
    fn create_copy_key(&self, first_sequence: u64, last_sequence: u64) -> Vec<u8> {
        [&self.number.to_be_bytes()[..], &last_sequence.to_be_bytes(), &first_sequence.to_be_bytes()].concat()
    }

    fn store_row(&self, storage: &mut dyn Storage) -> Result<bool, StorageError> {
        try_store_row(storage, Table::Custody, &self.number.to_be_bytes(), &self.row)
    }

    fn delete_copy(&mut self, storage: &mut dyn Storage, last_sequence: u64) -> Result<(), StorageError> {
        let first_sequence = self.copies.remove(&last_sequence);
        first_sequence
            .map_or(Ok(()), |first| storage.delete(Table::Custody, &self.create_copy_key(first, last_sequence)))
    }

    /// Returns the sequences of the copy that has `sequence`.
    fn find_copy(&self, sequence: u64) -> Option<RangeInclusive<u64>> {
        let (&last, &first) = self.copies.range(sequence..).next()?;
        (first <= sequence).then_some(first..=last)
    }

    fn find_missing_sequence(&self, sequences: RangeInclusive<u64>) -> Option<u64> {
        let mut sequence = *sequences.start();
        while let Some(copy) = self.find_copy(sequence).filter(|_| sequences.contains(&sequence)) {
            sequence = copy.end() + 1;
        }
        sequences.contains(&sequence).then_some(sequence)
    }

    fn list_ranges(&self) -> Vec<CarriedRange> {
        let ((author, producer), mut ranges) = (self.row.id, Vec::<CarriedRange>::new());
        for (&last_sequence, &sequence) in self.copies.range(self.obsolete_sequence.saturating_add(1)..) {
            if let Some(range) = ranges.last_mut().filter(|range| sequence <= range.last_sequence + 1) {
                range.last_sequence = last_sequence;
                continue;
            }
            let previous = (sequence > 1).then(|| WriteId { producer, sequence: sequence - 1 });
            let predecessor = previous.or(self.row.first_predecessor);
            ranges.push(CarriedRange { author, first: WriteId { producer, sequence }, last_sequence, predecessor });
        }
        ranges
    }
}

#[derive(Debug, Default)]
pub struct CopyStore {
    series: BTreeMap<SeriesId, Series>,
    /// The number of writes in the copies, if it has been counted since their last change. An upload counts as one.
    write_count: std::cell::Cell<Option<u64>>,
    /// The authors that have lost a copy to damage or to a lack of space, and are yet to be told.
    pub outdated_authors: BTreeSet<PublicKey>,
}

impl CopyStore {
    /// Deletes the rows of a series whose own row is damaged.
    pub fn load(storage: &mut dyn Storage) -> Result<Self, StorageError> {
        let mut loaded = Vec::<Series>::new();
        for key in storage.list_keys(Table::Custody, &[], usize::MAX)? {
            let Some((&number, sequences)) = key.split_first_chunk() else { continue };
            let number = u32::from_be_bytes(number);
            match (sequences.as_chunks().0, loaded.last_mut().filter(|series| series.number == number)) {
                (&[last, first], Some(series)) => {
                    series.copies.insert(u64::from_be_bytes(last), u64::from_be_bytes(first));
                }
                ([], _) => match load_row(storage, Table::Custody, &key)? {
                    Some(row) => loaded.push(Series { number, row, copies: BTreeMap::new(), obsolete_sequence: 0 }),
                    None => storage.delete(Table::Custody, &key)?,
                },
                _ => storage.delete(Table::Custody, &key)?,
            }
        }
        Ok(Self { series: loaded.into_iter().map(|series| (series.row.id, series)).collect(), ..Self::default() })
    }

    pub fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    pub fn count_writes(&self) -> u64 {
        let sizes = self.iter_ranges(|_| true).map(|range| match range.first.producer.is_upload_copy() {
            true => 1,
            false => range.last_sequence + 1 - range.first.sequence,
        });
        let write_count = self.write_count.get().unwrap_or_else(|| sizes.fold(0, u64::saturating_add));
        self.write_count.set(Some(write_count));
        write_count
    }

    /// Iterates over the ranges of the authors that `is_selected` accepts.
    pub fn iter_ranges(&self, is_selected: impl Fn(PublicKey) -> bool) -> impl Iterator<Item = CarriedRange> {
        self.series.values().filter(move |series| is_selected(series.row.id.0)).flat_map(Series::list_ranges)
    }

    /// Returns the message that tells `author` which of its writes the device stores.
    pub fn create_report(&self, author: PublicKey) -> PeerMessage {
        PeerMessage::Custody(CustodyMessage::Stored(self.iter_ranges(|key| key == author).collect()))
    }

    /// Returns whether a server has been told of the series of `range`. Such a series is not forwarded, so it expires.
    pub fn is_reported(&self, range: &CarriedRange) -> bool {
        self.series.get(&(range.author, range.first.producer)).is_some_and(|series| series.row.report_time_ms.is_some())
    }

    /// Returns the first write of `range` that the device lacks.
    pub fn find_missing_write(&self, range: &CarriedRange) -> Option<CopyCursor> {
        let sequence = match self.series.get(&(range.author, range.first.producer)) {
            Some(series) => series.find_missing_sequence(range.first.sequence..=range.last_sequence)?,
            None => range.first.sequence,
        };
        Some(CopyCursor { author: range.author, write_id: WriteId { sequence, ..range.first } })
    }

    /// Stores a verified `copy` of `author`, unless it adds nothing. Returns false if it does not fit.
    pub fn insert_copy(
        &mut self,
        storage: &mut dyn Storage,
        (author, chain): (PublicKey, &[Certificate]),
        copy: &WriteCopy,
        is_optional: bool,
    ) -> Result<bool, StorageError> {
        let (id, sequences) = ((author, copy.header.first.producer), copy.header.get_sequences());
        let known = self.series.get(&id);
        if known.is_some_and(|series| series.find_missing_sequence(sequences.clone()).is_none()) {
            return Ok(true);
        }
        let max_series_count = if id.1.is_upload_copy() { MAX_RANGE_COUNT / 2 } else { MAX_RANGE_COUNT };
        if !has_space(storage, copy.size_bytes(), is_optional || copy.header.is_bulk)
            || known.map_or(self.series.len() >= max_series_count, |series| series.row.chain != chain)
        {
            return Ok(false);
        }
        let number = self.series.values().map(|series| series.number + 1).max().unwrap_or(0);
        let series = self.series.entry(id).or_insert_with(|| {
            let row = SeriesRow { id, chain: chain.into(), first_predecessor: None, report_time_ms: None };
            Series { number, row, copies: BTreeMap::new(), obsolete_sequence: 0 }
        });
        let (first_sequence, last_sequence) = sequences.clone().into_inner();
        let is_row_outdated = series.row.report_time_ms.take().is_some() || series.copies.is_empty();
        if first_sequence == 1 {
            series.row.first_predecessor = copy.header.predecessor;
        }
        if (is_row_outdated || first_sequence == 1) && !series.store_row(storage)?
            || !try_store_row(storage, Table::Custody, &series.create_copy_key(first_sequence, last_sequence), copy)?
        {
            return Ok(false);
        }
        let contained = series.copies.range(sequences).filter(|&(_, &first)| first >= first_sequence);
        for last in Vec::from_iter(contained.map(|(&last, _)| last)) {
            series.delete_copy(storage, last)?;
        }
        series.copies.insert(last_sequence, first_sequence);
        series.obsolete_sequence = series.obsolete_sequence.min(first_sequence - 1);
        self.write_count.take();
        Ok(true)
    }

    /// Returns consecutive copies from `cursor`, up to the one that reaches `max_bytes`. It deletes a damaged one.
    pub fn read_copies(
        &mut self,
        storage: &mut dyn Storage,
        CopyCursor { author, write_id }: CopyCursor,
        max_bytes: usize,
    ) -> Result<AuthoredCopies, StorageError> {
        let Some(series) = self.series.get_mut(&(author, write_id.producer)) else { return Ok(Default::default()) };
        let (mut copies, mut byte_count, mut sequence) = (Vec::new(), 0, write_id.sequence);
        while let Some((first, last)) = series.find_copy(sequence).map(RangeInclusive::into_inner) {
            let Some(copy) = load_row::<WriteCopy>(storage, Table::Custody, &series.create_copy_key(first, last))?
            else {
                series.delete_copy(storage, last)?;
                self.write_count.take();
                self.outdated_authors.insert(author);
                break;
            };
            (byte_count, sequence) = (byte_count + copy.size_bytes(), last + 1);
            copies.push(copy);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(AuthoredCopies { chain: series.row.chain.clone(), copies })
    }

    /// Starts the expiry of the copies that no server was told of before, and discards those that have expired.
    pub fn record_report(&mut self, storage: &mut dyn Storage, time_ms: i64) -> Result<(), StorageError> {
        for series in self.series.values_mut() {
            match series.row.report_time_ms {
                Some(report_time_ms) if time_ms.saturating_sub(report_time_ms) < EXPIRY_MS => {}
                Some(_) => series.obsolete_sequence = u64::MAX,
                None => {
                    series.row.report_time_ms = Some(time_ms);
                    series.store_row(storage)?;
                }
            }
        }
        self.write_count.take();
        Ok(())
    }

    /// Discards the copies up to the end of `range`.
    pub fn discard_range(&mut self, range: &CarriedRange) {
        if let Some(series) = self.series.get_mut(&(range.author, range.first.producer)) {
            series.obsolete_sequence = series.obsolete_sequence.max(range.last_sequence);
            self.write_count.take();
        }
    }

    /// Discards the copies that no server would admit (rule I4).
    pub fn discard_revoked(&mut self, revocations: &RevocationList) {
        let is_revoked = |Certificate { subject, .. }: &Certificate| {
            subject.role != Role::Administrator && revocations.contains(subject.key)
        };
        let revoked = self.series.values_mut().filter(|series| series.row.chain.iter().any(is_revoked));
        revoked.for_each(|series| series.obsolete_sequence = u64::MAX);
        self.write_count.take();
    }

    /// Deletes discarded copies, and while other tables need their space the newest ones, first of uploads.
    /// Returns whether more work is due.
    pub fn delete_due_copies(&mut self, storage: &mut dyn Storage) -> Result<bool, StorageError> {
        let mut deletion_count = 0;
        for series in self.series.values_mut() {
            while let Some((&last, _)) = series.copies.first_key_value()
                && last <= series.obsolete_sequence
                && deletion_count < MAX_DELETION_COUNT
            {
                series.delete_copy(storage, last)?;
                deletion_count += 1;
            }
        }
        while deletion_count < MAX_DELETION_COUNT
            && storage.has_excess_custody()
            && let Some(series) = self
                .series
                .values_mut()
                .filter(|series| !series.copies.is_empty())
                .max_by_key(|series| (series.row.id.1.is_upload_copy(), series.copies.len()))
            && let Some((&last, _)) = series.copies.last_key_value()
        {
            series.delete_copy(storage, last)?;
            deletion_count += 1;
            self.write_count.take();
            self.outdated_authors.insert(series.row.id.0);
        }
        for (_, series) in self.series.extract_if(.., |_, series| series.copies.is_empty()) {
            storage.delete(Table::Custody, &series.number.to_be_bytes())?;
        }
        Ok(deletion_count == MAX_DELETION_COUNT || !self.outdated_authors.is_empty())
    }
}

/// Returns whether `byte_count` more bytes fit. Optional and bulk copies leave half of the quota to the others.
pub fn has_space(storage: &dyn Storage, byte_count: usize, is_optional: bool) -> bool {
    let reserved_bytes = if is_optional { storage.measure_table(Table::Custody) + byte_count as u64 } else { 0 };
    byte_count as u64 + reserved_bytes <= storage.available_bytes(Table::Custody)
}
