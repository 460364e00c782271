//! Replacing the data key of a site whose server is stolen.

use std::collections::BTreeSet;
use std::path::Path;

use pallas_codec::keyring::KeyId;
use pallas_net::Credential;
use pallas_net::document::{Document, RevocationFile};
use rand::RngCore;
use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};

const FLEET: &str = "--fleet-dir fleet --site north";
const PHOTO: &str = "cards/before/attachments/photo";
const PHOTO_BYTES: usize = 700_000;

/// Lists the keys that the stripes of `directory` name, apart from those under `min_bytes`.
fn list_stripe_keys(directory: &Path, min_bytes: usize) -> BTreeSet<String> {
    let paths = std::fs::read_dir(directory.join("stripes")).unwrap().map(|entry| entry.unwrap().path());
    let stripes = paths.filter_map(|path| std::fs::read(path).ok()).filter(|stripe| stripe.len() >= min_bytes);
    stripes.map(|stripe| KeyId::from_ciphertext(&stripe).to_string()).collect()
}

fn get_keys(server: &Node) -> Value {
    server.get_status()["keys"].take()
}

fn run_check(site: &Site, server: &str) -> String {
    String::from_utf8(site.create_command(&format!("check --data-dir {server}")).output().unwrap().stdout).unwrap()
}

fn get_fleet_status(site: &Site, servers: &[&Node]) -> String {
    std::fs::create_dir_all(site.get_path("reports")).unwrap();
    for server in servers {
        std::fs::write(site.get_path("reports").join(&server.name), server.get_text("/v1/report")).unwrap();
    }
    site.run_command("fleet status --fleet-dir fleet --reports reports")
}

fn copy_fleet_directory(site: &Site) {
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-r").args(["fleet", "old-fleet"].map(|name| site.get_path(name))).status().unwrap().success());
}

#[test]
fn a_stolen_credential_opens_no_later_write_and_a_shelved_spare_finishes_the_rewrite() {
    let (mut site, mut primary, mut devices) = Site::start(9);
    let mut shelved = site.create_server("shelved", "--seal-interval 1s");
    site.issue_credential("replica", "replica");
    let mut photo = vec![0; PHOTO_BYTES];
    rand::rng().fill_bytes(&mut photo);
    devices[0].save_write("PUT", "cards/before", &json!({"name": "Amina"}));
    devices[0].save_attachment(PHOTO, photo.clone());
    primary.wait_until_sealed();

    primary.kill();
    let mut spare = site.start_spare("spare");
    site.run_command(&format!("revoke primary {FLEET} --output revocation"));
    spare.wait_for_state("serving");
    // The old stripes have these holders too, so no step can replace them yet.
    let pending = devices[8].enqueue_write("PUT", "cards/pending", &json!({"name": "Baraka"}));
    devices[7..].iter_mut().for_each(Node::kill);
    site.run_command("revoke --apply revocation --data-dir spare");
    let key = get_keys(&spare)["current_key"].as_str().unwrap().to_owned();
    devices[0].save_write("PUT", "cards/after", &json!({"name": "Chausiku"}));

    site.run_command("backup --data-dir spare --output backup");
    let export = |name: &str| {
        format!("export --offline --data-dir backup --credential {name}.credential --output {name}.ndjson")
    };
    site.assert_command_fails(&export("primary"), "does not list the credential");
    for name in ["shelved", "replica"] {
        site.run_command(&export(name));
        assert!(std::fs::read_to_string(site.get_path(&format!("{name}.ndjson"))).unwrap().contains("Chausiku"));
    }

    wait_until("the spare has rewritten the photo", || {
        list_stripe_keys(&spare.data_directory, PHOTO_BYTES / 7).contains(&key)
    });
    spare.wait_for_page_text("The history is moving to a new key");
    spare.kill();
    shelved.start();
    devices[7..].iter_mut().for_each(Node::start);
    wait_until("the rewrite is complete", || get_keys(&shelved)["is_rewrite_complete"] == true);

    devices[8].wait_until_saved(&pending);
    site.run_command("backup --data-dir shelved --output last-backup");
    assert_eq!(list_stripe_keys(&site.get_path("last-backup"), 0), [key].into());
    let order = RevocationFile::read_from(&site.get_path("revocation")).unwrap().rekey_order.unwrap();
    let stolen = Credential::load_any_role(&site.get_path("primary.credential")).unwrap().create_keyring().unwrap();
    stolen.open_orders(&[order.clone()].into_iter().collect());
    assert_eq!(stolen.find_key(order.key_id()), None);

    // A spare that is issued now is no recipient, and rebuilds from the new stripes alone.
    shelved.kill();
    let later = site.start_spare("later");
    later.wait_for_state("serving");
    assert_eq!(devices[5].read_attachment(PHOTO), Some(photo));
    let names =
        ["before", "pending", "after"].map(|id| devices[5].read_confirmed(&format!("cards/{id}"))["name"].take());
    assert_eq!(names, ["Amina", "Baraka", "Chausiku"]);
}

#[test]
fn a_rekey_is_due_after_an_administrator_has_revoked_a_server() {
    let (mut site, mut primary, devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    devices[0].save_write("PUT", "cards/1", &json!({}));
    primary.wait_until_sealed();
    primary.kill();
    let spare = site.start_spare("spare");
    wait_until("the spare knows the primary", || get_keys(&spare)["holders"].to_string().contains("primary"));
    spare.wait_for_state("serving");

    site.run_command("revoke primary --credential admin.credential --data-dir spare");

    assert!(run_check(&site, "spare").contains("still open new backups: primary."));
    assert!(get_fleet_status(&site, &[&spare]).contains("new backups. (primary)"));
    site.assert_command_fails(
        &format!("site rekey {FLEET} --data-dir spare"),
        "lists \"primary\", which the site has revoked",
    );
    let key = Credential::load_any_role(&site.get_path("primary.credential")).unwrap().peer().key;
    site.run_command(&format!("revoke {key} {FLEET} --data-dir spare"));
    assert!(!run_check(&site, "spare").contains("revoked"));
    assert!(!get_fleet_status(&site, &[&spare]).contains("revoked"));
}

#[test]
fn a_spare_that_no_order_lists_claims_no_epoch_until_a_new_order_does() {
    let (mut site, mut primary, devices) = Site::start(7);
    copy_fleet_directory(&site);
    let spare = site.start_spare("spare");
    spare.wait_for_state("standby");
    site.run_command("site rekey --fleet-dir old-fleet --site north --output order");
    site.run_command("site rekey --apply order --data-dir primary");
    devices[0].save_write("PUT", "cards/1", &json!({"name": "Amina"}));

    spare.wait_for_page_text("This server lacks the site");
    wait_until("check names the spare", || run_check(&site, "primary").contains("does not list: spare."));
    assert!(get_fleet_status(&site, &[&primary, &spare]).contains("cannot open the site's data key. (spare)"));
    primary.kill();
    site.assert_command_fails("restore request --data-dir spare --output request", "lacks data key");

    let rekey = format!("site rekey {FLEET} --data-dir spare");
    site.assert_command_fails(&rekey, std::fs::read_to_string(site.get_path("order")).unwrap().trim());
    std::fs::copy(site.get_path("order"), site.get_path("fleet/sites/north/rekey-orders/copied.order")).unwrap();
    site.run_command(&format!("site rekey {FLEET} --output new-order"));
    wait_until("the spare commits the new order", || {
        site.create_command("site rekey --apply new-order --data-dir spare").output().unwrap().status.success()
    });
    assert_eq!(devices[1].read_confirmed("cards/1"), json!({"name": "Amina"}));
}
