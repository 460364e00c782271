//! Decides which device uploads its backlog or its large write next, in a turn of the airtime scheduler.
//!
//! Short uploads and the longest backlogs go first. journal/backlog-drain.md has the alternatives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_wire::airtime::LONG_SAMPLE_BYTES;
use pallas_wire::ids::ConnectionId;
use pallas_wire::status::BacklogStatus;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use crate::context::Context;
use crate::link::cells::CellId;
use crate::link::{Class, Flow, Transfer, TurnId};

/// Below this queue the link is idle, and a turn waits only for the one before it.
const IDLE_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// A longer queue delays the next turn at once, because a cell collapses faster than the period adapts.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(140);
/// The limit on the periods of all running turns of a cell.
const MAX_PLANNED_DURATION: Duration = Duration::from_millis(180);
/// The channel accesses of a turn's grant, receipts and acknowledgements.
const TURN_OVERHEAD: Duration = Duration::from_millis(1);
/// Replies queue during a turn, because the access point gets only one transmission for each of its aggregate frames.
const MAX_BACKLOG_AIRTIME: Duration = Duration::from_millis(40);
const SLOTTED_TURN_BYTES: u64 = 16 << 10;
/// Longer backlogs of fast devices get more turns, so that the busiest device does not finish last.
const LONG_BACKLOG_WRITE_COUNT: f64 = 500.0;
const MAX_WEIGHT: f64 = 40.0;
/// In a long drain, a backlog of this many writes ends with one turn, which goes ahead of the longer ones.
const MAX_SHORT_WRITE_COUNT: u32 = 1_000;
/// This many are what a device without a backlog has written beyond its credit. They do not wait for bundles or seals.
pub const MAX_RECENT_WRITE_COUNT: u32 = 128;
/// A device encodes one block at a time, so it would finish last if it had more than this fraction of all writes.
const CRITICAL_BACKLOG_DIVISOR: u64 = 12;
/// One large write holds back the other uploads for at most this many turns.
const MAX_LARGE_WRITE_TURNS: u64 = 4;
/// The assumed compressed size of a write, until turns have arrived.
const INITIAL_BYTES_PER_WRITE: u64 = 400;
/// Unlike a stored fragment, an upload must first be read and compressed.
const MAX_PREPARATION_DELAY: Duration = Duration::from_secs(1);

/// What a device waits to upload.
#[derive(Debug)]
pub enum Upload {
    Backlog { write_count: u32, block: BlockState },
    LargeWrite { byte_count: u32 },
}

/// How far the block for the next turn of a backlog is.
#[derive(Clone, Copy, Debug)]
pub enum BlockState {
    Unused,
    /// The device will be asked for one when its turn is nearer.
    Planned,
    Encoding {
        deadline: Instant,
    },
    Prepared {
        byte_count: u32,
    },
    Late,
}

/// A connection can wait for one turn of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadKind {
    Backlog,
    LargeWrite,
}

type UploadId = (ConnectionId, UploadKind);

/// The order of the turns in a long drain. Each variant has the number of writes, if fewer go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Recent,
    Critical,
    Short(u32),
    Ordinary,
}

impl Upload {
    fn get_kind(&self) -> UploadKind {
        if matches!(self, Self::LargeWrite { .. }) { UploadKind::LargeWrite } else { UploadKind::Backlog }
    }

    /// An upload of a higher rank gets a turn only if the link would otherwise be idle, because it gives up its block.
    fn get_rank(&self) -> u8 {
        match self {
            Self::Backlog { block: BlockState::Planned, .. } => 1,
            Self::Backlog { block: BlockState::Encoding { .. }, .. } => 2,
            _ => 0,
        }
    }

    fn count_known_writes(&self) -> u64 {
        if let Self::Backlog { write_count, .. } = *self { write_count.into() } else { 1 }
    }
}

#[derive(Debug)]
struct RunningTurn {
    id: TurnId,
    airtime: Duration,
    known_write_count: u64,
    is_recent: bool,
}

#[derive(Debug)]
pub struct UploadTurns {
    /// Each upload with its virtual finish time (self-clocked fair queueing).
    waiting: BTreeMap<UploadId, (Duration, Upload)>,
    order: BTreeSet<(Duration, UploadId)>,
    virtual_time: Duration,
    running: BTreeMap<UploadId, RunningTurn>,
    /// The smoothed size of a write after compression.
    bytes_per_write: u64,
    /// From when the next turn of each cell leaves enough of it to other traffic.
    next_turn_times: BTreeMap<CellId, Instant>,
    pub next_deadline: Option<Instant>,
    /// Set when a turn is due but no upload is ready, so that a shorter period would gain nothing.
    pub was_blocked: bool,
    /// Whether enough backlogs wait for their devices to encode blocks.
    pub is_long_drain: bool,
}

impl UploadTurns {
    pub fn new() -> Self {
        Self {
            waiting: BTreeMap::new(),
            order: BTreeSet::new(),
            virtual_time: Duration::ZERO,
            running: BTreeMap::new(),
            bytes_per_write: INITIAL_BYTES_PER_WRITE,
            next_turn_times: BTreeMap::new(),
            next_deadline: None,
            was_blocked: false,
            is_long_drain: false,
        }
    }

    pub fn has_waiting_uploads(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub fn get_status(&self) -> BacklogStatus {
        let waiting = self.waiting.values().map(|(_, upload)| upload.count_known_writes());
        BacklogStatus {
            write_count: waiting.chain(self.running.values().map(|turn| turn.known_write_count)).sum(),
            device_count: self.waiting.len() + self.running.len(),
        }
    }

    /// Queues `upload`, unless `connection` already waits with one of its kind.
    pub fn push_upload(&mut self, context: &Context, connection: ConnectionId, upload: Upload) {
        let airtime = context.get_link_cost(connection).get_airtime(self.estimate_bytes(&upload));
        let is_slow = context.find_holder(connection).is_some_and(|holder| context.link.costs.is_slow(holder));
        let weight = (upload.count_known_writes() as f64 / LONG_BACKLOG_WRITE_COUNT).powi(2).clamp(1.0, MAX_WEIGHT);
        let duration = (airtime.min(MAX_BACKLOG_AIRTIME) + TURN_OVERHEAD).div_f64(if is_slow { 1.0 } else { weight });
        let finish_time = self.virtual_time + duration;
        let id = (connection, upload.get_kind());
        self.order.insert((self.waiting.entry(id).or_insert((finish_time, upload)).0, id));
    }

    /// `total_count` is the number of writes of all uploads.
    fn get_precedence(&self, upload: &Upload, total_count: u64) -> Precedence {
        match *upload {
            _ if !self.is_long_drain => Precedence::Ordinary,
            Upload::Backlog { write_count: ..=MAX_RECENT_WRITE_COUNT, .. } => Precedence::Recent,
            _ if upload.count_known_writes() * CRITICAL_BACKLOG_DIVISOR >= total_count => Precedence::Critical,
            Upload::Backlog { write_count: count @ ..=MAX_SHORT_WRITE_COUNT, .. } => Precedence::Short(count),
            Upload::Backlog { .. } | Upload::LargeWrite { .. } => Precedence::Ordinary,
        }
    }

    pub fn is_recent(&self, upload: &Upload) -> bool {
        self.get_precedence(upload, u64::MAX) == Precedence::Recent
    }

    /// Returns whether the running turn of `connection` has recent writes.
    pub fn has_recent_turn(&self, connection: ConnectionId) -> bool {
        self.running.get(&(connection, UploadKind::Backlog)).is_some_and(|turn| turn.is_recent)
    }

    /// Returns each waiting backlog with its number of writes, in the order of their turns.
    pub fn list_backlogs(&self) -> Vec<(ConnectionId, u32, BlockState)> {
        let (mut ids, total_count) =
            (Vec::from_iter(self.order.iter().map(|(_, id)| id)), self.get_status().write_count);
        ids.sort_by_cached_key(|id| self.get_precedence(&self.waiting[id].1, total_count));
        let find_backlog = |id: &UploadId| match self.waiting[id].1 {
            Upload::Backlog { write_count, block } => Some((id.0, write_count, block)),
            Upload::LargeWrite { .. } => None,
        };
        ids.into_iter().filter_map(find_backlog).collect()
    }

    pub fn set_block_state(&mut self, connection: ConnectionId, state: BlockState) {
        if let Some((_, Upload::Backlog { block, .. })) = self.waiting.get_mut(&(connection, UploadKind::Backlog)) {
            *block = state;
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.waiting.retain(|id, _| id.0 != connection);
        self.order.retain(|(_, id)| id.0 != connection);
    }

    /// Starts the turn of the first upload that `is_ready` accepts, if it is due. Returns it with its limit in bytes.
    /// The last argument of `is_ready` is whether the upload has recent writes.
    pub fn start_due_turn(
        &mut self,
        context: &mut Context,
        queue_delay: Duration,
        turn_period: f64,
        is_ready: impl Fn(ConnectionId, &Upload, bool) -> bool,
    ) -> Option<(ConnectionId, Upload, u64)> {
        let now = context.now;
        self.next_deadline = None;
        let mut due_cells = self.list_due_cells(context, queue_delay, turn_period);
        let (finish_time, id @ (connection, _), holder, grant) = loop {
            due_cells.first()?;
            let is_due = |connection| {
                context.find_holder(connection).is_some_and(|holder| due_cells.contains(&context.link.get_cell(holder)))
            };
            let total_count = self.get_status().write_count;
            let ready = self
                .waiting
                .iter()
                .filter(|(id, (_, upload))| is_ready(id.0, upload, self.is_recent(upload)) && is_due(id.0));
            let keys = ready
                .map(|(&id, (time, upload))| (upload.get_rank(), self.get_precedence(upload, total_count), *time, id));
            let next = keys.min();
            self.was_blocked |= next.is_none();
            let (_, _, finish_time, id) = next?;
            let holder = context.find_holder(id.0)?;
            match context.link.poll_grant(now, Transfer::new(Flow::Upload, Class::Backlog, holder)) {
                Ok(grant) => break (finish_time, id, holder, grant),
                Err(retry_time) => self.next_deadline = self.next_deadline.into_iter().chain([retry_time]).min(),
            }
            due_cells.retain(|&cell| cell != context.link.get_cell(holder));
        };
        let (_, upload) = self.waiting.remove(&id)?;
        self.order.remove(&(finish_time, id));

        let is_recent = self.is_recent(&upload);
        let max_bytes = match upload {
            Upload::Backlog { .. } if is_recent => (2 * u64::from(MAX_RECENT_WRITE_COUNT) * self.bytes_per_write)
                .min(get_max_backlog_bytes(context, holder)),
            Upload::Backlog { block: BlockState::Prepared { byte_count }, .. } => byte_count.into(),
            // The turn of a slow device waits for several slots, so a short one would drain less than it writes.
            Upload::Backlog { .. }
                if context.link.scheduler.get_service_frame().is_some() && context.link.costs.is_slow(holder) =>
            {
                SLOTTED_TURN_BYTES
            }
            Upload::Backlog { .. } => grant.max_bytes.min(get_max_backlog_bytes(context, holder)),
            Upload::LargeWrite { .. } => MAX_LARGE_WRITE_TURNS * grant.max_bytes,
        };
        let byte_count = self.estimate_bytes(&upload).min(max_bytes);
        let airtime = grant.cost.get_airtime(byte_count) + TURN_OVERHEAD;
        let turn = context.link.start_turn(now, grant, byte_count);
        self.running
            .insert(id, RunningTurn { id: turn, airtime, known_write_count: upload.count_known_writes(), is_recent });
        // A turn ahead of the order must not make the tags of the others look old.
        self.virtual_time =
            self.virtual_time.max(self.order.first().map_or(finish_time, |&(time, _)| time.min(finish_time)));
        self.next_turn_times.insert(turn.cell, now + airtime.min(2 * MAX_BACKLOG_AIRTIME).mul_f64(turn_period));
        Some((connection, upload, max_bytes))
    }

    /// Lists the cells that have time for another turn, and sets `next_deadline` for the others.
    fn list_due_cells(&mut self, context: &mut Context, queue_delay: Duration, turn_period: f64) -> Vec<CellId> {
        let (now, congestion_delay) = (context.now, queue_delay.saturating_sub(MAX_QUEUE_DELAY) * 2);
        let mut cells = Vec::from_iter(context.link.scheduler.get_cells().iter_cells());
        cells.retain(|cell| {
            let running = self.running.values().filter(|turn| turn.id.cell == *cell);
            let is_idle = running.clone().next().is_none() && queue_delay < IDLE_QUEUE_DELAY;
            let due_time = self.next_turn_times.get(cell).copied().unwrap_or_default() + congestion_delay;
            let due_time = context.link.scheduler.shares.find_start_time(now, Class::Backlog, due_time);
            if due_time > now && !is_idle {
                self.next_deadline =
                    self.next_deadline.into_iter().chain([due_time]).min().filter(|_| !self.waiting.is_empty());
                return false;
            }
            // Devices take unequal times to prepare their uploads, which must not all reach the link at once without slots.
            let on_time = running.filter(|turn| context.link.scheduler.get_deadline(turn.id) > now);
            let planned_duration = on_time.map(|turn| turn.airtime).sum::<Duration>().mul_f64(turn_period);
            planned_duration < MAX_PLANNED_DURATION || context.link.scheduler.get_service_frame().is_some()
        });
        if let Some(time) = self.next_deadline {
            context.link.defer_flow(Class::Backlog, Flow::Upload, time);
        }
        cells
    }

    pub fn finish_turn(&mut self, context: &mut Context, connection: ConnectionId, kind: UploadKind) {
        if let Some(turn) = self.running.remove(&(connection, kind)) {
            context.link.scheduler.finish_turn(context.now, turn.id);
        }
    }

    /// Their uploads are still accepted when they arrive.
    pub fn cancel_late_turns(&mut self, context: &mut Context) {
        let (now, scheduler) = (context.now, &mut context.link.scheduler);
        self.running.retain(|_, turn| {
            let is_late = now > scheduler.get_deadline(turn.id) + MAX_PREPARATION_DELAY;
            if is_late {
                scheduler.cancel_turn(now, turn.id);
            }
            !is_late
        });
    }

    /// Delays the next turn by what the backlog of `connection` has grown since its request.
    pub fn charge_excess(&mut self, context: &Context, connection: ConnectionId, byte_count: usize, turn_period: f64) {
        let Some(turn) = self.running.get(&(connection, UploadKind::Backlog)) else { return };
        let airtime = context.get_link_cost(connection).get_airtime(byte_count as u64).min(2 * MAX_BACKLOG_AIRTIME);
        let next_turn_time = self.next_turn_times.entry(turn.id.cell).or_default();
        *next_turn_time = *next_turn_time + airtime.saturating_sub(turn.airtime).mul_f64(turn_period);
    }

    pub fn record_turn_size(&mut self, write_count: usize, byte_count: usize) {
        if let Some(bytes_per_write) = byte_count.checked_div(write_count) {
            self.bytes_per_write = (3 * self.bytes_per_write + bytes_per_write as u64) / 4;
        }
    }

    fn estimate_bytes(&self, upload: &Upload) -> u64 {
        match *upload {
            Upload::Backlog { block: BlockState::Prepared { byte_count }, .. } => byte_count.into(),
            Upload::Backlog { write_count, .. } => u64::from(write_count) * self.bytes_per_write,
            Upload::LargeWrite { byte_count } => byte_count.into(),
        }
    }
}

/// Returns the size of the largest turn of a backlog that `holder` may send.
pub fn get_max_backlog_bytes(context: &Context, holder: HolderId) -> u64 {
    let costs = &context.link.costs;
    // A long burst of a slow station would starve the access point for seconds.
    if costs.has_slow_devices() {
        costs.get_message_limit(holder)
    } else {
        costs.get_cost(holder).get_byte_count(MAX_BACKLOG_AIRTIME).max(LONG_SAMPLE_BYTES)
    }
}
