//! Drives the app.

use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value, wait_until};
use crate::system::browser::{Browser, SCREEN_WIDTH};

/// A device, and a browser that shows the app on it.
pub struct Tablet {
    pub browser: Browser,
    pub device: Node,
    _web_server: Node,
}

impl Tablet {
    pub fn start(site: &mut Site) -> Self {
        Self::open_app(site, Site::start_device)
    }

    /// Returns two tablets that connect to each other while they have no server.
    pub fn start_peers(site: &mut Site) -> [Self; 2] {
        let addresses = [(); 2].map(|()| site.allocate_address());
        [0, 1].map(|index| {
            let peer_arguments = format!("--peer-listen {} --peer {}", addresses[index], addresses[1 - index]);
            Self::open_app(site, |site, arguments| site.start_device(&format!("{arguments} {peer_arguments}")))
        })
    }

    /// `access` has the options `--read` and `--write` of the device's credential.
    pub fn start_with_role(site: &mut Site, name: &str, access: &str) -> Self {
        site.run_command(&format!(
            "credential issue --fleet-dir fleet --site north --role device --name {name} {access} --output {name}.credential"
        ));
        Self::open_app(site, |site, arguments| {
            let mut device = site.create_device(name, arguments);
            device.start();
            device
        })
    }

    fn open_app(site: &mut Site, start_device: impl FnOnce(&mut Site, &str) -> Node) -> Self {
        let mut web_server = site.create_device("web-server", "");
        let mut command = Command::new("python3");
        command.args(["-m", "http.server", "--bind", "127.0.0.1", &web_server.http_address.port().to_string()]);
        command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/clinic"));
        web_server.process = Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        wait_until("the web server answers", || web_server.build_request("GET", "/").send().is_ok());
        let origin = format!("http://{}", web_server.http_address);
        let device = start_device(site, &format!("--allow-origin {origin}"));
        let token = std::fs::read_to_string(device.data_directory.join("http-token")).unwrap();
        let url = format!("{origin}/#port={}&token={}", device.http_address.port(), token.trim());
        let browser = Browser::start(site);
        browser.open_url(&url);
        Self { browser, device, _web_server: web_server }
    }

    /// Scrolls to the button, waits until it is no longer dimmed, and taps it. Returns the point and the time.
    pub fn tap_button(&self, selector: &str) -> (Value, f64) {
        self.evaluate_on_element(selector, "element.scrollIntoView({block: 'center'})");
        wait_until("no button is dimmed", || self.browser.evaluate_expression("document.getAnimations().length") == 0);
        let center =
            "(({x, y, width, height}) => ({x: x + width / 2, y: y + height / 2}))(element.getBoundingClientRect())";
        let point = self.evaluate_on_element(selector, center);
        let time_s = self.browser.evaluate_expression("Date.now() / 1000").as_f64().unwrap();
        self.tap_point(&point, time_s);
        (point, time_s)
    }

    /// Returns the text of the element that got the click, whether or not the app ignored it.
    pub fn tap_point(&self, point: &Value, time_s: f64) -> Value {
        self.browser.evaluate_expression(
            "window.tapped = null, addEventListener('click', ({target}) => tapped = target.textContent, {capture: true, once: true})",
        );
        self.browser.tap_point(point, time_s);
        wait_for_value("the tap is a click", || {
            Some(self.browser.evaluate_expression("tapped")).filter(Value::is_string)
        })
    }

    /// Requires that the page fits the screen. Saves it as `name`.png in `PALLAS_SCREENSHOT_DIRECTORY`, if that is set.
    pub fn check_layout(&self, name: &str) {
        if let Ok(output_directory) = std::env::var("PALLAS_SCREENSHOT_DIRECTORY") {
            std::fs::write(format!("{output_directory}/{name}.png"), self.browser.take_screenshot()).unwrap();
        }
        assert_eq!(self.browser.evaluate_expression("document.documentElement.scrollWidth"), SCREEN_WIDTH);
    }

    pub fn evaluate_on_element(&self, selector: &str, expression: &str) -> Value {
        self.browser
            .evaluate_expression(&format!("(element => ({expression}))(document.querySelector({}))", json!(selector)))
    }

    pub fn fill_input(&self, selector: &str, text: &str) {
        self.evaluate_on_element(
            selector,
            &format!("element.value = {}, element.dispatchEvent(new Event('input'))", json!(text)),
        );
    }

    pub fn click_element(&self, selector: &str) {
        self.evaluate_on_element(selector, "element.click()");
    }

    /// Fills the form, and taps its first button twice.
    pub fn submit_form(&self, id: &str, inputs: &[(&str, &str)]) {
        inputs.iter().for_each(|(name, text)| self.fill_input(&format!("#{id} [name={name}]"), text));
        self.evaluate_on_element(&format!("#{id} button"), "element.click(), element.click()");
    }

    /// As [`Self::submit_form`], but the page does not get the response to its write.
    pub fn submit_and_lose_answer(&self, id: &str, inputs: &[(&str, &str)]) {
        self.browser.evaluate_expression(
            "(original => void (window.isLost = false, window.fetch = async (url, options) => {
                const response = await original(url, options);
                if (!new Headers(options.headers).has('Idempotency-Key')) return response;
                Object.assign(window, {fetch: original, isLost: true});
                throw new TypeError();
            }))(window.fetch)",
        );
        self.submit_form(id, inputs);
        wait_until("the answer is lost", || self.browser.evaluate_expression("isLost") == true);
        self.browser.wait_for_text("It may have stored this entry.");
    }

    pub fn is_on_screen(&self, selector: &str) -> bool {
        let expression = "(({top, bottom, right}) => top >= 0 && top < bottom && bottom <= innerHeight && right <= innerWidth)(element.getBoundingClientRect())";
        self.evaluate_on_element(selector, expression) == true
    }

    #[track_caller]
    pub fn wait_for_rows(&self, list: &str, expected: &[&str]) {
        let rows =
            "[...element.children].map(({children}) => `${children[0].textContent} (${children[1].textContent})`)";
        wait_until(&format!("{list} has the rows {expected:?}"), || {
            self.evaluate_on_element(list, rows) == json!(expected)
        });
    }
}
