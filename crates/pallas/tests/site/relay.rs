//! Devices without a server keep copies of each other's pending writes, and deliver them.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value, wait_until};

const SITE_DEVICE_COUNT: usize = 7;

/// A phone that can be started in the field, where it reaches only its team, or at the site, where it reaches only the server.
pub struct Phone {
    pub node: Node,
    peer_address: String,
}

impl Phone {
    /// Enrols a phone whose credential file exists, and stops it.
    fn enrol(site: &mut Site, name: &str) -> Self {
        let mut phone = Self { node: site.create_device(name, ""), peer_address: site.allocate_address().to_string() };
        phone.node.start();
        wait_until("the phone has its proof", || phone.get_relay_status()["has_enrolment_proof"] == true);
        phone.node.kill();
        phone
    }

    fn start_in_field(&mut self, site: &mut Site, peer_addresses: &[String]) {
        self.node.kill();
        let arguments = format!("--peer-listen {} --peer {}", self.peer_address, peer_addresses.join(","));
        self.node = site.create_node(&self.node.name, &format!("device --listen 127.0.0.1:0 {arguments}"));
        self.node.start();
    }

    fn start_at_site(&mut self, site: &mut Site) {
        self.node.kill();
        self.node = site.create_device(&self.node.name, "");
        self.node.start();
    }

    fn get_relay_status(&self) -> Value {
        self.node.get_status()["relay"].take()
    }

    /// Returns the ids of `count` new pending writes.
    fn register_people(&self, count: usize) -> Vec<String> {
        let register = |index| {
            let id = format!("{}-{}", self.node.name, rand::random::<u64>());
            self.node.enqueue_write("PUT", &format!("patients/{id}"), &json!({"name": id, "index": index}))
        };
        (0..count).map(register).collect()
    }

    pub fn wait_for_copy_count(&self, write_id: &str, expected: usize) {
        wait_until(&format!("write {write_id} has {expected} copies"), || {
            let (_, body) = self.node.send_get(&format!("/v1/writes/{write_id}"));
            assert_eq!(body["state"], "pending");
            body["copy_count"] == expected
        });
    }

    fn wait_for_carried_writes(&self, expected: usize) {
        let description = format!("{} carries {expected} writes", self.node.name);
        wait_until(&description, || self.get_relay_status()["carried_writes"] == expected);
    }
}

pub fn enrol_team(site: &mut Site, names: impl IntoIterator<Item = String>) -> Vec<Phone> {
    let enrol_phone = |name: String| {
        site.issue_credential("device", &name);
        Phone::enrol(site, &name)
    };
    names.into_iter().map(enrol_phone).collect()
}

pub fn start_team_in_field(site: &mut Site, team: &mut [Phone]) {
    let addresses = Vec::from_iter(team.iter().map(|phone| phone.peer_address.clone()));
    team.iter_mut().for_each(|phone| phone.start_in_field(site, &addresses));
}

/// Returns the ids of the logged writes to `patients` by author, in the log's order.
fn read_logged_writes(reader: &Node) -> BTreeMap<String, Vec<String>> {
    let (mut writes, mut after) = (BTreeMap::<_, Vec<_>>::new(), Some(0));
    while let Some(position) = after {
        let (_, page) = reader.retry_get(&format!("/v1/changes?collection=patients&limit=1000&after={position}"));
        for item in page["items"].as_array().unwrap() {
            assert_eq!(item["outcome"], "applied");
            let [device, write_id] = ["device", "write_id"].map(|member| item[member].as_str().unwrap().to_owned());
            writes.entry(device).or_default().push(write_id);
        }
        after = page["next"].as_u64();
    }
    writes
}

#[test]
fn one_phone_delivers_the_writes_of_a_team_that_has_lost_two() {
    const WRITE_COUNT: usize = 200;
    let (mut site, _primary, devices) = Site::start(SITE_DEVICE_COUNT);
    let mut team = enrol_team(&mut site, (0..8).map(|index| format!("phone-{index}")));
    start_team_in_field(&mut site, &mut team);
    let expected =
        BTreeMap::from_iter(team.iter().map(|phone| (phone.node.name.clone(), phone.register_people(WRITE_COUNT))));
    for phone in &team {
        phone.wait_for_copy_count(expected[&phone.node.name].last().unwrap(), 7);
        assert_eq!(phone.get_relay_status()["copied_writes"], WRITE_COUNT);
    }

    team.truncate(6);
    team.iter_mut().for_each(|phone| phone.node.kill());
    team[0].start_at_site(&mut site);

    team[0].wait_for_carried_writes(0);
    wait_until("the carrier's own writes are saved", || team[0].node.get_status()["pending_writes"] == 0);
    assert_eq!(read_logged_writes(&devices[0]), expected);
    for phone in &mut team[1..] {
        phone.start_at_site(&mut site);
        phone.node.wait_until_saved(expected[&phone.node.name].last().unwrap());
        phone.wait_for_carried_writes(0);
    }
    assert_eq!(read_logged_writes(&devices[0]), expected);
}

#[test]
fn a_phone_of_another_team_delivers_the_records_and_the_photo_of_a_phone_that_it_has_never_met() {
    let (mut site, _primary, devices) = Site::start(SITE_DEVICE_COUNT);
    let mut phones = enrol_team(&mut site, ["author", "colleague", "courier"].map(String::from));
    // Each start has a producer of its own.
    start_team_in_field(&mut site, &mut phones[..1]);
    let mut expected = vec![phones[0].node.enqueue_write("PUT", "patients/ana", &json!({"name": "Ana"}))];
    phones[0].node.wait_for_page_text("No other device has a copy of 1 change.");
    start_team_in_field(&mut site, &mut phones[..2]);
    let photo = Vec::from_iter((0..600_000).map(|_| rand::random::<u8>()));
    let request = phones[0].node.build_request("PUT", "/v1/records/patients/ana/attachments/photo");
    assert_eq!(request.body(photo.clone()).send().unwrap().status(), 202);
    expected.extend(phones[0].register_people(3));
    phones[0].wait_for_copy_count(expected.last().unwrap(), 1);
    phones[0].node.wait_for_page_text("Another device has a copy of each waiting change.");
    phones[1].node.wait_for_page_text("Kept here for other devices");
    let write_count = phones[0].node.get_status()["pending_writes"].as_u64().unwrap() as usize;
    phones[0].node.kill();

    start_team_in_field(&mut site, &mut phones[1..]);
    phones[2].wait_for_carried_writes(write_count);
    phones[1].node.kill();
    phones[2].start_at_site(&mut site);

    phones[2].wait_for_carried_writes(0);
    assert_eq!(read_logged_writes(&devices[0]), [("author".to_owned(), expected)].into());
    assert_eq!(devices[0].read_attachment("patients/ana/attachments/photo"), Some(photo));
}

const PHOTO_PATH: &str = "patients/ana/attachments/photo";

/// Has the first of `phones` take a photo in the background, and returns it once all others have a copy.
fn take_copied_photo(site: &mut Site, phones: &mut [Phone]) -> Vec<u8> {
    start_team_in_field(site, &mut phones[..1]);
    let (author, photo) = (&phones[0].node, Vec::from_iter((0..600_000).map(|_| rand::random::<u8>())));
    author.enqueue_write("PUT", "patients/ana", &json!({"name": "Ana"}));
    let request = author.build_request("PUT", &format!("/v1/records/{PHOTO_PATH}?background=true"));
    let upload: Value = request.body(photo.clone()).send().unwrap().json().unwrap();
    start_team_in_field(site, phones);
    phones[0].wait_for_copy_count(upload["write_id"].as_str().unwrap(), phones.len() - 1);
    phones[0].node.wait_for_page_text("Another device has a copy of each waiting change.");
    photo
}

/// Waits until `phone` has saved all, and no longer stores anything for others.
fn wait_until_settled(phone: &Phone) {
    wait_until("the phone has no pending write, upload or copy", || {
        let status = phone.node.get_status();
        [&status["pending_writes"], &status["background_uploads"], &status["relay"]["carried_writes"]] == [0; 3]
    });
}

/// Returns the outcomes of the logged versions of attachments.
fn read_attachment_outcomes(reader: &Node) -> Vec<Value> {
    let (_, page) = reader.retry_get("/v1/changes?collection=_attachments&after=0");
    page["items"].as_array().unwrap().iter().map(|item| item["outcome"].clone()).collect()
}

#[test]
fn a_carrier_delivers_a_background_upload_and_its_author_adds_no_duplicate() {
    let (mut site, _primary, devices) = Site::start(SITE_DEVICE_COUNT);
    let mut phones = enrol_team(&mut site, ["author", "first", "second"].map(String::from));
    // The second photo replaces the first.
    take_copied_photo(&mut site, &mut phones);
    let photo = take_copied_photo(&mut site, &mut phones);
    let upload_id = phones[0].node.send_get("/v1/uploads").1["items"][0]["upload_id"].take();
    let path = format!("/v1/uploads/{}", upload_id.as_str().unwrap());
    assert_eq!(phones[0].node.build_request("DELETE", &path).send().unwrap().status(), 400);
    phones.iter_mut().for_each(|phone| phone.node.kill());

    phones[2].start_at_site(&mut site);

    wait_until("the carrier has delivered the photo", || {
        devices[0].read_attachment(PHOTO_PATH).as_ref() == Some(&photo)
    });
    for phone in &mut phones[..2] {
        phone.start_at_site(&mut site);
        wait_until_settled(phone);
    }
    assert_eq!(phones[0].node.read_attachment(PHOTO_PATH), Some(photo));
    assert_eq!(read_attachment_outcomes(&devices[0]), ["applied"]);
}

#[test]
fn a_delivered_upload_conflicts_with_no_other_write_of_its_author() {
    let (mut site, _primary, devices) = Site::start(SITE_DEVICE_COUNT);
    let mut phones = enrol_team(&mut site, ["author", "carrier"].map(String::from));
    take_copied_photo(&mut site, &mut phones);
    let photo = take_copied_photo(&mut site, &mut phones);
    phones[1].node.kill();
    phones[0].node.enqueue_write("DELETE", PHOTO_PATH, &Value::Null);
    phones[0].node.kill();

    phones[1].start_at_site(&mut site);
    wait_until_settled(&phones[1]);
    assert_eq!(devices[0].read_attachment(PHOTO_PATH), Some(photo));
    phones[0].start_at_site(&mut site);
    wait_until_settled(&phones[0]);

    assert_eq!(devices[0].read_attachment(PHOTO_PATH), None);
    assert_eq!(read_attachment_outcomes(&devices[0]), ["applied"; 2]);
}

#[test]
fn a_carrier_delivers_no_background_upload_that_its_author_has_completed() {
    let (mut site, _primary, devices) = Site::start(SITE_DEVICE_COUNT);
    let mut phones = enrol_team(&mut site, ["author", "carrier"].map(String::from));
    let photo = take_copied_photo(&mut site, &mut phones);
    phones[1].node.kill();
    phones[0].start_at_site(&mut site);
    wait_until_settled(&phones[0]);
    phones[0].node.kill();

    phones[1].start_at_site(&mut site);

    wait_until_settled(&phones[1]);
    assert_eq!(devices[0].read_attachment(PHOTO_PATH), Some(photo));
    assert_eq!(read_attachment_outcomes(&devices[0]), ["applied"]);
}

#[test]
fn devices_connect_to_each_other_only_while_their_server_is_dead() {
    let mut site = Site::create();
    let mut primary = site.create_server("primary", "--seal-interval 1s");
    site.run_command("site init --credential primary.credential --data-dir primary");
    primary.start();
    let addresses = Vec::from_iter((0..SITE_DEVICE_COUNT).map(|_| site.allocate_address().to_string()));
    let start_device = |address| site.start_device(&format!("--peer-listen {address} --peer {}", addresses.join(",")));
    let mut devices = Vec::from_iter(addresses.iter().map(start_device));
    let wait_for_relay_status = |devices: &[Node], member: &str, expected: Value| {
        let has_value = |device: &Node| device.get_status()["relay"][member] == expected;
        wait_until(&format!("{member} is {expected}"), || devices.iter().all(has_value));
    };
    wait_for_relay_status(&devices, "has_enrolment_proof", true.into());
    primary.kill();
    let write_id = devices[0].enqueue_write("PUT", "patients/ana", &json!({"allergy": "penicillin"}));
    wait_for_relay_status(&devices[1..], "carried_writes", 1.into());

    devices.remove(0);
    let _spare = site.start_spare("spare");

    wait_for_relay_status(&devices, "peer_count", 0.into());
    let logged = wait_for_value("the write is logged", || read_logged_writes(&devices[0]).remove("device-0"));
    assert_eq!(logged, [write_id]);
    wait_for_relay_status(&devices, "carried_writes", 0.into());
}

/// Returns the response to a read of `path` that includes peers.
fn read_provisional(phone: &Phone, path: &str) -> Value {
    phone.node.send_get(&format!("/v1/{path}{}include=peers", if path.contains('?') { "&" } else { "?" })).1
}

fn subscribe_team(site: &mut Site, team: &mut [Phone]) {
    for phone in team {
        phone.start_at_site(site);
        assert_eq!(phone.node.retry_get("/v1/indexes/names/records?consistency=confirmed").0, 200);
        for collection in ["patients", "stock"] {
            let path = format!("/v1/subscriptions/{collection}");
            assert_eq!(phone.node.send_request("PUT", &path, &json!({"collection": collection})).0, 200);
            wait_until("the subscription is complete", || phone.node.send_get(&path).1["complete"] == true);
        }
    }
}

#[test]
fn a_team_sees_its_own_work_once_also_after_one_phone_has_delivered_it() {
    const WRITE_COUNT: usize = 200;
    let (mut site, _primary, devices) = Site::start(SITE_DEVICE_COUNT);
    let definition = json!({"collection": "patients", "field": "name"});
    assert_eq!(devices[0].send_request("PUT", "/v1/indexes/names?wait=saved", &definition).0, 200);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 100}));
    let mut team = enrol_team(&mut site, (0..4).map(|index| format!("phone-{index}")));
    subscribe_team(&mut site, &mut team);
    start_team_in_field(&mut site, &mut team);
    for (index, phone) in team.iter().enumerate() {
        phone.register_people(WRITE_COUNT);
        phone.node.enqueue_write("PATCH", "stock/ors", &json!({"shelf": index.min(1)}));
        phone.node.enqueue_write("POST", "stock/ors/increment", &json!({"count": -10}));
    }
    let wait_for_counts = |phone: &Phone, stock_count: usize| {
        wait_until("the stock adds up", || {
            read_provisional(phone, "records/stock/ors")["value"]["count"] == stock_count
        });
        let count_items = |path| read_provisional(phone, path)["items"].as_array().unwrap().len();
        assert_eq!(count_items("records/patients?limit=2000"), 4 * WRITE_COUNT);
        assert_eq!(count_items("indexes/names/records?prefix=phone-3&limit=2000"), WRITE_COUNT);
    };

    team.iter().for_each(|phone| wait_for_counts(phone, 60));
    let stock = read_provisional(&team[0], "records/stock/ors");
    assert_eq!((&stock["pending"], &stock["concurrent_edits"][0]["member"]), (&json!(true), &json!("/shelf")));
    assert_eq!(stock["peer_changes"].as_array().unwrap().len(), 3);
    assert_eq!(team[0].node.send_get("/v1/records/stock/ors").1["value"], json!({"count": 90, "shelf": 0}));
    assert_eq!(read_provisional(&team[0], "records/stock/ors?consistency=confirmed")["error"], "invalid_request");

    team[0].wait_for_carried_writes(3 * (WRITE_COUNT + 2));
    team[0].start_at_site(&mut site);
    wait_until("the subscription has the delivered writes", || {
        let (_, page) = team[0].node.send_get("/v1/records/stock?subscription=stock");
        page["items"][0]["value"]["count"] == 60 && page["items"][0]["pending"] == false
    });
    start_team_in_field(&mut site, &mut team);
    for phone in &team[1..] {
        // A write that follows the meeting is certainly newer than the saved state of the first phone.
        let key = format!("stock/{}", phone.node.name);
        phone.node.enqueue_write("PUT", &key, &json!({}));
        wait_until("the phones have met", || read_provisional(&team[0], &format!("records/{key}"))["pending"] == true);
        phone.node.enqueue_write("POST", "stock/ors/increment", &json!({"count": -1}));
    }
    team.iter().for_each(|phone| wait_for_counts(phone, 57));
}
