"""Loads 100,000 patient cards into a device with the default cap, and times its first offline search after a restart.

PYTHONPATH=crates/pallas/tests/known_issues python3 experiments/device-costs/cards.py target/release/pallas
"""

import subprocess
import sys
import time
from pathlib import Path

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal

SUBSCRIPTION_PATH = "/v1/subscriptions/patients"


def restart_and_search(phone: Node) -> None:
    """Sends the search from the moment at which the process starts, until it is answered."""
    phone.kill()
    start_time = time.monotonic()
    phone.process = subprocess.Popen(phone.command, stderr=subprocess.DEVNULL)
    while True:
        request_time = time.monotonic()
        try:
            code, page = phone.send_request("GET", "/v1/indexes/name/records?limit=20&prefix=m")
            break
        except OSError:
            time.sleep(0.001)
    end_time = time.monotonic()
    check_equal("status and items of the search", (200, 20), (code, len(page.get("items", []))))
    status = Path(f"/proc/{phone.process.pid}/status").read_text().splitlines()
    memory = next(line.split()[1] for line in status if line.startswith("RssAnon"))
    print(f"search: {(end_time - request_time) * 1000:.0f} ms, start: {(request_time - start_time) * 1000:.0f} ms")
    print(f"anonymous memory: {memory} kB")


with Site(FAST_SEAL) as site:
    server, (writer, *_) = site.start_primary_and_devices(7, "512MB")
    arguments = ["lab", "generate", "--records", "405000", "--history-bytes", "1500MB", "--devices", "100"]
    generator = subprocess.Popen([sys.argv[1], *arguments], stdout=subprocess.PIPE)
    with (site.root / "cards.trace").open("wb") as file:
        file.writelines(line for line in generator.stdout or [] if b'"collection":"patients"' in line[:100])
    site.run_command("import", "--data-dir", server.data_directory, "--format", "trace", site.root / "cards.trace")
    index = {"collection": "patients", "field": "name.family"}
    check_equal("status of the index", 200, writer.send_request("PUT", "/v1/indexes/name?wait=saved", index)[0])
    phone = site.create_device("phone", "128MB").start()
    phone.send_request("PUT", SUBSCRIPTION_PATH, {"collection": "patients"})
    wait_until(lambda: phone.send_request("GET", SUBSCRIPTION_PATH)[1]["complete"], "the load is complete", 300)
    print(f"cache: {phone.get_status()['storage']['cache_bytes']} bytes")
    server.kill()
    for _attempt in range(3):
        restart_and_search(phone)
    print(f"cards: {len(phone.read_pages('/v1/records/patients'))}")
