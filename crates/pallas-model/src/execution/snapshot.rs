//! Reads a [snapshot](pallas_wire::snapshot) in steps of bounded cost (rule W9).

use pallas_codec::compression::compress;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::index::IndexCursor;
use pallas_wire::query::{Query, QueryAnswer, QueryResult, Record, RecordUpdate};
use pallas_wire::snapshot::{SizeLimits, SnapshotPage, SnapshotQuery, find_next_cursor};

use super::pagination::{PageItem, collect_page};
use super::{QuerySource, ResolvedIndex, create_key, may_select_after, read_update, was_selected};

/// A page ends with the slice that reaches this size. Half of it would take 8% more of the link.
const PAGE_BYTES: usize = 4 << 20;

/// How a device stores records: up to this many, or this size, in rows of their own, and the others in packs.
const LOOSE_RECORD_COUNT: u64 = 128;
const LOOSE_BYTES: u64 = 320 << 10;
const PACK_RECORD_COUNT: usize = 64;
/// What it stores beside the id and value of a record in each form.
const LOOSE_OVERHEAD_BYTES: u64 = 32;
const PACKED_OVERHEAD_BYTES: u64 = 12;

/// The rest of one snapshot.
#[derive(Clone, Debug)]
pub struct SnapshotReader {
    /// Its `size_limits` are set until the size is stated.
    query: SnapshotQuery,
    max_slice_count: usize,
    /// Where the measurement continues, once it has passed the first page.
    measured_end: Option<IndexCursor>,
    measurement: Measurement,
    /// The records of the pages so far.
    read_record_count: u64,
    is_started: bool,
    is_finished: bool,
}

#[derive(Clone, Debug, Default)]
pub struct SnapshotStep {
    pub stated_size: Option<u64>,
    pub page: Option<SnapshotPage>,
}

#[derive(Clone, Debug, Default)]
struct Measurement {
    record_count: u64,
    raw_bytes: u64,
    packed_bytes: u64,
}

impl Measurement {
    /// Compresses as many of `records` as a pack has.
    fn add_records(&mut self, records: &[Record]) {
        let raw_bytes: usize = records.iter().map(Record::get_size).sum();
        let sample = records.iter().take(PACK_RECORD_COUNT).flat_map(|record| [record.id.as_bytes(), &record.value]);
        let sample = Vec::from_iter(sample).concat();
        self.record_count += records.len() as u64;
        self.raw_bytes += raw_bytes as u64;
        self.packed_bytes += raw_bytes as u64 * compress(&sample).len() as u64 / sample.len().max(1) as u64;
    }

    fn estimate_stored_bytes(&self) -> u64 {
        let loose_bytes = self.raw_bytes + LOOSE_OVERHEAD_BYTES * self.record_count;
        let packed_bytes = self.packed_bytes + PACKED_OVERHEAD_BYTES * self.record_count;
        let loose_share = (LOOSE_RECORD_COUNT as f64 / self.record_count as f64)
            .min(LOOSE_BYTES as f64 / self.raw_bytes as f64)
            .min(1.0);
        (loose_share * loose_bytes as f64 + (1.0 - loose_share) * packed_bytes as f64) as u64
    }
}

impl SnapshotReader {
    /// A page has at most `max_slice_count` slices.
    pub fn new(query: SnapshotQuery, max_slice_count: usize) -> Self {
        let (measured_end, measurement, read_record_count, is_started, is_finished) = Default::default();
        Self { query, max_slice_count, measured_end, measurement, read_record_count, is_started, is_finished }
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    /// Returns whether the size has yet to be stated.
    pub fn is_measuring(&self) -> bool {
        self.query.size_limits.is_some()
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Returns false if the next step can only measure.
    pub fn may_read_page(&self) -> bool {
        !self.is_started || !self.is_measuring()
    }

    /// A snapshot that was not measured is assumed to be half done.
    pub fn estimate_remaining_records(&self) -> u64 {
        self.measurement.record_count.abs_diff(self.read_record_count)
    }

    /// Returns whether one step can serve both readers.
    pub fn has_same_rest(&self, other: &Self) -> bool {
        let SnapshotQuery { selection, since, after, limit, .. } = &other.query;
        (&self.query.after, &self.query.selection) == (after, selection)
            && (self.query.since, self.query.limit, self.is_measuring()) == (*since, *limit, other.is_measuring())
    }

    /// Makes this reader stand for `other` too, for which [`Self::has_same_rest`] holds. It continues the further
    /// measurement, up to the higher limits.
    pub fn merge_reader(&mut self, other: &Self) {
        if let (Some(limits), Some(other_limits)) = (&mut self.query.size_limits, other.query.size_limits) {
            limits.max_bytes = limits.max_bytes.max(other_limits.max_bytes);
            limits.max_measured_bytes = limits.max_measured_bytes.max(other_limits.max_measured_bytes);
            if other.measured_end > self.measured_end {
                (self.measured_end, self.measurement) = (other.measured_end.clone(), other.measurement.clone());
            }
        }
        self.is_started |= other.is_started;
    }

    /// Measures or reads one page. `run_query` answers from the current state of the log.
    pub fn read_step<E>(&mut self, run_query: impl FnMut(&Query) -> Result<QueryAnswer, E>) -> Result<SnapshotStep, E> {
        let is_first_page = !std::mem::replace(&mut self.is_started, true);
        let Some(SizeLimits { max_bytes, max_measured_bytes }) = self.query.size_limits else {
            let (page, next) = self.read_page(self.query.after.clone(), run_query)?;
            (self.is_finished, self.query.after) = (next.is_none(), next);
            self.read_record_count += page.slices.iter().map(count_items).sum::<u64>();
            return Ok(SnapshotStep { stated_size: None, page: Some(page) });
        };
        let (mut page, next) = self.read_page(self.measured_end.clone().or(self.query.after.clone()), run_query)?;
        if let Some(failed) = page.slices.pop_if(|slice| slice.result.is_err()) {
            self.is_finished = true;
            return Ok(SnapshotStep { stated_size: None, page: Some(SnapshotPage { slices: vec![failed] }) });
        }
        page.slices.iter().for_each(|slice| self.measurement.add_records(list_records(slice)));
        let size = self.measurement.estimate_stored_bytes();
        self.measured_end = next;
        if self.measured_end.is_some() && size <= max_bytes.max(max_measured_bytes) {
            return Ok(SnapshotStep::default());
        }
        (self.query.size_limits, self.is_finished) = (None, size > max_bytes || is_first_page);
        Ok(SnapshotStep { stated_size: Some(size), page: (size <= max_bytes && is_first_page).then_some(page) })
    }

    /// Returns the page that starts past `after`, and the `after` of the next.
    fn read_page<E>(
        &self,
        after: Option<IndexCursor>,
        mut run_query: impl FnMut(&Query) -> Result<QueryAnswer, E>,
    ) -> Result<(SnapshotPage, Option<IndexCursor>), E> {
        let (mut query, mut slices, mut byte_count) = (SnapshotQuery { after, ..self.query.clone() }, Vec::new(), 0);
        loop {
            let slice = run_query(&if query.since.is_some() {
                Query::Snapshot(query.clone().into())
            } else {
                query.to_plain_query()
            })?;
            byte_count += match &slice.result {
                Ok(QueryResult::ChangedRecords(page, _)) => page.items.iter().map(RecordUpdate::get_size).sum(),
                _ => list_records(&slice).iter().map(Record::get_size).sum::<usize>(),
            };
            query.after = find_next_cursor(&slice);
            slices.push(slice);
            if query.after.is_none() || byte_count >= PAGE_BYTES || slices.len() >= self.max_slice_count {
                return Ok((SnapshotPage { slices }, query.after));
            }
        }
    }
}

fn count_items(slice: &QueryAnswer) -> u64 {
    match &slice.result {
        Ok(QueryResult::ChangedRecords(page, _)) => page.items.len() as u64,
        _ => list_records(slice).len() as u64,
    }
}

fn list_records(slice: &QueryAnswer) -> &[Record] {
    match &slice.result {
        Ok(QueryResult::Records(page)) => &page.items,
        Ok(QueryResult::Matches(page, _)) => &page.items,
        _ => &[],
    }
}

/// Returns one slice of the records under `prefix` that a subscriber at position `since` needs.
pub(super) fn list_changed_records<S: QuerySource + ?Sized>(
    source: &S,
    prefix: &RecordKey,
    index: Option<&ResolvedIndex>,
    since: WritePosition,
    SnapshotQuery { after, limit, .. }: &SnapshotQuery,
) -> Result<QueryResult, S::Error> {
    let after = after.as_ref().map(|row| &row.id);
    let keys = source
        .scan_changed_keys(create_key(&prefix.collection, after.map_or(&prefix.id, |id| id.max(&prefix.id))), since)
        .take_while(|key| {
            key.as_ref().map_or(true, |key| key.collection == prefix.collection && key.id.starts_with(&prefix.id))
        })
        .skip_while(|key| key.as_ref().is_ok_and(|key| Some(&key.id) == after));
    let page = collect_page(source, keys, *limit, |key| {
        let update = may_be_held(source, &key, index, since)?.then(|| read_update(source, &key)).transpose()?;
        Ok((key.id, update))
    })?;
    Ok(QueryResult::ChangedRecords(page, index.map(|(definition, _)| definition.clone())))
}

/// Returns whether the record under `key` has changed after `since`, and was selected then or at any later time.
fn may_be_held<S: QuerySource + ?Sized>(
    source: &S,
    key: &RecordKey,
    index: Option<&ResolvedIndex>,
    since: WritePosition,
) -> Result<bool, S::Error> {
    let mut is_changed = false;
    for entry in source.scan_history(key, since) {
        let entry = entry?;
        if entry.outcome.is_effective() && may_select_after(index, &entry) {
            return Ok(true);
        }
        is_changed |= entry.outcome.is_effective();
    }
    Ok(is_changed && was_selected(source, key, index, since)?)
}
