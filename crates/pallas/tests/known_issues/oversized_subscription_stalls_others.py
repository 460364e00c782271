"""Expected: a subscription that does not fit reports `storage_full`, and the others stay current (SUB-1, SUB-3).
Actual: if the disk has less free space than the cap leaves, its partial copy keeps all the space, and the others stop.

The disk is a tmpfs in a private user and mount namespace, which needs `unshare`.
"""

import os
import subprocess
import sys
import time

from local_site import Node, wait_until
from support import Site, check_equal, create_subscription, generate_text, update_host

if "PALLAS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--user", "--map-root-user", "--mount", sys.executable, "-B", "-u", *sys.argv]
    os.execvpe(command[0], command, {**os.environ, "PALLAS_IN_NAMESPACE": "1"})


def save_batch(author: Node, collection: str, indexes: range) -> None:
    writes = [
        {"collection": collection, "id": str(index), "op": "put", "value": {"notes": generate_text(2000, index)}}
        for index in indexes
    ]
    assert author.send_request("POST", "/v1/batch?wait=saved", {"writes": writes})[0] == 200


def check_phone(site: Site, author: Node, name: str, storage_cap: str) -> None:
    """Subscribe a phone with a disk of 30 MiB to the small collection `name`, and then to the 40 MB of `visits`."""
    save_batch(author, name, range(10))
    phone = site.create_device(name, storage_cap)
    phone.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m,mode=700", "tmpfs", phone.data_directory], check=True)
    try:
        create_subscription(phone.start(), name, {"collection": name})
        path = "/v1/subscriptions/visits"
        phone.send_request("PUT", path, {"collection": "visits"})
        wait_until(lambda: "storage_full" in str(phone.send_request("GET", path)), "visits reports storage_full")
        save_batch(author, name, range(10, 310))
        time.sleep(12)
        print(phone.send_request("GET", "/v1/subscriptions")[1], phone.get_status()["storage"])

        def count_offline_records() -> int:
            update_host(phone, suspended=True)
            return len(phone.send_request("GET", f"/v1/records/{name}?limit=1000")[1].get("items", []))

        check_equal(f"offline records with a cap of {storage_cap}", 310, count_offline_records())
        update_host(phone, suspended=False)
        phone.retry_get(f"/v1/records/{name}?limit=1000&consistency=confirmed")
        time.sleep(6)
        check_equal("offline records after an online list", 310, count_offline_records())
    finally:
        phone.kill()
        subprocess.run(["umount", phone.data_directory], check=True)


with Site() as site:
    _, devices = site.start_primary_and_devices(7, "512MB")
    for start in range(0, 20_000, 1000):
        save_batch(devices[start % 7], "visits", range(start, start + 1000))
    check_phone(site, devices[0], "control", "24MB")
    check_phone(site, devices[0], "patients", "128MB")
