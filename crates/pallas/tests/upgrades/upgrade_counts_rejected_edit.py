"""Of two saved writes with one `if_version`, the second is a conflict (API-6).
That also holds if the phone's last write of that record before its upgrade was rejected.
"""

import os

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, require_equal, update_host, upgrade_nodes


def save_patch(phone: Node, version: int, ward: int) -> str:
    path = f"/v1/records/patients/{phone.name}?wait=saved&timeout_ms=60000&if_version={version}"
    return str(phone.send_request("PATCH", path, {"ward": ward})[1]["outcome"])


def run_edits(phone: Node) -> list[str]:
    """Return the outcomes of two patches with the version of one offline read."""
    update_host(phone, suspended=True)
    _, record = phone.send_request("GET", f"/v1/records/patients/{phone.name}")
    print("offline read:", record)
    update_host(phone, suspended=False)
    return [save_patch(phone, record["version"], ward) for ward in (3, 4)]


with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_0_3_0"]
    primary, (other, control, rejected, *_) = site.start_primary_and_devices(7)
    for device in (control, rejected):
        other.save_write("PUT", f"patients/{device.name}", {"ward": 1})
        device.read_confirmed(f"patients/{device.name}")
    require_equal("patch with a wrong version", "conflict", save_patch(rejected, 999, 2))
    wait_until(lambda: rejected.get_status()["outbox_writes"] == 0, "the outbox is empty")

    upgrade_nodes(current_binary, *site.nodes)

    require_equal("without a rejected write", ["applied", "conflict"], run_edits(control))
    check_equal("after a rejected write", ["applied", "conflict"], run_edits(rejected))
