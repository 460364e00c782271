"""Expected: `site init` with a leftover copy of the first credential changes nothing in a data directory that holds the site's history, so that server still starts and serves. The first server's directory is protected in this way.
In 0.3.0: the command looks only for the genesis file, which a former spare lacks. It prints "Initialized", and the server then exits
at every start, also with its own credential. The error advises an empty data directory, although this one has the whole history.
"""

import shutil
from pathlib import Path

from local_site import Node
from support import FAST_SEAL, Site, check_equal, require_equal, try_save, try_start


def initialize_and_restart(site: Site, server: Node, unused_credential: str | Path, device: Node) -> str:
    """Stop `server`, run `site init` on its directory, start it again, and return the state of a write of `device`."""
    server.kill()
    credential = shutil.copy(unused_credential, site.root / "attempt.credential")
    site.capture_command("site", "init", "--credential", credential, "--data-dir", server.data_directory)
    try_start(server)
    return try_save(device, f"patients/{server.name}", {}, 30)


with Site(FAST_SEAL) as site:
    server = site.create_server("primary")
    unused_credential = shutil.copy(site.get_credential(server), site.root / "leftover.credential")
    site.run_command("site", "init", "--credential", site.get_credential(server), "--data-dir", server.data_directory)
    server.start()
    device, *_ = site.start_devices(7)
    device.save_write("PUT", "patients/p1", {"ward": 1})
    require_equal(
        "write after site init on the first server",
        "saved",
        initialize_and_restart(site, server, unused_credential, device),
    )

    server.kill()
    spare = site.start_server("spare")
    device.save_write("PUT", "patients/p2", {"ward": 2})
    spare.wait_until_sealed()
    check_equal(
        "write after site init on its successor",
        "saved",
        initialize_and_restart(site, spare, unused_credential, device),
    )
