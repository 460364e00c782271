"""Expected: at format level 4 a data directory is one device, so `if_version` disregards its own writes (API-6, API-9, W1).
Actual: under a new credential with another name, its earlier writes count as foreign. A conditional edit has no effect.
"""

from local_site import Node
from support import Site, check_equal, require_equal


def edit_across_credentials(site: Site, server: Node, device: Node, name: str) -> tuple[str, object]:
    """Return the outcome of a conditional edit under a new credential for `name`, and the record's value after it."""
    key = f"patients/{device.name}"
    device.save_write("PUT", key, {"dose": 1})
    device.read_confirmed(key)
    server.kill()
    write_id = device.enqueue_write("PATCH", key, {"dose": 2})
    shown = device.send_request("GET", f"/v1/records/{key}")[1]
    require_equal("offline read", {"dose": 2}, shown["value"])
    server.start()
    device.wait_until_saved(write_id)
    device.kill()
    site.get_credential(device).unlink()
    options = ["--fleet-dir", site.root / "fleet", "--site", "north", "--role", "device", "--name", name]
    site.run_command("credential", "issue", *options, "--output", site.get_credential(device))
    device.start()
    path = f"/v1/records/{key}?wait=saved&if_version={shown['version']}"
    return device.send_request("PATCH", path, {"dose": 3})[1]["outcome"], device.read_confirmed(key)


with Site() as site:
    server, (first, second, *_) = site.start_primary_and_devices(7)
    expected = ("applied", {"dose": 3})
    require_equal("edit under the same name", expected, edit_across_credentials(site, server, first, first.name))
    check_equal("edit under another name", expected, edit_across_credentials(site, server, second, "pharmacy"))
