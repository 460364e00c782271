//! The part of snapshots that runs beside the record store: reading and encoding one page, for one or more devices.

use std::sync::Arc;

use pallas_codec::block::Dictionary;
use pallas_model::execution::snapshot::{SnapshotReader, SnapshotStep};
use pallas_wire::client_message::{ReadRefusal, ReadRequest};
use pallas_wire::identity::Access;
use pallas_wire::snapshot::{PagePart, SnapshotPage};

use crate::SavedLog;
use crate::service::authorization::is_result_permitted;

/// An empty dictionary, which only remembers the plans of one collection.
#[derive(Clone, Default)]
pub(super) struct PlanCache(Arc<Dictionary>);

impl std::fmt::Debug for PlanCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("PlanCache")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct JobId {
    pub has_chunks: bool,
    pub number: u64,
}

/// Work for the record store. It may run in any order.
#[derive(Clone, Debug)]
pub struct SnapshotJob {
    pub(super) id: JobId,
    pub(super) task: Task,
}

#[derive(Clone, Debug)]
pub(super) enum Task {
    Read { reader: Box<SnapshotReader>, request: Box<ReadRequest>, access: Access },
    Encode { page: SnapshotPage, plans: PlanCache },
}

#[derive(Clone, Debug)]
pub struct SnapshotResult {
    pub(super) id: JobId,
    pub(super) outcome: Outcome,
}

#[derive(Clone, Debug)]
pub(super) enum Outcome {
    Read(Box<SnapshotReader>, SnapshotStep),
    /// Its `page_number` is not set, because that differs between the devices.
    Encoded(PagePart),
    Refused(ReadRefusal),
}

impl SnapshotJob {
    pub(crate) fn run<Log: SavedLog>(self, log: &Log) -> Result<SnapshotResult, Log::Error> {
        let outcome = match self.task {
            Task::Read { mut reader, mut request, access } => {
                let mut is_permitted = true;
                let step = reader.read_step(|query| {
                    request.query = query.clone();
                    let slice = log.answer_read(&request, &access)?;
                    is_permitted &= slice.result.as_ref().map_or(true, |result| is_result_permitted(&access, result));
                    Ok(slice)
                })?;
                if is_permitted { Outcome::Read(reader, step) } else { Outcome::Refused(ReadRefusal::Forbidden) }
            }
            Task::Encode { page, plans } => Outcome::Encoded(PagePart::encode_page(0, page, &plans.0)),
        };
        Ok(SnapshotResult { id: self.id, outcome })
    }

    /// Returns the result of a job that needs a stripe which is not restored yet.
    pub fn create_deferral(&self) -> Box<SnapshotResult> {
        Box::new(SnapshotResult { id: self.id, outcome: Outcome::Refused(ReadRefusal::Restoring) })
    }
}
