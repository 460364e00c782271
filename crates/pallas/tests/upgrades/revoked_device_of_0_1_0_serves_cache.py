"""Expected: a device that has learned of its revocation answers `forbidden`, also after a restart and an upgrade.
PALLAS_0_1_0 is the path of the binary of 0.1.0.
"""

import os

from local_site import Node
from support import Site, check_equal, create_subscription, require_equal, upgrade_nodes, wait_until


def revoke_device(site: Site, server: Node, device: Node) -> None:
    create_subscription(device, "patients", {"collection": "patients"})
    fleet_options = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    site.run_command("revoke", device.name, *fleet_options, "--data-dir", server.data_directory)
    wait_until(lambda: device.get_status()["is_revoked"], f"{device.name} receives its revocation")


with Site() as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_0_1_0"]
    server, (old, upgraded, writer, *_others) = site.start_primary_and_devices(9)
    writer.save_write("PUT", "patients/p1", {"ward": 1})
    revoke_device(site, server, old)
    writer.save_write("PUT", "patients/p2", {"ward": 2})

    site.binary = current_binary
    upgrade_nodes(current_binary, *(node for node in site.nodes if node is not old))
    upgraded.save_write("PUT", "patients/p3", {"ward": 3})
    revoke_device(site, server, upgraded)
    server.kill()

    def get_read_code(device: Node) -> int:
        upgrade_nodes(current_binary, device)
        return device.send_request("GET", "/v1/records/patients/p1")[0]

    require_equal("read on a device revoked after its upgrade", 403, get_read_code(upgraded))
    check_equal("read on a device revoked before its upgrade", 403, get_read_code(old))
