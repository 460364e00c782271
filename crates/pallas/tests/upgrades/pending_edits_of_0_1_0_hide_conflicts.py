"""Expected: a device of 0.1.0 keeps its pending writes until it is upgraded. One that then replaces another device's
unseen change is `overwrote`, and is listed among the conflicts.
PALLAS_0_1_0 is the path of the binary of 0.1.0.
"""

import os
from typing import Any

from local_site import Node
from support import FAST_SEAL, Site, check_equal, list_conflict_ids, require_equal, update_host, upgrade_nodes

EXPECTED = {"patched": ("overwrote", True), "deleted": ("overwrote", True), "created": ("overwrote", True)}


def enqueue_offline_edits(writer: Node, device: Node) -> dict[str, Any]:
    """Return the ids of three pending writes of `device`, by the suffix of their record ids."""
    prefix = f"patients/{device.name}"
    for suffix in ("patched", "deleted"):
        writer.save_write("PUT", f"{prefix}-{suffix}", {"allergy": "unknown"})
        device.read_confirmed(f"{prefix}-{suffix}")
    update_host(device, suspended=True)
    return {
        "patched": device.enqueue_write("PATCH", f"{prefix}-patched", {"allergy": "none"}),
        "deleted": device.enqueue_write("DELETE", f"{prefix}-deleted"),
        "created": device.enqueue_write("PUT", f"{prefix}-created", {"allergy": "none"}),
    }


def save_unseen_changes(writer: Node, device: Node) -> None:
    for suffix, method in (("patched", "PATCH"), ("deleted", "PATCH"), ("created", "PUT")):
        writer.save_write(method, f"patients/{device.name}-{suffix}", {"allergy": "penicillin"})


def collect_outcomes(device: Node, write_ids: dict[str, Any]) -> dict[str, Any]:
    device.wait_until_saved(write_ids["created"])
    conflict_ids = list_conflict_ids(device)
    return {
        suffix: (
            device.send_request("GET", f"/v1/writes/{write_id}")[1]["outcome"],
            f"{device.name}-{suffix}" in conflict_ids,
        )
        for suffix, write_id in write_ids.items()
    }


with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_0_1_0"]
    server, (writer, upgraded, late, *_others) = site.start_primary_and_devices(9)
    late_write_ids = enqueue_offline_edits(writer, late)
    upgrade_nodes(current_binary, *(node for node in site.nodes if node is not late))

    write_ids = enqueue_offline_edits(writer, upgraded)
    save_unseen_changes(writer, upgraded)
    upgrade_nodes(current_binary, upgraded)
    require_equal("writes accepted by this release", EXPECTED, collect_outcomes(upgraded, write_ids))

    save_unseen_changes(writer, late)
    upgrade_nodes(current_binary, late)
    check_equal("writes accepted by 0.1.0", EXPECTED, collect_outcomes(late, late_write_ids))
