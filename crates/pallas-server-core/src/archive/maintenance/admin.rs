//! The requests of operators: imports, checks and drills.

use super::Maintenance;
use super::drill::Drill;
use super::liveness_probe::LivenessProbe;
use crate::archive::context::Context;
use crate::archive::effect::{AdminError, AdminReply, AdminRequest, RequestId};
use crate::archive::readiness::evaluate_readiness;

impl Maintenance {
    pub fn on_request(
        &mut self,
        context: &mut Context,
        request: RequestId,
        body: AdminRequest,
    ) -> Result<(), AdminError> {
        match body {
            AdminRequest::BeginImport => self.begin_import(context.now, request)?,
            AdminRequest::ImportSegment { session, positions } => {
                self.import_segment(context, request, session, positions)?
            }
            AdminRequest::EndImport { session } => self.end_import(context.now, session),
            AdminRequest::CheckReadiness => {
                let probe = self.probe.get_or_insert_with(|| LivenessProbe::start(context, &self.manifest));
                probe.waiting_requests.push(request);
            }
            AdminRequest::RunDrill => self.start_drill(context).waiting_requests.push(request),
        }
        Ok(())
    }

    /// Refuses every request that still waits.
    pub fn stop(mut self, context: &mut Context) {
        let mut requests = Vec::from_iter(self.take_import_request());
        requests.extend(self.probe.into_iter().flat_map(|probe| probe.waiting_requests));
        requests.extend(self.drill.into_iter().flat_map(|drill| drill.stop(context)));
        requests.into_iter().for_each(|request| context.send_reply(request, Err(AdminError::NotServing)));
    }

    pub(super) fn advance_probe(&mut self, context: &mut Context) {
        let Some(probe) = self.probe.take_if(|probe| probe.is_over(context)) else { return };
        self.auditor.add_suspects(&probe.faulty_holders);
        let report = evaluate_readiness(context, &self.manifest, &probe.live_holders.into_iter().collect());
        for request in probe.waiting_requests {
            context.send_reply(request, Ok(AdminReply::Readiness(Box::new(report.clone()))));
        }
        self.readiness = Some(report);
    }

    /// Returns the drill that is already running, if there is one.
    fn start_drill(&mut self, context: &mut Context) -> &mut Drill {
        self.drill.get_or_insert_with(|| Drill::start(context, &self.root))
    }

    pub(super) fn advance_drill(&mut self, context: &mut Context) {
        if context.config.drill_interval.is_some_and(|interval| context.is_due(self.last_drill_at + interval)) {
            self.start_drill(context);
        }
        let Some(report) = self.drill.as_mut().and_then(|drill| drill.poll_report(context)) else { return };
        let Some(drill) = self.drill.take() else { return };
        tracing::info!(outcome = ?report.outcome, duration_ms = report.duration_ms, "the drill has ended");
        self.auditor.add_suspects(drill.restore.puller.faulty_holders());
        for request in drill.stop(context) {
            context.send_reply(request, Ok(AdminReply::Drill(report.clone())));
        }
        (self.last_drill_at, self.last_drill) = (context.now, Some(report));
    }
}
