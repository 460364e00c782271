//! Sends [snapshots](pallas_wire::snapshot) in turns below writes (rule W9).
//!
//! The record store reads and encodes their pages on threads of low priority. Snapshots that wait for the same page
//! share its jobs, so many equal loads cost little more CPU time than one. Each page is still read after all of their
//! requests. The snapshot with the least remainder gets the next page, and all take turns part by part on the link.

mod job;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_model::execution::snapshot::{SnapshotReader, SnapshotStep};
use pallas_wire::client_message::{ClientReply, ReadRefusal, ReadRequest};
use pallas_wire::collection::{CHUNK_COLLECTION, is_reserved_collection};
use pallas_wire::ids::ConnectionId;
use pallas_wire::query::{Query, Selection};
use pallas_wire::snapshot::{PAGE_WINDOW, PagePart, SnapshotPage, SnapshotReceipt, SnapshotReply};
use pallas_wire::time::Instant;

use self::job::{JobId, Outcome, PlanCache, Task};
pub use self::job::{SnapshotJob, SnapshotResult};
use crate::context::Context;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;
use crate::{Effect, StoreEffect};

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
/// What a page that is not encoded yet counts toward those limits, for each of its devices.
const EXPECTED_PAGE_BYTES: usize = 256 << 10;
/// The copies of a page for this many devices take the link for about a second.
const MAX_PAGE_RECIPIENT_COUNT: usize = 16;
const MAX_PLAN_CACHE_COUNT: usize = 64;
/// A receipt also waits for the device's storage thread.
const MAX_RECEIPT_DELAY: Duration = Duration::from_secs(1);
/// A part doubles with each receipt, up to this airtime. The link grants little to a device that it has not measured.
const MAX_PART_AIRTIME: Duration = Duration::from_millis(20);
const MIN_PART_BYTES: u64 = 1_000;

/// The connection, and the id of the device's read.
type SnapshotId = (ConnectionId, u64);

#[derive(Debug)]
struct Snapshot {
    request: ReadRequest,
    reader: SnapshotReader,
    read_page_count: u32,
    decoded_page_count: u32,
    sent_page_count: u32,
    /// What remains of each encoded page.
    waiting_pages: BTreeMap<u32, PagePart>,
    sent_part_count: u32,
    /// The size of the last part that has a receipt.
    confirmed_part_bytes: u64,
    /// Whether the last turn has timed out, and no receipt has come since.
    is_stalled: bool,
}

#[derive(Debug)]
struct RunningJob {
    /// Each with the number that the job's page has in that snapshot.
    recipients: Vec<(SnapshotId, u32)>,
    /// Set for a step of a measurement.
    measuring_reader: Option<SnapshotReader>,
    may_yield_page: bool,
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
        self.0[usize::from(result.id.has_chunks)].handle_result(context, roster, result);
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
    /// The snapshots whose next step has no job, and those that have waiting pages, each in the order of service.
    read_order: VecDeque<SnapshotId>,
    send_order: VecDeque<SnapshotId>,
    /// Whether the last step that has started is part of a measurement.
    was_measuring: bool,
    jobs: BTreeMap<JobId, RunningJob>,
    started_job_count: u64,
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
            request,
            reader,
            read_page_count: 0,
            decoded_page_count: 0,
            sent_page_count: 0,
            waiting_pages: BTreeMap::new(),
            sent_part_count: 0,
            confirmed_part_bytes: 0,
            is_stalled: false,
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
            snapshot.is_stalled = false;
        }
    }

    fn handle_result(&mut self, context: &mut Context, roster: &Roster, result: SnapshotResult) {
        let Some(RunningJob { mut recipients, .. }) = self.jobs.remove(&result.id) else { return };
        recipients.retain(|(id, _)| self.snapshots.contains_key(id));
        self.has_changed = true;
        match result.outcome {
            Outcome::Read(reader, step) => self.finish_step(context, roster, recipients, &reader, step),
            Outcome::Encoded(page) => {
                tracing::debug!(?recipients, page.page_bytes, "encoded a page of a snapshot");
                for (id, page_number) in recipients {
                    let snapshot = self.snapshots.get_mut(&id).expect("`recipients` has only existing snapshots");
                    self.send_order.extend(snapshot.waiting_pages.is_empty().then_some(id));
                    snapshot.waiting_pages.insert(page_number, PagePart { page_number, ..page.clone() });
                }
            }
            Outcome::Refused(refusal) => {
                for (id @ (connection, read_id), _) in recipients {
                    self.remove_snapshot(id);
                    roster.send_reply(context, connection, ClientReply::Read { read_id, result: Err(refusal.clone()) });
                }
            }
        }
    }

    fn finish_step(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        mut recipients: Vec<(SnapshotId, u32)>,
        reader: &SnapshotReader,
        SnapshotStep { stated_size, page }: SnapshotStep,
    ) {
        tracing::debug!(?recipients, stated_size, has_page = page.is_some(), "read a step of a snapshot");
        recipients.retain(|&(id @ (connection, read_id), _)| {
            let snapshot = self.snapshots.get_mut(&id).expect("`recipients` has only existing snapshots");
            if let Some(size) = stated_size {
                roster.send_reply(context, connection, ClientReply::Snapshot(read_id, SnapshotReply::Size(size)));
                if !snapshot.accepts_size(size) {
                    return false;
                }
            }
            snapshot.reader = reader.clone();
            snapshot.read_page_count += u32::from(page.is_some());
            if !reader.is_finished() {
                // One measurement ends before the next continues, so that its pages can follow.
                self.read_order.insert(if reader.is_measuring() { 0 } else { self.read_order.len() }, id);
            }
            true
        });
        let (Some(page), Some((id, _))) = (page, recipients.first()) else { return };
        let collection = find_collection(&self.snapshots[id].request, &page);
        let plans = collection.map(|collection| self.get_plan_cache(collection)).unwrap_or_default();
        let job = RunningJob { recipients, measuring_reader: None, may_yield_page: true };
        self.start_job(context, roster, job, Task::Encode { page, plans });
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
            if let Some(snapshot) = self.snapshots.get_mut(&turn.snapshot_id) {
                (snapshot.confirmed_part_bytes, snapshot.is_stalled, self.has_changed) = (0, true, true);
            }
        }
    }

    fn start_reads(&mut self, context: &mut Context, roster: &Roster) {
        let max_job_count = if self.has_chunks { MAX_CHUNK_JOB_COUNT } else { MAX_JOB_COUNT };
        while self.jobs.len() < max_job_count
            && let Some(first_id) = self.find_next_reader()
        {
            let Some(access) = context.sessions.get(&first_id.0).map(|session| session.peer.access.clone()) else {
                self.remove_snapshot(first_id);
                continue;
            };
            let (ids, first) = (self.list_recipients(context, first_id), &self.snapshots[&first_id]);
            let mut reader = first.reader.clone();
            ids.iter().for_each(|id| reader.merge_reader(&self.snapshots[id].reader));
            // A device ignores the last writes of the others' producers.
            let producers = ids.iter().flat_map(|id| &self.snapshots[id].request.producers).copied().collect();
            let request = ReadRequest { producers, ..first.request.clone() }.into();
            let job = RunningJob {
                recipients: ids.iter().map(|&id| (id, self.snapshots[&id].read_page_count)).collect(),
                measuring_reader: reader.is_measuring().then(|| reader.clone()),
                may_yield_page: reader.may_read_page(),
            };
            self.was_measuring = reader.is_measuring();
            self.read_order.retain(|id| !ids.contains(id));
            self.start_job(context, roster, job, Task::Read { reader: reader.into(), request, access });
        }
    }

    /// New snapshots go first. Then measurements and pages alternate, so that the link is busy while others are measured.
    fn find_next_reader(&self) -> Option<SnapshotId> {
        let waiting_bytes = self.count_waiting_bytes();
        let is_due = |id: &&SnapshotId| {
            let snapshot @ Snapshot { reader, .. } = &self.snapshots[id];
            let max_bytes = if snapshot.count_unsent_pages() == 0 { MAX_WAITING_BYTES } else { MAX_READ_AHEAD_BYTES };
            // A snapshot that is being measured for another device joins the next step.
            let mut measuring_readers = self.jobs.values().filter_map(|job| job.measuring_reader.as_ref());
            snapshot.is_ready()
                && (!reader.may_read_page() || waiting_bytes < max_bytes)
                && !measuring_readers.any(|other| other.has_same_rest(reader))
        };
        let get_rank = |id: &&SnapshotId| {
            let reader = &self.snapshots[id].reader;
            let remaining_count = if reader.is_measuring() { 0 } else { reader.estimate_remaining_records() };
            (reader.is_started(), reader.is_started() && reader.is_measuring() == self.was_measuring, remaining_count)
        };
        self.read_order.iter().filter(is_due).min_by_key(get_rank).copied()
    }

    /// Returns `first_id` and the snapshots that share its next step. One whose device is slower is left behind.
    fn list_recipients(&self, context: &Context, first_id: SnapshotId) -> Vec<SnapshotId> {
        let find_access = |id: &SnapshotId| context.sessions.get(&id.0).map(|session| &session.peer.access);
        let first = &self.snapshots[&first_id];
        let can_share = |id: &SnapshotId| {
            let other = &self.snapshots[id];
            *id != first_id
                && other.reader.has_same_rest(&first.reader)
                && find_access(id) == find_access(&first_id)
                && other.is_ready()
                && other.count_unsent_pages() <= first.count_unsent_pages() + 1
        };
        let mut ids = Vec::from_iter([first_id].into_iter().chain(self.read_order.iter().copied().filter(can_share)));
        if ids.iter().all(|id| self.snapshots[id].reader.may_read_page()) {
            ids.truncate(MAX_PAGE_RECIPIENT_COUNT);
        }
        ids
    }

    /// The pages of a device that has left do not count, because they would stop the others until its connection ends.
    fn count_waiting_bytes(&self) -> usize {
        let snapshots = self.send_order.iter().map(|id| &self.snapshots[id]).filter(|snapshot| !snapshot.is_stalled);
        let encoded_bytes = snapshots.flat_map(|snapshot| snapshot.waiting_pages.values()).map(|page| page.data.len());
        let page_jobs = self.jobs.values().filter(|job| job.may_yield_page);
        encoded_bytes.chain(page_jobs.map(|job| job.recipients.len() * EXPECTED_PAGE_BYTES)).sum()
    }

    fn start_job(&mut self, context: &mut Context, roster: &Roster, job: RunningJob, task: Task) {
        self.started_job_count += 1;
        let id = JobId { has_chunks: self.has_chunks, number: self.started_job_count };
        self.jobs.insert(id, job);
        let effect = StoreEffect::Snapshot(Box::new(SnapshotJob { id, task }));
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
        self.snapshots.remove(&id);
        self.read_order.retain(|other| *other != id);
        self.send_order.retain(|other| *other != id);
        self.has_changed = true;
    }
}

impl Snapshot {
    fn count_unsent_pages(&self) -> u32 {
        self.read_page_count - self.sent_page_count
    }

    /// Returns whether the device can take what the next step yields.
    fn is_ready(&self) -> bool {
        !self.reader.may_read_page()
            || (!self.is_stalled && self.read_page_count < self.decoded_page_count.saturating_add(PAGE_WINDOW))
    }

    /// Returns whether the device has space for a snapshot of `size`.
    fn accepts_size(&self, size: u64) -> bool {
        let Query::Snapshot(query) = &self.request.query else { return true };
        query.size_limits.is_none_or(|limits| size <= limits.max_bytes)
    }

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
