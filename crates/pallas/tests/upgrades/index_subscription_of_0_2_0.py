"""Expected: after an upgrade from 0.2.0, which matched text differently, a `complete` index subscription omits no
record and holds no deleted or outdated one.
PALLAS_0_2_0 is the path of the binary of 0.2.0.
"""

import os
from typing import Any

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    check_within,
    create_subscription,
    define_index,
    save_records,
    update_host,
    upgrade_nodes,
    wait_until,
)

EXPECTED_DOSES = {"same-spelling": 1, "unread": 1, "edited": 2}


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
    current_binary, site.binary = site.binary, os.environ["PALLAS_0_2_0"]
    server, (phone, writer, *_others) = site.start_primary_and_devices(7)
    define_index(writer, "names", {"collection": "patients", "field": "name", "text": "words"})
    writer.save_write("PUT", "patients/same-spelling", {"name": "Mueller", "dose": 1})
    save_records(
        writer, {f"patients/{name}": {"name": "Müller", "dose": 1} for name in ("unread", "edited", "deleted")}
    )
    create_subscription(phone, "family", {"index": "names", "equal": "Mueller"})
    phone.read_confirmed("patients/edited")
    phone.read_confirmed("patients/deleted")
    writer.save_write("PATCH", "patients/edited", {"dose": 2})
    writer.save_write("DELETE", "patients/deleted")
    wait_for_subscription(writer, phone)

    upgrade_nodes(current_binary, *site.nodes)
    wait_for_subscription(writer, phone)

    check_within("records of the subscription", EXPECTED_DOSES, lambda: list_doses(phone), 20)
    update_host(phone, suspended=True)
    check_equal(
        "offline read of the deleted record",
        None,
        phone.send_request("GET", "/v1/records/patients/deleted")[1].get("value"),
    )
