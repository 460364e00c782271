"""Times provisional reads on real processes, over loopback: a team of 8 phones, and 30 tablets whose server is dead.

PYTHONPATH=crates/pallas/tests/known_issues python3 experiments/provisional-reads/team.py target/release/pallas
"""

import socket
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from local_site import Node, allocate_address, wait_until
from support import Site, check_equal, create_subscription, define_index, generate_text

REGISTRATION_COUNT = 200
SEARCH_PATH = "/v1/indexes/name/records?prefix=phone-3&limit=20&include=peers"


def start_team(site: Site, device_count: int) -> list[Node]:
    """Returns subscribed devices whose server has just died."""
    server = site.start_server("primary", initialize=True)
    addresses = [allocate_address(socket.SOCK_DGRAM) for _ in range(device_count)]
    devices = [site.create_device(f"phone-{index}") for index in range(device_count)]
    for device, address in zip(devices, addresses, strict=True):
        device.command += ["--peer-listen", address, "--peer", ",".join(addresses)]
        device.start()
    wait_until(lambda: all(device.get_status()["relay"]["has_enrolment_proof"] for device in devices), "enrolment")
    define_index(devices[0], "name", {"collection": "patients", "field": "name"})
    for device in devices:
        create_subscription(device, "patients", {"collection": "patients"})
    server.kill()
    wait_until(lambda: all(device.get_status()["state"] == "offline" for device in devices), "all are offline")
    return devices


def register_people(device: Node) -> None:
    for index in range(REGISTRATION_COUNT):
        record_id = f"{device.name}-{index}"
        card = {"name": record_id, "note": generate_text(2000, record_id)}
        device.enqueue_write("PUT", f"patients/{record_id}", card)


def measure_until_all(devices: list[Node], is_done: Callable[[Node], bool]) -> float:
    start_time = time.monotonic()
    for device in devices:
        wait_until(partial(is_done, device), f"{device.name} has the writes")
    return time.monotonic() - start_time


def has_record(record_id: str, device: Node) -> bool:
    return device.send_request("GET", f"/v1/records/patients/{record_id}?include=peers")[0] == 200


def has_last_registrations(authors: list[Node], device: Node) -> bool:
    return all(has_record(f"{author.name}-{REGISTRATION_COUNT - 1}", device) for author in authors)


def measure_request_ms(device: Node, path: str) -> float:
    start_time = time.monotonic()
    device.send_request("GET", path)
    return (time.monotonic() - start_time) * 1000


with Site() as site:
    phones = start_team(site, 8)
    start = time.monotonic()
    with ThreadPoolExecutor(len(phones)) as pool:
        list(pool.map(register_people, phones))
    write_seconds = time.monotonic() - start
    delay_seconds = measure_until_all(phones, partial(has_last_registrations, phones))
    print(f"8 phones: registered in {write_seconds:.1f} s, and all seen {delay_seconds:.1f} s later")
    pages = [phone.send_request("GET", "/v1/records/patients?limit=2000&include=peers")[1] for phone in phones]
    counts = {len(page["items"]) for page in pages}
    check_equal("records on each phone", {len(phones) * REGISTRATION_COUNT}, counts)
    for path in ("/v1/records/patients?limit=20&include=peers", SEARCH_PATH):
        print(f"{path}: {statistics.median(measure_request_ms(phones[0], path) for _ in range(9)):.0f} ms")

with Site() as site:
    tablets = start_team(site, 30)
    delays = []
    for number, tablet in enumerate(tablets[:10]):
        tablet.enqueue_write("PUT", f"patients/{number}", {"allergy": "penicillin"})
        delays.append(measure_until_all(tablets, partial(has_record, str(number))))
    print("30 tablets: each edit was seen by all after", ", ".join(f"{delay:.1f}" for delay in delays), "s")
