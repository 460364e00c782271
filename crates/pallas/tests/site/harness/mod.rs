//! Runs a site of `pallas` processes on loopback.

mod node;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

pub use node::Node;
use pallas_lab::ports::PortAllocator;
use tempfile::TempDir;

/// Only a failing test waits this long, so it allows for a heavily loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SERVER_COUNT: usize = 4;

/// Returns the first value that `poll` yields. Panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout after {TIMEOUT:?}: {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut predicate: impl FnMut() -> bool) {
    wait_for_value(description, || predicate().then_some(()));
}

/// A fleet in `fleet/` with the site `north`, in a temporary directory that a failed test keeps.
///
/// Commands run in that directory. The node `NAME` has `NAME.credential`, `NAME.log` and the data directory `NAME/`.
pub struct Site {
    root: TempDir,
    ports: PortAllocator,
    /// The site of the credentials that are issued next.
    pub name: &'static str,
    /// The `pallas` program of the commands and nodes that are created next.
    pub program: PathBuf,
    /// The addresses that every device probes.
    pub server_addresses: Vec<String>,
    server_count: usize,
    device_count: usize,
}

impl Site {
    pub fn create() -> Self {
        let mut site = Self {
            root: TempDir::with_prefix("pallas-test-").unwrap(),
            ports: PortAllocator::default(),
            name: "north",
            program: env!("CARGO_BIN_EXE_pallas").into(),
            server_addresses: Vec::new(),
            server_count: 0,
            device_count: 0,
        };
        site.server_addresses = (0..MAX_SERVER_COUNT).map(|_| site.allocate_address().to_string()).collect();
        site.run_command("fleet init --fleet-dir fleet");
        site.run_command("site create north --fleet-dir fleet");
        site
    }

    /// Creates a site, and returns once its server `primary` is serving `device_count` devices.
    pub fn start(device_count: usize) -> (Self, Node, Vec<Node>) {
        Self::start_with_server_arguments(device_count, "--seal-interval 1s")
    }

    pub fn start_with_server_arguments(device_count: usize, arguments: &str) -> (Self, Node, Vec<Node>) {
        Self::start_with_arguments(device_count, arguments, "")
    }

    pub fn start_with_arguments(
        device_count: usize,
        arguments: &str,
        device_arguments: &str,
    ) -> (Self, Node, Vec<Node>) {
        let mut site = Self::create();
        let mut primary = site.create_server("primary", arguments);
        site.run_command("site init --credential primary.credential --data-dir primary");
        primary.start();
        let devices: Vec<_> = (0..device_count).map(|_| site.start_device(device_arguments)).collect();
        primary.wait_for_state("serving");
        devices.iter().for_each(|device| device.wait_for_state("online"));
        (site, primary, devices)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Builds a `pallas` command from whitespace-separated `arguments`.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments.split_whitespace()).current_dir(&self.root);
        command
    }

    /// Asserts that the command succeeds, and returns its standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        let output = self.create_command(arguments).output().unwrap();
        assert!(output.status.success(), "pallas {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts that the command fails with `expected_text` in its standard error.
    #[track_caller]
    pub fn assert_command_fails(&self, arguments: &str, expected_text: &str) {
        let output = self.create_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "pallas {arguments} succeeded");
        assert!(message.contains(expected_text), "pallas {arguments}: expected {expected_text:?} in {message:?}");
    }

    /// Issues a server credential and assigns one of the probed addresses. The server is not started.
    pub fn create_server(&mut self, name: &str, arguments: &str) -> Node {
        self.issue_credential("server", name);
        let address = self.server_addresses[self.server_count].clone();
        self.server_count += 1;
        self.create_node(name, &format!("serve --listen {address} {arguments}"))
    }

    /// Starts a server with an empty data directory at a new address.
    pub fn start_spare(&mut self, name: &str) -> Node {
        let mut spare = self.create_server(name, "--seal-interval 1s");
        spare.start();
        spare
    }

    /// Starts the next device: `device-0`, `device-1` and so on.
    pub fn start_device(&mut self, arguments: &str) -> Node {
        let name = format!("device-{}", self.device_count);
        self.device_count += 1;
        self.issue_credential("device", &name);
        let mut device = self.create_device(&name, arguments);
        device.start();
        device
    }

    /// Prepares a device whose credential file exists. The device is not started.
    pub fn create_device(&mut self, name: &str, arguments: &str) -> Node {
        let probe_addresses = self.join_probe_addresses();
        self.create_node(name, &format!("device --listen 127.0.0.1:0 --probe {probe_addresses} {arguments}"))
    }

    pub fn join_probe_addresses(&self) -> String {
        self.server_addresses.join(",")
    }

    pub fn issue_credential(&self, role: &str, name: &str) {
        self.run_command(&format!(
            "credential issue --fleet-dir fleet --site {} --role {role} --name {name} --output {name}.credential",
            self.name
        ));
    }

    pub fn allocate_address(&mut self) -> SocketAddr {
        self.ports.allocate_address(Ipv4Addr::LOCALHOST.into()).unwrap()
    }

    pub fn create_node(&mut self, name: &str, arguments: &str) -> Node {
        let http_address = self.allocate_address();
        let command = self.create_command(&format!(
            "{arguments} --credential {name}.credential --data-dir {name} --http {http_address} --no-multicast"
        ));
        Node::new(name, self.get_path(name), http_address, command)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.root.disable_cleanup(true);
            eprintln!("logs are in {}", self.root.path().display());
        }
    }
}
