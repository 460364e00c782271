//! What a device knows of deleted records and their attachments.

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::Outcome::{Applied, Overwrote};
use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::query::Query;
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, create_change, create_key};
use super::subscriptions::subscribe_to_prefix;
use crate::Consistency;

#[test]
fn each_way_to_learn_of_a_deletion_hides_the_attachments() {
    let key = AttachmentKey::new(COLLECTION, "a", "photo");
    let photo = Attachment { key: key.clone(), content_type: String::new(), size: 0, upload_id: "1".into() };
    let get_photo = Query::Get { key: key.create_descriptor_key() };
    let get_record = Query::Get { key: create_key("a") };
    let history = Query::History { key: create_key("a"), after: WritePosition(0), limit: 9 };
    for (is_own, is_subscribed, queries) in [
        (true, false, vec![get_record.clone()]),
        (false, false, vec![history.clone()]),
        (false, false, vec![get_record, history]),
        (false, true, vec![]),
        (false, false, vec![Query::Conflicts { filter: Default::default(), after: WritePosition(0), limit: 9 }]),
    ] {
        let mut fixture = Fixture::create_online();
        if is_subscribed {
            subscribe_to_prefix(&mut fixture, "");
        }
        if is_own {
            fixture.submit_write("a", Put, json!({}));
        }
        fixture.exchange_messages();
        fixture.server.save_change(photo.create_change(key.create_descriptor_key()));
        let read_id = fixture.start_read(get_photo.clone(), Consistency::Available);
        let photo_reply = fixture.take_replies();
        let deletion = Change { read_version: Some(WritePosition(0)), ..create_change("a", Delete, Value::Null) };
        let id = WriteId { producer: ProducerId([9; 12]), sequence: 1 };
        fixture.server.save_change(create_change("a", Put, json!({})));
        fixture
            .server
            .save_write(Write { id, previous_producer_write: None, time_ms: 0, changes: vec![deletion] }, "third");
        photo_reply.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        assert!(fixture.find_result(read_id).unwrap().is_ok());
        fixture.send_notice();
        fixture.exchange_messages();
        queries.iter().for_each(|query| _ = fixture.read_output(query.clone()).unwrap());

        fixture.restart();
        assert_eq!(fixture.run_query(get_photo.clone()), Ok(Value::Null), "{queries:?}");
        assert!(fixture.client.load_overlaid_entry(&mut fixture.storage, &create_key("a")).unwrap().is_deleted);
        assert_eq!(fixture.client.may_have_restored_attachment(&mut fixture.storage, &key), Ok(false));

        // The receipt shows that the record has returned, and not its value.
        fixture.server.save_change(create_change("a", Put, json!({})));
        fixture.submit_write("a", Patch, json!({"ward": 1}));
        fixture.connect();
        (0..2).for_each(|_| fixture.run_round_trip());
        assert_eq!(fixture.client.may_have_restored_attachment(&mut fixture.storage, &key), Ok(true));
    }
}

#[test]
fn only_a_pending_put_of_a_deleted_record_is_a_recreation() {
    let mut fixture = Fixture::create_online();
    for (operation, value, is_recreation) in
        [(Put, json!({}), false), (Delete, Value::Null, false), (Put, json!({}), true), (Put, json!({}), false)]
    {
        let write_id = fixture.submit_write("a", operation, value);
        let actual = fixture.client.find_pending_recreation(&mut fixture.storage, &create_key("a"));
        assert_eq!(actual, Ok(is_recreation.then_some(write_id)));
        fixture.exchange_messages();
    }
}

#[test]
fn a_read_of_a_deletion_supersedes_only_the_own_puts_before_it() {
    for (is_sealed, consistency) in
        itertools::iproduct!([false, true], [Consistency::Available, Consistency::Confirmed])
    {
        let mut fixture = Fixture::create_online();
        let save_put = |fixture: &mut Fixture| {
            fixture.submit_write("a", Put, json!({}));
            fixture.exchange_messages();
            let outcome = fixture.server.log.last().unwrap().outcome;
            fixture.server.save_change(create_change("a", Delete, Value::Null));
            outcome
        };
        save_put(&mut fixture);
        let read_id = fixture.start_read(Query::Get { key: create_key("a") }, consistency);
        fixture.exchange_messages();
        let shown_versions = fixture.find_result(read_id).unwrap().unwrap().shown_versions;
        fixture.client.record_read(&mut fixture.storage, &shown_versions).unwrap();
        for expected in [Applied, Overwrote] {
            if is_sealed {
                fixture.seal_log();
            }
            assert_eq!(save_put(&mut fixture), expected, "sealed: {is_sealed}, {consistency:?}");
        }
    }
}
