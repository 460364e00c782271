use super::*;
use crate::harness::Site;

#[test]
fn a_wide_patch_and_an_oversized_record_stop_neither_the_site_nor_its_spare() {
    let (mut site, mut server, devices) = Site::start_with_server_arguments(7, "");
    let create_members =
        |value: Value| Value::from_iter((0..200_000).map(|index| (format!("i{index}"), value.clone())));
    let text = "a".repeat(9_000_000);
    for (method, patch, expected) in [
        ("PUT", create_members(json!(1)), "applied"),
        ("PATCH", create_members(Value::Null), "applied"),
        ("PATCH", json!({ "first": text }), "applied"),
        ("PATCH", json!({ "second": text }), "conflict"),
    ] {
        assert_eq!(devices[0].save_write(method, "ledgers/stock", &patch)["outcome"], expected);
    }
    server.kill();
    let _spare = site.start_spare("spare");
    assert!(devices[1].read_confirmed("ledgers/stock") == json!({ "first": text }));
}
