//! The operator's commands to a running server: revocation (rule I4) and forced recovery.

use std::collections::BTreeSet;

use super::Server;
use super::election::Election;
use crate::forced_recovery::{RecoveryOrder, RecoveryRequest};
use crate::identity::{CertificateError, Revocation};
use crate::ids::Member;
use crate::register::RegisterValue;

#[derive(Debug, thiserror::Error)]
pub enum AdministrationError {
    #[error("this server does not hold the site's epoch; send the command to the server that is serving")]
    NoEpoch,
    #[error("the revocation is not valid for this site: {0}")]
    InvalidRevocation(#[from] CertificateError),
    #[error("the administrator who signed the revocation is revoked")]
    RevokedSigner,
    #[error("a server cannot revoke itself; switch it off, and send the command to the spare that takes over")]
    OwnKey,
    #[error("no connected device holds a register value; bring more of the site's devices online first")]
    NoValue,
    #[error("this server is serving, so the site needs no forced recovery")]
    NotBlocked,
    #[error("the recovery order is not signed by this fleet's key")]
    InvalidOrderSignature,
    #[error("the recovery order is for another server start or history, or was used before; request a new one")]
    OutdatedOrder,
}

/// A command only changes state. Its effects follow with the next event, at the latest with the next timer.
impl Server {
    /// Blocks the revoked key at once. It appears in the status's `revoked_keys` once the register holds it.
    pub fn revoke_key(&mut self, revocation: Revocation) -> Result<(), AdministrationError> {
        revocation.verify(&self.context.config.site)?;
        if revocation.key == self.context.config.signing_key.public_key() {
            return Err(AdministrationError::OwnKey);
        }
        let term = self.term.as_mut().ok_or(AdministrationError::NoEpoch)?;
        term.add_revocation(&mut self.context, revocation).then_some(()).ok_or(AdministrationError::RevokedSigner)
    }

    /// Returns a request to give up every voter and tail holder that is not connected now.
    pub fn create_recovery_request(&self) -> Result<RecoveryRequest, AdministrationError> {
        self.check_blocked()?;
        let value = self.get_newest_value().ok_or(AdministrationError::NoValue)?;
        let connected = self.list_connected_members();
        let memberships = self.discovery.membership.as_deref().into_iter().chain([&value.membership]);
        let voters = memberships.flat_map(|membership| membership.voter_sets.iter().flatten());
        let tail_holders = value.extents.iter().flat_map(|extent| extent.iter_named_members());
        Ok(RecoveryRequest {
            genesis: value.membership.genesis,
            base: value.version(),
            candidate: self.context.candidate,
            generation: self.discovery.epochs.highest.generation.saturating_add(1),
            excluded: voters
                .chain(tail_holders)
                .filter(|(member, _)| !connected.contains(member))
                .map(|(member, name)| (*member, name.clone()))
                .collect(),
        })
    }

    /// Starts an election in which the members that `order` excludes are not waited for.
    pub fn force_recovery(&mut self, order: RecoveryOrder) -> Result<(), AdministrationError> {
        if !order.is_signed_by(&self.context.config.site.fleet_key) {
            return Err(AdministrationError::InvalidOrderSignature);
        }
        self.check_blocked()?;
        let request = &order.request;
        if request.candidate != self.context.candidate
            || Some(request.genesis) != self.discovery.genesis()
            || request.generation <= self.discovery.epochs.highest.generation
        {
            return Err(AdministrationError::OutdatedOrder);
        }
        self.recovery_order = Some(order);
        self.end_term();
        self.election = Election::start_pre_vote(self.context.now, &mut self.discovery, false);
        Ok(())
    }

    /// An order is spent once a value of its generation exists.
    pub(super) fn discard_spent_order(&mut self) {
        let generation = self.get_newest_value().map_or(0, |value| value.version().epoch.generation);
        self.recovery_order.take_if(|order| order.request.generation <= generation);
    }

    pub(super) fn get_newest_value(&self) -> Option<&RegisterValue> {
        self.term.as_ref().map(|term| term.value()).or(self.discovery.value.as_ref()).map(AsRef::as_ref)
    }

    pub(super) fn list_connected_members(&self) -> BTreeSet<Member> {
        self.context.sessions.values().filter_map(|session| self.discovery.get_member(session)).collect()
    }

    fn check_blocked(&self) -> Result<(), AdministrationError> {
        if self.get_state() == super::ServerState::Serving { Err(AdministrationError::NotBlocked) } else { Ok(()) }
    }
}
