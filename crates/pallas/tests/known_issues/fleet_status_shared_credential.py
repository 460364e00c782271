"""Expected: `fleet status` shows the findings of the serving server, also if its spare was given the same credential.
In 0.3.0: the collector keeps one report for each key, so the report of the standby replaces that of the server. A site without
any margin turns from `warning` to "ok, This server is a spare."
"""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from local_site import Node
from support import Site, allocate_address, check_equal, get_state, kill_nodes, poll_value, require_equal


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


def sample_fleet_levels(site: Site, spare: Node) -> set[str]:
    """Run `spare`, and return the levels that headquarters sees in the 10 s after it has become a standby and reported so."""
    spare.start()
    poll_value(lambda: get_state(spare), "standby", 30)
    time.sleep(5)
    levels = set()
    for _ in range(10):
        levels.add(get_fleet_level(site))
        time.sleep(1)
    spare.kill()
    return levels


with Site() as site, run_collector(site):
    server, devices = site.start_primary_and_devices(7)
    devices[0].save_write("PUT", "patients/p1", {"ward": 1})
    kill_nodes(*devices[5:])
    require_equal("level with 5 devices", "warning", poll_value(lambda: get_fleet_level(site), "warning", 40))
    poll_value(lambda: site.capture_command("check", "--data-dir", server.data_directory).returncode, 1, 20)
    require_equal(
        "levels beside a standby with its own credential",
        {"warning"},
        sample_fleet_levels(site, site.create_server("own")),
    )

    spare = site.create_server("shared")
    shutil.copy(site.get_credential(server), site.get_credential(spare))
    check_equal(
        "the site is shown as ok beside a standby with the same credential",
        False,
        "ok" in sample_fleet_levels(site, spare),
    )
