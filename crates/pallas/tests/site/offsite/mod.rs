//! The off-site backup in a `file://` bucket, and its follower.

mod database;
mod replica;
mod services;

use std::fs;
use std::path::PathBuf;

use serde_json::json;

use crate::backups::find_photo_stripe;
use crate::copies::{
    delete_fragments, flip_bit, force_recovery, format_offline_export, import_rows, start_new_devices, start_site,
};
use crate::harness::{Node, Site, wait_for_value, wait_until};
use crate::space::generate_photo;

/// Returns the URL of the directory `cloud/north`.
fn create_bucket(site: &Site) -> String {
    fs::create_dir_all(site.get_path("cloud")).unwrap();
    format!("file://{}", site.get_path("cloud/north").display())
}

fn restart_with_arguments(server: &mut Node, arguments: &str) {
    server.kill();
    server.command.args(arguments.split_whitespace());
    server.start();
    server.wait_for_state("serving");
}

/// Returns the URL of the bucket that the primary keeps current.
fn start_uploading_site() -> (Site, Node, Vec<Node>, String) {
    let (site, mut primary, devices) = Site::start(7);
    let url = create_bucket(&site);
    restart_with_arguments(&mut primary, &format!("--backup-url {url}"));
    (site, primary, devices, url)
}

#[track_caller]
fn wait_for_export(site: &Site, url: &str, expected: &str) {
    wait_until("the bucket exports every saved write", || {
        let output = site.create_command(&format_offline_export(url)).output().unwrap();
        output.status.success() && output.stdout == expected.as_bytes()
    });
}

fn wait_for_seed(site: &Site) {
    wait_until("the seed is downloaded", || {
        fs::read_to_string(site.get_path("spare.log")).unwrap().contains("seed is downloaded")
    });
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(&path) else { return vec![path] };
    let mut paths = Vec::from_iter(entries.flatten().flat_map(|entry| list_files(entry.path())));
    paths.sort();
    paths
}

#[test]
fn a_lost_site_comes_back_from_its_bucket() {
    let (mut site, mut primary, devices) = start_site("");
    let url = create_bucket(&site);
    restart_with_arguments(&mut primary, &format!("--backup-url {url}"));
    import_rows(&site, "visits");
    let photo = generate_photo(600_000, 1);
    devices[0].save_attachment("patients/1/attachments/photo", photo.clone());
    devices[1].save_write("POST", "stock/ors/increment", &json!({"count": 2}));
    let expected = site.run_command("export --data-dir primary");
    wait_for_export(&site, &url, &expected);
    drop((primary, devices));

    let mut spare = site.create_server("spare", &format!("--seal-interval 1s --seed-dir {url} --backup-url {url}"));
    fs::rename(site.get_path("cloud"), site.get_path("unreachable")).unwrap();
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    site.assert_command_fails("restore request --data-dir spare --output request", "the seed is not ready");
    fs::rename(site.get_path("unreachable"), site.get_path("cloud")).unwrap();
    wait_for_seed(&site);
    force_recovery(&site, &spare);

    assert_eq!(site.run_command("export --data-dir spare"), expected);
    assert_eq!(devices[0].read_attachment("patients/1/attachments/photo"), Some(photo));
    devices[0].save_write("PUT", "stock/zinc", &json!({"count": 1}));
    wait_for_export(&site, &url, &site.run_command("export --data-dir spare"));
    wait_until("the state from before the recovery is deleted", || {
        list_files(site.get_path("cloud/north/values")).len() == 1
    });
}

#[test]
fn the_command_writes_verifies_and_downloads_a_bucket() {
    let (site, mut primary, devices) = start_site("");
    let url = create_bucket(&site);
    let (update, verify) =
        (format!("backup --data-dir primary --output {url}"), format!("backup --verify --output {url}"));
    site.assert_command_fails(&verify, "holds no history");
    assert!(site.run_command(&format!("{update} --verify")).contains("up to position 101."));
    assert_eq!(site.run_command(&format_offline_export(&url)), site.run_command("export --data-dir primary"));

    devices[0].save_write("PUT", "stock/zinc", &json!({"count": 1}));
    let expected = site.run_command("export --data-dir primary");
    primary.kill();
    site.assert_command_fails(&update, "--credential");
    site.run_command(&format!("{update} --credential primary.credential"));
    site.run_command(&format!("backup --data-dir {url} --output usb --verify --credential primary.credential"));
    for location in [&url, "cloud/north", "usb", &format!("file://{}", site.get_path("usb").display())] {
        assert_eq!(site.run_command(&format_offline_export(location)), expected, "{location}");
    }

    primary.start();
    primary.wait_for_state("serving");
    for prefix in ["stripes", "values", "log"] {
        devices[0].save_write("PUT", "stock/zinc", &json!({"note": hex::encode(generate_photo(2_000, 1))}));
        site.run_command(&update);
        // The largest object is a required stripe, or a pack with a write.
        let paths = list_files(site.get_path("cloud/north").join(prefix));
        let path = paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        flip_bit(path);
        site.assert_command_fails(&verify, "failed verification");
        fs::remove_file(path).unwrap();
        site.run_command(&update);
        site.run_command(&verify);
    }
    assert_eq!(site.run_command(&format_offline_export(&url)), site.run_command("export --data-dir primary"));
}

#[test]
fn a_bucket_of_another_site_or_kind_is_refused_and_reported() {
    let (site, mut primary, _devices) = start_site("");
    let (other_site, _other_primary, _other_devices) = start_site("");
    let url = create_bucket(&site);
    other_site.run_command(&format!("backup --data-dir primary --output {url}"));
    let files = list_files(site.get_path("cloud"));

    site.assert_command_fails(&format!("backup --data-dir primary --output {url}"), "holds another site");
    site.assert_command_fails(&format_offline_export(&url), "holds another site");
    site.assert_command_fails(&format!("export --data-dir {url}"), "needs --offline");
    site.assert_command_fails("serve --data-dir spare --backup-dir cloud/north", "belongs in --backup-url");
    let follow = format!(
        "replica follow --from {url} --credential primary.credential --database sqlite://hq.db --cache-dir cache"
    );
    site.assert_command_fails(&follow, "holds another site");
    restart_with_arguments(&mut primary, &format!("--backup-url {url}"));

    primary.wait_for_page_text("copy is not being updated");
    let error = wait_for_value("the status has the cause", || {
        primary.get_status()["backup"]["offsite"]["error"].as_str().map(str::to_owned)
    });
    assert!(error.contains("holds another site"), "{error}");
    assert_eq!(list_files(site.get_path("cloud")), files);
}

#[test]
fn a_spare_closes_a_gap_in_the_bucket_before_it_has_every_attachment() {
    let (mut site, mut primary, mut devices) = Site::start_with_server_arguments(7, "--seal-interval 1s");
    let url = create_bucket(&site);
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(70_000, 1));
    site.run_command(&format!("backup --data-dir primary --output {url}"));
    let gap_position = devices[0].save_write("PUT", "patients/1", &json!({}))["position"].as_u64();
    wait_until("the write is sealed", || primary.get_status()["sealed_position"].as_u64() >= gap_position);
    primary.kill();
    // Without these fragments the spare's copy never ends. The bucket has the stripe already.
    let photo_stripes = [find_photo_stripe(&site, "primary")];
    devices.iter_mut().for_each(|device| delete_fragments(device, &photo_stripes));

    let mut spare = site.create_server("spare", &format!("--seal-interval 1s --defer-attachments --backup-url {url}"));
    spare.start();
    let position = devices[0].save_write("PUT", "patients/2", &json!({}))["position"].as_u64();

    wait_until("the write is uploaded", || {
        let status = spare.get_status()["backup"]["offsite"].take();
        status["position"].as_u64() >= position
    });
    site.run_command(&format!("backup --verify --output {url}"));
    assert!(site.run_command(&format_offline_export(&url)).contains(r#""id":"2""#));
}
