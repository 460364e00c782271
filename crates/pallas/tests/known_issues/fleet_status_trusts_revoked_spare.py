"""Expected: `fleet status` skips the reports of a revoked server, whoever has signed the revocation.
In 0.3.0: it knows only the revocations of its own fleet directory. A spare that the administrator of the site has revoked still
speaks for the site: the healthy site is shown as "critical, This server cannot work. Switch on another spare".
"""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from local_site import Node
from support import Site, allocate_address, check_equal, poll_value, require_equal, wait_until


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


def get_level_beside_revoked_spare(site: Site, server: Node, name: str, authority_options: list[Any]) -> str:
    spare = site.create_server(name)
    key = json.loads(site.capture_command("credential", "show", site.get_credential(spare), "--json").stdout)["key"]
    site.run_command("revoke", key, *authority_options, "--data-dir", server.data_directory)
    spare.start()
    wait_until(lambda: spare.get_status()["fault"], f"a device refuses {name}")
    time.sleep(6)
    level = get_fleet_level(site)
    spare.kill()
    return level


with Site() as site, run_collector(site):
    server, devices = site.start_primary_and_devices(7)
    devices[0].save_write("PUT", "patients/p1", {"ward": 1})
    require_equal("level of the healthy site", "ok", poll_value(lambda: get_fleet_level(site), "ok", 30))
    fleet_options, credential = ["--fleet-dir", site.root / "fleet", "--site", "north"], site.root / "admin.credential"
    site.run_command(
        "credential", "issue", *fleet_options, "--role", "administrator", "--name", "admin", "--output", credential
    )

    require_equal(
        "level after a revocation by headquarters",
        "ok",
        get_level_beside_revoked_spare(site, server, "spare-1", fleet_options),
    )
    level = get_level_beside_revoked_spare(site, server, "spare-2", ["--credential", credential])
    check_equal("level after a revocation by the administrator", "ok", level)
