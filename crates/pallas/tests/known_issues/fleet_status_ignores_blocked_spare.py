"""Expected: when the server has died and the spare reports that work is not being saved, `fleet status` shows the site as critical.
In 0.3.0: the report with the highest epoch wins. If the spare reaches only phones that were away during the last restart of the server,
it reports an older epoch, and headquarters sees "ok, Work is being saved" for the two days of --max-age.
"""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from local_site import Node
from support import Site, allocate_address, check_equal, kill_nodes, poll_value, require_equal, start_nodes, wait_until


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


def get_level_with_blocked_spare(site: Site, name: str, devices: list[Node]) -> str:
    """Run a new spare with only `devices`, and return the level at headquarters once it has reported what it needs."""
    earlier_reports = set((site.root / "reports").glob("*.report"))
    start_nodes(*devices)
    spare = site.start_server(name)
    wait_until(lambda: "The server needs" in str(spare.get_status()["findings"]), f"{name} asks for devices")
    time.sleep(6)
    level = get_fleet_level(site)
    kill_nodes(spare, *devices)
    for path in set((site.root / "reports").glob("*.report")) - earlier_reports:
        path.unlink()
    return level


with Site() as site, run_collector(site):
    server, devices = site.start_primary_and_devices(9)
    tablets, phones = devices[:7], devices[7:]
    phones[0].save_write("PUT", "patients/p1", {"ward": 1})
    kill_nodes(server, *phones)
    server.start()
    tablets[0].save_write("PUT", "patients/p2", {"ward": 2})
    time.sleep(10)
    require_equal("level of the healthy site", "ok", poll_value(lambda: get_fleet_level(site), "ok", 30))

    kill_nodes(server, *tablets)
    require_equal(
        "level if the spare reaches two tablets", "critical", get_level_with_blocked_spare(site, "spare-1", tablets[:2])
    )
    check_equal(
        "level if it reaches two returned phones", "critical", get_level_with_blocked_spare(site, "spare-2", phones)
    )
