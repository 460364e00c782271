"""Prints how long each large request holds the storage thread of a device with 100,000 records, and its total time.

    PYTHONPATH=crates/pallas/tests/known_issues python3 experiments/device-costs/measure.py target/release/pallas

The hold is the most CPU time that the thread has used during one concurrent small request, so other processes do not count.
"""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, generate_text

RECORD_COUNT, BATCH_SIZE = 100_000, 10_000


def measure_call(label: str, device: Node, call: Callable[[], object], background_seconds: float = 0) -> None:
    assert device.process
    tasks = Path(f"/proc/{device.process.pid}/task").iterdir()
    task = next(task for task in tasks if (task / "comm").read_text().startswith("pallas-store"))
    is_finished, hold_nanoseconds = threading.Event(), [0]

    def read_cpu_nanoseconds() -> int:
        return int((task / "schedstat").read_text().split()[0])

    def send_probes() -> None:
        while not is_finished.wait(0.001):
            start_nanoseconds = read_cpu_nanoseconds()
            device.send_request("GET", "/v1/subscriptions")
            hold_nanoseconds.append(read_cpu_nanoseconds() - start_nanoseconds)

    thread = threading.Thread(target=send_probes)
    thread.start()
    start_time = time.monotonic()
    call()
    seconds = time.monotonic() - start_time
    time.sleep(background_seconds)
    is_finished.set()
    thread.join()
    print(f"| {label} | {max(hold_nanoseconds) / 1e6:.0f} | {seconds * 1000:.0f} |", flush=True)


def measure_get(label: str, device: Node, path: str) -> None:
    measure_call(label, device, lambda: check_code(device.send_request("GET", path)[0]))


def check_code(code: int) -> None:
    assert code < 300, f"expected a success, found status {code}"


def submit_batch(device: Node, collection: str, operation: str, batch_index: int, query: str = "") -> None:
    numbers = range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE)
    values = ({"count": 1} if collection == "stock" else {"name": f"new{number}"} for number in numbers)
    writes = [
        {"collection": collection, "id": f"s-{number:06}", "op": operation, "value": value}
        for number, value in zip(numbers, values, strict=True)
    ]
    check_code(device.send_request("POST", f"/v1/batch{query}", {"writes": writes})[0])


def load_subscription(device: Node, collection: str) -> None:
    path = f"/v1/subscriptions/{collection}"
    device.send_request("PUT", path, {"collection": collection})
    wait_until(lambda: device.send_request("GET", path)[1]["complete"], f"{collection} is complete")


def measure_online_calls(site: Site, server: Node, phone: Node) -> None:
    measure_call("First load", phone, lambda: load_subscription(phone, "patients"))
    measure_call("Adding an empty subscription", phone, lambda: load_subscription(phone, "visits"))
    measure_call("Removing it", phone, lambda: phone.send_request("DELETE", "/v1/subscriptions/visits"), 2)
    options = ["--fleet-dir", site.root / "fleet", "--site", "north", "--data-dir", server.data_directory]
    measure_call("An erasure", phone, lambda: site.run_command("erase", "patients", "p-000001", *options), 5)
    measure_call(
        "Saving and releasing a batch", phone, lambda: submit_batch(phone, "stock", "put", 0, "?wait=saved"), 6
    )
    reader = site.create_device("reader").start()
    reader.read_confirmed("patients/p-000002")
    measure_get("A server's page, limit 10,000", reader, "/v1/records/patients?limit=10000&consistency=confirmed")


def measure_offline_calls(phone: Node) -> None:
    measure_get("First search after a start", phone, "/v1/indexes/name/records?prefix=family12")
    measure_get("A local page, limit 10,000", phone, "/v1/records/patients?limit=10000")
    for batch_index in range(9):
        submit_batch(phone, "patients", "put", batch_index)
    measure_call("Accepting a batch", phone, lambda: submit_batch(phone, "patients", "put", 9))
    measure_get("A page beside 100,000 pending changes", phone, "/v1/records/patients?prefix=s-05")
    for label in ("The first search beside them", "The second"):
        measure_get(label, phone, "/v1/indexes/name/records?prefix=new77")
    for batch_index in range(10):
        submit_batch(phone, "stock", "increment" if batch_index else "put", 0)
    measure_get("300 records under 10 batches", phone, "/v1/records/stock?limit=300&partial=true")
    measure_get("The pending writes", phone, "/v1/writes?state=pending")
    measure_call(
        "Removing the subscription", phone, lambda: phone.send_request("DELETE", "/v1/subscriptions/patients"), 6
    )


def main() -> None:
    with Site(FAST_SEAL) as site:
        server, (writer, *_) = site.start_primary_and_devices(7, "512MB")
        with (site.root / "patients.ndjson").open("w") as file:
            for number in range(RECORD_COUNT):
                name = f"name{number * 7919 % RECORD_COUNT} family{number % 977}"
                print(
                    json.dumps({"id": f"p-{number:06}", "name": name, "note": generate_text(300, number % 50)}),
                    file=file,
                )
        site.run_command("import", "--data-dir", server.data_directory, site.root / "patients.ndjson")
        index = {"collection": "patients", "field": "name", "text": "words"}
        check_equal("status of the index", 200, writer.send_request("PUT", "/v1/indexes/name?wait=saved", index)[0])
        phone = site.create_device("phone", "256MB").start()
        print("| Request | Hold, ms | Total, ms |\n|---|--:|--:|")
        measure_online_calls(site, server, phone)
        server.kill()
        phone.kill()
        measure_offline_calls(phone.start())


if __name__ == "__main__":
    main()
