//! The judges of a seed. [`History`] sees what apps send and receive; [`Monitor`] sees every message.

mod archive;
pub(crate) mod erasure;
pub(crate) mod history;
mod overwrites;
mod partial_copies;
pub(crate) mod previous_release;
mod register;
mod space;
mod status;
mod tail;
pub(crate) mod uploads;

use pallas_codec::hash::Hash;
use pallas_server_core::{Effect, StoreEffect};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};

use self::archive::ArchiveMonitor;
pub(crate) use self::archive::Holder;
pub(crate) use self::history::{History, PendingRead};
use self::overwrites::OverwriteMonitor;
use self::partial_copies::PartialCopyMonitor;
use self::register::RegisterMonitor;
pub(crate) use self::register::has_voter_quorum;
pub(crate) use self::space::SpaceMonitor;
pub(crate) use self::status::StallMonitor;
pub(crate) use self::tail::FragmentState;
use self::tail::TailMonitor;
use crate::environment::Environment;

/// f. The checks state every quorum themselves, so that a wrong one in the protocol cannot pass them.
const FAULT_BOUND: usize = 2;

/// Knows what is really committed and stored, and checks the protocol's rules against that.
#[derive(Default)]
pub(crate) struct Monitor {
    pub overwrites: OverwriteMonitor,
    pub register: RegisterMonitor,
    pub tail: TailMonitor,
    pub archive: ArchiveMonitor,
    pub partial_copies: PartialCopyMonitor,
}

impl Monitor {
    pub fn observe_effect(&mut self, environment: &mut Environment, history: &History, effect: &Effect) {
        if let Effect::Store { epoch, effect: StoreEffect::Apply { writes, .. } } = effect {
            writes
                .iter()
                .for_each(|admitted| self.overwrites.check_write(environment, history, epoch.branch(), admitted));
        }
        if let Effect::Send { message: ServerMessage::Fenced { body: ServerBody::Acceptor(request), .. }, .. } = effect
        {
            match request {
                AcceptorRequest::Certify(Some(certificate)) => {
                    self.register.record_certificate(environment, certificate)
                }
                AcceptorRequest::CertifyAbridged(abridged) => {
                    self.register.record_abridged_certificate(environment, abridged)
                }
                AcceptorRequest::Accept(value) | AcceptorRequest::AcceptAndRetain(value) => {
                    if let Some(parent) = self.register.record_proposal(environment, value)
                        && environment.fuzzing_probability.is_none()
                    {
                        self.tail.check_proposal(environment, &parent, value);
                        self.archive.check_proposal(environment, &parent, value);
                    }
                }
                _ => {}
            }
        }
        match effect {
            Effect::Send { message: ServerMessage::Probe(probe), .. } => {
                self.register.candidates.extend([probe.candidate])
            }
            Effect::Send {
                message: ServerMessage::Fenced { epoch, body: ServerBody::Holder(HolderRequest::Delete { ids, .. }) },
                ..
            } => self.archive.check_deletion(environment, history, epoch.branch(), ids),
            _ => {}
        }
        self.tail.observe_effect(environment, &self.register, effect);
    }

    /// Observes a message as it leaves `member`.
    pub fn observe_device_message(&mut self, environment: &mut Environment, member: Member, message: &DeviceMessage) {
        self.register.observe_device_message(environment, member, message);
        if let DeviceMessage::Fenced { body: DeviceBody::Holder(response), .. } = message {
            self.archive.observe_response(member.into(), response);
        }
        if let DeviceMessage::Fenced { epoch, body: DeviceBody::Acceptor(response) } = message
            && environment.fuzzing_probability.is_none()
        {
            let is_forgetful = self.register.forgetful_keys.contains(&member.device_key);
            self.tail.observe_response(environment, member, is_forgetful, *epoch, response);
        }
    }

    /// Observes a message as it reaches a server.
    pub fn observe_delivery(&mut self, member: Member, connection: ConnectionId, message: &DeviceMessage) {
        self.tail.observe_delivery(member, connection, message);
    }

    pub fn get_committed_root(&self) -> Option<Hash> {
        Some(self.register.get_committed_value()?.archive.manifest.as_ref()?.hash())
    }

    /// Requires that each undamaged one of `devices` holds what the committed manifest lists for it.
    pub fn check_listed_fragments<'a>(&self, environment: &mut Environment, devices: impl Iterator<Item = Holder<'a>>) {
        if let Some(value) = self.register.get_committed_value() {
            devices.for_each(|device| self.archive.check_listed_fragments(environment, value, device));
        }
    }
}
