//! On a partial copy, a write is admitted only once the server has what applying it will read (rule S12).
//!
//! Writes are applied in order after they are saved, so one that had to wait then would delay all later ones.

use pallas_wire::simulation::RareState;

use super::Service;
use crate::context::Context;
use crate::effect::{RecordFetch, Source};
use crate::membership::roster::Roster;
use crate::{Effect, StoreEffect};

impl Service {
    pub(super) fn start_record_fetches(&mut self, context: &mut Context, roster: &Roster) {
        self.admission.queues.set_record_gate(context.archive.has_remote_blocks());
        for (source, writes) in self.admission.queues.start_fetches() {
            RareState::WriteAwaitedRecords.record();
            let effect = StoreEffect::FetchRecords(RecordFetch { source, writes });
            context.emit_effect(Effect::Store { epoch: roster.epoch(), effect });
        }
    }

    pub fn on_records_fetched(&mut self, context: &Context, RecordFetch { source, writes }: RecordFetch) {
        self.admission.queues.finish_fetch(source, writes.len());
        if let Source::Device(connection) = source
            && self.admission.queues.get_granted_bytes(source) > 0
        {
            self.bundle_backlog(context, connection, None);
        }
    }
}
