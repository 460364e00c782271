//! The invariant of rule B2: all admitted writes can be sealed, whatever the server itself does with the space.

use std::collections::BTreeMap;

use pallas_server_core::{Effect, EncryptedBatch, Event, Server};
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::ids::Epoch;
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::stripe::{FragmentId, HolderId};

use crate::environment::{Environment, Situation};
use crate::violation::Check;

/// Watches one server process after each of its steps.
#[derive(Default)]
pub(crate) struct SpaceMonitor {
    reports: Vec<(HolderId, u64)>,
    fragment_sizes: BTreeMap<FragmentId, u64>,
    /// The size of the fragment that the current event acknowledges.
    stored_bytes: u64,
    /// The epoch of the last admission, and the space that each device has lost since then to anything but a fragment.
    /// `None` once a device has left: the reservation may have been on it.
    losses: Option<(Epoch, BTreeMap<HolderId, u64>)>,
    /// Set while a fault strikes between two effects. A batch among the later effects was admitted before that fault.
    pub is_step_interrupted: bool,
}

impl SpaceMonitor {
    pub fn observe_event(&mut self, event: &Event) {
        self.stored_bytes = match event {
            Event::Message {
                message:
                    DeviceMessage::Fenced {
                        body: DeviceBody::Holder(HolderResponse::Stored { id, is_stored: true, .. }),
                        ..
                    },
                ..
            } => self.fragment_sizes.remove(id).unwrap_or(0),
            _ => 0,
        };
    }

    pub fn observe_effect(&mut self, effect: &Effect) {
        if let Effect::Send { message: ServerMessage::Fenced { body, .. }, .. } = effect
            && let ServerBody::Holder(HolderRequest::Store { id, data, .. }) = body
        {
            self.fragment_sizes.insert(*id, data.len() as u64);
        }
    }

    pub fn observe_batch(&mut self, EncryptedBatch { batch, .. }: &EncryptedBatch) {
        if !batch.writes.is_empty() && !self.is_step_interrupted {
            self.losses = Some((batch.epoch, BTreeMap::new()));
        }
    }

    pub fn check_invariant(&mut self, environment: &mut Environment, server: &Server) {
        if !server.iter_reported_space().eq(self.reports.iter().copied()) {
            let previous_reports = std::mem::replace(&mut self.reports, server.iter_reported_space().collect());
            for (holder, previous_bytes) in previous_reports {
                match (self.reports.iter().find(|(other, _)| *other == holder), &mut self.losses) {
                    (Some((_, free_bytes)), Some((_, losses))) => {
                        let lost_bytes = losses.entry(holder).or_default();
                        let decrease_bytes =
                            previous_bytes.saturating_sub(*free_bytes).saturating_sub(self.stored_bytes);
                        *lost_bytes = lost_bytes.saturating_add(decrease_bytes);
                    }
                    _ => self.losses = None,
                }
            }
        }
        if let Some((epoch, losses)) = &self.losses
            && *epoch == server.archive().epoch()
            && server.archive().sum_unsealed_bytes() > 0
            && environment.fuzzing_probability.is_none()
        {
            environment.record_situation(Situation::SealReservationVerified);
            let can_seal = server.can_seal_admitted_writes(|holder| losses.get(&holder).copied().unwrap_or(0));
            let description = format_args!("the server has used the space that the seal of its admitted writes needs");
            environment.require(Check::Rule("B2"), can_seal, description);
        }
    }
}
