//! The devices that have connected since the last repair.
//!
//! The unlisted fragments of a returning shift may be its only copy of the manifest. It keeps them until repair has had
//! the chance to give it current ones.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::placement::Planner;
use crate::archive::space::Redundancy;

/// In this time a device reports its space, and others of its shift connect.
const SETTLING_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Arrivals {
    before_scan: BTreeSet<HolderId>,
    /// Those that the running repair takes into account.
    after_scan: BTreeSet<HolderId>,
    next_check_at: Option<Instant>,
}

impl Arrivals {
    pub fn new(context: &Context) -> Self {
        Self {
            before_scan: context.presence.iter().map(|(holder, _)| holder).collect(),
            after_scan: BTreeSet::new(),
            next_check_at: None,
        }
    }

    pub fn on_online(&mut self, now: Instant, holder: HolderId) {
        self.before_scan.insert(holder);
        self.next_check_at.get_or_insert(now + SETTLING_DELAY);
    }

    /// Returns true once if devices have connected while the root of `manifest` has too few holders. As witnesses they
    /// get the newest value at once, and without its root they can restore nothing.
    pub fn is_scan_urgent(&mut self, context: &mut Context, manifest: &Manifest) -> bool {
        self.next_check_at.take_if(|time| context.is_due(*time)).is_some()
            && manifest.root.and_then(|hash| manifest.get_stripe(hash)).is_some_and(|root| {
                Planner::new(context, manifest, Redundancy::measure(context.presence, manifest)).needs_repair(root)
            })
    }

    pub fn on_scan(&mut self) {
        self.after_scan.append(&mut self.before_scan);
    }

    /// Returns whether some device has waited for this.
    pub fn on_repairs_finished(&mut self) -> bool {
        !std::mem::take(&mut self.after_scan).is_empty()
    }

    pub fn on_shortage(&mut self) {
        self.before_scan.clear();
        self.after_scan.clear();
    }

    /// Returns whether `holder` must keep its unlisted fragments. A site that is short of space cannot wait.
    pub fn is_awaiting_repair(&self, context: &Context, holder: HolderId) -> bool {
        (self.before_scan.contains(&holder) || self.after_scan.contains(&holder))
            && context.state.space.is_none_or(|space| space.shortage.is_none())
    }
}
