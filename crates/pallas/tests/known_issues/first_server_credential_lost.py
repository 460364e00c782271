"""Expected: if `pallas credential issue` fails because the disk of `--output` is full, the command can be repeated, and
`site init` accepts the first server credential that it has written (deployment.md, step 3; CORE-12).
In 0.3.0: the failed command has already recorded its credential as the site's first. No later credential can run
`site init`, and `site create` refuses the name, so the site can never start.

The disk is a tmpfs in a private user and mount namespace, which needs `unshare`.
"""

import os
import subprocess
import sys
from typing import Any

from support import Site, check_equal, get_last_line, require_equal

if "PALLAS_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--user", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvpe(command[0], command, {**os.environ, "PALLAS_IN_NAMESPACE": "1"})

DISK_BYTES = 1 << 16


def issue_credential(site: Site, site_name: Any, output: Any) -> Any:
    arguments = ["--fleet-dir", site.root / "fleet", "--site", site_name, "--role", "server", "--name", "server-1"]
    return site.capture_command("credential", "issue", *arguments, "--output", output)


def initialize_site(site: Site, site_name: Any) -> Any:
    """Issue a server credential and run `site init` with it. Return None, or the error message."""
    credential = site.root / f"{site_name}.credential"
    require_equal("exit code of credential issue", 0, issue_credential(site, site_name, credential).returncode)
    result = site.capture_command("site", "init", "--credential", credential, "--data-dir", site.root / site_name)
    return get_last_line(result.stderr) if result.returncode else None


with Site() as site:
    require_equal("error of site init", None, initialize_site(site, "north"))
    site.run_command("site", "create", "south", "--fleet-dir", site.root / "fleet")
    mount_point = site.root / "usb"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", mount_point], check=True)
    try:
        (mount_point / "other-file").write_bytes(bytes(DISK_BYTES))
        result = issue_credential(site, "south", mount_point / "south.credential")
        require_equal("the disk is full", True, "No space left" in result.stderr)
    finally:
        subprocess.run(["umount", "--lazy", mount_point])
    check_equal("error of site init after the failed command", None, initialize_site(site, "south"))
