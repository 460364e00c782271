use pallas_codec::entry::Operation::{Delete, Put};
use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_wire::client_message::{ClientReply, ClientRequest, NEXT_WRITE_PRODUCER};
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::erasure::compute_key_digest;
use pallas_wire::write::Change;
use serde_json::{Value, json};

use super::fixture::{Fixture, create_change, create_key};

#[test]
fn an_erasure_reaches_offline_reads_while_older_own_writes_are_unsealed() {
    let (mut fixture, erased_ids) = (Fixture::create_online(), ["cached", "written"]);
    fixture.server.save_change(create_change("cached", Put, json!({"note": "secret"})));
    fixture.read_record("cached").unwrap();
    fixture.submit_write("written", Put, json!({"note": "secret"}));
    fixture.submit_write("other", Put, json!({"note": "kept"}));
    fixture.exchange_messages();

    erased_ids.into_iter().for_each(|id| fixture.server.save_change(create_change(id, Delete, Value::Null)));
    let key_digests = erased_ids.map(|id| compute_key_digest(&create_key(id)));
    let marker = json!({"reason": "record", "key_digests": key_digests, "is_complete": false});
    let marker_key = RecordKey { collection: ERASURE_COLLECTION.into(), id: "1".into() };
    fixture.server.save_change(Change::new(marker_key, Put, marker.to_string()));
    fixture.notice.erased_position = fixture.server.get_position();

    for announce in [Fixture::send_notice, Fixture::announce_seal] {
        announce(&mut fixture);
        fixture.exchange_messages();
        fixture.restart();
        assert_eq!(erased_ids.map(|id| fixture.read_record(id)), [Ok(Value::Null), Ok(Value::Null)]);
        assert_eq!(fixture.read_record("other"), Ok(json!({"note": "kept"})));
        fixture.connect();
    }
}

#[test]
fn a_device_confirms_a_marker_only_after_its_notice() {
    let mut fixture = Fixture::create_online();
    let ask_position = |fixture: &mut Fixture| {
        fixture.deliver_reply(ClientReply::AskKnownErasures(WriteId { producer: NEXT_WRITE_PRODUCER, sequence: 7 }));
        fixture.take_requests().into_iter().find_map(|request| match request {
            ClientRequest::KnownErasures { known, .. } => Some(known?.position.0),
            _ => None,
        })
    };

    assert_eq!(ask_position(&mut fixture), Some(0));
    fixture.notice.erased_position = WritePosition(7);
    fixture.send_notice();
    assert_eq!(ask_position(&mut fixture), Some(7));
}
