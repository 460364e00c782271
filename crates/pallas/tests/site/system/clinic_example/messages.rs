//! What the app says about imported cards, conflicts, roles and late failures.

use serde_json::json;

use super::tablet::Tablet;
use crate::harness::{Site, wait_until};

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn an_imported_card_keeps_its_date_and_names_its_missing_columns() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana", "registered": "2026-03-15"}));
    devices[0].save_write("PUT", "patients/2", &json!({"ID": "2", "Name": "Bo"}));
    let tablet = Tablet::start(&mut site);
    tablet.browser.execute_devtools_command("Emulation.setTimezoneOverride", &json!({"timezoneId": "America/Lima"}));
    tablet.browser.reload_page();

    tablet.browser.wait_for_text("added Mar 15, 2026");
    tablet.browser.wait_for_text("Name: Bo");
    tablet.browser.wait_for_text("Import it with the columns name, born, village, note");
    tablet.check_layout("imported");
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn restricted_roles_get_their_lists_and_conflicts_with_card_numbers() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"name": "ORS", "count": 10}));
    devices[0].save_write("PUT", "patients/17", &json!({"name": "Ana", "note": "penicillin"}));
    devices[1].save_write("PATCH", "patients/17", &json!({"note": "none"}));
    let nurse = Tablet::start_with_role(&mut site, "nurse", "--write patients");
    let storekeeper = Tablet::start_with_role(&mut site, "storekeeper", "--read stock --write stock");

    storekeeper.wait_for_rows("#stock", &["ORS: 10 (saved)"]);
    nurse.browser.wait_for_text("Online. 0 pending");
    nurse.browser.reload_page();
    nurse.wait_for_rows("#patients", &["Ana: none (saved)"]);
    nurse.wait_for_rows("#conflicts", &[r#"Ana: device-1 wrote note "none", replacing note "penicillin" (overwrote)"#]);
    assert_eq!(nurse.evaluate_on_element("#conflicts small", "element.textContent"), "Card 17");
    nurse.fill_input("#search", "ana");
    nurse.browser.wait_for_text("Open this app once on a device whose role may write every collection.");

    let _administrator = Tablet::start(&mut site);
    nurse.fill_input("#search", "bo");
    nurse.wait_for_rows("#patients", &[]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_late_failure_names_its_own_card() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    devices[0].save_write("PUT", "patients/2", &json!({"name": "Bo"}));
    let mut tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#patients", &["Ana (saved)", "Bo (saved)"]);

    tablet.device.pause();
    tablet.click_element("#patients button");
    tablet.submit_form("edit-patient", &[("note", "fever")]);
    tablet.click_element("#edit-patient .cancel");
    tablet.click_element("#patients li:last-child button");
    tablet.device.kill();

    tablet.browser.wait_for_text("Earlier entry (Card 1, Ana, fever): The device does not answer.");
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn the_lists_of_stalled_subscriptions_are_marked_as_out_of_date() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    let tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#patients", &["Ana (saved)"]);

    for (members, warning) in [
        ("age_ms: 400000", "This list was last updated 6 minutes ago."),
        ("failure: {error: 'storage_full', message: 'no space'}", "This list may be out of date: no space"),
    ] {
        let script = "(original => void (window.fetch = async (url, options) => {
            const response = await original(url, options);
            if (!url.includes('/subscriptions/') || !response.ok) return response;
            return Response.json({...await response.json(), MEMBERS});
        }))(window.fetch)";
        tablet.browser.evaluate_expression(&script.replace("MEMBERS", members));

        for note in ["#patients-note", "#stock-note"] {
            wait_until(&format!("{note} has the warning"), || {
                tablet.evaluate_on_element(note, "element.textContent") == warning
            });
        }
    }
    tablet.wait_for_rows("#patients", &["Ana (saved)"]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_write_outside_the_role_is_not_reported_as_added() {
    let (mut site, mut primary, _devices) = Site::start(7);
    primary.kill();
    let storekeeper = Tablet::start_with_role(&mut site, "storekeeper", "--write stock");

    storekeeper.submit_form("new-patient", &[("name", "Ana")]);

    storekeeper.browser.wait_for_text("Not saved: this device may not change patients.");
    assert_eq!(storekeeper.evaluate_on_element("#added-card", "element.textContent"), "");
    assert_eq!(storekeeper.evaluate_on_element("#new-patient [name=name]", "element.value"), "Ana");
}
