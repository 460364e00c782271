//! The envelopes of all messages between servers and devices, and their wire format.
//!
//! Messages may be reordered or duplicated, but are lost only together with their connection. A driver that cannot
//! deliver or decode a message closes the connection.

pub mod exchange_role;
pub mod revocations;

use std::sync::Arc;

use pallas_codec::compression::{compress, decompress};
use pallas_codec::versioned::{DecodeError, Format};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::exchange_role::ExchangeRole;
use self::revocations::{AbridgedReport, AbridgedRequest, ListMessage};
use crate::acceptor_message::{AcceptorRequest, AcceptorResponse, DeviceReport, Probe, Refusal};
use crate::access_point::AccessPoint;
use crate::client_message::{ClientReply, ClientRequest};
use crate::holder_message::{HolderRequest, HolderResponse};
use crate::identity::MemberKeyProof;
use crate::ids::Epoch;
use crate::register::RegisterValue;
use crate::stripe::ArchiveRoot;
use crate::transport::MAX_MESSAGE_BYTES;
pub use crate::transport::Priority;

const FORMAT: Format = Format::new("a protocol message", 1);

/// Compressing a shorter message saves less than the compressor's header.
const MIN_COMPRESSED_BYTES: usize = 400;
/// No log reaches this position, and no sum of positions below it overflows.
const MAX_POSITION: u64 = 1 << 62;
/// A root takes about 1 kB for each segment.
const MAX_MANIFEST_ROOT_BYTES: u32 = 16 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// Carries no epoch and raises none (rule R4).
    Probe(Probe),
    /// A device that has promised or seen a higher epoch refuses `body` (rule R4).
    Fenced {
        epoch: Epoch,
        body: ServerBody,
    },
    /// A standby's [`HolderRequest::Read`]. It carries no epoch and changes nothing (rule S9).
    Prefetch(HolderRequest),
    /// From release 0.5, as are the following.
    Abridged(AbridgedRequest),
    RevocationList(ListMessage),
    /// Why the sender cannot take over, or `None` once it can again. The device tells the serving server.
    Fault(Option<Arc<str>>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerBody {
    Acceptor(AcceptorRequest),
    Holder(HolderRequest),
    Client(ClientReply),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeviceMessage {
    Report(DeviceReport),
    Refusal(Refusal),
    /// A server ignores `body` unless it is claiming or holding `epoch`.
    Fenced {
        epoch: Epoch,
        body: DeviceBody,
    },
    /// The answer to [`ServerMessage::Prefetch`]. `None` declines it.
    Prefetched(Option<HolderResponse>),
    /// The [`Self::Report`] of a store whose member key is not that of its credential.
    MemberReport(DeviceReport, Box<MemberKeyProof>),
    /// The value of `AcceptorRequest::AcceptAndRetain`. It precedes the first report of a connection.
    RetainedValue(Arc<RegisterValue>),
    /// From release 0.5, as are the following.
    AbridgedReport(AbridgedReport),
    RevocationList(ListMessage),
    /// It precedes the first report of a connection, and follows each change.
    AccessPoint(AccessPoint),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeviceBody {
    Acceptor(AcceptorResponse),
    Holder(HolderResponse),
    Client(ClientRequest),
}

impl ServerMessage {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Probe(_) | Self::Abridged(_) | Self::RevocationList(_) | Self::Fault(_) => Priority::Control,
            Self::Prefetch(_) => Priority::Bulk,
            Self::Fenced { body: ServerBody::Acceptor(request), .. } => request.priority(),
            Self::Fenced { body: ServerBody::Holder(request), .. } => request.priority(),
            Self::Fenced { body: ServerBody::Client(reply), .. } => reply.priority(),
        }
    }

    fn get_proposed_value(&self) -> Option<&Arc<RegisterValue>> {
        match self {
            Self::Fenced { body: ServerBody::Acceptor(request), .. }
            | Self::Abridged(AbridgedRequest { request, .. }) => request.get_proposed_value(),
            _ => None,
        }
    }

    pub fn cancels_reads(&self) -> bool {
        let (Self::Prefetch(request) | Self::Fenced { body: ServerBody::Holder(request), .. }) = self else {
            return false;
        };
        *request == HolderRequest::CancelReads
    }

    pub fn encode(&self) -> Vec<u8> {
        self.to_outgoing().into_frame()
    }

    pub fn to_outgoing(&self) -> OutgoingMessage {
        let is_paced = matches!(self, Self::Fenced { body: ServerBody::Client(ClientReply::Frame(_)), .. });
        let is_compressible = !is_paced && matches!(self, Self::Fenced { body: ServerBody::Client(_), .. });
        let is_repetitive = is_compressible || self.get_proposed_value().is_some();
        OutgoingMessage {
            plain: encode_plain(self),
            is_compressible,
            is_repetitive,
            is_paced,
            priority: self.priority(),
            role: self.into(),
        }
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        let message: Self = decode_frame(encoded)?;
        if let Some(value) = message.get_proposed_value() {
            check_value(value)?;
        }
        Ok(message)
    }
}

impl DeviceMessage {
    pub fn from_report(report: DeviceReport, proof: Option<Box<MemberKeyProof>>) -> Self {
        match proof {
            Some(proof) => Self::MemberReport(report, proof),
            None => Self::Report(report),
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Report(_)
            | Self::MemberReport(..)
            | Self::AbridgedReport(_)
            | Self::RevocationList(_)
            | Self::RetainedValue(_)
            | Self::AccessPoint(_)
            | Self::Refusal(_) => Priority::Control,
            Self::Prefetched(response) => response.as_ref().map_or(Priority::Bulk, HolderResponse::priority),
            Self::Fenced { body: DeviceBody::Acceptor(response), .. } => response.priority(),
            Self::Fenced { body: DeviceBody::Holder(response), .. } => response.priority(),
            Self::Fenced { body: DeviceBody::Client(request), .. } => request.priority(),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        self.to_outgoing().into_frame()
    }

    pub fn to_outgoing(&self) -> OutgoingMessage {
        let is_compressible = matches!(self, Self::Fenced { body: DeviceBody::Client(_), .. });
        OutgoingMessage {
            plain: encode_plain(self),
            is_compressible,
            is_repetitive: is_compressible,
            is_paced: false,
            priority: self.priority(),
            role: self.into(),
        }
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        let message = decode_frame(encoded)?;
        if let Self::Report(report)
        | Self::MemberReport(report, _)
        | Self::AbridgedReport(AbridgedReport { report, .. }) = &message
            && let Some(value) = &report.value
        {
            check_value(value)?;
        }
        if let Self::RetainedValue(value) = &message {
            check_value(value)?;
        }
        Ok(message)
    }
}

/// An encoded message, and what its transport needs to know of it.
#[derive(Clone, Debug)]
pub struct OutgoingMessage {
    /// An uncompressed frame.
    pub plain: Vec<u8>,
    /// Only client messages are compressible: fragments are ciphertext.
    pub is_compressible: bool,
    /// Whether the message resembles earlier ones of its connection, as a register value does too.
    pub is_repetitive: bool,
    /// Whether the message is a frame of changes, which is compressed already and needs no congestion control.
    pub is_paced: bool,
    pub priority: Priority,
    pub role: ExchangeRole,
}

impl OutgoingMessage {
    /// Returns a frame that can be decoded by itself.
    pub fn into_frame(self) -> Vec<u8> {
        if self.is_compressible { compress_frame(self.plain) } else { self.plain }
    }
}

#[derive(Serialize, Deserialize)]
enum Frame<M> {
    Plain(M),
    /// The zstd compression of an encoded plain frame of `size` bytes.
    Compressed {
        size: usize,
        data: bytes::Bytes,
    },
}

/// A server counts on from a value's positions, and allocates the size of its manifest root.
fn check_value(value: &RegisterValue) -> Result<(), DecodeError> {
    let ArchiveRoot { sealed, manifest, .. } = &value.archive;
    let is_in_range = sealed.batch.0.max(sealed.write.0) < MAX_POSITION
        && manifest.as_ref().is_none_or(|root| root.content.size <= MAX_MANIFEST_ROOT_BYTES);
    is_in_range
        .then_some(())
        .ok_or_else(|| FORMAT.report_corruption("a position or size of its register value is out of range"))
}

/// Returns about how many bytes `content` takes in a client message.
pub fn measure_client_bytes(content: &impl Serialize) -> usize {
    compress_frame(encode_plain(content)).len()
}

fn encode_plain(message: &impl Serialize) -> Vec<u8> {
    FORMAT.encode(&Frame::Plain(message))
}

fn compress_frame(plain: Vec<u8>) -> Vec<u8> {
    if plain.len() < MIN_COMPRESSED_BYTES {
        return plain;
    }
    FORMAT.encode(&Frame::<()>::Compressed { size: plain.len(), data: compress(&plain).into() })
}

fn decode_frame<M: DeserializeOwned>(encoded: &[u8]) -> Result<M, DecodeError> {
    let plain = match FORMAT.decode(encoded)? {
        Frame::Plain(message) => return Ok(message),
        Frame::Compressed { size, data } => decompress(&data, size.min(MAX_MESSAGE_BYTES)),
    };
    match FORMAT.decode(&plain.map_err(|error| FORMAT.report_corruption(error))?)? {
        Frame::Plain(message) => Ok(message),
        Frame::Compressed { .. } => Err(FORMAT.report_corruption("it is compressed twice")),
    }
}
