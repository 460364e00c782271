//! The operator's requests to a server's archive: bulk loads, checks and drills.

use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::record::Evaluator;
use pallas_server_core::Event;
use pallas_server_core::archive::status::DrillOutcome;
use pallas_server_core::archive::{AdminError, AdminReply, AdminRequest, ArchiveEvent, RequestId};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use rand::Rng;

use crate::action::ServerTask;
use crate::environment::Situation;
use crate::world::World;

const IMPORT_SESSION: RequestId = RequestId(1);
const IMPORT_SEGMENT: RequestId = RequestId(2);
const OTHER_REQUEST: RequestId = RequestId(3);
const VERIFIED_READINESS_CHECK: RequestId = RequestId(4);

impl World {
    pub fn send_admin_request(&mut self, index: usize, body: AdminRequest) {
        let request = match body {
            AdminRequest::BeginImport => IMPORT_SESSION,
            AdminRequest::ImportSegment { .. } => IMPORT_SEGMENT,
            _ => OTHER_REQUEST,
        };
        self.schedule_admin_request(index, request, body);
    }

    /// Starts a check whose report the server's process keeps. The report of an earlier check may arrive first.
    pub fn request_readiness_report(&mut self, index: usize) {
        self.schedule_admin_request(index, VERIFIED_READINESS_CHECK, AdminRequest::CheckReadiness);
    }

    fn schedule_admin_request(&mut self, index: usize, request: RequestId, body: AdminRequest) {
        let event = Event::Archive(ArchiveEvent::Requested { request, body });
        self.schedule_server_task(index, Duration::ZERO, ServerTask::Complete(event));
    }

    pub(super) fn handle_admin_reply(
        &mut self,
        index: usize,
        request: RequestId,
        result: Result<AdminReply, AdminError>,
    ) {
        match (request, result) {
            (IMPORT_SESSION, Ok(AdminReply::Sealed(sealed))) => self.import_record(index, WritePosition(sealed.0 + 1)),
            // The real client ends its session whenever it drops it.
            (IMPORT_SESSION, Err(AdminError::Failed(_))) => {
                self.send_admin_request(index, AdminRequest::EndImport { session: IMPORT_SESSION })
            }
            (IMPORT_SEGMENT, result) => {
                if let (Ok(_), Some(process)) = (result, &self.servers[index].process) {
                    self.environment.record_situation(Situation::ImportCommitted);
                    self.history.accept_write(self.environment.now, process.workers.staged_entries[0].write_id);
                }
                self.send_admin_request(index, AdminRequest::EndImport { session: IMPORT_SESSION });
            }
            (VERIFIED_READINESS_CHECK, Ok(AdminReply::Readiness(report))) => {
                if let Some(process) = &mut self.servers[index].process {
                    process.readiness = Some(*report);
                }
            }
            (_, Ok(AdminReply::Drill(report))) if report.outcome == DrillOutcome::Passed => {
                self.environment.record_situation(Situation::DrillPassed);
            }
            _ => {}
        }
    }

    fn import_record(&mut self, index: usize, position: WritePosition) {
        let Some(process) = &mut self.servers[index].process else { return };
        let id = WriteId { producer: ProducerId(self.environment.rng.random()), sequence: 1 };
        let changes =
            vec![Change::new(RecordKey { collection: "imported".into(), id: id.to_string() }, Operation::Put, "{}")];
        self.history.submit_write(id, None, None, changes.clone());
        let write = Write { id, previous_producer_write: None, time_ms: 0, changes };
        let mut evaluator = Evaluator::<[LogEntry]>::new(&[]);
        let Ok(_) = evaluator.evaluate_write(&AdmittedWrite::new(write, "import".into()), position);
        process.workers.staged_entries = evaluator.finish().entries;
        self.send_admin_request(
            index,
            AdminRequest::ImportSegment { session: IMPORT_SESSION, positions: position..=position },
        );
    }
}
