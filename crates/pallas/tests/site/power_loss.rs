//! Power losses that discard the unsynced names of a server's disk or a backup.

use std::fs;

use pallas_lab::Shim;
use serde_json::json;

use crate::copies::{format_offline_export, import_rows, start_site};
use crate::device_faults::install_shim;

#[test]
fn a_backup_that_follows_a_killed_one_survives_a_power_loss_with_no_deleted_file() {
    const BACKUP: &str = "backup --data-dir primary --output usb/north";
    let (site, mut primary, devices) = start_site("");
    site.run_command("backup --data-dir primary --output previous");
    import_rows(&site, "visits");
    let expected = site.run_command("export --data-dir primary");
    primary.kill();
    drop(devices);
    let (shim, disk) = (Shim::new(site.get_path("shim-state")), site.get_path("usb"));
    let run_under_shim = |arguments| {
        let mut command = site.create_command(arguments);
        shim.configure_command(&mut command, 0).and_then(|()| shim.track_names()).unwrap();
        command.current_dir(site.get_path("")).env("LD_PRELOAD", "./shim.so").output().unwrap().status.success()
    };
    let list_names =
        || ["values", "stripes"].map(|name| pallas_net::files::list_directory(&disk.join("north").join(name)).unwrap());
    for fsync_count in 0.. {
        fs::create_dir(&disk).unwrap();
        assert!(run_under_shim("backup --data-dir previous --output usb/north"));
        shim.schedule_kill_at_fsync(fsync_count).unwrap();
        let has_finished = run_under_shim(BACKUP);
        shim.schedule_kill_at_fsync(1000).unwrap();
        assert!(has_finished || run_under_shim(BACKUP));
        let expected_names = list_names();

        shim.discard_unsynced_names(&disk).and_then(|()| shim.discard_unsynced_writes(&disk)).unwrap();

        assert_eq!(list_names(), expected_names, "killed at fsync {fsync_count}");
        assert_eq!(site.run_command(&format_offline_export("usb/north")), expected);
        if has_finished {
            break;
        }
        fs::remove_dir_all(&disk).unwrap();
    }
}

#[test]
fn the_disk_of_a_spare_has_every_saved_write_after_a_power_loss() {
    let (mut site, mut primary, devices) = start_site("");
    primary.kill();
    let mut spare = site.create_server("spare", "--seal-interval 1h");
    let shim = install_shim(&site, &mut spare, 0);
    shim.track_names().unwrap();
    spare.start();
    devices[0].save_write("PUT", "stock/gauze", &json!({}));
    let expected = site.run_command("export --data-dir spare");
    spare.kill();

    shim.discard_unsynced_names(&spare.data_directory).unwrap();
    shim.discard_unsynced_writes(&spare.data_directory).unwrap();

    site.run_command("backup --data-dir spare --output backup --verify");
    assert_eq!(site.run_command(&format_offline_export("backup")), expected);
}

#[test]
fn a_finished_export_survives_a_power_loss() {
    let (site, _primary, _devices) = start_site("");
    let (shim, disk) = (Shim::new(site.get_path("shim-state")), site.get_path("usb"));
    fs::create_dir(&disk).unwrap();
    fs::write(disk.join("export"), "previous").unwrap();
    let mut command = site.create_command("export --data-dir primary --output usb/export");
    shim.configure_command(&mut command, 0).and_then(|()| shim.track_names()).unwrap();
    assert!(command.current_dir(site.get_path("")).env("LD_PRELOAD", "./shim.so").output().unwrap().status.success());

    shim.discard_unsynced_names(&disk).and_then(|()| shim.discard_unsynced_writes(&disk)).unwrap();

    assert_eq!(fs::read_to_string(disk.join("export")).unwrap(), site.run_command("export --data-dir primary"));
}
