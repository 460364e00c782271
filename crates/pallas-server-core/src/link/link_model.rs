//! A link of Wi-Fi cells with finite capacity, in which concurrent senders collide. It carries whole messages.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::time::Instant;

const MAX_AGGREGATE_AIRTIME: Duration = Duration::from_micros(5_500);
/// With n senders, a transmission takes n to this power times as long. ns-3 gives 1.18 for 4 and 1.51 for 16.
const COLLISION_EXPONENT: f64 = 0.14;

/// A device's index, or `None` for the access point.
pub type Radio = Option<usize>;

/// Each message with the airtime that it still needs.
type SendQueue<M> = VecDeque<(Duration, M)>;

struct Cell<M> {
    /// The radios that have messages, in the order in which they get the channel.
    contenders: VecDeque<(Radio, SendQueue<M>)>,
    busy_until: Instant,
    /// The messages that the transmission which ends at `busy_until` completes.
    departures: VecDeque<M>,
}

pub struct LinkModel<M> {
    cells: Vec<Cell<M>>,
}

impl<M> LinkModel<M> {
    /// Device `i` is in cell `i % cell_count`.
    pub fn new(cell_count: usize) -> Self {
        let create_cell =
            |_| Cell { contenders: VecDeque::new(), busy_until: Instant::default(), departures: VecDeque::new() };
        Self { cells: (0..cell_count).map(create_cell).collect() }
    }

    pub fn enqueue_message(&mut self, now: Instant, device: usize, is_uplink: bool, airtime: Duration, message: M) {
        let (cell, radio) = (self.get_cell(device), is_uplink.then_some(device));
        if cell.contenders.is_empty() {
            cell.busy_until = cell.busy_until.max(now);
        }
        match cell.contenders.iter_mut().find(|(other, _)| *other == radio) {
            Some((_, queue)) => queue.push_back((airtime, message)),
            None => cell.contenders.push_back((radio, [(airtime, message)].into())),
        }
    }

    /// Discards the queued messages in the cell of `device` that `is_discarded` selects.
    pub fn discard_messages(&mut self, device: usize, is_discarded: impl Fn(&M) -> bool) {
        self.get_cell(device).contenders.retain_mut(|(_, queue)| {
            queue.retain(|(_, message)| !is_discarded(message));
            !queue.is_empty()
        });
    }

    /// Returns when [`Self::poll_departure`] must be called again.
    pub fn next_deadline(&self) -> Option<Instant> {
        let active_cells = self.cells.iter().filter(|cell| !cell.contenders.is_empty() || !cell.departures.is_empty());
        active_cells.map(|cell| cell.busy_until).min()
    }

    /// Returns a message whose transmission has ended by `now`.
    pub fn poll_departure(&mut self, now: Instant) -> Option<M> {
        self.cells.iter_mut().find_map(|cell| {
            while cell.busy_until <= now && cell.departures.is_empty() {
                cell.start_transmission()?;
            }
            cell.departures.pop_front_if(|_| cell.busy_until <= now)
        })
    }

    fn get_cell(&mut self, device: usize) -> &mut Cell<M> {
        let index = device % self.cells.len();
        &mut self.cells[index]
    }
}

impl<M> Cell<M> {
    fn start_transmission(&mut self) -> Option<()> {
        let collision_factor = (self.contenders.len() as f64).powf(COLLISION_EXPONENT);
        let (radio, mut queue) = self.contenders.pop_front()?;
        let mut duration = Duration::ZERO;
        while duration < MAX_AGGREGATE_AIRTIME
            && let Some((airtime, _)) = queue.front_mut()
        {
            let sent_airtime = (*airtime).min(MAX_AGGREGATE_AIRTIME - duration);
            (duration, *airtime) = (duration + sent_airtime, *airtime - sent_airtime);
            self.departures.extend(queue.pop_front_if(|(airtime, _)| airtime.is_zero()).map(|(_, message)| message));
        }
        self.busy_until = self.busy_until + duration.mul_f64(collision_factor);
        if !queue.is_empty() {
            self.contenders.push_back((radio, queue));
        }
        Some(())
    }
}
