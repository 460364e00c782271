//! Every message of release 0.2.0 keeps its encoding (rule U1).
//!
//! Each line of the two hexadecimal files is what 0.2.0 made of the message at the same index. Never edit them.

mod client;
mod site;

use std::fmt::Debug;

use pallas_codec::versioned::DecodeError;
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::content::ContentPart;
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};

use crate::site::EPOCH;

fn list_server_messages() -> Vec<ServerMessage> {
    let bodies = (site::list_acceptor_requests().into_iter().map(ServerBody::Acceptor))
        .chain(site::list_holder_requests().into_iter().map(ServerBody::Holder))
        .chain(client::list_replies().into_iter().map(ServerBody::Client));
    let unfenced =
        [ServerMessage::Probe(site::create_probe()), ServerMessage::Prefetch(site::list_holder_requests().remove(1))];
    bodies.map(|body| ServerMessage::Fenced { epoch: EPOCH, body }).chain(unfenced).collect()
}

fn list_device_messages() -> Vec<DeviceMessage> {
    let bodies = (site::list_acceptor_responses().into_iter().map(DeviceBody::Acceptor))
        .chain(site::list_holder_responses().into_iter().map(DeviceBody::Holder))
        .chain(client::list_requests().into_iter().map(DeviceBody::Client));
    let unfenced =
        [DeviceMessage::Report(site::create_report()), DeviceMessage::Prefetched(site::list_holder_responses().pop())];
    let refusals = site::list_refusals().into_iter().map(DeviceMessage::Refusal);
    bodies.map(|body| DeviceMessage::Fenced { epoch: EPOCH, body }).chain(unfenced).chain(refusals).collect()
}

fn assert_encodings<M: Debug + PartialEq>(
    hexadecimal_lines: &str,
    messages: Vec<M>,
    encode: fn(&M) -> Vec<u8>,
    decode: fn(&[u8]) -> Result<M, DecodeError>,
) {
    const COMPRESSED_FRAME_PREFIX: &[u8] = &[1, 1];
    assert_eq!(hexadecimal_lines.lines().count(), messages.len());
    for (line, message) in hexadecimal_lines.lines().zip(messages) {
        let (expected, actual) = (hex::decode(line).unwrap(), encode(&message));
        // Another version of zstd may compress to other bytes.
        if ![&expected, &actual].iter().all(|encoded| encoded.starts_with(COMPRESSED_FRAME_PREFIX)) {
            assert_eq!(hex::encode(actual), line, "{message:?}");
        }
        assert_eq!(decode(&expected), Ok(message));
    }
}

#[test]
fn server_messages_keep_their_encoding() {
    let lines = include_str!("server-0.2.0.hex");
    assert_encodings(lines, list_server_messages(), ServerMessage::encode, ServerMessage::decode);
}

#[test]
fn an_offer_of_envelopes_keeps_its_encoding() {
    let message = DeviceMessage::Fenced { epoch: EPOCH, body: DeviceBody::Client(client::create_envelope_offer()) };
    assert_encodings(include_str!("offer-0.5.0.hex"), vec![message], DeviceMessage::encode, DeviceMessage::decode);
}

#[test]
fn the_messages_of_content_keep_their_encoding() {
    let part = ContentPart { chunk_id: "c".into(), offset: 2, is_last: true, data: "d".into() };
    let requests = [
        ClientRequest::RequestContentTurn { byte_count: 1 },
        ClientRequest::ContentTurn { parts: vec![part], remaining_bytes: 3 },
        ClientRequest::DiscardContent("c".into()),
    ];
    let replies = [
        ClientReply::ContentTurnGranted { max_bytes: 4 },
        ClientReply::ContentPlaced(vec!["c".into()]),
        ClientReply::ContentDeclined,
    ];
    let requests = requests.map(|request| DeviceMessage::Fenced { epoch: EPOCH, body: DeviceBody::Client(request) });
    let replies = replies.map(|reply| ServerMessage::Fenced { epoch: EPOCH, body: ServerBody::Client(reply) });
    let (request_lines, reply_lines) = include_str!("content-0.5.0.hex").split_once("\n\n").unwrap();
    assert_encodings(request_lines, requests.into(), DeviceMessage::encode, DeviceMessage::decode);
    assert_encodings(reply_lines, replies.into(), ServerMessage::encode, ServerMessage::decode);
}

#[test]
fn device_messages_keep_their_encoding() {
    let lines = include_str!("device-0.2.0.hex");
    assert_encodings(lines, list_device_messages(), DeviceMessage::encode, DeviceMessage::decode);
}
