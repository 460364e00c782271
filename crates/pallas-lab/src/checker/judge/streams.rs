//! Compares the events of change streams with the log.

use super::log::Log;
use crate::checker::history::History;
use crate::checker::verdict::Observations;
use crate::checker::{Check, Event, StreamBatch};

pub fn check_streams(history: &History, log: &Log<'_>, observations: &mut Observations) {
    for (time, event) in &history.events {
        let Event::Stream(StreamBatch { node, keys, after, positions, digest }) = event else { continue };
        let last_position = positions.iter().copied().max().unwrap_or_default();
        let items = log.get_items_after(*after).iter().copied().take_while(|item| item.position <= last_position);
        let items: Vec<_> = items.filter(|item| item.key.as_ref().is_some_and(|key| keys.contains_key(key))).collect();
        let expected = StreamBatch::new(node.clone(), keys.clone(), *after, &items);
        let is_equal = expected.digest == *digest && expected.positions == *positions;
        observations.add(Check::StreamedChanges, log.limit_judgement(is_equal, *time), || {
            let stream = format!("after position {after}, the stream of {keys:?} on {node} gave {positions:?}");
            if expected.positions == *positions {
                format!("{stream} with other contents than the log")
            } else {
                format!("{stream}; expected {:?}", expected.positions)
            }
        });
    }
}
