"""Expected: any mix of 0.3 and 0.4 rebuilds.
Actual: after 3 of 7 devices get a new invitation under a server of 0.4, the running standby of 0.3.0 never takes over.
`pallas check` reports it.

Needs PALLAS_0_3_0, the path of a program of release 0.3.0. INVITATION_COUNT=0 is the control.
"""

import json
import os

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, get_state, poll_value


def replace_invitation(site: Site, device: Node) -> None:
    names, sheet = site.write_file("staff.csv", f"name\n{device.name}\n"), site.root / f"{device.name}.html"
    options = ["--fleet-dir", site.root / "fleet", "--site", "north", "--output", sheet, "--json"]
    invitation = json.loads(site.capture_command("invite", names, *options).stdout)[0]["invitation"]
    device.kill()
    site.get_credential(device).write_text(invitation)
    device.start()


with Site(FAST_SEAL) as site:
    new_binary, site.binary = site.binary, os.environ["PALLAS_0_3_0"]
    primary, devices = site.start_primary_and_devices(7)
    spare = site.create_server("spare")
    site.binary = new_binary
    for node in (primary, *devices):
        node.kill()
        node.command[0] = str(new_binary)
        node.start()
    for device in devices:
        device.save_write("PUT", f"upgraded/{device.name}", {})
    for device in devices[: int(os.environ.get("INVITATION_COUNT", "3"))]:
        replace_invitation(site, device)
        device.save_write("PUT", f"invited/{device.name}", {})
    spare.start()
    wait_until(lambda: get_state(spare) == "standby", "the spare is a standby")
    check_code = site.capture_command("check", "--data-dir", primary.data_directory).returncode
    primary.kill()
    state = poll_value(lambda: get_state(spare), "serving", 90)
    print("exit code of check:", check_code, "findings:", spare.get_status()["findings"])
    check_equal("state of the standby", "serving", state)
