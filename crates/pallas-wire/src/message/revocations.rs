//! Between nodes of release 0.5, a message names a revocation list by its hash (rule I5).
//!
//! A receiver that lacks the list defers the message and requests the list. To the rest of the protocol that is only a
//! reordering.

use std::collections::VecDeque;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use super::{DeviceMessage, ServerBody, ServerMessage};
use crate::acceptor_message::{AcceptorRequest, DeviceReport};
use crate::identity::{MemberKeyProof, RevocationList};
use crate::ids::Epoch;
use crate::register::Membership;

/// A receiver closes a connection on which more messages than this wait for a list.
pub const MAX_DEFERRED_MESSAGES: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ListMessage {
    /// Asks for the list with `hash`. The sender has the list `known`.
    Request { hash: Hash, known: Option<Hash> },
    /// The requested list is the list `base` with `additions`.
    Response { base: Option<Hash>, additions: RevocationList },
}

/// A fenced request whose membership has an empty list in place of the one with `hash`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AbridgedRequest {
    pub epoch: Epoch,
    pub request: AcceptorRequest,
    pub hash: Hash,
}

/// The same for a report, with the hashes of the lists of its membership and of its value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AbridgedReport {
    pub report: DeviceReport,
    proof: Option<Box<MemberKeyProof>>,
    hashes: [Option<Hash>; 2],
}

/// The peer refers to a list that has left the cache. A new connection starts over.
#[derive(Debug, PartialEq, Eq)]
pub struct EvictedList;

/// The lists that a node has used last, the newest first.
#[derive(Debug)]
pub struct RevocationCache {
    lists: VecDeque<RevocationList>,
    capacity: usize,
}

impl RevocationCache {
    pub fn new(capacity: usize) -> Self {
        Self { lists: VecDeque::new(), capacity }
    }

    pub fn insert_list(&mut self, list: &RevocationList) {
        if !list.is_empty() {
            self.lists.retain(|other| other != list);
            self.lists.push_front(list.clone());
            self.lists.truncate(self.capacity);
        }
    }

    fn find_list(&self, hash: Hash) -> Option<&RevocationList> {
        self.lists.iter().find(|list| list.get_hash() == hash)
    }

    pub fn create_request(&self, hash: Hash) -> ListMessage {
        ListMessage::Request { hash, known: self.lists.front().map(RevocationList::get_hash) }
    }

    /// Answers a request, or takes the list of a response.
    pub fn handle_message(&mut self, message: ListMessage) -> Result<Option<ListMessage>, EvictedList> {
        match message {
            ListMessage::Request { hash, known } => {
                let list = self.find_list(hash).ok_or(EvictedList)?;
                Ok(Some(match known.and_then(|known| list.find_additions(self.find_list(known)?)) {
                    Some(additions) => ListMessage::Response { base: known, additions },
                    None => ListMessage::Response { base: None, additions: list.clone() },
                }))
            }
            ListMessage::Response { base, additions } => {
                let base = base.map(|base| self.find_list(base).cloned().ok_or(EvictedList)).transpose()?;
                let mut list = base.unwrap_or_default();
                list.merge(&additions);
                self.insert_list(&list);
                Ok(None)
            }
        }
    }

    /// Moves the list of `membership` into the cache, and returns its hash unless it is empty.
    fn take_list(&mut self, membership: Option<&mut Membership>) -> Option<Hash> {
        let list = std::mem::take(&mut membership?.revocations);
        self.insert_list(&list);
        (!list.is_empty()).then(|| list.get_hash())
    }

    /// Fails with `hash` if the cache lacks that list.
    fn restore_list(&self, membership: Option<&mut Membership>, hash: Option<Hash>) -> Result<(), Hash> {
        if let (Some(membership), Some(hash)) = (membership, hash) {
            membership.revocations = self.find_list(hash).ok_or(hash)?.clone();
        }
        Ok(())
    }

    pub fn abridge_server_message(&mut self, message: ServerMessage) -> ServerMessage {
        let ServerMessage::Fenced { epoch, body: ServerBody::Acceptor(mut request) } = message else { return message };
        match self.take_list(get_request_membership(&mut request)) {
            Some(hash) => ServerMessage::Abridged(AbridgedRequest { epoch, request, hash }),
            None => ServerMessage::Fenced { epoch, body: ServerBody::Acceptor(request) },
        }
    }

    /// Returns the original message, or the hash of the list that the cache lacks for it.
    pub fn restore_request(&self, abridged: &AbridgedRequest) -> Result<ServerMessage, Hash> {
        let AbridgedRequest { epoch, mut request, hash } = abridged.clone();
        self.restore_list(get_request_membership(&mut request), Some(hash))?;
        Ok(ServerMessage::Fenced { epoch, body: ServerBody::Acceptor(request) })
    }

    pub fn abridge_report(&mut self, mut report: DeviceReport, proof: Option<Box<MemberKeyProof>>) -> DeviceMessage {
        match get_report_memberships(&mut report).map(|membership| self.take_list(membership)) {
            [None, None] => DeviceMessage::from_report(report, proof),
            hashes => DeviceMessage::AbridgedReport(AbridgedReport { report, proof, hashes }),
        }
    }

    /// Returns the original message, or the hash of a list that the cache lacks for it.
    pub fn restore_report(&self, abridged: &AbridgedReport) -> Result<DeviceMessage, Hash> {
        let AbridgedReport { mut report, proof, hashes } = abridged.clone();
        for (membership, hash) in get_report_memberships(&mut report).into_iter().zip(hashes) {
            self.restore_list(membership, hash)?;
        }
        Ok(DeviceMessage::from_report(report, proof))
    }
}

fn get_request_membership(request: &mut AcceptorRequest) -> Option<&mut Membership> {
    Some(match request {
        AcceptorRequest::Certify(Some(certificate)) => &mut Arc::make_mut(certificate).membership,
        AcceptorRequest::CertifyAbridged(abridged) => &mut Arc::make_mut(abridged).remainder.membership,
        AcceptorRequest::Accept(value) | AcceptorRequest::AcceptAndRetain(value) => {
            &mut Arc::make_mut(value).membership
        }
        AcceptorRequest::UpdateMembership(membership) => Arc::make_mut(membership),
        _ => return None,
    })
}

fn get_report_memberships(report: &mut DeviceReport) -> [Option<&mut Membership>; 2] {
    [
        report.membership.as_mut().map(Arc::make_mut),
        report.value.as_mut().map(|value| &mut Arc::make_mut(value).membership),
    ]
}
