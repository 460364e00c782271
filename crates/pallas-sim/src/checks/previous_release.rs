//! What a node of release 0.4 can decode (rule U1). Later releases only append variants, so their indexes tell.

use pallas_codec::versioned::Format;
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::register::RegisterValue;
use serde::Serialize;

/// Returns whether `value` is one of the first `variant_count` variants of its enum.
fn is_known_variant(value: &impl Serialize, variant_count: u8) -> bool {
    Format::new("a variant", 1).encode(value)[1] < variant_count
}

fn is_known_value(value: &RegisterValue) -> bool {
    value.membership.format_level <= FormatLevel::V0_5
}

pub(crate) fn can_decode_server_message(message: &ServerMessage) -> bool {
    match message {
        ServerMessage::Fenced { body: ServerBody::Acceptor(request), .. } => {
            is_known_variant(request, 14) && request.get_proposed_value().is_none_or(|value| is_known_value(value))
        }
        ServerMessage::Prefetch(request) | ServerMessage::Fenced { body: ServerBody::Holder(request), .. } => {
            is_known_variant(request, 7)
        }
        ServerMessage::Fenced { body: ServerBody::Client(ClientReply::Read { result, .. }), .. } => match result {
            Ok(read) => read.answer.result.iter().all(|result| is_known_variant(result, 9)),
            Err(refusal) => is_known_variant(refusal, 4),
        },
        ServerMessage::Fenced { body: ServerBody::Client(reply), .. } => is_known_variant(reply, 13),
        _ => matches!(message, ServerMessage::Probe(_)),
    }
}

pub(crate) fn can_decode_device_message(message: &DeviceMessage) -> bool {
    match message {
        DeviceMessage::Report(report) | DeviceMessage::MemberReport(report, _) => {
            report.value.as_deref().is_none_or(is_known_value)
        }
        DeviceMessage::RetainedValue(value) => is_known_value(value),
        DeviceMessage::Refusal(refusal) => is_known_variant(refusal, 6),
        DeviceMessage::Fenced { body: DeviceBody::Acceptor(response), .. } => is_known_variant(response, 11),
        DeviceMessage::Prefetched(Some(response))
        | DeviceMessage::Fenced { body: DeviceBody::Holder(response), .. } => is_known_variant(response, 6),
        DeviceMessage::Fenced { body: DeviceBody::Client(ClientRequest::Read(read)), .. } => {
            is_known_variant(&read.query, 10)
        }
        DeviceMessage::Fenced { body: DeviceBody::Client(request), .. } => is_known_variant(request, 13),
        _ => matches!(message, DeviceMessage::Prefetched(None)),
    }
}
