"""Expected: when the server is dead and a spare reaches no device, the spare says that work is not being saved, and so does
`fleet status`. That holds whether the spare was switched on before or after the outage.
In 0.3.0: a standby stays in that state until a device answers a pre-vote. With no device left, it says "ok, Another server is in
charge" for ever, and headquarters sees "ok, Work is being saved" for the two days of --max-age.
"""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from typing import Any

from local_site import Node
from support import Site, allocate_address, check_within, get_state, poll_value, require_equal, wait_until


def get_fleet_level(site: Site) -> str:
    result = site.capture_command(
        "fleet", "status", "--json", "--fleet-dir", site.root / "fleet", "--reports", site.root / "reports"
    )
    return json.loads(result.stdout)[0]["level"]


@contextlib.contextmanager
def run_collector(site: Site) -> Iterator[Any]:
    """Run `fleet collect`, and make each later server of `site` report to it."""
    address = allocate_address()
    collector = subprocess.Popen(
        [
            site.binary,
            "fleet",
            "collect",
            "--public-key",
            site.root / "fleet" / "fleet-public-key",
            "--reports",
            site.root / "reports",
            "--listen",
            address,
        ],
        stderr=subprocess.DEVNULL,
    )
    os.environ["NO_PROXY"] = "127.0.0.1"
    site.server_options = ["--report-url", f"http://{address}/"]
    try:
        yield
    finally:
        collector.kill()
        collector.wait()


def get_first_level(node: Node) -> str:
    return node.get_status()["findings"][0]["level"]


with Site() as site, run_collector(site):
    server, devices = site.start_primary_and_devices(7)
    devices[0].save_write("PUT", "patients/p1", {"ward": 1})
    standby = site.start_server("standby")
    wait_until(lambda: get_state(standby) == "standby", "the spare becomes a standby")
    require_equal("level of the healthy site", "ok", poll_value(lambda: get_fleet_level(site), "ok", 30))

    server.kill()
    for device in devices:
        device.process.terminate()
    site.server_options = []
    require_equal("level on a spare that starts in the outage", "critical", get_first_level(site.start_server("spare")))
    wait_until(lambda: standby.get_status()["connected_device_count"] == 0, "the standby has no device")
    check_within("level on the standby", "critical", lambda: get_first_level(standby), 65)
    check_within("level at headquarters", "critical", lambda: get_fleet_level(site), 10)
