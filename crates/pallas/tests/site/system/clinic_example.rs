//! The web app in examples/clinic.

use std::process::{Command, Stdio};

use serde_json::json;

use super::browser::Browser;
use crate::harness::{Site, wait_until};

fn fill_input(browser: &Browser, selector: &str, text: &str) {
    let input = format!("Object.assign(document.querySelector({}), {{value: {}}})", json!(selector), json!(text));
    browser.evaluate_expression(&format!("{input}.dispatchEvent(new Event('input'))"));
}

fn click_element(browser: &Browser, selector: &str) {
    browser.evaluate_expression(&format!("document.querySelector({}).click()", json!(selector)));
}

#[track_caller]
fn wait_for_rows(browser: &Browser, expected: &[&str]) {
    let rows = "[...document.querySelectorAll('li')]\
                .map(({children}) => `${children[0].textContent} (${children[1].textContent})`)";
    wait_until(&format!("the rows are {expected:?}"), || browser.evaluate_expression(rows) == json!(expected));
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn offline_edits_are_pending_until_a_spare_has_rebuilt_the_site() {
    let (mut site, mut primary, devices) = Site::start(7);
    let mut web_server = site.create_device("web-server", "");
    let mut command = Command::new("python3");
    command.args(["-m", "http.server", "--bind", "127.0.0.1", &web_server.http_address.port().to_string()]);
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/clinic"));
    web_server.process = Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the web server answers", || web_server.build_request("GET", "/").send().is_ok());
    let origin = format!("http://{}", web_server.http_address);
    let tablet = site.start_device(&format!("--allow-origin {origin}"));
    let token = std::fs::read_to_string(tablet.data_directory.join("http-token")).unwrap();
    let url = format!("{origin}/#port={}&token={}", tablet.http_address.port(), token.trim());
    let browser = Browser::start(&mut site);
    browser.open_url(&url);
    browser.wait_for_text("Online. 0 pending");

    for (name, text) in [("patient", "<b>Ana</b> Ríos"), ("note", "fever"), ("product", "ORS 1/2 l"), ("count", "10")]
    {
        fill_input(&browser, &format!("[name={name}]"), text);
    }
    click_element(&browser, "#patient-form button");
    click_element(&browser, "#stock-form button");
    wait_for_rows(&browser, &["<b>Ana</b> Ríos: fever (saved)", "ORS 1/2 l: 10 (saved)"]);

    primary.kill();
    browser.wait_for_text("Offline");
    click_element(&browser, "#patients button");
    fill_input(&browser, "[name=note]", "recovered");
    click_element(&browser, "#patient-form button");
    click_element(&browser, "#stock button");
    devices[0].enqueue_write("POST", "stock/ORS%201%2F2%20l/increment", &json!({"count": -2}));
    browser.wait_for_text("2 pending");
    browser.open_url("about:blank");
    browser.open_url(&url);
    fill_input(&browser, "#search", "nobody");
    wait_for_rows(&browser, &["ORS 1/2 l: 9 (pending)"]);
    fill_input(&browser, "#search", "rios");
    wait_for_rows(&browser, &["<b>Ana</b> Ríos: recovered (pending)", "ORS 1/2 l: 9 (pending)"]);

    let _spare = site.start_spare("spare");
    wait_for_rows(&browser, &["<b>Ana</b> Ríos: recovered (saved)", "ORS 1/2 l: 7 (saved)"]);
    browser.wait_for_text("Online. 0 pending");
}
