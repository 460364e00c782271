"""Expected: devices can be upgraded from 0.3.0 with their credentials unchanged. They keep their votes and fragments.

Needs PALLAS_0_3_0, the path of a program of release 0.3.0.
"""

import json
import os
from pathlib import Path

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, start_nodes, try_save, upgrade_nodes


def upgrade_site(site: Site, has_invitations: bool) -> str:
    """Return the state of a write after all nodes of a site of 0.3.0 are upgraded."""
    new_binary, site.binary = site.binary, Path(os.environ["PALLAS_0_3_0"])
    server = site.start_server("primary", initialize=True)
    devices = [site.create_device(f"device-{index}") for index in range(7)]
    credentials = [site.get_credential(device).read_bytes() for device in devices]
    invited_devices = devices[:3] if has_invitations else []
    for device in invited_devices:
        names, sheet = site.write_file("staff.csv", f"name\nold-{device.name}\n"), site.root / f"{device.name}.html"
        options = ["--fleet-dir", site.root / "fleet", "--site", "north", "--output", sheet, "--json"]
        result = site.capture_command("invite", names, *options)
        site.get_credential(device).write_text(json.loads(result.stdout)[0]["invitation"])
    start_nodes(*devices)
    author = devices[-1]
    author.save_write("PUT", "visits/0", {})

    def is_voter(device: Node) -> bool:
        voters = server.get_status()["voters"]
        return len(voters) == 7 and {"name": device.name, "is_online": True} in voters

    for device, credential in zip(invited_devices, credentials):
        device.kill()
        site.get_credential(device).write_bytes(credential)
        device.start()
        wait_until(lambda: is_voter(device), f"{device.name} votes under its issued credential")
    author.save_write("PUT", "visits/1", {})
    server.wait_until_sealed()

    upgrade_nodes(new_binary, server, *devices)
    state = try_save(author, "visits/3", {}, 60)
    print("needed devices:", server.get_status()["needed_devices"])
    return state


with Site(FAST_SEAL) as site:
    check_equal("write after the upgrade, without former invitations", "saved", upgrade_site(site, False))
with Site(FAST_SEAL) as site:
    check_equal("write after the upgrade, with three former invitations", "saved", upgrade_site(site, True))
