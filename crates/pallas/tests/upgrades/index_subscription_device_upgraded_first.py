"""Expected: nodes upgrade in any order. Once the server and the device both run this release, a `complete` index
subscription omits no record and holds no deleted or outdated one.
PALLAS_PREVIOUS is the path of the binary of 0.2.0.
"""

import os
from pathlib import Path
from typing import Any

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    check_within,
    create_subscription,
    define_index,
    poll_value,
    require_equal,
    save_records,
    update_host,
    wait_until,
)

EXPECTED_DOSES = {"same-spelling": 1, "unread": 1, "edited": 2}


def upgrade_node(node: Node, binary: str | Path) -> None:
    node.kill()
    node.command[0] = str(binary)
    node.start()


def wait_for_subscription(writer: Node, device: Node) -> None:
    """Save a write, and wait until the subscription of `device` has reached its position."""
    position = writer.send_request("PUT", "/v1/records/notes/n1?wait=saved&timeout_ms=60000", {})[1]["position"]
    wait_until(
        lambda: (device.send_request("GET", "/v1/subscriptions/family")[1]["position"] or 0) >= position,
        f"the subscription of {device.name} reaches position {position}",
    )


def list_doses(device: Node) -> dict[str, Any]:
    _, page = device.send_request("GET", "/v1/records/patients?subscription=family")
    return {item["id"]: item["value"]["dose"] for item in page.get("items", [])}


with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_PREVIOUS"]
    server, (early, late, writer, *_others) = site.start_primary_and_devices(8)
    define_index(writer, "names", {"collection": "patients", "field": "name", "text": "words"})
    writer.save_write("PUT", "patients/same-spelling", {"name": "Mueller", "dose": 1})
    save_records(
        writer, {f"patients/{name}": {"name": "Müller", "dose": 1} for name in ("unread", "edited", "deleted")}
    )
    for device in (early, late):
        create_subscription(device, "family", {"index": "names", "equal": "Mueller"})

    upgrade_node(early, current_binary)
    wait_for_subscription(writer, early)
    for device in (early, late):
        device.read_confirmed("patients/edited")
        device.read_confirmed("patients/deleted")
    writer.save_write("PATCH", "patients/edited", {"dose": 2})
    writer.save_write("DELETE", "patients/deleted")
    wait_for_subscription(writer, early)

    for node in site.nodes:
        if node is not early:
            upgrade_node(node, current_binary)
    for device in (early, late):
        wait_for_subscription(writer, device)
    require_equal(
        "device upgraded after the server", EXPECTED_DOSES, poll_value(lambda: list_doses(late), EXPECTED_DOSES, 20)
    )

    check_within("device upgraded before the server", EXPECTED_DOSES, lambda: list_doses(early), 20)
    update_host(early, suspended=True)
    check_equal(
        "offline read of the deleted record",
        None,
        early.send_request("GET", "/v1/records/patients/deleted")[1].get("value"),
    )
