//! A server's disk and its backups as copies of the site, when the devices are gone.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use pallas_device_core::storage::{Storage, Table};
use serde_json::{Value, json};

use crate::device_faults::{copy_directory, restart_under_shim};
use crate::harness::{Node, Site, wait_until};

const DEVICE_COUNT: usize = 7;
const SEALED_COUNT: usize = 100;

pub fn import_rows(site: &Site, collection: &str) {
    let rows = String::from_iter((0..SEALED_COUNT).map(|id| format!("{{\"id\":{id},\"name\":\"Amina\"}}\n")));
    fs::write(site.get_path(&format!("{collection}.ndjson")), rows).unwrap();
    site.run_command(&format!("import --data-dir primary {collection}.ndjson"));
}

/// Starts a site with [`SEALED_COUNT`] sealed records and one that is saved but unsealed.
pub fn start_site(arguments: &str) -> (Site, Node, Vec<Node>) {
    let arguments = format!("--seal-interval 1h {arguments}");
    let (site, primary, devices) = Site::start_with_server_arguments(DEVICE_COUNT, &arguments);
    // The first ensemble may have only 5 members. It has no margin, so its replacement seals the tail.
    wait_until("the ensemble has every device", || {
        primary.get_status()["ensemble"].as_array().map(Vec::len) == Some(DEVICE_COUNT)
    });
    import_rows(&site, "patients");
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));
    (site, primary, devices)
}

pub fn format_offline_export(directory: &str) -> String {
    format!("export --offline --credential primary.credential --data-dir {directory}")
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => fs::read(&path).map(|contents| (path, contents)).into_iter().collect(),
    };
    paths.flat_map(read_path).collect()
}

pub fn flip_bit(path: &Path) {
    let mut contents = fs::read(path).unwrap();
    let offset = contents.len() / 2;
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

/// Restarts `device` without its fragments of the stripes at `stripe_paths`.
pub fn delete_fragments(device: &mut Node, stripe_paths: &[PathBuf]) {
    crate::device_damage::edit_store(device, |store| {
        for key in store.list_keys(Table::Fragments, &[], usize::MAX).unwrap() {
            if stripe_paths.iter().any(|path| path.ends_with(hex::encode(&key[..32]))) {
                store.delete(Table::Fragments, &key).unwrap();
            }
        }
    });
}

pub fn start_new_devices(site: &mut Site, server: &Node) -> Vec<Node> {
    let devices = Vec::from_iter((0..DEVICE_COUNT).map(|_| site.start_device("")));
    wait_until("the new devices are connected", || {
        server.get_status()["connected_device_count"].as_u64() >= Some(DEVICE_COUNT as u64)
    });
    devices
}

pub fn force_recovery(site: &Site, server: &Node) {
    site.run_command(&format!("restore request --data-dir {} --output request", server.name));
    site.run_command("restore sign request --fleet-dir fleet --output order --accept-loss");
    site.run_command(&format!("restore force order --data-dir {}", server.name));
}

#[test]
fn a_disk_exports_every_saved_write_without_devices() {
    let (site, mut primary, devices) = start_site("");
    let expected = site.run_command("export --data-dir primary");
    assert_eq!(expected.lines().count(), SEALED_COUNT + 1);
    drop(devices);
    for _ in ["after the loss of the quorum", "after a restart"] {
        primary.wait_for_state("electing");
        let output = site.create_command("export --data-dir primary").output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), expected);
        assert!(String::from_utf8_lossy(&output.stderr).contains("no quorum"));
        site.assert_command_fails(&format_offline_export("primary"), "a server is running");
        primary.kill();
        let files = read_files(&primary.data_directory);
        assert_eq!(site.run_command(&format_offline_export("primary")), expected);
        assert!(read_files(&primary.data_directory) == files, "the offline export changed the directory");
        primary.start();
    }

    // Release 0.1.0 stored no values.
    primary.kill();
    fs::remove_dir_all(site.get_path("primary/values")).unwrap();
    assert_eq!(site.run_command(&format_offline_export("primary")), expected);
}

/// Reverts the batch log of the stopped `primary` to its copy in `earlier-batches`, which lacks the record `last`.
#[track_caller]
fn assert_export_reports_a_shortened_log(site: &Site) {
    let expected = site.run_command(&format_offline_export("primary"));
    assert!(expected.contains("last"));
    copy_directory(&site.get_path("earlier-batches"), &site.get_path("primary/batches"));
    let output = site.create_command(&format_offline_export("primary")).output().unwrap();
    let is_reported = String::from_utf8_lossy(&output.stderr).contains("are missing or damaged");
    // A change of the ensemble may have sealed the write.
    assert!(if output.status.success() { output.stdout == expected.as_bytes() } else { is_reported });
}

#[test]
fn a_power_loss_does_not_hide_the_loss_of_the_last_batch_from_an_offline_export() {
    let (site, mut primary, devices) = start_site("");
    let shim = restart_under_shim(&site, &mut primary, 0);
    primary.wait_for_state("serving");
    copy_directory(&site.get_path("primary/batches"), &site.get_path("earlier-batches"));
    devices[0].save_write("PUT", "stock/last", &json!({}));
    primary.kill();
    shim.discard_unsynced_writes(&primary.data_directory).unwrap();
    assert_export_reports_a_shortened_log(&site);
}

#[test]
fn an_offline_export_notices_the_loss_of_batches_that_came_from_a_seed() {
    let (mut site, mut primary, devices) = start_site("--seed-dir backup");
    primary.kill();
    copy_directory(&site.get_path("primary/batches"), &site.get_path("earlier-batches"));
    let mut spare = site.create_server("spare", "--seal-interval 1h");
    spare.start();
    devices[0].save_write("PUT", "stock/last", &json!({}));
    site.run_command("backup --data-dir spare --output backup");
    spare.kill();
    primary.start();
    primary.wait_for_state("serving");
    // A backup waits until the server has stored its value.
    site.run_command("backup --data-dir primary --output other-backup");
    primary.kill();
    assert_export_reports_a_shortened_log(&site);
}

#[test]
fn an_offline_export_fails_if_the_end_of_the_copy_is_lost() {
    let (site, mut primary, devices) = start_site("");
    let expected = site.run_command("export --data-dir primary");
    primary.kill();
    drop(devices);
    site.run_command("backup --data-dir primary --output backup");
    let truncate_file = |path: &Path| {
        let contents = fs::read(path).unwrap();
        fs::write(path, &contents[..contents.len() / 2]).unwrap();
    };
    let damage_functions: [fn(&Path); 3] = [flip_bit, truncate_file, |path| fs::remove_file(path).unwrap()];
    for directory in ["backup", "primary"] {
        let mut files = read_files(&site.get_path(directory));
        files.retain(|path, contents| !contents.is_empty() && !path.starts_with(site.get_path("primary/records")));
        for (path, contents) in files {
            for damage_file in damage_functions {
                damage_file(&path);
                let output = site.create_command(&format_offline_export(directory)).output().unwrap();
                assert!(!output.status.success() || output.stdout == expected.as_bytes(), "{}", path.display());
                fs::write(&path, &contents).unwrap();
            }
        }
        assert_eq!(site.run_command(&format_offline_export(directory)), expected);
    }

    fs::remove_dir_all(site.get_path("backup/values")).unwrap();
    site.assert_command_fails(&format_offline_export("backup"), "newest value file is missing");
    fs::remove_file(site.get_path("backup/high-water-mark")).unwrap();
    site.assert_command_fails(&format_offline_export("backup"), "high-water-mark is missing");

    fs::remove_dir_all(site.get_path("primary/batches")).unwrap();
    let expected_error = format!("the batches after position {SEALED_COUNT}");
    site.assert_command_fails(&format_offline_export("primary"), &expected_error);
    site.assert_command_fails("backup --data-dir primary --output backup", "batch log");
    let partial_export = site.run_command(&format_offline_export("primary --allow-incomplete"));
    assert_eq!(partial_export.lines().count(), SEALED_COUNT);

    // A restart without devices cannot repair the log, and must not lower the mark.
    primary.start();
    primary.wait_for_state("electing");
    site.assert_command_fails("export --data-dir primary", &expected_error);
}

#[test]
fn a_site_continues_from_its_disk_and_places_its_history_on_new_devices() {
    let (mut site, mut primary, devices) = start_site("");
    let expected = site.run_command("export --data-dir primary");
    primary.kill();
    drop(devices);
    primary.start();
    let devices = start_new_devices(&mut site, &primary);
    force_recovery(&site, &primary);
    assert_eq!(site.run_command("export --data-dir primary"), expected);

    // The rewritten batch is from an earlier epoch than the open extent, and only this disk has it.
    primary.kill();
    drop(devices);
    ["request", "order"].into_iter().for_each(|name| fs::remove_file(site.get_path(name)).unwrap());
    primary.start();
    let _devices = start_new_devices(&mut site, &primary);
    force_recovery(&site, &primary);
    wait_until("the new devices could rebuild the site", || {
        primary.get_status()["archive"]["readiness"]["now"]["margin"].as_i64() >= Some(2)
    });
    primary.kill();
    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    assert_eq!(site.run_command("export --data-dir spare"), expected);
}

#[test]
fn a_site_continues_from_the_disk_of_a_standby() {
    let (mut site, primary, devices) = start_site("");
    let mut standby = site.start_spare("standby");
    wait_until("the standby has the sealed history", || standby.get_status()["prefetch"]["position"] == SEALED_COUNT);
    assert_eq!(site.run_command("export --data-dir standby").lines().count(), SEALED_COUNT);
    standby.kill();
    drop((primary, devices));
    standby.start();
    let devices = start_new_devices(&mut site, &standby);
    force_recovery(&site, &standby);
    assert_eq!(devices[0].read_confirmed("patients/99")["name"], "Amina");
}

#[test]
fn a_forced_recovery_from_an_older_base_deletes_no_stripe() {
    let (mut site, mut primary, devices) = start_site("");
    primary.kill();
    drop(devices);
    fs::remove_dir_all(site.get_path("primary/values")).unwrap();
    let stripes = read_files(&site.get_path("primary/stripes"));
    primary.start();
    let _devices = start_new_devices(&mut site, &primary);
    force_recovery(&site, &primary);
    ["visits", "transfers"].into_iter().for_each(|collection| import_rows(&site, collection));
    assert!(!stripes.is_empty() && stripes.keys().all(|path| path.exists()));
}

#[test]
fn a_disk_that_turns_up_after_a_recovery_from_an_older_backup_is_salvaged() {
    let (mut site, primary, devices) = start_site("");
    site.run_command("backup --data-dir primary --output seed");
    import_rows(&site, "visits");
    devices[0].save_write("POST", "stock/ors/increment", &json!({"count": 10}));
    drop((primary, devices));
    let mut spare = site.create_server("spare", "--seed-dir seed");
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    devices[0].save_write("POST", "stock/ors/increment", &json!({"count": 100}));

    spare.kill();
    fs::remove_dir_all(site.get_path("seed")).unwrap();
    fs::rename(site.get_path("primary"), site.get_path("seed")).unwrap();
    spare.start();
    wait_until("the sealed writes are salvaged", || devices[1].read_confirmed("visits/99")["name"] == "Amina");
    wait_until("the unsealed write is salvaged", || devices[1].read_confirmed("stock/ors")["count"] == 111);
}

#[test]
fn a_backup_is_encrypted_incremental_and_verifiable() {
    let (site, mut primary, devices) = start_site("");
    let run_backup = || {
        let summary = site.run_command("backup --data-dir primary --output backup --json");
        serde_json::from_str::<Value>(&summary).unwrap()["written_bytes"].as_u64().unwrap()
    };
    run_backup();
    wait_until("a repeated backup writes nothing", || run_backup() == 0);
    let (first_export, first_files) =
        (site.run_command("export --data-dir primary"), read_files(&site.get_path("backup")));
    assert_eq!(site.run_command(&format_offline_export("backup")), first_export);
    for text in ["Amina", "device-0", "stock"] {
        assert!(first_files.values().all(|contents| !String::from_utf8_lossy(contents).contains(text)));
    }

    import_rows(&site, "visits");
    devices[0].save_write("POST", "stock/ors/increment", &json!({"count": 1}));
    let expected = site.run_command("export --data-dir primary");
    primary.kill();
    run_backup();
    let files = read_files(&site.get_path("backup"));
    let is_stripe = |path: &PathBuf| path.parent().unwrap().ends_with("stripes");
    assert!(first_files.keys().any(|path| is_stripe(path) && !path.exists()), "the replaced manifest is deleted");
    for path in files.keys() {
        site.run_command("backup --output backup --verify");
        flip_bit(path);
        site.assert_command_fails("backup --output backup --verify", "damaged");
        let output = site.create_command(&format_offline_export("backup")).output().unwrap();
        assert!(!output.status.success() || output.stdout == expected.as_bytes(), "damage to {}", path.display());
        assert!(run_backup() > 0);
    }
    assert_eq!(site.run_command(&format_offline_export("backup")), expected);

    // An update that is interrupted before its value file has added only stripes.
    files.keys().filter(|path| !is_stripe(path)).for_each(|path| fs::remove_file(path).unwrap());
    first_files.iter().for_each(|(path, contents)| fs::write(path, contents).unwrap());
    site.run_command("backup --output backup --verify");
    assert_eq!(site.run_command(&format_offline_export("backup")), first_export);
}

#[test]
fn a_site_that_is_lost_whole_continues_from_its_backup_directory() {
    let (mut site, primary, devices) = start_site("--backup-dir disk/backup");
    primary.wait_for_page_text("The backup is failing.");
    fs::create_dir(site.get_path("disk")).unwrap();
    let expected = site.run_command("export --data-dir primary");
    wait_until("the backup has every write", || {
        site.create_command(&format_offline_export("disk/backup")).output().unwrap().stdout == expected.as_bytes()
    });
    wait_until("the status has the backup's age", || primary.get_status()["backup"]["age_seconds"].is_u64());
    drop((primary, devices));

    let mut spare = site.create_server("spare", "--seed-dir disk/backup");
    spare.start();
    let _devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    assert_eq!(site.run_command("export --data-dir spare"), expected);
    site.run_command("backup --data-dir spare --output disk/backup");
    assert_eq!(read_files(&site.get_path("disk/backup/values")).len(), 1, "the new value supersedes its base");
    assert_eq!(site.run_command(&format_offline_export("disk/backup")), expected);
}

#[test]
fn a_server_serves_after_damage_to_all_files_that_are_not_stripes() {
    let (_site, mut primary, devices) = start_site("");
    let damage_functions: [fn(&Path); 3] =
        [flip_bit, |path| fs::write(path, "").unwrap(), |path| fs::remove_file(path).unwrap()];
    for damage_file in damage_functions {
        primary.kill();
        let mut files = read_files(&primary.data_directory);
        files.retain(|path, contents| !contents.is_empty() && !path.parent().unwrap().ends_with("stripes"));
        files.keys().for_each(|path| damage_file(path));
        primary.start();
        assert_eq!(devices[1].read_confirmed("patients/99")["name"], "Amina");
        assert_eq!(devices[1].read_confirmed("stock/ors")["count"], 1);
    }
}

#[test]
fn check_after_a_recovery_from_a_backup_counts_no_fragment_that_was_deleted_since() {
    let (mut site, mut primary, mut old_devices) = start_site("");
    site.run_command("backup --data-dir primary --output backup");
    site.run_command("erase patients 1 --fleet-dir fleet --site north --data-dir primary");
    let stripe_paths = Vec::from_iter(read_files(&site.get_path("backup/stripes")).into_keys());
    primary.kill();
    old_devices.truncate(3);
    // The erasure has unlisted these stripes. Their deletion may not have reached the devices yet.
    for device in &mut old_devices {
        delete_fragments(device, &stripe_paths);
        device.kill();
    }

    let mut spare = site.create_server("spare", "--seal-interval 1s --seed-dir backup");
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    old_devices.iter_mut().for_each(Node::start);
    old_devices.iter().for_each(|device| device.wait_for_state("online"));
    devices[0].save_write("PUT", "stock/gauze", &json!({"count": 1}));
    spare.wait_until_sealed();
    wait_until("the check passes", || site.create_command("check --data-dir spare").output().unwrap().status.success());
    spare.kill();
    let _next_spare = site.start_spare("next-spare");
    assert_eq!(devices[0].read_confirmed("patients/7")["name"], "Amina");
}
