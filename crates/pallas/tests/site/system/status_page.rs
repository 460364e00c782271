//! The pages as a phone's browser shows them.

use serde_json::json;

use super::browser::{Browser, SCREEN_WIDTH};
use crate::harness::{Node, Site};

const MARKUP_NAME: &str = "<img src=x onerror=alert(1)> with-a-very-long-name-that-has-no-space-in-it";

fn open_page(browser: &Browser, node: &Node) {
    browser.open_url(&format!("http://{}/", node.http_address));
}

#[track_caller]
fn assert_self_contained_and_fits_screen(browser: &Browser) {
    let counts = "[document.documentElement.scrollWidth, document.querySelectorAll('[src], script').length, \
                  performance.getEntriesByType('resource').length]";
    assert_eq!(browser.evaluate_expression(counts), json!([SCREEN_WIDTH, 0, 0]));
    let hidden_cells = format!(
        "[...document.querySelectorAll('td')].filter(cell => cell.getBoundingClientRect().right > {SCREEN_WIDTH}).length"
    );
    assert_eq!(browser.evaluate_expression(&hidden_cells), 0);
}

/// Set `PALLAS_SCREENSHOT` to a path to save the image of docs/images/status-page.png.
#[test]
#[ignore = "needs chromium and chromedriver"]
fn pages_fit_a_phone_and_guide_staff_through_a_rebuild() {
    let (mut site, mut primary, mut devices) = Site::start(12);
    for (index, device) in devices.iter().enumerate() {
        device.send_request("POST", "/v1/host", &json!({"charging": true}));
        device.save_write("PUT", &format!("patients/p-{index}"), &json!({"name": "Ana"}));
    }
    primary.wait_until_sealed();
    let browser = Browser::start(&mut site);
    for node in [&devices[0], &primary] {
        open_page(&browser, node);
        ["Work is being saved.", "could rebuild", "Coverage", "Background jobs", "Epochs", "device-11"]
            .into_iter()
            .for_each(|text| browser.wait_for_text(text));
        assert_self_contained_and_fits_screen(&browser);
    }
    if let Some(path) = std::env::var_os("PALLAS_SCREENSHOT") {
        std::fs::write(path, browser.take_screenshot()).unwrap();
    }

    // The page must keep reloading after a download.
    browser.evaluate_expression("document.querySelector('a[download]').click()");
    let mut command =
        site.create_command("credential issue --fleet-dir fleet --site north --role device --output markup.credential");
    assert!(command.args(["--name", MARKUP_NAME]).output().unwrap().status.success());
    devices.push(site.create_device("markup", ""));
    devices[12].start();
    browser.wait_for_text(MARKUP_NAME);
    assert_self_contained_and_fits_screen(&browser);

    open_page(&browser, &devices[0]);
    primary.kill();
    devices[3..].iter_mut().for_each(Node::kill);
    browser.wait_for_text("Work is not being saved.");
    let spare = site.start_spare("spare");
    browser.wait_for_text("within reach of the Wi-Fi");
    browser.wait_for_text(spare.get_status()["needed_devices"]["names"][0].as_str().unwrap());
    assert_self_contained_and_fits_screen(&browser);
    devices[3..].iter_mut().for_each(Node::start);
    browser.wait_for_text("Work is being saved.");

    // A saved page stands for one whose reload has stopped.
    std::fs::write(site.get_path("saved.html"), spare.get_text("/")).unwrap();
    browser.open_url(&format!("file://{}", site.get_path("saved.html").display()));
    assert_eq!(browser.evaluate_expression("document.body.innerText.includes('out of date')"), false);
    browser.evaluate_expression("document.getAnimations().forEach(animation => animation.currentTime = 21000)");
    browser.wait_for_text("This page is out of date.");

    site.run_command("status --data-dir spare --report north.txt");
    site.run_command("fleet status --fleet-dir fleet --reports north.txt --html fleet.html");
    browser.open_url(&format!("file://{}", site.get_path("fleet.html").display()));
    browser.wait_for_text("spare");
    assert_self_contained_and_fits_screen(&browser);
}
