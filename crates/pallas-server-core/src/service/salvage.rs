//! Recovering writes from the extents that a forced recovery gave up, as their holders return.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::ids::Member;
use pallas_wire::register::{ExtentId, RegisterValue};
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use crate::context::Context;
use crate::roster::Roster;
use crate::tail::{ExtentReader, LogBuilder};

/// Surviving authors go first: their outboxes have no gaps, so their writes keep their order.
const OUTBOX_PRIORITY_PERIOD: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct Salvage {
    readers: Vec<ExtentReader>,
    start_time: Instant,
    /// The number of writes decoded from each extent.
    pub write_counts: BTreeMap<ExtentId, usize>,
}

impl Salvage {
    pub fn start(context: &mut Context, roster: &Roster, value: &RegisterValue) -> Self {
        let extents = value.loss_reports.iter().flat_map(|report| &report.quarantined_extents);
        let mut salvage = Self {
            readers: extents.cloned().map(ExtentReader::new).collect(),
            start_time: context.now,
            write_counts: BTreeMap::new(),
        };
        roster.list_online_members().into_iter().for_each(|member| salvage.request_inventory(context, roster, member));
        salvage
    }

    pub fn request_inventory(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        self.readers.iter_mut().for_each(|reader| reader.request_inventory(context, roster, member));
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        member: Member,
        response: &AcceptorResponse,
    ) {
        for reader in &mut self.readers {
            reader.handle_response(context, member, response);
            reader.request_fragments(context, roster);
        }
    }

    /// Returns the writes of newly decoded batches. Admission drops those that the log already has.
    pub fn take_writes(&mut self, context: &mut Context, roster: &Roster) -> Vec<AdmittedWrite> {
        let (mut log, mut writes) = (LogBuilder::default(), Vec::new());
        for reader in &mut self.readers {
            reader.request_fragments(context, roster);
            if context.now - self.start_time >= OUTBOX_PRIORITY_PERIOD {
                for batch in reader.take_batches_when_idle(roster) {
                    RareState::BatchSalvaged.record();
                    let batch_writes = log.append_batch(batch).writes;
                    *self.write_counts.entry(reader.extent().id).or_default() += batch_writes.len();
                    writes.extend(batch_writes);
                }
            }
        }
        writes
    }
}
