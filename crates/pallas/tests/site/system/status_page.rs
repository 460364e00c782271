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
        "[...document.querySelectorAll('td')].filter(cell => cell.getBoundingClientRect().left < 0 \
         || cell.getBoundingClientRect().right > {SCREEN_WIDTH}).length"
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

/// Each entry has a tag, and the headlines of a working site and of a spare that lacks devices.
const LANGUAGES: [[&str; 3]; 4] = [
    ["en", "Work is being saved.", "The server needs"],
    ["fr", "Le travail est enregistré.", "Il manque"],
    ["es", "El trabajo se está guardando.", "El servidor necesita"],
    ["ar", "يجري حفظ العمل.", "يحتاج الخادم إلى"],
];

/// Set `PALLAS_SCREENSHOT_DIRECTORY` to save an image of each page.
#[test]
#[ignore = "needs chromium and chromedriver"]
fn pages_and_the_staff_card_fit_a_phone_in_each_language() {
    let (mut site, mut primary, mut devices) = Site::start(9);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    primary.wait_until_sealed();
    devices[8].kill();
    let browser = Browser::start(&mut site);
    let check_page = |name: &str, tag: &str, expected_text: &str| {
        browser.wait_for_text(expected_text);
        assert_self_contained_and_fits_screen(&browser);
        let language =
            browser.evaluate_expression("[document.documentElement.lang, getComputedStyle(document.body).direction]");
        assert_eq!(language, json!([tag, if tag == "ar" { "rtl" } else { "ltr" }]));
        if let Some(directory) = std::env::var_os("PALLAS_SCREENSHOT_DIRECTORY") {
            let path = std::path::Path::new(&directory).join(format!("{name}-{tag}.png"));
            std::fs::write(path, browser.take_screenshot()).unwrap();
        }
    };
    for [tag, saving, _] in LANGUAGES {
        let preferences = json!({"userAgent": "phone", "acceptLanguage": format!("de,{tag}")});
        browser.execute_devtools_command("Emulation.setUserAgentOverride", &preferences);
        for node in [&primary, &devices[0]] {
            open_page(&browser, node);
            check_page(&node.name, tag, saving);
        }
        browser.open_url(browser.evaluate_expression("document.querySelector('main a').href").as_str().unwrap());
        check_page("card", tag, saving);
    }

    primary.kill();
    devices[2..].iter_mut().for_each(Node::kill);
    let _spare = site.start_spare("spare");
    open_page(&browser, &devices[0]);
    for [tag, _, devices_needed] in LANGUAGES {
        let link = browser.evaluate_expression(&format!("document.querySelector('nav [lang={tag}]').href"));
        browser.open_url(link.as_str().unwrap());
        check_page("outage", tag, devices_needed);
    }
}
