//! Real multicast and broadcast discovery. Each node has a network namespace, on a bridge that leads nowhere else.

use std::process::Command;

use serde_json::json;

use super::namespaces::enter_namespaces;
use crate::device_sleep::update_host;
use crate::harness::{Node, Site, wait_until};

const MULTICAST_MATCH: &str = "ip daddr 224.0.0.0/4";
const BROADCAST_MATCH: &str = "ip daddr 10.74.0.255";
const SWEEP_MATCH: &str = "ip daddr != 10.74.0.255 udp dport 7421";

/// Runs the calling test again in new user, network and mount namespaces, and runs `body` only there.
fn run_isolated(body: impl FnOnce()) {
    if enter_namespaces() {
        run_script(
            "mount -t tmpfs tmpfs /run
             ip link add site type bridge mcast_snooping 0
             ip address add 10.74.0.254/24 dev site
             ip link set site up
             nft 'table bridge site { chain forward { type filter hook forward priority 0; }; }'",
        );
        body();
    }
}

#[track_caller]
fn run_script(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn block_packets(packet_match: &str) {
    run_script(&format!("nft add rule bridge site forward {packet_match} counter drop"));
}

/// Starts `node` with the default network flags, on a new host with the address 10.74.0.`host_number`.
fn start_on_host(site: &Site, mut node: Node, host_number: u8, arguments: &str) -> Node {
    let name = &node.name;
    run_script(&format!(
        "ip netns add {name}
         ip link add {name} master site up type veth peer name eth0 netns {name}
         ip -n {name} link set lo up
         ip -n {name} link set eth0 up
         ip -n {name} address add 10.74.0.{host_number}/24 dev eth0"
    ));
    let arguments = format!("{arguments} --credential {name}.credential --data-dir {name} --http 0.0.0.0:80");
    node.http_address = ([10, 74, 0, host_number], 80).into();
    node.command = Command::new("ip");
    node.command.args(["netns", "exec", name, env!("CARGO_BIN_EXE_pallas")]);
    node.command.args(arguments.split_whitespace()).current_dir(site.get_path(""));
    node.start();
    node
}

/// Replaces the server at 10.74.0.1 with an empty spare at 10.74.0.2, while the bridge drops `blocked_packets`.
fn rebuild_site(blocked_packets: &[&str], device_arguments: &str) -> (Site, Node, Vec<Node>) {
    blocked_packets.iter().copied().for_each(block_packets);
    let mut site = Site::create();
    let (primary, spare) = (site.create_server("primary", ""), site.create_server("spare", ""));
    site.run_command("site init --credential primary.credential --data-dir primary");
    let primary = start_on_host(&site, primary, 1, "serve");
    let mut devices = Vec::new();
    // The last device is no voter, so it looks for no other server until it has lost this one.
    for host_number in 10..18 {
        let device = site.create_device(&format!("device-{host_number}"), "");
        site.issue_credential("device", &device.name);
        devices.push(start_on_host(&site, device, host_number, &format!("device {device_arguments}")));
    }
    devices.iter().for_each(|device| drop(device.save_write("PUT", &format!("notes/{}", device.name), &json!({}))));

    drop(primary);
    let spare = start_on_host(&site, spare, 2, "serve");
    assert_notes_exist(&devices);
    let has_idle_rule = || run_script("nft list ruleset").contains("packets 0 ");
    wait_until("each rule has dropped a packet", || !has_idle_rule());
    (site, spare, devices)
}

fn assert_notes_exist(devices: &[Node]) {
    devices.iter().for_each(|device| assert_eq!(device.read_confirmed(&format!("notes/{}", device.name)), json!({})));
}

/// Also gives the running spare another address, as a late or changed DHCP lease does.
fn rebuild_and_renumber(blocked_packets: &str) {
    run_script(&format!("nft add rule bridge site forward {SWEEP_MATCH} drop"));
    let (_site, _spare, devices) = rebuild_site(&[blocked_packets], "");
    run_script("ip -n spare address flush dev eth0; ip -n spare address add 10.74.0.3/24 dev eth0");
    assert_notes_exist(&devices);
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn another_host_sees_no_device_name() {
    run_isolated(|| {
        let (_site, spare, mut devices) = rebuild_site(&[], "");
        devices.truncate(3);
        spare.wait_for_page_text("The status page on each phone shows their names.");
        spare.wait_for_page_text("a rebuild would have to wait");
        for text in ["/", "/devices", "/v1/status", "/metrics"].map(|path| spare.get_text(path)) {
            assert!(!text.contains("device-1"), "{text}");
        }
        assert_eq!(spare.build_request("GET", "/v1/devices").send().unwrap().status(), 403);
        devices[0].wait_for_page_text("device-16");
    });
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn beacon_finds_a_spare_while_multicast_is_blocked() {
    run_isolated(|| rebuild_and_renumber(MULTICAST_MATCH));
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn dns_sd_finds_a_spare_while_broadcast_is_blocked() {
    run_isolated(|| rebuild_and_renumber(BROADCAST_MATCH));
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn probe_finds_a_spare_while_both_are_blocked() {
    let blocked_packets = [MULTICAST_MATCH, BROADCAST_MATCH, SWEEP_MATCH];
    run_isolated(|| drop(rebuild_site(&blocked_packets, "--probe 10.74.0.1:7420,10.74.0.2:7420")));
}

/// A phone sleeps while its server is cut off from the other devices and replaced. It then wakes for 10 s.
fn wake_beside_zombie(blocked_packets: &[&str]) {
    let (mut site, _zombie, devices) = rebuild_site(blocked_packets, "");
    let phone = &devices[7];
    update_host(phone, json!({"suspended": true}));
    run_script("nft add rule bridge site forward ip daddr 10.74.0.2 ip saddr != 10.74.0.17 drop");
    let successor = site.create_server("successor", "");
    let _successor = start_on_host(&site, successor, 200, "serve");
    devices[0].save_write("PUT", "notes/awake", &json!({}));
    phone.enqueue_write("PUT", "notes/asleep", &json!({}));
    assert_eq!(update_host(phone, json!({"run_ms": 10_000}))["pending_writes"], 0);
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn a_waking_phone_that_hears_no_beacon_leaves_a_zombie() {
    run_isolated(|| wake_beside_zombie(&[MULTICAST_MATCH, "udp dport 7421"]));
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn a_waking_phone_leaves_a_zombie_while_both_are_blocked() {
    run_isolated(|| wake_beside_zombie(&[MULTICAST_MATCH, BROADCAST_MATCH]));
}

/// Each socket gets the id of the network at its creation as its mark, and only the current mark has a route.
#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn a_device_replaces_its_dead_sockets_and_reports_failing_sends() {
    run_isolated(|| {
        let (site, _spare, mut devices) = rebuild_site(&[], "");
        let phone = &mut devices[7];
        let shim = crate::device_faults::restart_under_shim(&site, phone, 0);
        for (network_id, has_notice) in [(1, true), (2, false)] {
            phone.save_write("PUT", "notes/before", &json!({}));
            shim.set_network_id(network_id).unwrap();
            run_script(&format!("ip -n device-17 rule add ipproto udp fwmark {}/0xff unreachable", network_id - 1));
            let start_time = std::time::Instant::now();
            update_host(phone, json!({"network_changed": has_notice}));
            phone.save_write("PUT", "notes/after", &json!({}));
            println!("has_notice {has_notice}: saved after {:?}", start_time.elapsed());
        }
        run_script("ip -n device-17 rule add ipproto udp prohibit");
        update_host(phone, json!({"network_changed": true}));
        let get_error = || phone.get_status()["network"]["error"].to_string();
        wait_until("the status names the missing permission", || get_error().contains("forbids this app"));
        run_script("ip -n device-17 rule delete ipproto udp prohibit");
        phone.save_write("PUT", "notes/allowed", &json!({}));
        assert_eq!(get_error(), "null");
    });
}

/// Requires that devices with the default flags find each other once their server is gone.
fn copy_write_without_server(blocked_packets: &str) {
    let (_site, spare, devices) = rebuild_site(&[blocked_packets], "");
    wait_until("each device has its proof", || {
        devices.iter().all(|device| device.get_status()["relay"]["has_enrolment_proof"] == true)
    });
    drop(spare);
    let path = format!("/v1/writes/{}", devices[0].enqueue_write("PUT", "notes/offline", &json!({})));
    wait_until("each other device has a copy", || devices[0].send_get(&path).1["copy_count"] == devices.len() - 1);
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn devices_find_each_other_by_broadcast() {
    run_isolated(|| copy_write_without_server(MULTICAST_MATCH));
}

#[test]
#[ignore = "needs user namespaces, iproute2 and nftables"]
fn devices_find_each_other_by_dns_sd() {
    run_isolated(|| copy_write_without_server(BROADCAST_MATCH));
}
