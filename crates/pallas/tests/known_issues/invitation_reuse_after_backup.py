"""Expected: the first key that reaches the server owns an invitation, and any other is blocked. A write in a
surviving outbox is logged, also if its device returns after a forced recovery.
In 0.3.0: after a recovery from a backup that precedes the enrolment, a blocked key takes the invitation, and its refused
writes are saved. The owner is blocked as revoked, also once its enrolment is salvaged. After the next restart of the
server, both keys are valid for ever.
"""

import json
from typing import Any

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    check_within,
    count_readable,
    kill_nodes,
    poll_value,
    require_equal,
    start_nodes,
    try_save,
    update_host,
)


def start_invited_device(site: Site, name: str, invitation: str) -> Node:
    device = site.create_device(name)
    site.get_credential(device).write_text(invitation)
    return device.start()


with Site(FAST_SEAL) as site:
    server, devices = site.start_primary_and_devices(7)
    devices[0].save_write("PUT", "patients/before-backup", {})
    site.run_command("backup", "--data-dir", server.data_directory, "--output", site.root / "backup")
    result = site.capture_command(
        "invite",
        site.write_file("staff.csv", "name\nnurse\nmidwife\n"),
        "--fleet-dir",
        site.root / "fleet",
        "--site",
        "north",
        "--output",
        site.root / "sheet.html",
        "--json",
    )
    invitations = [entry["invitation"] for entry in json.loads(result.stdout)]
    owners = [start_invited_device(site, f"owner-{index}", text) for index, text in enumerate(invitations)]
    for owner in owners:
        owner.save_write("PUT", f"patients/saved-{owner.name}", {})
    second_device = start_invited_device(site, "second", invitations[1])
    require_equal("a second key saves a write", False, try_save(second_device, "patients/second", {}, 4) == "saved")
    server.wait_until_sealed()
    kill_nodes(server, *devices)
    write_ids = [owner.enqueue_write("PUT", f"patients/offline-{owner.name}", {}) for owner in owners]
    kill_nodes(*owners)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "backup")]
    spare.start()
    site.start_devices(7, "new")
    require_equal("state after the recovery", "serving", site.recover_server(spare))
    update_host(second_device, network_changed=True)
    print("write of the second key after the recovery:", try_save(second_device, "patients/second-2", {}, 10))
    start_nodes(*owners)

    def get_write_state(index: int) -> str:
        return owners[index].send_request("GET", f"/v1/writes/{write_ids[index]}")[1].get("state")

    require_equal(
        "offline write of an owner without a rival", "saved", poll_value(lambda: get_write_state(0), "saved", 60)
    )
    salvaged_records: dict[str, Any] = {"patients/saved-owner-1": {}}
    salvaged_count = poll_value(lambda: count_readable(owners[0], salvaged_records), 1, 45)
    require_equal("salvaged writes of the other owner, which follow its enrolment", 1, salvaged_count)
    check_within("offline write of the owner with a rival", "saved", lambda: get_write_state(1), 15)
    spare.kill()
    spare.start()
    states = [try_save(device, f"patients/last-{device.name}", {}, 15) for device in (owners[1], second_device)]
    check_equal("keys of one invitation that save a write after a restart", 1, states.count("saved"))
