//! Checks that the loss of a store loses no write that other devices had copied.

use std::collections::{BTreeMap, BTreeSet};

use super::log::Log;
use super::writes::Writes;
use crate::checker::history::History;
use crate::checker::verdict::Observations;
use crate::checker::{Check, Event, Fault};

/// The record does not say which devices had the copies, so a write is waived if as many other stores may have lost theirs.
pub fn check_copied_writes(history: &History, writes: &Writes<'_>, log: &Log<'_>, observations: &mut Observations) {
    let (mut copies, mut losses, mut full_disks) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
    for (time, event) in &history.events {
        match event {
            Event::Copied { request, copy_count } => {
                copies.extend(writes.find_request(*time, *request).map(|index| (index, (*time, *copy_count))));
            }
            Event::Fault { node, fault: Fault::Other { action } } if action == "fill_disk" => {
                _ = full_disks.insert(node)
            }
            Event::Fault { node, fault: Fault::Destroy | Fault::Wipe | Fault::Rollback } => {
                losses.push((*time, node, true));
            }
            // Copies have no mirror.
            Event::Fault { node, fault: Fault::Corrupt | Fault::RepairableDamage } => losses.push((*time, node, false)),
            _ => {}
        }
    }
    for (index, (reported, copy_count)) in copies {
        let write = &writes.all[index];
        let later_losses = losses.iter().filter(|(time, ..)| !time.precedes(write.sent));
        let (own, others): (Vec<_>, Vec<_>) = later_losses.partition(|(_, node, _)| **node == write.request.node);
        let mut lost_nodes = full_disks.clone();
        lost_nodes.extend(others.into_iter().map(|&(_, node, _)| node));
        if own.iter().any(|&&(.., is_outbox_lost)| is_outbox_lost) && lost_nodes.len() < copy_count as usize {
            observations.add(Check::CopiedWriteLogged, log.limit_judgement(write.logged.is_some(), reported), || {
                format!("{write} had {copy_count} copies, and only {lost_nodes:?} may have lost one, but it is not in the log")
            });
        }
    }
}
