"""Of two saved writes with one `if_version`, the second is a conflict (API-6).
That also holds if the phone's last write of that record before its upgrade was rejected.
"""

import os

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, require_equal, update_host

OLD_BINARY = os.environ["PALLAS_0_3_0"]


def save_patch(phone: Node, key: str, version: int, ward: int) -> str:
    path = f"/v1/records/{key}?wait=saved&if_version={version}"
    return str(phone.send_request("PATCH", path, {"ward": ward})[1]["outcome"])


def run_edits(site: Site, other: Node, name: str, has_rejected_write: bool) -> list[str]:
    """Return the outcomes of two patches with the version of one offline read after the upgrade."""
    phone, key = site.create_device(name), f"patients/{name}"
    phone.command[0] = OLD_BINARY
    phone.start()
    other.save_write("PUT", key, {"ward": 1})
    phone.read_confirmed(key)
    if has_rejected_write:
        require_equal("patch with a wrong version", "conflict", save_patch(phone, key, 999, 2))
    wait_until(lambda: phone.get_status()["outbox_writes"] == 0, "the outbox is empty")
    phone.kill()
    phone.command[0] = str(site.binary)
    phone.start()
    update_host(phone, suspended=True)
    _, record = phone.send_request("GET", f"/v1/records/{key}")
    print("offline read:", record)
    update_host(phone, suspended=False)
    return [save_patch(phone, key, record["version"], ward) for ward in (3, 4)]


with Site(FAST_SEAL) as site:
    primary, (other, *_) = site.start_primary_and_devices(7)
    require_equal("without a rejected write", ["applied", "conflict"], run_edits(site, other, "control", False))
    check_equal("after a rejected write", ["applied", "conflict"], run_edits(site, other, "phone", True))
