use super::*;
use crate::harness::Site;

const WARD_QUERY: &str = "/v1/indexes/ward/records?equal=a";

fn define_indexes(device: &Node) {
    save_request(device, "PUT", "/v1/indexes/ward", &json!({"collection": "patients", "field": "ward"}));
    save_request(
        device,
        "PUT",
        "/v1/indexes/name",
        &json!({"collection": "patients", "field": "name", "text": "words"}),
    );
}

#[test]
fn pending_records_and_attachments_stay_listed_during_their_upload() {
    let (_site, _server, devices) = Site::start(7);
    let device = &devices[0];
    create_subscription(device, "visits", &json!({"collection": "visits"}));
    set_suspended(device, true);
    for index in 0..10 {
        device.enqueue_write("PUT", &format!("visits/{index}"), &json!({}));
        device.enqueue_write("PUT", &format!("visits/{index}/attachments/photo"), &json!("x".repeat(300_000)));
    }
    device.enqueue_write("PUT", "notes/1", &json!({}));
    assert_eq!(device.send_get("/v1/records/notes").0, 503);
    assert_eq!(device.send_get("/v1/records/notes?partial=true").1["complete"], false);
    let check_lists = || {
        let is_uploaded = device.get_status()["pending_writes"] == 0;
        assert_eq!(list_ids(device, "/v1/records/visits?limit=4"), Vec::from_iter((0..10).map(|id| id.to_string())));
        assert_eq!(list_members(device, "/v1/records/visits/9/attachments?limit=4", "name"), ["photo"]);
        assert_eq!(list_ids(device, "/v1/records/notes?partial=true"), ["1"]);
        is_uploaded
    };
    assert!(!check_lists());
    set_suspended(device, false);
    wait_until("the outbox is uploaded", check_lists);
}

#[test]
fn an_index_subscription_has_no_outdated_record_and_answers_offline_after_any_edit() {
    let (_site, _server, devices) = Site::start_with_server_arguments(7, "--seal-interval 1h");
    let (author, editor) = (&devices[0], &devices[1]);
    define_indexes(editor);
    for id in ["deleted", "kept", "moved"] {
        author.save_write("PUT", &format!("patients/{id}"), &json!({"ward": "a", "name": id}));
    }
    editor.save_write("DELETE", "patients/deleted", &Value::Null);
    for key in ["patients/moved", "patients/uncached"] {
        editor.save_write("PUT", key, &json!({"ward": "b"}));
    }
    create_subscription(author, "ward", &json!({"index": "ward", "equal": "a"}));
    set_suspended(author, true);
    assert_eq!(list_ids(author, WARD_QUERY), ["kept"]);
    assert_eq!(author.send_get("/v1/records/patients/deleted").0, 404);

    for (key, is_complete) in [("patients/moved", true), ("patients/uncached", false)] {
        author.enqueue_write("PATCH", key, &json!({"ward": "a"}));
        assert_eq!(author.send_get(WARD_QUERY).1["complete"], is_complete);
        assert_eq!(list_ids(author, WARD_QUERY), ["kept", "moved"]);
    }
    assert_eq!(list_ids(author, "/v1/indexes/name/records?prefix=ke&subscription=ward"), ["kept"]);
}

#[test]
fn search_and_descending_order_agree_online_and_offline() {
    let (_site, server, devices) = Site::start(7);
    let device = &devices[0];
    define_indexes(device);
    for (index, name) in
        ["Ángela Ruiz Muñoz", "María García-López", "Ahmed Al Hassan", "Fatou N'Diaye", "Ana Ruiz"].iter().enumerate()
    {
        device.save_write("PUT", &format!("patients/{index}"), &json!({"name": name, "ward": "a"}));
        if index == 2 {
            server.wait_until_sealed();
        }
    }
    create_subscription(device, "all", &json!({"collection": "patients"}));
    for source in ["consistency=confirmed", "subscription=all"] {
        for (query, expected) in [
            ("indexes/name/records?prefix=Ruiz Ángela", &["0"][..]),
            ("indexes/name/records?prefix=garcia-lopez", &["1"]),
            ("indexes/name/records?equal=Al-Hassan", &["2"]),
            ("indexes/name/records?prefix=ndiaye", &["3"]),
            ("indexes/name/records?prefix=an ruiz&order=descending", &["4", "0"]),
            ("indexes/ward/records?order=descending", &["4", "3", "2", "1", "0"]),
            ("records/patients?order=descending", &["4", "3", "2", "1", "0"]),
        ] {
            assert_eq!(list_ids(device, &format!("/v1/{query}&limit=2&{source}")), expected, "{query} with {source}");
        }
    }
}
