//! The web app in examples/clinic.

mod input;
mod messages;
mod slow_device;
mod tablet;

use serde_json::json;

use self::tablet::Tablet;
use crate::harness::{Site, wait_until};

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_photo_is_shown_at_once_and_saved_when_the_server_returns() {
    let (mut site, mut primary, devices) = Site::start(7);
    let tablet = Tablet::start(&mut site);
    devices[0].save_write("PUT", "patients/ana", &json!({"name": "Ana"}));
    tablet.wait_for_rows("#patients", &["Ana (saved)"]);
    tablet.click_element("#patients button + button");
    tablet.browser.wait_for_text("No photo.");
    primary.kill();
    tablet.device.wait_for_state("offline");
    let take_photo = |width: u32| {
        let svg = format!("`<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='9'/>` + ' '.repeat(9000)");
        let file = format!("new File([{svg}], 'a', {{type: 'image/svg+xml'}})");
        let select = "element.files = transfer.files, element.dispatchEvent(new Event('change'))";
        let script = format!("(transfer => (transfer.items.add({file}), {select}))(new DataTransfer())");
        tablet.evaluate_on_element("#photo-file", &script);
        wait_until("the photo is shown", || tablet.evaluate_on_element("#photo", "element.naturalWidth") == width);
        tablet.browser.wait_for_text("only on this device");
    };

    take_photo(10);
    tablet.click_element("#cancel-photo");
    tablet.browser.wait_for_text("No photo.");
    take_photo(20);
    primary.start();

    tablet.browser.wait_for_text("Saved.");
    let photo = devices[0].read_attachment("patients/ana/attachments/photo").unwrap();
    assert!(String::from_utf8(photo).unwrap().contains("width='20'"));
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn offline_work_of_two_tablets_is_pending_until_a_spare_has_rebuilt_the_site() {
    let (mut site, mut primary, _devices) = Site::start(7);
    let first = Tablet::start(&mut site);
    first.browser.wait_for_text("Online. 0 pending");
    first.submit_form("new-patient", &[("name", "<b>Ana</b> Ríos"), ("note", "fever")]);
    first.submit_form("new-item", &[("product", "ORS 1/2 l"), ("count", "10")]);
    first.wait_for_rows("#patients", &["<b>Ana</b> Ríos: fever (saved)"]);
    first.wait_for_rows("#stock", &["ORS 1/2 l: 10 (saved)"]);

    primary.kill();
    first.browser.wait_for_text("Offline");
    first.evaluate_on_element("#stock button", "window.firstButton = element, element.click()");
    first.click_element("#stock button + button");
    first.submit_form("count-item", &[("quantity", "200")]);
    first.wait_for_rows("#stock", &["ORS 1/2 l: 209 (pending)"]);
    assert_eq!(first.browser.evaluate_expression("window.firstButton.isConnected"), true);
    first.browser.reload_page();
    first.wait_for_rows("#patients", &["<b>Ana</b> Ríos: fever (saved)"]);
    first.fill_input("#search", "nobody");
    first.wait_for_rows("#patients", &[]);
    first.fill_input("#search", "rios ana");
    first.wait_for_rows("#patients", &["<b>Ana</b> Ríos: fever (saved)"]);

    // This tablet has never reached a server, and its page first loads while its device is down.
    let mut second = Tablet::start(&mut site);
    second.device.kill();
    second.browser.reload_page();
    second.browser.wait_for_text("The device does not answer.");
    second.device.start();
    second.submit_form("new-patient", &[("name", "Bo")]);
    second.wait_for_rows("#patients", &["Bo (pending)"]);
    second.browser.wait_for_text("Only the entries on this device are shown.");

    let _spare = site.start_spare("spare");
    second.wait_for_rows("#stock", &["ORS 1/2 l: 209 (saved)"]);
    first.fill_input("#search", "bo");
    first.wait_for_rows("#patients", &["Bo (saved)"]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn two_tablets_without_a_server_show_the_work_of_each_other_as_provisional() {
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    devices[0].save_write("PUT", "stock/ORS", &json!({"count": 5}));
    let tablets = Tablet::start_peers(&mut site);
    for tablet in &tablets {
        tablet.wait_for_rows("#stock", &["ORS: 5 (saved)"]);
        tablet.wait_for_rows("#patients", &["Ana (saved)"]);
        for name in ["stock", "patients"] {
            wait_until("the subscription is complete", || {
                tablet.device.send_get(&format!("/v1/subscriptions/{name}")).1["complete"] == true
            });
        }
        wait_until("the tablet has its proof", || tablet.device.get_status()["relay"]["has_enrolment_proof"] == true);
    }
    primary.kill();
    let [first, second] = &tablets;

    for tablet in &tablets {
        tablet.browser.wait_for_text("Offline");
        tablet.click_element("#stock button");
    }
    first.device.enqueue_write("PATCH", "patients/1", &json!({"note": "penicillin"}));

    tablets.iter().for_each(|tablet| tablet.wait_for_rows("#stock", &["ORS: 3 (provisional)"]));
    second.wait_for_rows("#patients", &["Ana: penicillin (provisional)"]);
    second.browser.wait_for_text("unsaved changes of device-7");
    second.click_element("#patients button");
    second.submit_form("edit-patient", &[("note", "none")]);
    first.wait_for_rows("#patients", &["Ana: none (concurrent)"]);
    first.browser.wait_for_text(r#""penicillin" on device-7"#);
    first.check_layout("provisional");
    primary.start();
    tablets.iter().for_each(|tablet| tablet.wait_for_rows("#stock", &["ORS: 3 (saved)"]));
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn concurrent_edits_merge_or_are_listed_with_both_values() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    devices[0].save_write("PUT", "stock/ORS", &json!({"count": 5}));
    let tablets = [Tablet::start(&mut site), Tablet::start(&mut site)];
    let open_cards = |expected: &str| {
        for tablet in &tablets {
            tablet.wait_for_rows("#patients", &[expected]);
            tablet.click_element("#patients button");
        }
    };
    let [first, second] = &tablets;

    open_cards("Ana (saved)");
    first.submit_form("edit-patient", &[("note", "fever")]);
    second.wait_for_rows("#patients", &["Ana: fever (saved)"]);
    second.submit_form("edit-patient", &[("name", "Ana Ríos")]);

    open_cards("Ana Ríos: fever (saved)");
    first.submit_form("edit-patient", &[("note", "penicillin")]);
    second.wait_for_rows("#patients", &["Ana Ríos: penicillin (saved)"]);
    second.submit_form("edit-patient", &[("note", "none")]);
    second.browser.wait_for_text(r#"Not saved: the card now has note "penicillin"."#);
    second.submit_form("edit-patient", &[]);
    let overwritten = r#"Ana Ríos: device-8 wrote note "none", replacing note "penicillin" (overwrote)"#;
    first.wait_for_rows("#conflicts", &[overwritten]);

    second.device.enqueue_write("PUT", "stock/ORS?if_version=0", &json!({"count": 9}));
    first.click_element("#conflicts button");
    second.wait_for_rows("#conflicts", &["ORS: device-8 wrote count 9, with no effect (rejected)"]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_card_that_is_submitted_while_another_is_being_saved_is_refused_and_keeps_its_text() {
    let (mut site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    devices[0].save_write("PUT", "patients/2", &json!({"name": "Bo"}));
    let tablet = Tablet::start(&mut site);
    tablet.wait_for_rows("#patients", &["Ana (saved)", "Bo (saved)"]);

    tablet.device.pause();
    tablet.click_element("#patients button");
    tablet.submit_form("edit-patient", &[("note", "fever")]);
    tablet.click_element("#edit-patient .cancel");
    tablet.click_element("#patients li:last-child button");
    tablet.submit_form("edit-patient", &[("note", "allergy")]);
    tablet.browser.wait_for_text("Not saved");
    tablet.device.resume();

    tablet.wait_for_rows("#patients", &["Ana: fever (saved)", "Bo (saved)"]);
    assert!(tablet.is_on_screen("#edit-patient"));
    tablet.submit_form("edit-patient", &[]);
    tablet.wait_for_rows("#patients", &["Ana: fever (saved)", "Bo: allergy (saved)"]);
}

#[test]
#[ignore = "needs Python, chromium and chromedriver"]
fn a_long_list_is_paged_and_keeps_forms_and_errors_on_screen() {
    let (mut site, _primary, devices) = Site::start(7);
    for index in 100..250 {
        devices[0].enqueue_write("PUT", &format!("patients/{index}"), &json!({"name": format!("Patient {index}")}));
    }
    let mut tablet = Tablet::start(&mut site);
    tablet.browser.wait_for_text("Show more");
    assert_eq!(tablet.evaluate_on_element("#patients", "element.children.length"), 100);
    tablet.click_element("#patients-more");
    tablet.browser.wait_for_text("Patient 249");

    tablet.evaluate_on_element("#patients li:last-child button", "element.scrollIntoView(), element.click()");
    assert!(tablet.is_on_screen("#edit-patient"));
    tablet.click_element("#edit-patient .cancel");
    tablet.submit_form("new-patient", &[("name", "Newcomer")]);
    tablet.browser.wait_for_text("Newcomer");
    assert_eq!(tablet.evaluate_on_element("#patients", "element.children.length"), 151);
    tablet.browser.reload_page();
    tablet.browser.wait_for_text("Show more");
    assert_eq!(tablet.evaluate_on_element("#patients .label", "element.textContent"), "Newcomer");

    tablet.device.kill();
    tablet.submit_form("new-item", &[("product", "ORS")]);
    wait_until("the error is on screen", || tablet.is_on_screen("#error"));
    assert_eq!(tablet.evaluate_on_element("[name=product]", "element.value"), "ORS");
}
