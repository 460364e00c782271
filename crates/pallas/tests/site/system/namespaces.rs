//! Private user, network and mount namespaces for one test.

use std::process::Command;

const ISOLATION_VARIABLE: &str = "PALLAS_TEST_IS_ISOLATED";

/// Runs the calling test again in new namespaces. Returns true there, and false in the original process once it has passed.
pub fn enter_namespaces() -> bool {
    if std::env::var_os(ISOLATION_VARIABLE).is_some() {
        assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
        return true;
    }
    let output = Command::new("unshare")
        .args(["--map-root-user", "--net", "--mount"])
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--nocapture", "--exact", std::thread::current().name().unwrap()])
        .env(ISOLATION_VARIABLE, "1")
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    println!("{text}");
    assert!(text.contains("ok. 1 passed"));
    false
}
