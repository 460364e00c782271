//! Expands repeating events and the groups' preload keys into occurrences in time order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Action, DeviceAction, Event, Scenario, Selection, SelectorTerm, TimeOffset};

/// The number of evenly spaced moments of the history at which devices are replaced. Each interrupts the import.
const REPLACEMENT_ROUND_COUNT: i64 = 4;

impl Scenario {
    /// Returns the occurrences of the events in time order. Simultaneous ones keep the order of the file.
    fn list_occurrences(&self) -> impl Iterator<Item = (TimeOffset, &Event)> {
        let mut due: BinaryHeap<_> =
            self.events.iter().enumerate().map(|(index, event)| Reverse((event.at, index))).collect();
        std::iter::from_fn(move || {
            let Reverse((time, index)) = due.pop()?;
            let event = &self.events[index];
            if let Some(period) = event.every {
                let next_time = TimeOffset(time.0.saturating_add(TimeOffset::from(period).0));
                if next_time < self.duration.0.into() && event.until.is_none_or(|until| next_time <= until) {
                    due.push(Reverse((next_time, index)));
                }
            }
            Some((time, event))
        })
    }

    /// Returns the occurrences of the live phase, with their times since its start.
    pub fn list_live_events(&self) -> impl Iterator<Item = (Duration, &Event)> {
        self.list_occurrences().filter_map(|(time, event)| Some((time.to_duration()?, event)))
    }

    /// Returns the actions that fall in a preload of `history_span_ms` of trace time, in time order.
    pub fn list_preload_actions(&self, history_span_ms: i64, rng: &mut impl Rng) -> Vec<(TimeOffset, Action)> {
        let preload_events = self.list_occurrences().take_while(|(time, _)| time.0 < 0);
        let mut actions: Vec<_> = preload_events.map(|(time, event)| (time, event.action.clone())).collect();
        for (group, numbers) in self.list_groups() {
            if let Some(time) = group.absent_since {
                actions.push((time, create_action(numbers.clone(), DeviceAction::Disconnect)));
            }
            let replaced = numbers.choose_multiple(rng, (group.count as f64 * group.replaced).round() as usize);
            let round_size = replaced.len().div_ceil(REPLACEMENT_ROUND_COUNT as usize).max(1);
            for (round, devices) in (1..).zip(replaced.chunks(round_size)) {
                let time = TimeOffset(-history_span_ms * round / (REPLACEMENT_ROUND_COUNT + 1));
                actions.push((time, create_action(devices.iter().copied(), DeviceAction::Replace)));
            }
        }
        actions.sort_by_key(|(time, _)| *time);
        actions
    }
}

fn create_action(devices: impl Iterator<Item = usize>, action: DeviceAction) -> Action {
    let selection = Selection { terms: devices.map(SelectorTerm::Number).collect(), count: None };
    Action::Devices { selection, spread: Duration::ZERO, action }
}
