"""Expected: a device that rejoins after a forced recovery answers `restoring`, and not 404, to a read that would miss
its own saved write.
In 0.3.0: if that write is in a stripe that was given up, and a later write of the device has kept its position, the
device assumes that the log has all earlier ones. Its confirmed read answers 404 at once.
"""

import time

from local_site import Node
from support import (
    SEVEN_VOTERS,
    Site,
    check_equal,
    generate_text,
    get_state,
    kill_nodes,
    poll_value,
    require_equal,
    wait_until,
)


def seal_writes(server: Node) -> None:
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    server.wait_until_sealed()


def is_own_write_missing(device: Node) -> bool:
    device.start()
    wait_until(lambda: device.get_status().get("has_quorum"), f"{device.name} has a quorum")
    time.sleep(3)
    code, body = device.send_request("GET", f"/v1/records/patients/{device.name}?consistency=confirmed")
    print(f"{device.name}: {code} {body.get('error')}")
    device.kill()
    return code == 404


with Site(["--seal-interval", "3s", "--merge-policy", "time-ordered", *SEVEN_VOTERS]) as site:
    # With this many devices, one of them cannot decode a large stripe.
    primary, (*_, control_author, author) = site.start_primary_and_devices(18)
    time.sleep(6)  # A change of the ensemble would seal the writes separately.
    for device in (control_author, author):
        values = {device.name: {"name": "Ana"}}
        values |= {
            f"{device.name}-{index}": {"notes": generate_text(30_000, f"{device.name}-{index}")} for index in range(30)
        }
        changes = [{"collection": "patients", "id": key, "op": "put", "value": value} for key, value in values.items()]
        require_equal(
            "status of the batch", 200, device.send_request("POST", "/v1/batch?wait=saved", {"writes": changes})[0]
        )
    seal_writes(primary)
    author.save_write("PUT", "visits/later", {"number": 1})
    seal_writes(primary)
    time.sleep(4)  # The authors drop the sealed writes from their outboxes.
    backup_directory = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup_directory)
    kill_nodes(*site.nodes)
    for path in (backup_directory / "stripes").iterdir():
        if path.stat().st_size > 300_000:
            path.unlink()

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(backup_directory)]
    spare.start()
    site.start_devices(7, "new")
    deadline = time.monotonic() + 55
    while poll_value(lambda: get_state(spare), "serving", 3) != "serving" and time.monotonic() < deadline:
        site.force_recovery(spare, timeout=8)
    require_equal("state of the spare after the forced recovery", "serving", get_state(spare))
    require_equal("404 on a device without a later write", False, is_own_write_missing(control_author))
    check_equal("404 on a device with a later write", False, is_own_write_missing(author))
