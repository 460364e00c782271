//! Checks the servers' status samples, and derives from them the epochs and the times at which a server may have served.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use super::log::Log;
use crate::checker::history::{History, Timestamp};
use crate::checker::verdict::Observations;
use crate::checker::{Check, Event, Fault, ServerState, ServerStatus};

/// How far a server's status may lag behind its behaviour.
const MAX_STATUS_LAG_US: u64 = 1_000_000;
/// Between two equal samples that are further apart, a server may have served and lost its quorum again.
const MAX_SAMPLE_GAP_US: u64 = 2_000_000;

struct Epoch {
    server: String,
    /// When its first serving sample arrived.
    first_sample: Timestamp,
    max_saved_position: u64,
}

pub struct Servers {
    /// The `saved_position` of each serving sample.
    pub saved_positions: Vec<(Timestamp, u64)>,
    epochs: BTreeMap<u64, Epoch>,
    /// Disjoint and sorted. Outside them no server was serving.
    serving_intervals_us: Vec<Range<u64>>,
}

impl Servers {
    pub fn analyze(history: &History, log: &Log<'_>, observations: &mut Observations) -> Self {
        let serving_intervals_us = merge_intervals(list_serving_intervals(history));
        let mut servers = Self { saved_positions: Vec::new(), epochs: BTreeMap::new(), serving_intervals_us };
        for (time, node, status) in iterate_serving_samples(history) {
            servers.saved_positions.push((time, status.saved_position));
            let new_epoch = || Epoch { server: node.to_owned(), first_sample: time, max_saved_position: 0 };
            let epoch = servers.epochs.entry(status.epoch).or_insert_with(new_epoch);
            epoch.max_saved_position = epoch.max_saved_position.max(status.saved_position);
        }
        servers.check_serving_samples(history, log, observations);
        servers.check_replaced_servers(history, observations);
        servers
    }

    fn check_serving_samples(&self, history: &History, log: &Log<'_>, observations: &mut Observations) {
        for (time, node, ServerStatus { epoch, saved_position, .. }) in iterate_serving_samples(history) {
            let sample =
                || format!("{node} served epoch {epoch} with saved_position {saved_position} at time_us {}", time.us);
            let first_server = &self.epochs[&epoch].server;
            observations.add(Check::OneServerPerEpoch, first_server == node, || {
                format!("{}, and {first_server} served the same epoch", sample())
            });
            let required_position = self.find_saved_position_before(epoch).unwrap_or(0).max(log.preload_position);
            observations.add(Check::WholeHistoryServed, saved_position >= required_position, || {
                format!("{}, but the preload or an older epoch saved position {required_position}", sample())
            });
            let judgement = log.limit_judgement(saved_position <= log.get_last_position(), time);
            observations.add(Check::SavedPositionLogged, judgement, || {
                format!("{}, but the log ends at position {}", sample(), log.get_last_position())
            });
        }
    }

    fn check_replaced_servers(&self, history: &History, observations: &mut Observations) {
        let mut successor_epochs = HashMap::<&str, Option<u64>>::new();
        for (time, event) in &history.events {
            if let Event::Fault { node, fault: Fault::Start } = event {
                successor_epochs.insert(node, self.find_successor_epoch(node, *time));
            } else if let Event::ServerStatus { node, status, .. } = event
                && let Some(&Some(successor_epoch)) = successor_epochs.get(node.as_str())
            {
                let is_fenced = status.state != ServerState::Serving || status.epoch > successor_epoch;
                observations.add(Check::ReplacedServerFenced, is_fenced, || {
                    format!(
                        "{node} restarted in epoch {successor_epoch} and reported {status:?} at time_us {}",
                        time.us
                    )
                });
            }
        }
    }

    /// Returns the newest epoch at `time` if another server serves it and `node` served an older one.
    fn find_successor_epoch(&self, node: &str, time: Timestamp) -> Option<u64> {
        let mut epochs = self.epochs.iter().filter(|(_, epoch)| epoch.first_sample.precedes(time));
        let (&number, newest) = epochs.next_back()?;
        (newest.server != node && epochs.any(|(_, epoch)| epoch.server == node)).then_some(number)
    }

    /// The highest position that an epoch below `epoch` reported as saved.
    pub fn find_saved_position_before(&self, epoch: u64) -> Option<u64> {
        self.epochs.range(..epoch).map(|(_, epoch)| epoch.max_saved_position).max()
    }

    /// Whether an epoch other than the first began to serve within `interval_us`. This only classifies observations.
    pub fn has_rebuild_within(&self, interval_us: Range<u64>) -> bool {
        self.epochs.values().skip(1).any(|epoch| interval_us.contains(&epoch.first_sample.us))
    }

    pub fn may_serve_within(&self, interval_us: Range<u64>) -> bool {
        let index = self.serving_intervals_us.partition_point(|serving| serving.end < interval_us.start);
        self.serving_intervals_us.get(index).is_some_and(|serving| serving.start <= interval_us.end)
    }
}

fn iterate_serving_samples(history: &History) -> impl Iterator<Item = (Timestamp, &str, ServerStatus)> {
    history.events.iter().filter_map(|(time, event)| match event {
        Event::ServerStatus { node, status, .. } if status.state == ServerState::Serving => {
            Some((*time, node.as_str(), *status))
        }
        _ => None,
    })
}

/// The times at which one node may have been serving.
struct NodeIntervals {
    closed_us: Vec<Range<u64>>,
    /// Since when nothing is known of the running process. `None` while the node is stopped.
    unobserved_since_us: Option<u64>,
    last_sample: Option<(ServerState, u64)>,
}

impl Default for NodeIntervals {
    /// A node may have been started before the record begins.
    fn default() -> Self {
        Self { closed_us: Vec::new(), unobserved_since_us: Some(0), last_sample: None }
    }
}

impl NodeIntervals {
    /// Ends the unobserved interval at `time` with `sample` or a stop, and begins the next at `next_start_us`.
    fn add_observation(&mut self, time: Timestamp, sample: Option<(ServerState, u64)>, next_start_us: Option<u64>) {
        let margin_us = MAX_STATUS_LAG_US + time.max_skew_us;
        let next_start_us = next_start_us.map(|start_us| start_us.saturating_sub(margin_us));
        if let Some(start_us) = self.unobserved_since_us {
            let end_us = time.us + margin_us;
            let is_idle = sample.is_some_and(|(state, _)| state != ServerState::Serving) && sample == self.last_sample;
            if !is_idle || end_us - start_us > MAX_SAMPLE_GAP_US + 2 * margin_us {
                self.closed_us.push(start_us..end_us);
            }
        }
        (self.unobserved_since_us, self.last_sample) = (next_start_us, sample);
    }
}

/// Any node that never acts as a device counts as a server, because it may have served before its first sample.
fn list_serving_intervals(history: &History) -> Vec<Range<u64>> {
    let mut nodes = HashMap::<&str, NodeIntervals>::new();
    for &(time, ref event) in &history.events {
        match event {
            Event::ServerStatus { node, sent_us, status } => {
                nodes.entry(node).or_default().add_observation(
                    time,
                    Some((status.state, status.epoch)),
                    Some(*sent_us),
                );
            }
            Event::Fault { node, fault: Fault::Start } => {
                let stopped = NodeIntervals { unobserved_since_us: None, ..NodeIntervals::default() };
                nodes.entry(node).or_insert(stopped).add_observation(time, None, Some(time.us));
            }
            Event::Fault { node, fault: Fault::Kill | Fault::PowerLoss | Fault::Destroy } => {
                nodes.entry(node).or_default().add_observation(time, None, None);
            }
            _ => {}
        }
    }
    for (_, event) in &history.events {
        if let Event::DeviceStatus { node, .. } | Event::StorageUse { node, .. } | Event::Read { node, .. } = event {
            nodes.remove(node.as_str());
        }
    }
    let list_intervals = |node: NodeIntervals| {
        node.closed_us.into_iter().chain(node.unobserved_since_us.map(|start_us| start_us..u64::MAX))
    };
    nodes.into_values().flat_map(list_intervals).collect()
}

fn merge_intervals(mut intervals: Vec<Range<u64>>) -> Vec<Range<u64>> {
    intervals.sort_by_key(|interval| interval.start);
    let mut merged = Vec::<Range<u64>>::new();
    for interval in intervals {
        match merged.last_mut() {
            Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
            _ => merged.push(interval),
        }
    }
    merged
}
