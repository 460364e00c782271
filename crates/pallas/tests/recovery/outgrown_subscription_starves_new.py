"""Expected: a subscription that has outgrown the disk yields its space to a smaller one (device-api.md, Subscriptions).

The disk is a tmpfs in a private user and mount namespace, which needs `unshare`.
"""

import os
import subprocess
import sys

from local_site import Node, wait_until
from support import Site, check_equal, create_subscription, generate_text, poll_value, require_equal

if "PALLAS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--user", "--map-root-user", "--mount", sys.executable, "-B", "-u", *sys.argv]
    os.execvpe(command[0], command, {**os.environ, "PALLAS_IN_NAMESPACE": "1"})


def save_batch(author: Node, collection: str, indexes: range) -> None:
    writes = [
        {"collection": collection, "id": str(index), "op": "put", "value": {"notes": generate_text(2000, index)}}
        for index in indexes
    ]
    assert author.send_request("POST", "/v1/batch?wait=saved", {"writes": writes})[0] == 200


def subscribe_to_patients(phone: Node) -> bool:
    """Return whether the 0.8 MB of `patients` are loaded within 35 s, once `visits` reports `storage_full`."""
    wait_until(lambda: "storage_full" in str(phone.send_request("GET", "/v1/subscriptions")), "visits does not fit")
    path = "/v1/subscriptions/patients"
    phone.send_request("PUT", path, {"collection": "patients"})
    is_complete: bool = poll_value(lambda: phone.send_request("GET", path)[1]["complete"], True, 35)
    print(phone.send_request("GET", "/v1/subscriptions")[1], phone.get_status()["storage"])
    return is_complete


with Site() as site:
    primary, (author, *_) = site.start_primary_and_devices(7, "512MB")
    save_batch(author, "visits", range(2000))
    save_batch(author, "patients", range(400))
    control, phone = site.create_device("control", "24MB"), site.create_device("phone")
    phone.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m,mode=700", "tmpfs", phone.data_directory], check=True)
    try:
        for device in (control, phone):
            create_subscription(device.start(), "visits", {"collection": "visits"})
        for start in range(2000, 15_000, 1000):
            save_batch(author, "visits", range(start, start + 1000))
        require_equal("patients is complete under a cap of 24 MB", True, subscribe_to_patients(control))
        check_equal("patients is complete on a disk of 30 MiB", True, subscribe_to_patients(phone))
    finally:
        phone.kill()
        subprocess.run(["umount", phone.data_directory], check=True)
