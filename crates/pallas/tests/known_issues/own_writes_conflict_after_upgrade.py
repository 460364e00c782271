"""After an upgrade, a device's writes must not conflict with its own earlier writes.

PALLAS_PREVIOUS is the program of 0.2.0 or 0.3.0. The control device does not restart before the upgrade.
"""

import os
from pathlib import Path

from local_site import Node
from support import Site, check_equal, get_state, kill_nodes, require_equal, start_nodes, wait_until


def get_outcome(device: Node, write_id: str) -> str:
    device.wait_until_saved(write_id)
    return str(device.send_request("GET", f"/v1/writes/{write_id}")[1]["outcome"])


def enqueue_conditional_patch(device: Node, key: str, patch: dict[str, str]) -> str:
    version = device.send_request("GET", f"/v1/records/{key}")[1]["version"]
    return str(device.enqueue_write("PATCH", f"{key}?if_version={version}", patch))


with Site() as site:
    new_binary, site.binary = site.binary, Path(os.environ["PALLAS_PREVIOUS"])
    server, devices = site.start_primary_and_devices()
    control, restarted = devices[:2]
    for device in (control, restarted):
        device.save_write("PUT", f"notes/{device.name}", {"text": "first"})
        device.save_write("PATCH", f"notes/{device.name}", {"text": "second"})
        device.save_write("PUT", f"patients/{device.name}", {"name": "Amina"})
        device.read_confirmed(f"patients/{device.name}")
    server.kill()
    for device in (control, restarted):
        enqueue_conditional_patch(device, f"patients/{device.name}", {"village": "North"})
        if device is restarted:
            device.kill()
            device.start()
        device.enqueue_write("PUT", f"visits/{device.name}", {})

    kill_nodes(*devices)
    for node in (server, *devices):
        node.command[0] = str(new_binary)
    start_nodes(*devices)
    write_ids = [
        enqueue_conditional_patch(device, f"patients/{device.name}", {"allergy": "penicillin"})
        for device in (control, restarted)
    ]
    kill_nodes(control, restarted)
    server.start()
    wait_until(lambda: get_state(server) == "serving", "the server serves")
    site.binary = new_binary
    site.run_command("site", "upgrade", "--data-dir", server.data_directory, "--yes")
    start_nodes(control, restarted)

    for device, write_id, compare in zip((control, restarted), write_ids, (require_equal, check_equal)):
        compare(f"{device.name}: outcome of the conditional patch", "applied", get_outcome(device, write_id))
        expected = {"name": "Amina", "village": "North", "allergy": "penicillin"}
        compare(f"{device.name}: record", expected, device.read_confirmed(f"patients/{device.name}"))
        write_id = device.save_write("PATCH", f"notes/{device.name}", {"text": "third"})
        compare(f"{device.name}: outcome of a patch of its own saved patch", "applied", get_outcome(device, write_id))
