//! A bulk load belongs to one client, and holds the site only while that client is active.

use pallas_server::admin::{AdminClient, SegmentLayout};

use super::*;

#[test]
fn a_silent_import_yields_to_a_waiting_write_and_cannot_commit_afterwards() {
    let (site, _primary, devices) = Site::start(7);
    let mut client = AdminClient::connect(&site.get_path("primary")).unwrap();
    client.stage_writes(Vec::new()).unwrap();
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));
    assert!(client.commit_staged_writes(SegmentLayout::Single).is_err());
}
