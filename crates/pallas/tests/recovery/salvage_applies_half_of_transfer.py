"""A salvaged batch takes effect as a whole or not at all."""

import time

from local_site import Node
from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, read_collection, require_equal

ITEMS = ["control", "edited", "repeated"]


def transfer_stock(device: Node, item: str, line_id: str) -> str:
    """Move 30 of `item` from the store to the ward, exactly once, and return the outcome."""
    writes = [
        {"collection": "transfers", "id": item, "op": "put", "value": {"count": 30}, "if_version": 0},
        {"collection": item, "id": "store", "op": "increment", "value": {"count": -30}},
        {"collection": item, "id": "ward", "op": "increment", "value": {"count": 30}},
        {"collection": f"ledger-{item}", "id": line_id, "op": "put", "value": {"count": 30}},
    ]
    return str(device.send_request("POST", "/v1/batch?wait=saved", {"writes": writes})[1]["outcome"])


def sum_stock(device: Node, item: str) -> int:
    return sum(value["count"] for value in read_collection(device, item).values())


with Site(FAST_SEAL) as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    for item in ITEMS:
        for location in ("store", "ward"):
            author.save_write("PUT", f"{item}/{location}", {"count": 100})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    require_equal("outcomes", ["applied"] * 3, [transfer_stock(author, item, "first") for item in ITEMS])
    author.save_write("PUT", "notes/last", {"number": 1})
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    kill_nodes(*site.nodes)

    spare, device = site.continue_from_backup(site.root / "backup")
    require_equal("outcome of the repetition", "applied", transfer_stock(device, "repeated", "second"))
    device.save_write("PUT", "transfers/edited", {"count": 5})
    device.save_write("POST", "edited/store/increment", {"count": -1})
    spare.kill()
    spare.command[-1] = str(primary.data_directory)
    spare.start()
    last_value = poll_value(lambda: device.read_confirmed("notes/last"), {"number": 1}, 120)
    require_equal("salvaged last write", {"number": 1}, last_value)
    check_code = poll_value(
        lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 120
    )
    require_equal("exit code of check", 0, check_code)
    time.sleep(3)

    require_equal("total stock without a rival", 200, sum_stock(device, "control"))
    require_equal("ledger without a rival", ["first"], list(read_collection(device, "ledger-control")))
    check_equal("total stock after a transfer and an issue of 1", 199, sum_stock(device, "edited"))
    check_equal("ledger of a transfer in both branches", ["second"], list(read_collection(device, "ledger-repeated")))
