//! Which messages are requests, and which answer them.

use super::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use crate::acceptor_message::{AcceptorRequest, AcceptorResponse};
use crate::airtime::LONG_SAMPLE_BYTES;
use crate::client_message::{ClientReply, ClientRequest};
use crate::holder_message::{HolderRequest, HolderResponse};

/// Lets a reply stand for the acknowledgement of its request. A wrong role costs packets, but loses no message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExchangeRole {
    pub is_request: bool,
    /// The number of the peer's requests that the message answers.
    pub answered_count: usize,
    /// Whether the message may overtake a lost one. A member that has missed one round still counts for the next.
    pub is_unordered: bool,
    /// Whether a loss of the message leaves the whole link idle, so that it is worth sending twice.
    pub is_duplicated: bool,
    /// Whether the message waits briefly for another one, with which it shares a packet.
    pub is_deferrable: bool,
}

impl ExchangeRole {
    pub const REQUEST: Self = Self { is_request: true, ..Self::for_reply(0) };

    pub const fn for_reply(answered_count: usize) -> Self {
        Self { is_request: false, answered_count, is_unordered: false, is_duplicated: false, is_deferrable: false }
    }

    /// Returns the role of two messages that travel as one.
    pub fn union(self, other: Self) -> Self {
        Self {
            is_request: self.is_request || other.is_request,
            answered_count: self.answered_count + other.answered_count,
            is_unordered: self.is_unordered && other.is_unordered,
            is_duplicated: self.is_duplicated || other.is_duplicated,
            is_deferrable: self.is_deferrable && other.is_deferrable,
        }
    }
}

impl From<&ServerMessage> for ExchangeRole {
    fn from(message: &ServerMessage) -> Self {
        let ServerMessage::Fenced { body, .. } = message else { return Self::default() };
        match body {
            ServerBody::Acceptor(AcceptorRequest::Append { .. }) => Self { is_unordered: true, ..Self::REQUEST },
            ServerBody::Holder(HolderRequest::ReadRows { is_granted: false, .. }) => {
                Self { is_unordered: true, ..Self::REQUEST }
            }
            ServerBody::Holder(HolderRequest::Read { length, .. }) => {
                Self { is_duplicated: u64::from(*length) > LONG_SAMPLE_BYTES, ..Self::default() }
            }
            ServerBody::Client(ClientReply::AskKnownErasures(_) | ClientReply::Frame(_)) => Self::REQUEST,
            ServerBody::Client(ClientReply::SetPace { .. }) => Self { is_deferrable: true, ..Self::default() },
            ServerBody::Client(ClientReply::Saved { receipts, .. }) => Self::for_reply(receipts.len()),
            ServerBody::Client(ClientReply::Read { .. } | ClientReply::Logged { .. }) => Self::for_reply(1),
            _ => Self::default(),
        }
    }
}

impl From<&DeviceMessage> for ExchangeRole {
    fn from(message: &DeviceMessage) -> Self {
        let DeviceMessage::Fenced { body, .. } = message else { return Self::default() };
        match body {
            DeviceBody::Client(
                ClientRequest::Offer { .. }
                | ClientRequest::LegacyOffer { .. }
                | ClientRequest::Read(_)
                | ClientRequest::Inquire(_),
            ) => Self::REQUEST,
            DeviceBody::Client(
                ClientRequest::KnownErasures { .. }
                | ClientRequest::TaggedKnownErasures { .. }
                | ClientRequest::FrameReceived(_),
            ) => Self::for_reply(1),
            DeviceBody::Acceptor(AcceptorResponse::Appended { .. })
            | DeviceBody::Holder(HolderResponse::Rows { is_granted: false, .. }) => {
                Self { is_unordered: true, ..Self::for_reply(1) }
            }
            _ => Self::default(),
        }
    }
}
