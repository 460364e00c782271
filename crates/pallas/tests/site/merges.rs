//! A merge by key range.

use std::path::PathBuf;

use pallas_codec::hash::Hash;
use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};

/// Each file becomes a segment of 4.5 MB with a dictionary and one block. Four of them make a segment of the next tier.
const RECORDS_PER_FILE: usize = 1_100;
const ARGUMENTS: &str = "--seal-interval 1s --merge-step-size 1kB";

fn create_visit(index: usize) -> Value {
    let code = Hash::compute(&index.to_le_bytes()).to_string();
    // The dictionaries of the files, and that of the result, must differ.
    let word = ["fever ", "cough ", "wound ", "burns "][index / RECORDS_PER_FILE];
    json!({"id": format!("v{index:04}"), "code": code, "note": format!("{index} {}", word.repeat(650))})
}

fn list_block_names(server: &Node) -> Vec<PathBuf> {
    let paths = pallas_net::files::list_directory(&server.data_directory.join("stripes")).unwrap();
    let blocks = paths.iter().filter(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 20_000));
    blocks.map(|path| path.file_name().unwrap().into()).collect()
}

#[test]
fn a_spare_finishes_the_merge_of_its_predecessor() {
    let (mut site, mut primary, devices) = Site::start(7);
    primary.kill();
    let mut server = site.create_server("server", ARGUMENTS);
    server.start();
    server.wait_for_state("serving");
    let mut old_blocks = Vec::new();
    for start in (0..4).map(|file_index| file_index * RECORDS_PER_FILE) {
        old_blocks = list_block_names(&server);
        let lines = (start..start + RECORDS_PER_FILE).map(|index| format!("{}\n", create_visit(index)));
        std::fs::write(site.get_path("visits.ndjson"), String::from_iter(lines)).unwrap();
        site.run_command("import visits.ndjson --data-dir server");
    }
    assert_eq!(old_blocks.len(), 3);
    wait_until("the first step is committed", || server.get_status()["archive"]["segment_count"] == 1);
    server.kill();

    let mut spare = site.create_server("spare", ARGUMENTS);
    spare.start();
    spare.wait_for_state("serving");

    wait_until("every old block is replaced", || {
        list_block_names(&spare).iter().all(|name| !old_blocks.contains(name))
    });
    for index in (0..4 * RECORDS_PER_FILE).step_by(500) {
        assert_eq!(devices[0].read_confirmed(&format!("visits/v{index:04}")), create_visit(index));
    }
    assert_eq!(site.run_command("export --collection visits --data-dir spare").lines().count(), 4 * RECORDS_PER_FILE);
}
