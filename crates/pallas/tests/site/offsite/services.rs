//! Tests against a real S3 server and a real PostgreSQL. `.ci/steps/services` starts both, and runs these.

use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::json;

use super::database::Follower;
use super::replica::{assert_example_reports, run_random_faults, save_report_records, start_second_site};
use super::restart_with_arguments;
use crate::copies::{force_recovery, format_offline_export, start_new_devices, start_site};
use crate::harness::{Site, wait_until};
use crate::space::generate_photo;

/// The accounts and the bucket that the step creates.
const WRITER_KEYS: [&str; 2] = ["writer", "writer-secret"];
const READER_KEYS: [&str; 2] = ["reader", "reader-secret"];
const BUCKET: &str = "fleet";

fn get_service_address(variable: &str) -> SocketAddr {
    let port = std::env::var(variable).unwrap_or_else(|_| panic!("{variable} is not set; run .ci/steps/services"));
    (Ipv4Addr::LOCALHOST, port.parse().unwrap()).into()
}

fn configure_s3(command: &mut Command, address: SocketAddr, [key_id, secret]: [&str; 2]) {
    command.env("AWS_ENDPOINT_URL", format!("http://{address}")).env("NO_PROXY", "*").env_remove("AWS_SESSION_TOKEN");
    command.env("AWS_ACCESS_KEY_ID", key_id).env("AWS_SECRET_ACCESS_KEY", secret).env("AWS_REGION", "us-east-1");
}

fn connect_to_s3(command: &mut Command, keys: [&str; 2]) {
    configure_s3(command, get_service_address("PALLAS_S3_PORT"), keys);
}

fn create_prefix() -> String {
    format!("s3://{BUCKET}/{:x}", rand::random::<u64>())
}

fn create_database() -> String {
    let (server, name) = (get_service_address("PALLAS_POSTGRES_PORT"), format!("test_{:x}", rand::random::<u64>()));
    let mut client =
        postgres::Client::connect(&format!("postgres://pallas:secret@{server}/postgres"), postgres::NoTls).unwrap();
    client.batch_execute(&format!("CREATE DATABASE {name}")).unwrap();
    format!("postgres://pallas:secret@{server}/{name}")
}

/// Returns the standard output if the command succeeds, and otherwise the standard error.
fn run_with_keys(site: &Site, arguments: &str, keys: [&str; 2]) -> Result<String, String> {
    let mut command = site.create_command(arguments);
    connect_to_s3(&mut command, keys);
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

/// Forwards connections to a service.
struct Proxy {
    address: SocketAddr,
    /// `None` during an outage.
    connections: Arc<Mutex<Option<Vec<TcpStream>>>>,
}

impl Proxy {
    fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), connections: Arc::new(Some(Vec::new()).into()) };
        let connections = proxy.connections.clone();
        let forward = |mut source: TcpStream, mut sink: TcpStream| {
            std::thread::spawn(move || (io::copy(&mut source, &mut sink), sink.shutdown(Shutdown::Both)));
        };
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                if let Some(connections) = &mut *connections.lock() {
                    let server = TcpStream::connect(target).unwrap();
                    connections.push(client.try_clone().unwrap());
                    forward(client.try_clone().unwrap(), server.try_clone().unwrap());
                    forward(server, client);
                }
            }
        });
        proxy
    }

    fn set_connected(&self, is_connected: bool) {
        let previous = std::mem::replace(&mut *self.connections.lock(), is_connected.then(Vec::new));
        previous.iter().flatten().for_each(|connection| drop(connection.shutdown(Shutdown::Both)));
    }
}

#[test]
#[ignore = "needs an S3 server and PostgreSQL"]
fn postgresql_equals_the_export_after_random_faults() {
    let (mut site, mut primary, devices) = Site::start(7);
    let (url, uplink) = (create_prefix(), Proxy::start(get_service_address("PALLAS_S3_PORT")));
    let mut spare = site.create_server("spare", &format!("--seal-interval 1s --backup-url {url}"));
    [&mut primary, &mut spare]
        .into_iter()
        .for_each(|server| configure_s3(&mut server.command, uplink.address, WRITER_KEYS));
    restart_with_arguments(&mut primary, &format!("--backup-url {url}"));
    spare.start();
    site.issue_credential("replica", "office");
    let database_address = get_service_address("PALLAS_POSTGRES_PORT");
    let database_link = Proxy::start(database_address);
    let database_url = create_database().replace(&database_address.to_string(), &database_link.address.to_string());
    let mut follower = Follower::create(&site, &format!("--from {url} --credential office.credential"), &database_url);
    connect_to_s3(&mut follower.command, READER_KEYS);

    run_random_faults((&site, &devices), [primary, spare], &mut follower, |is_connected| {
        uplink.set_connected(is_connected);
        // This breaks the follower's connections, and accepts new ones.
        database_link.set_connected(true);
    });
}

#[test]
#[ignore = "needs an S3 server and PostgreSQL"]
fn postgresql_runs_the_example_reports_and_stores_what_its_types_refuse() {
    let (north, mut primary, north_devices) = Site::start(7);
    let prefix = create_prefix();
    connect_to_s3(&mut primary.command, WRITER_KEYS);
    restart_with_arguments(&mut primary, &format!("--backup-url {prefix}/north"));
    let (south, _server, south_devices) =
        start_second_site(&north, &format!("{prefix}/south"), |server| connect_to_s3(&mut server.command, WRITER_KEYS));
    [&north_devices[0], &south_devices[0]].into_iter().for_each(save_report_records);
    north.issue_credential("replica", "office");
    let sources = format!("--from {prefix}/{{site}} --credential office.credential south.credential");
    let mut follower = Follower::create(&north, &sources, &create_database());
    connect_to_s3(&mut follower.command, READER_KEYS);
    follower.restart();
    follower.wait_for_export(&north, "north", "primary");
    follower.wait_for_export(&south, "south", "primary");
    assert_example_reports(&follower);

    let request =
        north_devices[0].build_request("PUT", "/v1/records/notes/a%00b").header("content-type", "application/json");
    request.body(r#"{"text":"a\u0000b","size":1e999999}"#).send().unwrap().error_for_status().unwrap();

    let statement = "SELECT id || (value->>'text') || (value->>'size') FROM pallas_records WHERE collection = 'notes'";
    wait_until("the record is stored", || {
        follower.run_query(statement) == [[Some("a␀0ba\u{fffd}b1e999999".to_owned())]]
    });
}

#[test]
#[ignore = "needs an S3 server"]
fn refusals_are_errors_and_a_lost_site_comes_back_from_s3() {
    let (mut site, primary, devices) = start_site("");
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(600_000, 1));
    let (url, expected) = (create_prefix(), site.run_command("export --data-dir primary"));
    let format_update = |url: &str| format!("backup --data-dir primary --output {url}");
    let follow = format!("replica follow --from {url} --credential primary.credential --cache-dir cache --database");
    for (arguments, keys, expected_text) in [
        (format_update(&url), ["writer", ""], "AWS_SECRET_ACCESS_KEY"),
        (format_update(&url), ["writer", "wrong"], "SignatureDoesNotMatch"),
        (format_update(&url), READER_KEYS, "AccessDenied"),
        (format_update("s3://absent/north"), WRITER_KEYS, "NoSuchBucket"),
        (format_update("s3://full/north"), WRITER_KEYS, "quota"),
        (format!("backup --verify --output {url}"), READER_KEYS, "holds no history"),
        (format!("{follow} sqlite://hq.db"), ["reader", "wrong"], "SignatureDoesNotMatch"),
        (format!("{follow} sqlite://hq.db --once"), READER_KEYS, "holds no state"),
        (format!("{follow} {}", create_database().replace("secret", "wrong")), READER_KEYS, "authentication failed"),
    ] {
        let message = run_with_keys(&site, &arguments, keys).expect_err(&arguments);
        assert!(message.contains(expected_text), "pallas {arguments}: {message}");
    }

    run_with_keys(&site, &format!("{} --verify", format_update(&url)), WRITER_KEYS).unwrap();
    assert_eq!(run_with_keys(&site, &format_offline_export(&url), READER_KEYS), Ok(expected.clone()));
    drop((primary, devices));
    let mut spare = site.create_server("spare", &format!("--seed-dir {url}"));
    connect_to_s3(&mut spare.command, READER_KEYS);
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    super::wait_for_seed(&site);
    force_recovery(&site, &spare);

    assert_eq!(site.run_command("export --data-dir spare"), expected);
    assert_eq!(devices[0].read_confirmed("stock/ors"), json!({"count": 1}));
}
