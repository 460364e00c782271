//! The site's log after the preload, assembled from pages of the change feed.

use std::collections::{BTreeMap, HashMap};

use crate::checker::history::{History, Timestamp};
use crate::checker::verdict::{Judgement, Observations};
use crate::checker::{Check, Event, LogItem};
use crate::workload::Key;

pub struct Log<'a> {
    pub preload_position: u64,
    /// The entries after `preload_position`, in order. Only those of unlisted collections lie between them.
    pub items: Vec<&'a LogItem>,
    last_position: u64,
    items_by_key: HashMap<&'a Key, Vec<&'a LogItem>>,
    /// When the last page was requested. `items` holds every write that was saved earlier.
    collected: Option<Timestamp>,
}

impl<'a> Log<'a> {
    pub fn assemble(history: &'a History, preload_position: u64, observations: &mut Observations) -> Self {
        let (items, items_by_key, collected) = Default::default();
        let mut log = Self { preload_position, items, last_position: preload_position, items_by_key, collected };
        let mut copies_by_position = BTreeMap::<u64, Vec<&LogItem>>::new();
        for (time, event) in &history.events {
            if let Event::UnlistedChanges { positions } = event {
                for &position in positions.iter().filter(|position| **position > preload_position) {
                    copies_by_position.entry(position).or_default();
                }
            }
            let Event::Changes { sent_us, page } = event else { continue };
            for item in page.items.iter().filter(|item| item.position > preload_position) {
                copies_by_position.entry(item.position).or_default().push(item);
            }
            if page.next.is_none() {
                log.collected = Some(time.with_us(*sent_us));
            }
        }
        observations.add(Check::FinalLogCollected, log.collected.is_some(), || {
            "the record has no last page of /v1/changes, so writes and reads cannot be judged".to_owned()
        });
        for (position, copies) in copies_by_position {
            let expected_position = log.get_last_position() + 1;
            if position != expected_position {
                observations.add(Check::StableLog, false, || format!("the log lacks position {expected_position}"));
                log.collected = None;
                break;
            }
            log.last_position = position;
            if let Some(&item) = copies.first() {
                observations.add(Check::StableLog, copies.iter().all(|copy| *copy == item), || {
                    format!("position {position} has different entries: {copies:?}")
                });
                log.push_item(item);
            }
        }
        log
    }

    fn push_item(&mut self, item: &'a LogItem) {
        self.items.push(item);
        if let (Some(key), Some(_)) = (&item.key, item.op) {
            self.items_by_key.entry(key).or_default().push(item);
        }
    }

    pub fn get_last_position(&self) -> u64 {
        self.last_position
    }

    /// Returns the entries after the position `after`.
    pub fn get_items_after(&self, after: u64) -> &[&'a LogItem] {
        &self.items[self.items.partition_point(|item| item.position <= after)..]
    }

    /// The entries of `key`, without `lost` placeholders.
    pub fn get_items_of(&self, key: &Key) -> &[&'a LogItem] {
        self.items_by_key.get(key).map_or(&[], Vec::as_slice)
    }

    /// A response that arrived after the log was collected may reflect later writes, so it cannot contradict the log.
    pub fn limit_judgement(&self, judgement: impl Into<Judgement>, received: Timestamp) -> Judgement {
        match judgement.into() {
            Judgement::Violated if !self.collected.is_some_and(|time| received.precedes(time)) => Judgement::Undecided,
            other => other,
        }
    }
}
