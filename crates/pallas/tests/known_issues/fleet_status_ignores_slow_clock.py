"""Expected: a site needs no correct clock. When its server has died and the spare reports that work is not being saved,
`fleet status` shows the site as critical.
In 0.3.0: reports are ordered by the clocks of their servers. If the clock of the spare is behind, the last report of the dead server wins,
and headquarters sees "ok, Work is being saved" for the two days of --max-age.

Needs `faketime`.
"""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from typing import Any

from support import Site, allocate_address, check_within, kill_nodes, poll_value, require_equal, wait_until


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


with Site() as site, run_collector(site):
    server, devices = site.start_primary_and_devices(7)
    devices[0].save_write("PUT", "patients/p1", {"ward": 1})
    require_equal("level of the healthy site", "ok", poll_value(lambda: get_fleet_level(site), "ok", 30))
    kill_nodes(server, *devices[3:])
    server_reports = set((site.root / "reports").glob("*.report"))

    def list_spare_reports() -> set[Any]:
        return set((site.root / "reports").glob("*.report")) - server_reports

    spare = site.start_server("correct-clock")
    require_equal("level with a correct clock", "critical", poll_value(lambda: get_fleet_level(site), "critical", 30))
    spare.kill()
    for path in list_spare_reports():
        path.unlink()

    spare = site.create_server("slow-clock")
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    spare.command[:0] = ["env", f"LD_PRELOAD={library}", "FAKETIME=-400d", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    spare.start()
    wait_until(list_spare_reports, "the collector stores a report of the spare")
    check_within("level with a clock that is 400 days behind", "critical", lambda: get_fleet_level(site), 40)
