//! Translates between the state machine and the endpoint for other devices.

use pallas_device_core::{PeerInput, PeerOutput};
use pallas_net::{PeerEndpoint, PeerEvent};
use pallas_wire::relay::PeerMessage;

pub fn decode_peer_event(endpoint: &PeerEndpoint, event: PeerEvent) -> PeerInput {
    match event {
        PeerEvent::Connected { id, peer } => PeerInput::Connected { connection: id, peer: *peer },
        PeerEvent::Message { id, bytes } => match PeerMessage::decode(&bytes) {
            Ok(message) => PeerInput::Message { connection: id, message },
            Err(error) => {
                tracing::warn!(connection = id.0, %error, "closing the connection to another device");
                endpoint.close_connection(id);
                PeerInput::Disconnected { connection: id }
            }
        },
        PeerEvent::Disconnected { id } => PeerInput::Disconnected { connection: id },
        PeerEvent::NeighborsCounted(count) => PeerInput::NeighborsCounted(count),
    }
}

pub fn deliver_peer_output(endpoint: &mut PeerEndpoint, output: PeerOutput) {
    endpoint.set_mode(output.mode);
    for (connection, message) in output.messages {
        endpoint.send_message(connection, message.encode().into());
    }
    output.closed_connections.into_iter().for_each(|connection| endpoint.close_connection(connection));
}
