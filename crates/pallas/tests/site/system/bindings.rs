//! Apps in other languages, from crates/pallas-ffi/tests, and one for Android, on a site that loses its server.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::enrolment::invite_devices;
use crate::harness::Site;

fn get_bindings_directory() -> PathBuf {
    std::env::var_os("PALLAS_BINDINGS").expect("PALLAS_BINDINGS names the output of .ci/build-bindings").into()
}

/// Runs `command` as an invited device, and performs each action that it prints.
fn run_app_through_rebuild(command: &mut Command) {
    let (mut site, mut server, devices) = Site::start(8);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, "--credential admin.credential", "name\napp\n");
    command.args([site.get_path("app.credential"), site.get_path("app")]).arg(site.join_probe_addresses());
    let mut app = command.stdout(Stdio::piped()).spawn().unwrap();
    for line in BufReader::new(app.stdout.take().unwrap()).lines() {
        match line.unwrap().as_str() {
            "kill-server" => server.kill(),
            "start-spare" => server = site.start_spare("spare"),
            other => eprintln!("{other}"),
        }
    }
    assert!(app.wait().unwrap().success());
    assert_eq!(server.name, "spare");
    assert_eq!(devices[0].read_confirmed("stock/ors"), json!({"count": 7}));
}

#[test]
#[ignore = "needs Python and the generated bindings"]
fn python_app_works_through_a_rebuild() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../pallas-ffi/tests/rebuild_test.py");
    run_app_through_rebuild(Command::new(get_bindings_directory().join("venv/bin/python")).arg(script));
}

#[test]
#[ignore = "needs Java and the generated bindings"]
fn kotlin_app_works_through_a_rebuild() {
    let arguments = ["-classpath", "*", "pallas.RebuildTestKt"];
    run_app_through_rebuild(Command::new("java").args(arguments).current_dir(get_bindings_directory()));
}

#[test]
#[ignore = "needs qemu-user and the output of .ci/build-android"]
fn android_app_enrols_and_works_through_a_rebuild() {
    let mut command = Command::new("qemu-aarch64");
    command.args(["-L", "/usr/aarch64-linux-gnu"]).arg(get_bindings_directory().join("android_app"));
    run_app_through_rebuild(&mut command);
}
