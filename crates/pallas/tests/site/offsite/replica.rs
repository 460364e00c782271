//! `pallas replica follow`.

use std::fs;

use pallas_codec::keyring::KeyId;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::database::{Follower, format_sqlite_url};
use super::{create_bucket, list_files, restart_with_arguments, start_uploading_site, wait_for_export};
use crate::copies::{force_recovery, import_rows, start_new_devices};
use crate::harness::{Node, Site, wait_until};
use crate::space::generate_photo;

const FLEET_AUTHORITY: &str = "--fleet-dir fleet --site north";

/// Writes to a site whose two servers upload to the bucket of `follower`, while those three and the uplink fail.
pub fn run_random_faults(
    (site, devices): (&Site, &[Node]),
    mut servers: [Node; 2],
    follower: &mut Follower,
    mut set_uplink: impl FnMut(bool),
) {
    let seed = std::env::var("PALLAS_FAULT_SEED").map_or(1, |text| text.parse().unwrap());
    let (mut random, mut is_connected) = (rand::rngs::StdRng::seed_from_u64(seed), true);
    let is_serving = |server: &Node| server.get_status()["state"] == "serving";
    // The import or the erasure may meet a succession, and is then repeated.
    let run_on_serving_server = |servers: &[Node], arguments: &str| {
        wait_until(arguments, || {
            let run = |server: &Node| {
                site.create_command(&format!("{arguments} --data-dir {}", server.name)).output().unwrap()
            };
            servers.iter().any(|server| is_serving(server) && run(server).status.success())
        })
    };
    follower.restart();
    let mut faults = Vec::from_iter((0..18).map(|index| index % 9));
    rand::seq::SliceRandom::shuffle(&mut faults[..], &mut random);
    for (round, fault) in faults.into_iter().enumerate() {
        let mut writes = Vec::new();
        for device in devices {
            for _ in 0..5 {
                let key = format!("stock/item-{}", random.random_range(0..12));
                writes.push((
                    device,
                    match random.random_range(0..8) {
                        0 => device.enqueue_write("DELETE", &key, &Value::Null),
                        1 => device.enqueue_write("PATCH", &key, &json!({"round": round})),
                        2 | 3 => device.enqueue_write(
                            "PUT",
                            &key,
                            &json!({"count": round, "note": "é".repeat(random.random_range(0..60_000))}),
                        ),
                        _ => device.enqueue_write("POST", &format!("{key}/increment"), &json!({"count": 1})),
                    },
                ));
            }
        }
        let index = usize::from(is_serving(&servers[1]));
        match fault {
            0 => {
                servers[index].kill();
                servers[index].start();
            }
            1 => {
                servers[index].pause();
                servers[1 - index].wait_for_state("serving");
                servers[index].resume();
            }
            2 | 3 => follower.restart(),
            4 | 5 => {
                is_connected = !is_connected;
                set_uplink(is_connected);
            }
            6 => {
                fs::write(site.get_path("visits.ndjson"), format!("{{\"id\":{round}}}\n")).unwrap();
                run_on_serving_server(&servers, "import visits.ndjson");
            }
            7 => run_on_serving_server(&servers, &format!("site rekey {FLEET_AUTHORITY}")),
            _ => {
                devices[0].save_write("PUT", "stock/item-0", &json!({"count": 0}));
                run_on_serving_server(&servers, &format!("erase stock item-0 {FLEET_AUTHORITY}"));
            }
        }
        writes.iter().for_each(|(device, write_id)| drop(device.wait_until_saved(write_id)));
    }
    assert!(is_connected);
    wait_until("one server is serving", || servers.iter().filter(|server| is_serving(server)).count() == 1);
    follower.wait_for_export(site, "north", &servers[usize::from(is_serving(&servers[1]))].name);
}

#[test]
fn the_database_equals_the_export_after_random_faults() {
    let (mut site, primary, devices, url) = start_uploading_site();
    let mut spare = site.create_server("spare", &format!("--seal-interval 1s --backup-url {url}"));
    spare.start();
    // The link's replacement makes every request fail at once, whatever it is doing.
    let [link, target, replacement] = ["cloud", "disk", "next"].map(|name| site.get_path(name));
    wait_for_export(&site, &url, "");
    fs::rename(&link, &target).unwrap();
    let set_uplink = |is_connected| {
        std::os::unix::fs::symlink(
            if is_connected { target.clone() } else { site.get_path("primary.log") },
            &replacement,
        )
        .unwrap();
        fs::rename(&replacement, &link).unwrap();
    };
    set_uplink(true);

    run_random_faults((&site, &devices), [primary, spare], &mut Follower::create_with_sqlite(&site, &url), set_uplink);
}

#[test]
fn an_erasure_reaches_the_database_and_the_bucket() {
    const SECRET: &str = "diagnosis-to-be-erased";
    const PHOTO_BYTES: u64 = 200_000;
    let (site, primary, devices, url) = start_uploading_site();
    let mut follower = Follower::create_with_sqlite(&site, &url);
    follower.restart();
    devices[0].save_write("PUT", "patients/1", &json!({"note": SECRET}));
    devices[0].save_write("PATCH", "patients/1", &json!({"details": SECRET}));
    devices[0].save_write("PUT", "patients/2", &json!({"note": "kept"}));
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(PHOTO_BYTES as usize, 1));
    follower.wait_for_export(&site, "north", "primary");
    let has_secret = || {
        let mut contents = ["hq.db", "hq.db-wal"].into_iter().filter_map(|name| fs::read(site.get_path(name)).ok());
        contents.any(|bytes| String::from_utf8_lossy(&bytes).contains(SECRET))
    };
    let has_photo = |name| {
        list_files(site.get_path(name)).iter().any(|path| path.metadata().is_ok_and(|file| file.len() > PHOTO_BYTES))
    };
    wait_until("the copies have the values", || has_secret() && has_photo("cloud"));

    site.run_command(&format!("erase patients 1 --data-dir {} {FLEET_AUTHORITY}", primary.name));

    follower.wait_for_export(&site, "north", "primary");
    wait_until("no file has the values", || {
        !has_secret() && !["cloud", "cache", "primary/offsite"].into_iter().any(has_photo)
    });
}

#[test]
fn a_rekey_locks_a_revoked_replica_out_of_the_whole_bucket() {
    let (site, _primary, devices, url) = start_uploading_site();
    let mut follower = Follower::create_with_sqlite(&site, &url);
    site.issue_credential("replica", "stolen");
    follower.restart();
    import_rows(&site, "patients");
    follower.wait_for_export(&site, "north", "primary");
    let follow_once = format!(
        "replica follow --from {url} --credential stolen.credential --database sqlite://old.db --cache-dir old --once"
    );
    wait_until("the credential opens the bucket", || {
        site.create_command(&follow_once).output().unwrap().status.success()
    });

    site.run_command(&format!("revoke stolen {FLEET_AUTHORITY} --data-dir primary"));
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));

    follower.wait_for_export(&site, "north", "primary");
    site.assert_command_fails(&follow_once, "does not list the credential");
    wait_until("no stripe has the old key", || {
        let stripes =
            list_files(site.get_path("cloud/north/stripes")).into_iter().filter_map(|path| fs::read(path).ok());
        stripes.map(|stripe| KeyId::from_ciphertext(&stripe)).all(|key_id| key_id != KeyId::INITIAL)
    });
    wait_for_export(&site, &url, &site.run_command("export --data-dir primary"));
}

#[test]
fn the_database_rewinds_to_the_branch_of_a_forced_recovery() {
    let (mut site, primary, devices, url) = start_uploading_site();
    let mut follower = Follower::create_with_sqlite(&site, &url);
    follower.restart();
    import_rows(&site, "patients");
    site.run_command("backup --data-dir primary --output usb");
    devices[0].save_write("PUT", "stock/lost", &json!({"count": 1}));
    devices[0].save_write("DELETE", "patients/1", &Value::Null);
    follower.wait_for_export(&site, "north", "primary");
    wait_for_export(&site, &url, &site.run_command("export --data-dir primary"));
    drop((primary, devices));

    let mut spare = site.create_server("spare", &format!("--seal-interval 1s --seed-dir usb --backup-url {url}"));
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    (0..3).for_each(|count| drop(devices[0].save_write("PUT", "stock/new", &json!({"count": count}))));

    follower.wait_for_export(&site, "north", "spare");
    assert!(!site.run_command("export --data-dir spare").contains("lost"));
    // The bucket keeps the writes that the recovery has given up, and their salvage reaches the database.
    wait_until("the status shows the earlier state", || {
        spare.get_status()["backup"]["offsite"]["earlier_state_count"].as_u64() > Some(0)
    });
    spare.kill();
    spare.command = site.create_command(
        &Vec::from_iter(spare.command.get_args().map(|text| text.to_str().unwrap())).join(" ").replace("usb", &url),
    );
    restart_with_arguments(&mut spare, "");
    wait_until("the write is salvaged", || !devices[0].read_confirmed("stock/lost").is_null());
    follower.wait_for_export(&site, "north", "spare");
}

/// Runs the SQL blocks of the manual on the records that [`save_report_records`] has written to two sites.
pub fn assert_example_reports(follower: &Follower) {
    let manual = include_str!("../../../../../docs/headquarters.md");
    let statements = manual.split("```sql").skip(1).map(|block| block.split("```").next().unwrap());
    let format_rows = |statement| {
        Vec::from_iter(
            follower
                .run_query(statement)
                .iter()
                .map(|row| Vec::from_iter(row.iter().flatten().map(String::as_str)).join(" ")),
        )
    };
    let expected: [&[&str]; 3] = [&["ors 16 2", "zinc 10 2"], &["north device-0 4 1", "south device-0 4 1"], &[]];
    wait_until("both sites have reported their time", || {
        follower.run_query("SELECT site FROM pallas_sites WHERE age_seconds < 600").len() == 2
    });
    assert_eq!(Vec::from_iter(statements.clone().map(format_rows)), expected);
    assert_eq!(format_rows(&statements.last().unwrap().replace("3600", "-3600")).len(), 2);
}

pub fn save_report_records(device: &Node) {
    device.save_write("PUT", "stock/ors", &json!({"count": 10}));
    device.save_write("POST", "stock/ors/increment", &json!({"count": -2}));
    device.save_write("PUT", "stock/zinc", &json!({"count": 5}));
    device.send_request("PUT", "/v1/records/stock/zinc?if_version=0&wait=saved", &json!({"count": 6}));
    wait_until("the conflict is saved", || device.retry_get("/v1/conflicts").1.to_string().contains("zinc"));
}

/// Starts the site `south` of another fleet. Its bucket is `url`, and its replica credential is in `north`'s directory.
pub fn start_second_site(north: &Site, url: &str, prepare_server: impl Fn(&mut Node)) -> (Site, Node, Vec<Node>) {
    let mut south = Site::create();
    south.name = "south";
    south.run_command("site create south --fleet-dir fleet");
    let mut server = south.create_server("primary", &format!("--seal-interval 1s --backup-url {url}"));
    south.run_command("site init --credential primary.credential --data-dir primary");
    prepare_server(&mut server);
    server.start();
    let devices = Vec::from_iter((0..7).map(|_| south.start_device("")));
    south.issue_credential("replica", "office");
    fs::copy(south.get_path("office.credential"), north.get_path("south.credential")).unwrap();
    (south, server, devices)
}

#[test]
fn the_example_reports_cover_two_sites() {
    let (north, _primary, north_devices, url) = start_uploading_site();
    let (south, _server, south_devices) =
        start_second_site(&north, &create_bucket(&north).replace("north", "south"), |_| ());
    [&north_devices[0], &south_devices[0]].into_iter().for_each(save_report_records);
    north.issue_credential("replica", "office");
    let sources = format!("--from {} --credential office.credential south.credential", url.replace("north", "{site}"));
    let mut follower = Follower::create(&north, &sources, &format_sqlite_url(&north));
    follower.restart();

    follower.wait_for_export(&north, "north", "primary");
    follower.wait_for_export(&south, "south", "primary");
    assert_example_reports(&follower);
}
