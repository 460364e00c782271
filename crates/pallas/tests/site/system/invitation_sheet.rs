//! An invitation as a camera sees it.

use std::fs;
use std::process::Command;

use serde_json::json;

use super::browser::{Browser, SCREEN_WIDTH};
use crate::harness::Site;

#[test]
#[ignore = "needs chromium, chromedriver and zbarimg"]
fn device_joins_with_the_code_scanned_from_the_rendered_sheet() {
    let (mut site, _primary, _devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    fs::write(site.get_path("devices.csv"), "name\nWard 3\n").unwrap();
    site.run_command("invite devices.csv --credential admin.credential --output sheet.html");
    let browser = Browser::start(&mut site);
    browser.open_url(&format!("file://{}", site.get_path("sheet.html").display()));
    // A wider layout is scaled down to the screen, and some codes are unreadable at 2 pixels per module.
    assert_eq!(browser.evaluate_expression("document.documentElement.scrollWidth"), SCREEN_WIDTH);
    fs::write(site.get_path("sheet.png"), browser.take_screenshot()).unwrap();

    let scan = Command::new("zbarimg")
        .args(["--raw", "--nodbus", "-Sdisable", "-Sqrcode.enable"])
        .arg(site.get_path("sheet.png"))
        .output()
        .unwrap();
    assert!(scan.status.success(), "zbarimg: {}", String::from_utf8_lossy(&scan.stderr));
    fs::write(site.get_path("tablet.credential"), scan.stdout).unwrap();
    let mut tablet = site.create_device("tablet", "");
    tablet.start();

    tablet.save_write("PUT", "patients/p-1", &json!({}));
    assert_eq!(tablet.retry_get("/v1/records/patients/p-1/history").1["items"][0]["device"], "Ward 3");
}
