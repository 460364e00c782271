//! Double taps, lost answers, reloads and outages.

use serde_json::json;

use super::tablet::Tablet;
use crate::harness::{Site, wait_until};

const DOUBLE_TAP_INTERVAL_S: f64 = 0.25;

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn unread_conflicts_survive_a_double_tap_and_a_reload_during_an_outage() {
    let (mut site, mut primary, devices) = Site::start(7);
    let [first, second] = [Tablet::start(&mut site), Tablet::start(&mut site)];
    let rows = ["1", "2", "3"].map(|id| {
        devices[0].save_write("PUT", &format!("patients/{id}"), &json!({"name": id, "note": "penicillin"}));
        second.device.save_write("PUT", &format!("stock/{id}"), &json!({}));
        devices[1].save_write("PATCH", &format!("patients/{id}"), &json!({"note": "none"}));
        format!(r#"{id}: device-1 wrote note "none", replacing note "penicillin" (overwrote)"#)
    });
    let rows = rows.each_ref().map(String::as_str);
    first.wait_for_rows("#patients", &["1: none (saved)", "2: none (saved)", "3: none (saved)"]);
    first.wait_for_rows("#stock", &["1: 0 (saved)", "2: 0 (saved)", "3: 0 (saved)"]);
    first.wait_for_rows("#conflicts", &rows);
    first.browser.wait_for_text("Online. 0 pending");
    first.tap_button("#show-review");
    first.check_layout("review");

    // The page ends here, so it scrolls when a row goes, and the row above moves to the same point.
    let (point, time_s) = first.tap_button("#conflicts li:nth-child(2) button");
    let open_rows = [rows[0], rows[2]];
    first.wait_for_rows("#conflicts", &open_rows);
    assert_eq!(first.tap_point(&point, time_s + DOUBLE_TAP_INTERVAL_S), "Reviewed");
    first.device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(second.device.retry_get("/v1/conflicts").1["items"].as_array().unwrap().len(), 2);
    second.wait_for_rows("#conflicts", &open_rows);

    primary.kill();
    first.browser.wait_for_text("Offline");
    first.browser.reload_page();
    first.browser.wait_for_text("Offline");
    first.browser.wait_for_text("This is the last list from the server.");
    first.wait_for_rows("#conflicts", &open_rows);
    first.tap_button("#conflicts button");
    first.wait_for_rows("#conflicts", &[rows[2]]);
    first.check_layout("review-offline");

    // A new tab has no session storage.
    first.browser.evaluate_expression("sessionStorage.clear()");
    first.browser.reload_page();
    first.wait_for_rows("#conflicts", &["patients/3: a change by device-1 (overwrote)"]);
    assert_eq!(first.evaluate_on_element("#conflicts button", "element.checkVisibility()"), false);
    let _spare = site.start_spare("spare");
    second.wait_for_rows("#conflicts", &[rows[2]]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn two_offline_creations_of_an_item_add_up_and_no_stray_input_counts() {
    let (mut site, mut primary, _devices) = Site::start(7);
    primary.kill();
    let [first, second] = [Tablet::start(&mut site), Tablet::start(&mut site)];
    for (tablet, name, count, issued, expected) in [(&first, "ORS", "10", "5", 5), (&second, "ORS ", "30", "10", 20)] {
        tablet.browser.wait_for_text("Offline");
        tablet.submit_form("new-item", &[("product", name), ("count", count)]);
        tablet.wait_for_rows("#stock", &[&format!("ORS: {count} (pending)")]);
        tablet.tap_button("#stock button + button");
        tablet.fill_input("[name=quantity]", issued);
        tablet.browser.press_enter();
        tablet.browser.wait_for_text("Choose Received or Issued.");
        tablet.check_layout("count");
        tablet.tap_button("#count-item [value='-1']");
        tablet.wait_for_rows("#stock", &[&format!("ORS: {expected} (pending)")]);
    }
    let _spare = site.start_spare("spare");
    for tablet in [&first, &second] {
        tablet.wait_for_rows("#stock", &["ORS: 25 (saved)"]);
        tablet.browser.wait_for_text("added it too. Both counts are included");
    }
    second.submit_form("new-item", &[("product", "ors"), ("count", "9")]);
    second.browser.wait_for_text("ORS is already in the list.");
    second.check_layout("existing-item");

    // The second tap of a double tap on Cancel lands on the button beneath the dialog.
    first.browser.wait_for_text("Online. 0 pending");
    let (point, _) = first.tap_button("#stock button");
    first.wait_for_rows("#stock", &["ORS: 24 (saved)"]);
    first.tap_button("#stock button + button");
    let (_, time_s) = first.tap_button("#count-item .cancel");
    assert_eq!(first.tap_point(&point, time_s + DOUBLE_TAP_INTERVAL_S), "−1");
    first.device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(second.device.read_confirmed("stock/ors")["count"], 24);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn each_patient_keeps_a_distinct_card_after_lost_answers() {
    let (mut site, _primary, _devices) = Site::start(7);
    let [first, second] = [Tablet::start(&mut site), Tablet::start(&mut site)];
    first.browser.wait_for_text("Online. 0 pending");
    let submit_and_lose_answer = |inputs: &[(&str, &str)]| first.submit_and_lose_answer("new-patient", inputs);
    first.fill_input("#new-patient [name=name]", " \u{200b} ");
    assert_eq!(first.evaluate_on_element("#new-patient", "element.checkValidity()"), false);
    submit_and_lose_answer(&[("name", "Ana Ríos"), ("born", "1990"), ("note", "Dose 2\n5 days")]);
    submit_and_lose_answer(&[("name", "Omar"), ("born", ""), ("note", "")]);
    first.submit_form("new-patient", &[]);
    first.browser.wait_for_text("Added card");
    first.submit_form("new-patient", &[("name", "Omar")]);
    second.wait_for_rows("#patients", &["Omar (saved)", "Omar (saved)", "Ana Ríos: Dose 2\n5 days (saved)"]);
    assert_eq!(
        second.evaluate_on_element("#patients", "new Set([...element.children].map(row => row.innerText)).size"),
        3
    );
    second.check_layout("patients");

    second.tap_button("#patients li:last-child button");
    second.evaluate_on_element("#edit-patient [name=note]", "element.value += ', oral'");
    second.check_layout("card");
    second.tap_button("#edit-patient button");
    first.browser.wait_for_text("Ana Ríos: Dose 2\n5 days, oral");
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_decrement_counts_once_after_a_double_tap_and_after_a_restart_of_the_device() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"name": "ORS", "count": 10}));
    let mut tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#stock", &["ORS: 10 (saved)"]);
    tablet.browser.wait_for_text("Online. 0 pending");

    let (point, time_s) = tablet.tap_button("#stock button");
    assert_eq!(tablet.tap_point(&point, time_s + DOUBLE_TAP_INTERVAL_S), "−1");
    tablet.wait_for_rows("#stock", &["ORS: 9 (saved)"]);
    tablet.device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(devices[0].read_confirmed("stock/ors")["count"], 9);

    tablet.device.kill();
    tablet.click_element("#stock button");
    tablet.browser.wait_for_text("ORS −1 is counted once, when the device answers.");
    tablet.device.start();
    tablet.wait_for_rows("#stock", &["ORS: 8 (saved)"]);
    wait_until("the message is gone", || tablet.evaluate_on_element("#error", "element.textContent") == "");
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn an_unanswered_count_is_added_once_although_its_dialog_was_closed() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"name": "ORS", "count": 0}));
    let tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#stock", &["ORS: 0 (saved)"]);
    tablet.click_element("#stock button + button");
    tablet.submit_and_lose_answer("count-item", &[("quantity", "10")]);
    tablet.click_element("#count-item .cancel");
    for (expected_count, has_notice) in [(10, true), (20, false)] {
        tablet.click_element("#stock button + button");
        tablet.submit_form("count-item", &[("quantity", "10")]);
        wait_until("the dialog closes", || {
            tablet.browser.evaluate_expression("!document.querySelector('dialog[open]')") == true
        });
        tablet.device.save_write("PUT", "barrier/1", &json!({}));
        assert_eq!(tablet.device.read_confirmed("stock/ors")["count"], expected_count);
        if has_notice {
            tablet.browser.wait_for_text("If it is a separate entry, enter it again.");
        }
    }
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_decrement_is_retried_under_its_key_after_storage_failed() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"name": "ORS", "count": 10}));
    let tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#stock", &["ORS: 10 (saved)"]);

    // The first write takes effect, but the page gets `storage_failed`.
    tablet.browser.evaluate_expression(
        "(original => void (window.writeCount = 0, window.fetch = async (url, options) => {
            const response = await original(url, options);
            if (!url.endsWith('/increment') || ++writeCount > 1) return response;
            return Response.json({error: 'storage_failed', message: 'fsync failed'}, {status: 503});
        }))(window.fetch)",
    );
    tablet.click_element("#stock button");

    wait_until("the write is retried", || tablet.browser.evaluate_expression("writeCount") == 2);
    tablet.device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(devices[0].read_confirmed("stock/ors")["count"], 9);
}
