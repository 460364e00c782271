//! Runs the commands of docs/quick-start.md.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use crate::harness::TIMEOUT;

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs a loopback address of its own")]
fn the_quick_start_works_as_written() {
    let blocks = include_str!("../../../../docs/quick-start.md").split("```sh\n").skip(1);
    let commands = String::from_iter(blocks.map(|block| block.split_once("```").unwrap().0));
    // The guide's ports are fixed, so the test takes a loopback address that no other process uses.
    let address = Ipv4Addr::from(0x7F80_0000 | std::process::id());
    let script = format!("trap 'kill $(jobs -p)' EXIT\n{}", commands.replace("127.0.0.1", &address.to_string()));
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_pallas")).parent().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new("timeout")
        .args([&TIMEOUT.as_secs().to_string(), "bash", "-c", &script])
        .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
        .env("no_proxy", "*")
        .current_dir(&directory)
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && !text.contains(r#""error":""#),
        "{text}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let offline_edit = r#""allergy":"penicillin"},"version":1,"pending":true}],"next":null,"source":"local""#;
    for expected in [r#"{"count":38}"#, offline_edit, r#"{"allergy": "penicillin"},"outcome":"applied""#] {
        assert!(text.contains(expected), "expected {expected} in {text}");
    }
}
