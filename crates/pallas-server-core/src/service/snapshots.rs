//! Sends [snapshots](pallas_wire::snapshot) in turns below writes (rule W9).
//!
//! The record store reads and encodes their pages on threads of low priority. Snapshots take turns page by page there,
//! and part by part on the link, so a large one delays a new one by at most a page.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::block::Dictionary;
use pallas_codec::entry::WritePosition;
use pallas_model::execution::snapshot::{SnapshotReader, SnapshotStep};
use pallas_wire::client_message::{ClientReply, ReadRefusal, ReadRequest};
use pallas_wire::collection::{CHUNK_COLLECTION, is_reserved_collection};
use pallas_wire::identity::Access;
use pallas_wire::ids::ConnectionId;
use pallas_wire::query::{Query, Selection};
use pallas_wire::snapshot::{PAGE_WINDOW, PagePart, SnapshotPage, SnapshotReceipt, SnapshotReply};
use pallas_wire::time::Instant;

use super::authorization::is_result_permitted;
use crate::context::Context;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;
use crate::{Effect, SavedLog, StoreEffect};

/// Twice the subscriptions of a device.
const MAX_SNAPSHOTS_PER_CONNECTION: usize = 128;
const MAX_SLICES_PER_PAGE: usize = 32;
/// Each job holds a page of about 4 MiB.
const MAX_JOB_COUNT: usize = 6;
const MAX_CHUNK_JOB_COUNT: usize = 2;
/// No page is read while this much waits for the link, where it would only become outdated. Above the second value, only
/// a snapshot without a waiting page gets another.
const MAX_WAITING_BYTES: usize = 6 << 20;
const MAX_READ_AHEAD_BYTES: usize = 2 << 20;
const MAX_PLAN_CACHE_COUNT: usize = 64;
/// A receipt also waits for the device's storage thread.
const MAX_RECEIPT_DELAY: Duration = Duration::from_secs(1);
/// A part doubles with each receipt, up to this airtime. The link grants little to a device that it has not measured.
const MAX_PART_AIRTIME: Duration = Duration::from_millis(20);
const MIN_PART_BYTES: u64 = 1_000;

/// The connection, and the id of the device's read.
type SnapshotId = (ConnectionId, u64);

/// An empty dictionary, which only remembers the plans of one collection.
#[derive(Clone, Default)]
struct PlanCache(Arc<Dictionary>);

impl std::fmt::Debug for PlanCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("PlanCache")
    }
}

/// Work for the record store. It may run in any order.
#[derive(Clone, Debug)]
pub struct SnapshotJob {
    id: SnapshotId,
    has_chunks: bool,
    task: Task,
}

#[derive(Clone, Debug)]
enum Task {
    Read { reader: Box<SnapshotReader>, request: Box<ReadRequest>, access: Access },
    Encode { page_number: u32, page: SnapshotPage, plans: PlanCache },
}

#[derive(Clone, Debug)]
pub struct SnapshotResult {
    id: SnapshotId,
    has_chunks: bool,
    outcome: Outcome,
}

#[derive(Clone, Debug)]
enum Outcome {
    Read(Box<SnapshotReader>, SnapshotStep),
    Encoded(PagePart),
    Refused(ReadRefusal),
}

impl SnapshotJob {
    pub(crate) fn run<Log: SavedLog>(self, log: &Log) -> Result<SnapshotResult, Log::Error> {
        let outcome = match self.task {
            Task::Read { mut reader, mut request, access } => {
                let mut is_permitted = true;
                let step = reader.read_step(|query| {
                    request.query = query.clone();
                    let slice = log.answer_read(&request, &access)?;
                    is_permitted &= slice.result.as_ref().map_or(true, |result| is_result_permitted(&access, result));
                    Ok(slice)
                })?;
                if is_permitted { Outcome::Read(reader, step) } else { Outcome::Refused(ReadRefusal::Forbidden) }
            }
            Task::Encode { page_number, page, plans } => {
                Outcome::Encoded(PagePart::encode_page(page_number, page, &plans.0))
            }
        };
        Ok(SnapshotResult { id: self.id, has_chunks: self.has_chunks, outcome })
    }

    /// Returns the result of a job that needs a stripe which is not restored yet.
    pub fn create_deferral(&self) -> Box<SnapshotResult> {
        Box::new(SnapshotResult {
            id: self.id,
            has_chunks: self.has_chunks,
            outcome: Outcome::Refused(ReadRefusal::Restoring),
        })
    }
}

#[derive(Debug)]
struct Snapshot {
    request: ReadRequest,
    /// `None` while a job has it, and at the end.
    reader: Option<Box<SnapshotReader>>,
    read_page_count: u32,
    decoded_page_count: u32,
    sent_page_count: u32,
    /// What remains of each encoded page.
    waiting_pages: BTreeMap<u32, PagePart>,
    sent_part_count: u32,
    /// The size of the last part that has a receipt.
    confirmed_part_bytes: u64,
}

#[derive(Debug)]
struct RunningTurn {
    id: TurnId,
    snapshot_id: SnapshotId,
    part_number: u32,
    byte_count: u64,
}

/// Records and the chunks of attachments have a queue each, so that neither takes the other's jobs or memory.
#[derive(Debug)]
pub struct Snapshots([SnapshotQueue; 2]);

impl Default for Snapshots {
    fn default() -> Self {
        Self([false, true].map(|has_chunks| SnapshotQueue { has_chunks, ..SnapshotQueue::default() }))
    }
}

impl Snapshots {
    /// Starts the snapshot that `request` asks for. Its confirmation round has ended (rule T4).
    pub fn start_snapshot(&mut self, connection: ConnectionId, request: ReadRequest) -> Result<(), ReadRefusal> {
        let Query::Snapshot(query) = &request.query else { return Ok(()) };
        let has_chunks =
            matches!(&query.selection, Selection::Prefix { collection, .. } if collection == CHUNK_COLLECTION);
        let reader = SnapshotReader::new(*query.clone(), MAX_SLICES_PER_PAGE);
        self.0[usize::from(has_chunks)].start_snapshot(connection, request, reader)
    }

    pub fn handle_receipt(&mut self, context: &mut Context, connection: ConnectionId, receipt: SnapshotReceipt) {
        self.0.iter_mut().for_each(|queue| queue.handle_receipt(context, connection, receipt));
    }

    pub fn handle_result(&mut self, context: &mut Context, roster: &Roster, result: SnapshotResult) {
        self.0[usize::from(result.has_chunks)].handle_result(context, roster, result);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        for queue in &mut self.0 {
            queue.list_ids(connection).into_iter().for_each(|id| queue.remove_snapshot(id));
        }
    }

    /// Starts the turns and jobs that are due. `erased_position` is that of the newest marker.
    pub fn run_due_work(&mut self, context: &mut Context, roster: &Roster, erased_position: WritePosition) {
        self.0.iter_mut().for_each(|queue| queue.run_due_work(context, roster, erased_position));
    }

    pub fn cancel_late_turns(&mut self, context: &mut Context) {
        self.0.iter_mut().for_each(|queue| queue.cancel_late_turns(context));
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.0.iter().filter_map(|queue| queue.next_deadline).min()
    }
}

#[derive(Debug, Default)]
struct SnapshotQueue {
    has_chunks: bool,
    snapshots: BTreeMap<SnapshotId, Snapshot>,
    /// The snapshots that have their reader, and those that have waiting pages, each in the order of service.
    read_order: VecDeque<SnapshotId>,
    send_order: VecDeque<SnapshotId>,
    /// Whether the last step that has started is part of a measurement.
    was_measuring: bool,
    job_count: usize,
    waiting_bytes: usize,
    turns: Vec<RunningTurn>,
    plan_caches: BTreeMap<String, PlanCache>,
    /// The newest marker that the plans are free of.
    erased_position: WritePosition,
    /// Whether a job or a turn may have become possible.
    has_changed: bool,
    next_deadline: Option<Instant>,
}

impl SnapshotQueue {
    fn start_snapshot(
        &mut self,
        connection: ConnectionId,
        request: ReadRequest,
        reader: SnapshotReader,
    ) -> Result<(), ReadRefusal> {
        let id = (connection, request.read_id);
        if self.list_ids(connection).len() >= MAX_SNAPSHOTS_PER_CONNECTION || self.snapshots.contains_key(&id) {
            return Err(ReadRefusal::Overloaded);
        }
        let snapshot = Snapshot {
            reader: Some(reader.into()),
            request,
            read_page_count: 0,
            decoded_page_count: 0,
            sent_page_count: 0,
            waiting_pages: BTreeMap::new(),
            sent_part_count: 0,
            confirmed_part_bytes: 0,
        };
        self.snapshots.insert(id, snapshot);
        self.read_order.push_back(id);
        self.has_changed = true;
        Ok(())
    }

    fn handle_receipt(&mut self, context: &mut Context, connection: ConnectionId, receipt: SnapshotReceipt) {
        let id = (connection, receipt.read_id);
        let has_arrived = |turn: &mut RunningTurn| {
            turn.snapshot_id == id && (turn.part_number < receipt.part_count || receipt.is_final)
        };
        let mut part_bytes = 0;
        for turn in self.turns.extract_if(.., has_arrived) {
            context.link.scheduler.finish_turn(context.now, turn.id);
            part_bytes = part_bytes.max(turn.byte_count);
        }
        self.has_changed = true;
        if receipt.is_final {
            self.remove_snapshot(id);
        } else if let Some(snapshot) = self.snapshots.get_mut(&id) {
            snapshot.decoded_page_count = snapshot.decoded_page_count.max(receipt.decoded_page_count);
            snapshot.confirmed_part_bytes = snapshot.confirmed_part_bytes.max(part_bytes);
        }
    }

    fn handle_result(&mut self, context: &mut Context, roster: &Roster, result: SnapshotResult) {
        let SnapshotResult { id: id @ (connection, read_id), outcome, .. } = result;
        (self.job_count, self.has_changed) = (self.job_count - 1, true);
        let Some(snapshot) = self.snapshots.get_mut(&id) else { return };
        match outcome {
            Outcome::Read(reader, SnapshotStep { stated_size, page }) => {
                tracing::debug!(?id, stated_size, has_page = page.is_some(), "read a step of a snapshot");
                if let Some(size) = stated_size {
                    roster.send_reply(context, connection, ClientReply::Snapshot(read_id, SnapshotReply::Size(size)));
                }
                if !reader.is_finished() {
                    // One measurement ends before the next continues, so that its pages can follow.
                    self.read_order.insert(if reader.is_measuring() { 0 } else { self.read_order.len() }, id);
                    snapshot.reader = Some(reader);
                }
                let Some(page) = page else { return };
                let (page_number, collection) = (snapshot.read_page_count, find_collection(&snapshot.request, &page));
                snapshot.read_page_count += 1;
                let plans = collection.map(|collection| self.get_plan_cache(collection)).unwrap_or_default();
                self.start_job(context, roster, id, Task::Encode { page_number, page, plans });
            }
            Outcome::Encoded(page) => {
                tracing::debug!(?id, page.page_number, page.page_bytes, "encoded a page of a snapshot");
                self.send_order.extend(snapshot.waiting_pages.is_empty().then_some(id));
                self.waiting_bytes += page.data.len();
                snapshot.waiting_pages.insert(page.page_number, page);
            }
            Outcome::Refused(refusal) => {
                self.remove_snapshot(id);
                roster.send_reply(context, connection, ClientReply::Read { read_id, result: Err(refusal) });
            }
        }
    }

    fn run_due_work(&mut self, context: &mut Context, roster: &Roster, erased_position: WritePosition) {
        if std::mem::replace(&mut self.erased_position, erased_position) != erased_position {
            self.plan_caches.clear();
        }
        if std::mem::take(&mut self.has_changed) || self.next_deadline.is_some_and(|time| time <= context.now) {
            self.start_turns(context, roster);
            self.start_reads(context, roster);
        }
    }

    fn cancel_late_turns(&mut self, context: &mut Context) {
        let (now, scheduler) = (context.now, &mut context.link.scheduler);
        let is_late = |turn: &mut RunningTurn| now > scheduler.get_deadline(turn.id) + MAX_RECEIPT_DELAY;
        for turn in Vec::from_iter(self.turns.extract_if(.., is_late)) {
            scheduler.cancel_turn(now, turn.id);
            self.snapshots.entry(turn.snapshot_id).and_modify(|snapshot| snapshot.confirmed_part_bytes = 0);
        }
    }

    fn start_reads(&mut self, context: &mut Context, roster: &Roster) {
        let max_job_count = if self.has_chunks { MAX_CHUNK_JOB_COUNT } else { MAX_JOB_COUNT };
        while self.job_count < max_job_count
            && let Some(id) = self.take_next_reader()
        {
            let snapshot = self.snapshots.get_mut(&id).expect("`read_order` has only existing snapshots");
            if let (Some(reader), Some(session)) = (snapshot.reader.take(), context.sessions.get(&id.0)) {
                let task = Task::Read {
                    reader,
                    request: snapshot.request.clone().into(),
                    access: session.peer.access.clone(),
                };
                self.start_job(context, roster, id, task);
            }
        }
    }

    /// New snapshots go first. Then measurements and pages alternate, so that the link is busy while others are measured.
    fn take_next_reader(&mut self) -> Option<SnapshotId> {
        let find_rank = |(index, id): (usize, &SnapshotId)| {
            let Snapshot { reader, read_page_count, decoded_page_count, sent_page_count, .. } = &self.snapshots[id];
            let (is_started, is_measuring) =
                reader.as_ref().map(|reader| (reader.is_started(), reader.is_measuring()))?;
            let max_waiting_bytes =
                if read_page_count == sent_page_count { MAX_WAITING_BYTES } else { MAX_READ_AHEAD_BYTES };
            let may_read = (is_started && is_measuring)
                || (*read_page_count < decoded_page_count.saturating_add(PAGE_WINDOW)
                    && self.waiting_bytes < max_waiting_bytes);
            may_read.then_some((is_started, is_started && is_measuring == self.was_measuring, index, is_measuring))
        };
        let (.., index, is_measuring) = self.read_order.iter().enumerate().filter_map(find_rank).min()?;
        self.was_measuring = is_measuring;
        self.read_order.remove(index)
    }

    fn start_job(&mut self, context: &mut Context, roster: &Roster, id: SnapshotId, task: Task) {
        self.job_count += 1;
        let effect = StoreEffect::Snapshot(Box::new(SnapshotJob { id, has_chunks: self.has_chunks, task }));
        context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
    }

    /// Gives each waiting snapshot a part in turn, until the link has refused every cell.
    fn start_turns(&mut self, context: &mut Context, roster: &Roster) {
        let (mut index, mut busy_cells) = (0, Vec::new());
        self.next_deadline = None;
        while let Some(&id @ (connection, read_id)) = self.send_order.get(index) {
            let holder = context.find_holder(connection);
            let Some(holder) = holder.filter(|&holder| !busy_cells.contains(&context.link.get_cell(holder))) else {
                index += 1;
                continue;
            };
            let class = if self.has_chunks { Class::Attachment } else { Class::Subscription };
            let transfer = Transfer::new(Flow::Snapshot, class, holder);
            let grant = match context.link.poll_grant(context.now, transfer) {
                Ok(grant) => grant,
                Err(time) => {
                    self.next_deadline = self.next_deadline.into_iter().chain([time]).min();
                    busy_cells.push(context.link.get_cell(holder));
                    continue;
                }
            };
            let snapshot = self.snapshots.get_mut(&id).expect("`send_order` has only existing snapshots");
            let grown_bytes = (2 * snapshot.confirmed_part_bytes).min(grant.cost.get_byte_count(MAX_PART_AIRTIME));
            let part = snapshot.take_part(grant.max_bytes.max(grown_bytes).max(MIN_PART_BYTES) as usize);
            let (part_number, byte_count) = (snapshot.sent_part_count, part.data.len() as u64);
            tracing::trace!(
                ?id,
                part.page_number,
                byte_count,
                snapshot.decoded_page_count,
                "sent a part of a snapshot"
            );
            snapshot.sent_part_count += 1;
            self.waiting_bytes -= part.data.len();
            self.send_order.remove(index);
            self.send_order.extend((!snapshot.waiting_pages.is_empty()).then_some(id));
            let turn = context.link.start_turn(context.now, grant, byte_count);
            self.turns.push(RunningTurn { id: turn, snapshot_id: id, part_number, byte_count });
            roster.send_reply(context, connection, ClientReply::Snapshot(read_id, SnapshotReply::Part(part)));
        }
    }

    fn get_plan_cache(&mut self, collection: String) -> PlanCache {
        if self.plan_caches.len() >= MAX_PLAN_CACHE_COUNT {
            self.plan_caches.clear();
        }
        self.plan_caches.entry(collection).or_default().clone()
    }

    fn list_ids(&self, connection: ConnectionId) -> Vec<SnapshotId> {
        self.snapshots.range((connection, 0)..=(connection, u64::MAX)).map(|(&id, _)| id).collect()
    }

    fn remove_snapshot(&mut self, id: SnapshotId) {
        let Some(snapshot) = self.snapshots.remove(&id) else { return };
        self.waiting_bytes -= snapshot.waiting_pages.values().map(|page| page.data.len()).sum::<usize>();
        self.read_order.retain(|other| *other != id);
        self.send_order.retain(|other| *other != id);
        self.has_changed = true;
    }
}

impl Snapshot {
    /// Removes up to `max_bytes` from the first waiting page.
    fn take_part(&mut self, max_bytes: usize) -> PagePart {
        let (number, mut part) = self.waiting_pages.pop_first().expect("a snapshot in `send_order` has a waiting page");
        match part.split_off(max_bytes) {
            Some(remainder) => _ = self.waiting_pages.insert(number, remainder),
            None => self.sent_page_count += 1,
        }
        part
    }
}

/// Returns the collection of `page` if a role that may read one of its records may read all.
fn find_collection(request: &ReadRequest, page: &SnapshotPage) -> Option<String> {
    let Query::Snapshot(query) = &request.query else { return None };
    let mut collections = page.slices.iter().filter_map(|slice| match &query.selection {
        Selection::Prefix { collection, .. } => Some(collection),
        Selection::Index { .. } => Some(&slice.result.as_ref().ok()?.get_index()?.collection),
    });
    let first = collections.next()?;
    (collections.all(|other| other == first) && !is_reserved_collection(first)).then(|| first.clone())
}
