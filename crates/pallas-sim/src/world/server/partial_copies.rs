//! Servers that serve before their disk has every stripe.

use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_server_core::archive::{AdminRequest, ArchiveEffect, Work, Workspace};
use pallas_server_core::{Effect, Event, ServerState, StoreEffect};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::Epoch;
use pallas_wire::message::{ServerBody, ServerMessage};
use rand::Rng;

use super::ServerNode;
use crate::action::ServerTask;
use crate::environment::Situation;
use crate::violation::Check;
use crate::world::World;

impl ServerNode {
    pub fn has_partial_copy(&self) -> bool {
        self.process.as_ref().is_some_and(|process| {
            process.machine.get_state() == ServerState::Serving && !process.machine.archive().has_all_stripes()
        })
    }
}

impl World {
    /// Plays the operator, who sets the seed's policy on each serving server that can store it.
    pub(in crate::world) fn set_restore_policy(&mut self) {
        let policy = self.environment.settings.restore_policy;
        for index in 0..self.servers.len() {
            let Some(process) = &mut self.servers[index].process else { continue };
            let archive = process.machine.archive();
            if process.machine.get_state() == ServerState::Serving
                && archive.get_format_level() >= FormatLevel::V0_5
                && archive.manifest().is_some_and(|manifest| manifest.restore_policy != policy)
                && process.policy_epoch.replace(archive.epoch()) != Some(archive.epoch())
            {
                self.send_admin_request(index, AdminRequest::SetRestorePolicy(policy));
            }
        }
    }

    pub fn record_during_copy(&mut self, situation: Situation) {
        if self.servers.iter().any(ServerNode::has_partial_copy) {
            self.environment.record_situation(situation);
        }
    }

    /// Returns the additional latency of `effect`. The stripes are so small that a copy would otherwise end at once.
    pub(super) fn draw_copy_latency(&mut self, index: usize, effect: &Effect) -> Duration {
        let max_latency = self.environment.settings.max_copy_latency;
        let is_copy = matches!(
            effect,
            Effect::Archive(ArchiveEffect::Run { workspace: Workspace::Live, work: Work::CollectFragments { .. }, .. })
        );
        if is_copy && !max_latency.is_zero() && self.servers[index].has_partial_copy() {
            return self.environment.draw_duration(max_latency);
        }
        Duration::ZERO
    }

    /// Runs `effect`, whose data is only on the devices, again later. It may also time out, and then returns its event.
    pub(super) fn defer_store_effect(&mut self, index: usize, epoch: Epoch, effect: StoreEffect) -> Option<Event> {
        let description = format_args!("s{index} has saved a write whose records it lacks");
        self.environment.require(Check::Rule("S12"), !matches!(effect, StoreEffect::Apply { .. }), description);
        if let Some(event) = effect.create_deferral().filter(|_| self.environment.rng.random_bool(0.05)) {
            return Some(Event::Store { epoch, event });
        }
        let delay = self.environment.draw_duration(Duration::from_millis(300));
        self.schedule_server_task(index, delay, ServerTask::Execute(Effect::Store { epoch, effect }));
        None
    }

    /// Checks an `effect` of the server at `index` against the stripes that its disk really has.
    pub(super) fn check_partial_copy(&mut self, index: usize, effect: &Effect) {
        let (node, environment) = (&self.servers[index], &mut self.environment);
        let Some(archive) = node.process.as_ref().map(|process| process.machine.archive()) else { return };
        let Some(manifest) = archive.manifest() else { return };
        let has_file = |hash| node.disk.files.stripes.contains_key(&hash);
        if let Effect::Archive(ArchiveEffect::Run { workspace: Workspace::Live, work, .. }) = effect {
            let positions = match work {
                Work::BuildSegment { positions, .. }
                | Work::MergeKeyRange { positions, .. }
                | Work::RewriteSegment { positions, .. } => Some(positions.clone()),
                Work::ReencryptSegment(step) => Some(step.positions.clone()),
                Work::SurveyErasures { .. } => Some(WritePosition(0)..=WritePosition(u64::MAX)),
                _ => None,
            };
            let mut entries = node.process.iter().flat_map(|process| process.workers.live.iter_remote_entries());
            let is_local =
                positions.is_none_or(|positions| entries.all(|(.., entry)| !positions.contains(&entry.position)));
            environment.require(Check::Rule("S12"), is_local, format_args!("s{index} rewrites a block that it lacks"));
        }
        match effect {
            Effect::Archive(ArchiveEffect::Run { work, .. }) => match work {
                Work::InstallPartialSegments(_) if !environment.settings.archive.defers_attachments => {
                    self.monitor.partial_copies.check_remote_stripes(environment, archive.epoch(), manifest, has_file)
                }
                Work::RewriteSegment { .. } if node.has_partial_copy() => {
                    environment.record_situation(Situation::ErasedDuringCopy)
                }
                Work::BuildSegment { positions, .. }
                    if node.has_partial_copy()
                        && manifest.segments.iter().any(|segment| segment.positions.end() == positions.end()) =>
                {
                    environment.record_situation(Situation::MergedDuringCopy)
                }
                _ => {}
            },
            Effect::Send {
                message: ServerMessage::Fenced { body: ServerBody::Holder(HolderRequest::Delete { ids, .. }), .. },
                ..
            } => {
                for id in ids.iter().filter(|id| !has_file(id.stripe)) {
                    let is_required =
                        manifest.iter_required_stripes().any(|stripe| stripe.get_fragment_id(id.index) == *id);
                    let description = format_args!("s{index} deletes {id:?}, whose stripe its disk lacks");
                    environment.require(Check::Rule("D3"), !is_required, description);
                }
            }
            _ => {}
        }
    }
}
