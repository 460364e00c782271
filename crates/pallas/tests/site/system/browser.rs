//! Headless Chromium with the screen of a small phone, driven over WebDriver.

use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};

pub const SCREEN_WIDTH: u64 = 360;

pub struct Browser {
    driver: Node,
    session_path: String,
}

impl Browser {
    pub fn start(site: &mut Site) -> Self {
        let mut driver = site.create_device("chromedriver", "");
        let port_flag = format!("--port={}", driver.http_address.port());
        driver.process = Some(Command::new("chromedriver").arg(port_flag).stdout(Stdio::null()).spawn().unwrap());
        wait_until("chromedriver answers", || driver.build_request("GET", "/status").send().is_ok());

        let mut flags =
            vec!["--headless", "--disable-gpu", "--disable-background-networking", "--disable-component-update"];
        flags.extend([
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--hide-scrollbars",
        ]);
        let is_root = Command::new("id").arg("-u").output().unwrap().stdout == b"0\n";
        flags.extend(is_root.then_some("--no-sandbox"));
        let screen = json!({"width": SCREEN_WIDTH, "height": 880, "pixelRatio": 2});
        let preferences = json!({"download.default_directory": site.get_path("")});
        let options = json!({"args": flags, "prefs": preferences, "mobileEmulation": {"deviceMetrics": screen}});
        let capabilities = json!({"capabilities": {"alwaysMatch": {"goog:chromeOptions": options}}});
        let (code, session) = driver.send_request("POST", "/session", &capabilities);
        assert_eq!(code, 200, "{session}");
        Self { driver, session_path: format!("/session/{}", session["value"]["sessionId"].as_str().unwrap()) }
    }

    pub fn open_url(&self, url: &str) {
        self.send_command("POST", "/url", &json!({"url": url}));
    }

    pub fn evaluate_expression(&self, expression: &str) -> Value {
        self.send_command("POST", "/execute/sync", &json!({"script": format!("return {expression}"), "args": []}))
    }

    /// Does not reload the page, so a new text must come from the page's own refresh.
    #[track_caller]
    pub fn wait_for_text(&self, expected: &str) {
        let get_text = || self.evaluate_expression("document.body.innerText");
        wait_until(&format!("the page shows {expected:?}"), || {
            get_text().as_str().is_some_and(|text| text.contains(expected))
        });
    }

    pub fn reload_page(&self) {
        self.send_command("POST", "/refresh", &json!({}));
    }

    /// Touches the screen at `point`, which has the members `x` and `y`. The event has the Unix time `time_s`, so that
    /// the interval of a double tap does not depend on the machine's load.
    pub fn tap_point(&self, point: &Value, time_s: f64) {
        for (event_type, touch_points) in [("touchStart", json!([point])), ("touchEnd", json!([]))] {
            let params = json!({"type": event_type, "touchPoints": touch_points, "timestamp": time_s});
            self.execute_devtools_command("Input.dispatchTouchEvent", &params);
        }
    }

    pub fn execute_devtools_command(&self, command: &str, params: &Value) {
        self.send_command("POST", "/goog/cdp/execute", &json!({"cmd": command, "params": params}));
    }

    pub fn press_enter(&self) {
        let actions = ["keyDown", "keyUp"].map(|action_type| json!({"type": action_type, "value": "\u{e007}"}));
        self.send_command("POST", "/actions", &json!({"actions": [{"type": "key", "id": "keys", "actions": actions}]}));
    }

    pub fn take_screenshot(&self) -> Vec<u8> {
        BASE64_STANDARD.decode(self.send_command("GET", "/screenshot", &Value::Null).as_str().unwrap()).unwrap()
    }

    fn send_command(&self, method: &str, path: &str, body: &Value) -> Value {
        self.driver.send_request(method, &format!("{}{path}", self.session_path), body).1["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Killing only the driver would leave the browser running.
        let _ = self.driver.build_request("DELETE", &self.session_path).send();
    }
}
