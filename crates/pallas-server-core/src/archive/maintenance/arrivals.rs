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
use crate::archive::status::SpaceStatus;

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
            next_check_at: Some(context.now + SETTLING_DELAY),
        }
    }

    pub fn on_online(&mut self, now: Instant, holder: HolderId) {
        self.before_scan.insert(holder);
        self.next_check_at.get_or_insert(now + SETTLING_DELAY);
    }

    /// Returns true once if devices have connected while the root of `manifest` has too few holders. Without the root they
    /// can restore nothing.
    pub fn is_scan_urgent(&mut self, context: &mut Context, manifest: &Manifest) -> bool {
        self.next_check_at.take_if(|time| context.is_due(*time)).is_some()
            && manifest.root.and_then(|hash| manifest.get_stripe(hash)).is_some_and(|root| {
                Planner::new(context, manifest, Redundancy::measure(context.presence, manifest)).needs_repair(root)
            })
    }

    pub fn on_scan(&mut self) {
        self.after_scan.append(&mut self.before_scan);
    }

    /// Returns whether some device has waited for this. It waits on if `has_urgent_repairs`.
    pub fn on_repairs_finished(&mut self, has_urgent_repairs: impl FnOnce() -> bool) -> bool {
        if !self.after_scan.is_empty() && has_urgent_repairs() {
            self.before_scan.append(&mut self.after_scan);
        }
        !std::mem::take(&mut self.after_scan).is_empty()
    }

    pub fn on_shortage(&mut self) {
        self.before_scan.clear();
        self.after_scan.clear();
    }

    /// Returns whether `holder` must keep its unlisted fragments. A site that is short of space cannot wait.
    pub fn is_awaiting_repair(&self, space: Option<SpaceStatus>, holder: HolderId) -> bool {
        (self.before_scan.contains(&holder) || self.after_scan.contains(&holder))
            && space.is_none_or(|space| space.shortage.is_none())
    }
}
