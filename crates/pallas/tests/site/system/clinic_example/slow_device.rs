//! Input while the device has not answered an earlier save.

use serde_json::json;

use super::tablet::Tablet;
use crate::harness::{Node, Site, wait_until};

/// Starts a site with one card and one item, and a tablet that shows them.
fn start_clinic() -> (Site, Node, Vec<Node>, Tablet) {
    let (mut site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana", "village": "Yei"}));
    devices[0].save_write("PUT", "stock/ors", &json!({"name": "ORS", "count": 12}));
    let tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#patients", &["Ana (saved)"]);
    tablet.wait_for_rows("#stock", &["ORS: 12 (saved)"]);
    tablet.browser.wait_for_text("Online. 0 pending");
    (site, primary, devices, tablet)
}

fn wait_until_answered(tablet: &Tablet) {
    wait_until("no save is running", || tablet.evaluate_on_element("#saving", "element.hidden") == true);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_field_that_is_changed_back_during_its_save_ends_with_its_first_text() {
    let (_site, _primary, devices, tablet) = start_clinic();
    tablet.device.pause();
    tablet.click_element("#patients button");
    tablet.submit_form("edit-patient", &[("village", "Juba")]);
    tablet.fill_input("#edit-patient [name=village]", "Yei");
    tablet.device.resume();
    tablet.browser.wait_for_text("Juba");
    wait_until_answered(&tablet);

    tablet.submit_form("edit-patient", &[]);
    wait_until_answered(&tablet);
    tablet.device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(devices[0].read_confirmed("patients/1")["village"], "Yei");
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_form_shows_a_running_edit_and_replaces_no_unseen_one_of_its_own_device() {
    let (_site, _primary, devices, tablet) = start_clinic();
    tablet.device.pause();
    tablet.click_element("#patients button");
    tablet.submit_form("edit-patient", &[("note", "fever")]);
    tablet.click_element("#edit-patient .cancel");
    tablet.click_element("#patients button");
    assert_eq!(tablet.evaluate_on_element("#edit-patient [name=note]", "element.value"), "fever");
    tablet.device.resume();
    wait_until_answered(&tablet);

    // Another tab edits the card through the same device.
    tablet.device.save_write("PATCH", "patients/1", &json!({"note": "fever, penicillin allergy"}));
    tablet.submit_form("edit-patient", &[("note", "fever, cough")]);
    tablet.browser.wait_for_text(r#"Not saved: the card now has note "fever, penicillin allergy"."#);
    assert_eq!(devices[0].read_confirmed("patients/1")["note"], "fever, penicillin allergy");
    tablet.submit_form("edit-patient", &[("note", "fever, cough, penicillin allergy")]);
    tablet.wait_for_rows("#patients", &["Ana: fever, cough, penicillin allergy (saved)"]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn running_saves_are_shown_and_survive_a_reload() {
    let (_site, _primary, devices, tablet) = start_clinic();
    tablet.device.pause();
    tablet.submit_form("new-patient", &[("name", "Bo")]);
    tablet.submit_form("new-item", &[("product", "Gauze"), ("count", "4")]);
    tablet.click_element("#stock button");
    tablet.click_element("#patients button");
    tablet.submit_form("edit-patient", &[("note", "fever")]);
    tablet.browser.wait_for_text("Saving…");
    tablet.check_layout("saving");

    tablet.browser.reload_page();
    tablet.browser.wait_for_text("Saving…");
    tablet.device.resume();
    wait_until_answered(&tablet);
    tablet.wait_for_rows("#patients", &["Bo (saved)", "Ana: fever (saved)"]);
    tablet.wait_for_rows("#stock", &["Gauze: 4 (saved)", "ORS: 11 (saved)"]);
    tablet.device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(devices[0].read_confirmed("stock/ors")["count"], 11);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn six_deliberate_taps_count_six() {
    let (_site, _primary, _devices, tablet) = start_clinic();
    tablet.device.pause();
    let (point, time_s) = tablet.tap_button("#stock button");
    for index in 1..6 {
        assert_eq!(tablet.tap_point(&point, time_s + 0.4 * f64::from(index)), "−1");
    }
    tablet.device.resume();
    tablet.wait_for_rows("#stock", &["ORS: 6 (saved)"]);
}
