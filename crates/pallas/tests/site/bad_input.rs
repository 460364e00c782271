//! Wrong commands and requests get a clear error, and change nothing.

use serde_json::{Value, json};

use crate::harness::Site;

const LOOPBACK_ARGUMENTS: &str = "--listen 127.0.0.1:0 --http 127.0.0.1:0 --no-multicast";

#[test]
fn wrong_credentials_and_data_directories_are_refused() {
    let (site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/p-1", &json!({"name": "Ana"}));
    site.issue_credential("server", "spare");
    site.run_command("site create south --fleet-dir fleet");
    site.run_command(
        "credential issue --fleet-dir fleet --site south --role server --name s --output south.credential",
    );

    let assert_serve_fails = |credential: &str, expected_text| {
        let arguments = format!("serve --credential {credential}.credential --data-dir primary {LOOPBACK_ARGUMENTS}");
        site.assert_command_fails(&arguments, expected_text);
    };
    assert_serve_fails("spare", "in use");
    primary.kill();
    assert_serve_fails("device-0", "role");
    assert_serve_fails("south", "north");
    assert_serve_fails("missing", "missing.credential");
    site.assert_command_fails("site init --credential spare.credential --data-dir other", "first server");
    site.assert_command_fails("site init --credential primary.credential --data-dir other", "already");

    primary.start();
    assert_eq!(devices[1].read_confirmed("patients/p-1"), json!({"name": "Ana"}));
}

#[test]
fn malformed_and_oversized_writes_never_enter_the_log() {
    let (_site, _primary, devices) = Site::start(7);
    let oversized_value = json!({"text": "x".repeat(16 << 20)}).to_string();
    let cases =
        [("{\"name\":", 400, "invalid_request"), ("[1]", 400, "invalid_request"), (&oversized_value, 413, "too_large")];
    for (body, expected_code, expected_error) in cases {
        let response =
            devices[0].build_request("PUT", "/v1/records/patients/p-1").body(body.to_owned()).send().unwrap();
        assert_eq!(response.status(), expected_code);
        assert_eq!(response.json::<Value>().unwrap()["error"], expected_error);
    }
    assert_eq!(devices[0].save_write("PUT", "patients/p-1", &json!({}))["position"], 1);
}

#[test]
fn command_whose_output_cannot_be_written_exits_with_code_1() {
    let site = Site::create();
    let open_full_device = || std::fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = site.create_command("fleet init --fleet-dir other-fleet");
    assert_eq!(command.stdout(open_full_device()).stderr(open_full_device()).status().unwrap().code(), Some(1));
}
