"""Expected: `fleet status` shows a site's valid report, or skips it with a warning.
In 0.3.0: with a fleet directory that is restored from before `site create`, the critical report of that site is dropped silently.
"""

import shutil
from pathlib import Path

from support import Site, check_equal, require_equal

with Site() as site:
    old_directory = shutil.copytree(site.root / "fleet", site.root / "fleet-backup")
    site.run_command("site", "create", "south", "--fleet-dir", site.root / "fleet")
    server = site.create_server("spare")
    site.get_credential(server).unlink()
    site.run_command(
        "credential",
        "issue",
        "--fleet-dir",
        site.root / "fleet",
        "--site",
        "south",
        "--role",
        "server",
        "--name",
        "spare",
        "--output",
        site.get_credential(server),
    )
    report = site.root / "south.report"
    site.run_command("status", "--data-dir", server.start().data_directory, "--report", report)

    def is_site_mentioned(fleet_directory: Path) -> bool:
        result = site.capture_command("fleet", "status", "--fleet-dir", fleet_directory, "--reports", report)
        return "south" in result.stdout + result.stderr

    require_equal("the current directory mentions the site", True, is_site_mentioned(site.root / "fleet"))
    check_equal("the restored directory mentions the site or its report", True, is_site_mentioned(old_directory))
