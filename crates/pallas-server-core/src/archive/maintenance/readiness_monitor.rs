//! Evaluates the site's readiness for a rebuild, periodically and on request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, HolderId};
use pallas_wire::time::Instant;

use super::audit::Auditor;
use crate::archive::context::Context;
use crate::archive::effect::{AdminReply, RequestId};
use crate::archive::manifest::Manifest;
use crate::archive::readiness::ReadinessEvaluation;
use crate::archive::status::ReadinessReport;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The newest stripes, among which a probe looks for a fragment of each device.
const MAX_SAMPLED_STRIPES: usize = 4_096;
const SLICE_INTERVAL: Duration = Duration::from_millis(20);
/// An evaluation that took slices is followed by a pause of this multiple of its duration.
const PAUSE_MULTIPLE: u32 = 4;

struct RunningEvaluation {
    evaluation: ReadinessEvaluation,
    /// Empty for a periodic evaluation.
    waiting_requests: Vec<RequestId>,
    started_at: Instant,
    next_slice_at: Instant,
}

#[derive(Default)]
pub(super) struct ReadinessMonitor {
    pub last_report: Option<ReadinessReport>,
    probe: Option<LivenessProbe>,
    /// The requests that arrived during a check, whose earlier answers say nothing about the present.
    queued_requests: Vec<RequestId>,
    running: Option<RunningEvaluation>,
    next_evaluation_at: Instant,
    /// No periodic evaluation starts before this time.
    paused_until: Instant,
}

impl ReadinessMonitor {
    pub fn request_check(&mut self, context: &mut Context, manifest: &Manifest, request: RequestId) {
        self.queued_requests.push(request);
        self.start_queued_probe(context, manifest);
    }

    fn start_queued_probe(&mut self, context: &mut Context, manifest: &Manifest) {
        let is_checking = self.running.as_ref().is_some_and(|running| !running.waiting_requests.is_empty());
        if self.probe.is_none() && !is_checking && !self.queued_requests.is_empty() {
            self.probe
                .insert(LivenessProbe::start(context, manifest))
                .waiting_requests
                .append(&mut self.queued_requests);
            context.schedule_timer(context.now + PROBE_TIMEOUT);
        }
    }

    pub fn on_data(&mut self, holder: HolderId, request_id: u64, has_data: bool) {
        self.probe.iter_mut().for_each(|probe| probe.on_data(holder, request_id, has_data));
    }

    pub fn answer_finished_check(&mut self, context: &mut Context, manifest: &Manifest, auditor: &mut Auditor) {
        let Some(probe) = self.probe.take_if(|probe| probe.is_over(context, auditor)) else { return };
        probe.faulty_holders.iter().for_each(|&holder| auditor.require_confirmation(context, holder));
        self.start_evaluation(context, manifest, probe.live_holders, probe.waiting_requests);
    }

    pub fn evaluate_if_due(&mut self, context: &mut Context, manifest: &Manifest, auditor: &Auditor) {
        if std::mem::take(&mut context.state.is_readiness_outdated) {
            self.next_evaluation_at = self.next_evaluation_at.min(context.now + context.config.readiness_delay);
        }
        self.continue_evaluation(context, manifest);
        if self.running.is_none()
            && context.is_due(self.next_evaluation_at.max(self.paused_until))
            && !auditor.is_confirming_holders(context)
        {
            let online =
                context.presence.iter().filter(|(_, device)| device.is_online()).map(|(holder, _)| holder).collect();
            self.next_evaluation_at = context.now + context.config.scan_interval.max(context.config.readiness_delay);
            context.schedule_timer(self.next_evaluation_at);
            self.start_evaluation(context, manifest, online, Vec::new());
        }
    }

    /// Replaces a periodic evaluation that is running.
    fn start_evaluation(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        online: BTreeSet<HolderId>,
        waiting_requests: Vec<RequestId>,
    ) {
        let evaluation = ReadinessEvaluation::start(context, manifest, online);
        self.running = Some(RunningEvaluation {
            evaluation,
            waiting_requests,
            started_at: context.now,
            next_slice_at: context.now,
        });
        self.continue_evaluation(context, manifest);
    }

    fn continue_evaluation(&mut self, context: &mut Context, manifest: &Manifest) {
        let Some(mut running) = self.running.take_if(|running| context.is_due(running.next_slice_at)) else { return };
        if running.evaluation.read_next_slice(context, manifest) {
            let next_slice_at = context.now + SLICE_INTERVAL;
            context.schedule_timer(next_slice_at);
            self.running = Some(RunningEvaluation { next_slice_at, ..running });
            return;
        }
        let report = running.evaluation.finish(context, manifest);
        for request in running.waiting_requests {
            context.send_reply(request, Ok(AdminReply::Readiness(Box::new(report.clone()))));
        }
        self.last_report = Some(report);
        self.paused_until = context.now + (context.now - running.started_at) * PAUSE_MULTIPLE;
        self.start_queued_probe(context, manifest);
    }

    pub fn into_waiting_requests(self) -> Vec<RequestId> {
        let probed = self.probe.into_iter().flat_map(|probe| probe.waiting_requests);
        let evaluated = self.running.into_iter().flat_map(|running| running.waiting_requests);
        probed.chain(evaluated).chain(self.queued_requests).collect()
    }
}

/// Finds out which devices answer right now. An idle connection outlives its device by about a minute, so a check that
/// trusted the connections could call a site ready that is not.
struct LivenessProbe {
    waiting_requests: Vec<RequestId>,
    live_holders: BTreeSet<HolderId>,
    /// The devices that answered but lack the fragment, as after a rollback of their store.
    faulty_holders: BTreeSet<HolderId>,
    /// By request id.
    unanswered: BTreeMap<u64, HolderId>,
    expires_at: Instant,
}

impl LivenessProbe {
    /// Asks each online device for one byte of its newest fragment, or for no byte if it holds none.
    fn start(context: &mut Context, manifest: &Manifest) -> Self {
        let online = context.presence.iter().filter(|(_, device)| device.is_online());
        let mut samples: BTreeMap<HolderId, Option<FragmentId>> = online.map(|(holder, _)| (holder, None)).collect();
        for stripe in manifest.iter_required_stripes().rev().take(MAX_SAMPLED_STRIPES) {
            for location in stripe.locations.iter().rev() {
                samples
                    .entry(location.holder)
                    .and_modify(|sample| _ = sample.get_or_insert(stripe.get_fragment_id(location.index)));
            }
        }
        let mut unanswered = BTreeMap::new();
        for (holder, sample) in samples {
            let (request_id, id) = (context.allocate_request_id(), sample.unwrap_or_default());
            context.send_request(
                holder,
                HolderRequest::Read { request_id, id, offset: 0, length: sample.is_some().into() },
            );
            unanswered.insert(request_id, holder);
        }
        Self {
            waiting_requests: Vec::new(),
            live_holders: BTreeSet::new(),
            faulty_holders: BTreeSet::new(),
            unanswered,
            expires_at: context.now + PROBE_TIMEOUT,
        }
    }

    fn on_data(&mut self, holder: HolderId, request_id: u64, has_data: bool) {
        if self.unanswered.get(&request_id) == Some(&holder) {
            self.unanswered.remove(&request_id);
            if has_data { &mut self.live_holders } else { &mut self.faulty_holders }.insert(holder);
        }
    }

    fn is_over(&self, context: &mut Context, auditor: &Auditor) -> bool {
        self.unanswered.is_empty() && auditor.find_unaudited_holder(context).is_none()
            || context.is_due(self.expires_at)
    }
}
