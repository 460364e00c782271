//! What a device knows of deleted records and their attachments.

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::Outcome::{Applied, Overwrote};
use pallas_codec::entry::{ProducerId, WriteId, WritePosition};
use pallas_wire::attachment::{Attachment, AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::query::Query;
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, create_change, create_key};
use super::subscriptions::subscribe_to_prefix;
use crate::storage::Table;
use crate::{ClientError, Consistency};

fn create_photo_key() -> AttachmentKey {
    AttachmentKey::new(COLLECTION, "a", "photo")
}

fn create_photo_change() -> Change {
    let photo = Attachment { key: create_photo_key(), content_type: String::new(), size: 0, upload_id: "1".into() };
    photo.create_change(photo.key.create_descriptor_key())
}

fn create_photo_query() -> Query {
    Query::Get { key: create_photo_key().create_descriptor_key() }
}

/// Returns whether a read shows the photo, with the check that a driver adds.
fn is_photo_shown(fixture: &mut Fixture) -> Result<bool, ClientError> {
    let descriptor = fixture.run_query(create_photo_query())?;
    Ok(!descriptor.is_null() && !fixture.client.is_record_deleted(&mut fixture.storage, &create_key("a"))?)
}

/// Removes the row of record "a", as an eviction does, and restarts the device offline.
fn evict_record(fixture: &mut Fixture) {
    let encoded_key = postcard::to_stdvec(&create_key("a")).unwrap();
    let row_count = fixture.storage.entries.len();
    fixture.storage.entries.retain(|(table, _), row| {
        *table != Table::Cache || !row.windows(encoded_key.len()).any(|bytes| bytes == encoded_key)
    });
    assert_eq!(fixture.storage.entries.len(), row_count - 1);
    fixture.restart();
}

#[test]
fn each_way_to_learn_of_a_deletion_hides_the_attachments() {
    let (key, get_photo) = (create_photo_key(), create_photo_query());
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
        fixture.server.save_change(create_photo_change());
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
fn a_listed_attachment_outdates_an_older_deletion() {
    let (collection, prefix) = (ATTACHMENT_COLLECTION.into(), create_descriptor_prefix(COLLECTION, "a"));
    let list = Query::List { collection, prefix, after: None, limit: 9, order: Default::default(), as_of: None };
    let consistencies = [Consistency::Available, Consistency::Confirmed];
    for (query, consistency, is_sealed) in
        itertools::iproduct!([create_photo_query(), list], consistencies, [false, true])
    {
        let mut fixture = Fixture::create_online();
        fixture.submit_write("a", Put, json!({}));
        fixture.submit_write("a", Delete, Value::Null);
        fixture.exchange_messages();
        if is_sealed {
            fixture.seal_log();
        }
        fixture.server.save_change(create_change("a", Put, json!({"ward": 4})));
        fixture.server.save_change(create_photo_change());
        fixture.server.save_change(create_change("b", Put, json!({})));
        let read_id = fixture.start_read(query.clone(), consistency);
        fixture.exchange_messages();
        let shown_versions = fixture.find_result(read_id).unwrap().unwrap().shown_versions;
        assert!(shown_versions.versions.iter().all(|shown| shown.key != create_key("a")));

        fixture.seal_log();
        fixture.restart();
        assert_eq!(is_photo_shown(&mut fixture), Ok(true), "{query:?}, {consistency:?}, sealed: {is_sealed}");
    }
}

#[test]
fn an_older_deletion_hides_no_own_attachment_in_a_servers_answer() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Delete, Value::Null);
    fixture.exchange_messages();
    fixture.server.save_change(create_change("a", Put, json!({})));
    fixture.start_read(create_photo_query(), Consistency::Available);
    let replies = fixture.take_replies();
    fixture.submit_changes(vec![create_photo_change()]).unwrap();
    replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    fixture.exchange_messages();
    fixture.disconnect();
    assert_eq!(is_photo_shown(&mut fixture), Ok(true));
}

#[test]
fn a_delayed_or_logged_deletion_hides_no_newer_attachment() {
    for is_delayed in [true, false] {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(create_change("a", Put, json!({})));
        if is_delayed {
            fixture.read_record("a").unwrap();
        }
        fixture.server.save_change(create_change("a", Delete, Value::Null));
        fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
        let mut replies = fixture.take_replies();
        replies.extract_if(.., |_| !is_delayed).for_each(|reply| fixture.deliver_reply(reply));
        fixture.server.save_change(create_change("a", Put, json!({})));
        fixture.server.save_change(create_photo_change());
        fixture.start_read(create_photo_query(), Consistency::Available);
        fixture.run_round_trip();

        replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        fixture.read_output(Query::History { key: create_key("a"), after: WritePosition(0), limit: 2 }).unwrap();
        fixture.disconnect();
        assert_eq!(is_photo_shown(&mut fixture), Ok(true), "delayed: {is_delayed}");
    }
}

#[test]
fn the_eviction_of_a_record_restores_no_attachment_after_an_own_deletion() {
    let (photo, deletion) = (create_photo_change(), create_change("a", Delete, Value::Null));
    let put = create_change("a", Put, json!({}));
    for (changes, expected) in [
        (vec![&photo, &deletion], false),
        (vec![&deletion, &photo], false),
        (vec![&photo, &deletion, &put], true),
        (vec![&deletion, &photo, &put], true),
    ] {
        let mut fixture = Fixture::create_online();
        changes.iter().for_each(|&change| _ = fixture.submit_changes(vec![change.clone()]).unwrap());
        fixture.exchange_messages();
        fixture.seal_log();
        evict_record(&mut fixture);
        assert_eq!(is_photo_shown(&mut fixture), Ok(expected), "{changes:?}");
    }
}

#[test]
fn the_eviction_of_a_foreign_deletion_restores_no_attachment_of_the_outbox() {
    for is_restored in [false, true] {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(create_change("a", Put, json!({})));
        fixture.submit_changes(vec![create_photo_change()]).unwrap();
        fixture.read_record("a").unwrap();
        fixture.server.save_change(create_change("a", Delete, Value::Null));
        fixture.read_record("a").unwrap();

        evict_record(&mut fixture);
        assert_eq!(is_photo_shown(&mut fixture), Ok(false));

        fixture.connect();
        if is_restored {
            fixture.server.save_change(create_change("a", Put, json!({})));
            fixture.read_record("a").unwrap();
        }
        fixture.seal_log();
        fixture.restart();
        assert_eq!(is_photo_shown(&mut fixture) == Ok(true), is_restored);
        assert!(!fixture.storage.entries.keys().any(|(_, key)| key.starts_with(b"deletion/")));
    }
}

#[test]
fn an_attachment_before_the_recreation_of_its_record_stays_cached() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Delete, Value::Null);
    fixture.exchange_messages();
    fixture.seal_log();
    fixture.submit_changes(vec![create_photo_change()]).unwrap();
    fixture.submit_write("a", Put, json!({}));
    fixture.exchange_messages();

    fixture.seal_log();

    fixture.restart();
    assert_eq!(is_photo_shown(&mut fixture), Ok(true));
    assert!(!fixture.storage.entries.keys().any(|(_, key)| key.starts_with(b"deletion/")));
}

#[test]
fn the_eviction_of_a_record_restores_no_attachment_of_a_delayed_answer() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("a", Put, json!({})));
    fixture.server.save_change(create_photo_change());
    fixture.read_record("a").unwrap();
    fixture.start_read(create_photo_query(), Consistency::Available);
    let replies = fixture.take_replies();
    fixture.server.save_change(create_change("a", Delete, Value::Null));
    fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
    fixture.run_round_trip();
    replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    evict_record(&mut fixture);
    assert_eq!(is_photo_shown(&mut fixture), Ok(false));
}

#[test]
fn a_put_may_restore_attachments_until_it_is_saved_or_followed_by_a_deletion() {
    let mut fixture = Fixture::create_online();
    let find_put = |fixture: &mut Fixture| fixture.client.find_pending_put(&mut fixture.storage, &create_key("a"));
    for _ in 0..2 {
        fixture.submit_write("a", Delete, Value::Null);
        assert_eq!(find_put(&mut fixture), Ok(None));
        let write_id = fixture.submit_write("a", Put, json!({}));
        fixture.submit_write("a", Patch, json!({}));
        assert_eq!(find_put(&mut fixture), Ok(Some(write_id)));
    }
    fixture.exchange_messages();
    fixture.submit_write("a", Patch, json!({}));
    assert_eq!(find_put(&mut fixture), Ok(None));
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
