//! No single server, and no single shift, holds a site down.

use std::process::Command;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::harness::{Node, Site, wait_until};

#[test]
fn spare_that_cannot_write_stripes_yields_to_a_healthy_server() {
    let (mut site, mut primary, devices) = Site::start(7);
    let value = json!({"data": Alphanumeric.sample_string(&mut rand::rngs::StdRng::seed_from_u64(0), 2_000_000)});
    devices[0].save_write("PUT", "scans/1", &value);
    primary.wait_until_sealed();
    primary.kill();

    let mut spare = site.create_server("spare", "");
    let mut limited_command = Command::new("bash");
    limited_command.args(["-c", r#"trap "" XFSZ; ulimit -f 512; exec "$@""#, "bash"]).current_dir(site.get_path(""));
    limited_command.arg(spare.command.get_program()).args(spare.command.get_args());
    spare.command = limited_command;
    spare.start();
    spare.wait_for_page_text("This server cannot work.");

    primary.start();
    primary.wait_for_state("serving");
    assert_eq!(devices[1].read_confirmed("scans/1"), value);
}

#[test]
fn new_site_keeps_saving_and_rebuilds_after_its_first_shift_leaves() {
    const CHARGING_COUNT: usize = 7;
    let (mut site, mut primary, mut devices) = Site::start(18);
    let (shift, tablets) = devices.split_at_mut(18 - CHARGING_COUNT);
    for tablet in &*tablets {
        assert_eq!(tablet.send_request("POST", "/v1/host", &json!({"charging": true})).0, 200);
    }
    shift[0].save_write("PUT", "visits/day", &json!({"step": 1}));
    primary.wait_until_sealed();
    wait_until("only the charging devices vote", || primary.get_status()["voters"][CHARGING_COUNT].is_null());

    shift.iter_mut().for_each(Node::kill);
    tablets[0].save_write("PUT", "visits/night", &json!({"step": 2}));
    primary.kill();
    let _spare = site.start_spare("spare");
    assert_eq!(tablets[1].read_confirmed("visits/day"), json!({"step": 1}));
    assert_eq!(tablets[1].read_confirmed("visits/night"), json!({"step": 2}));
}
