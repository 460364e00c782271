"""Expected: a `pallas revoke` that the server refuses revokes nothing, so `fleet status` still reads that server's reports.
In 0.3.0: the fleet directory records the revocation before the server sees it. After "a server cannot revoke itself" and exit code 1,
headquarters skips every report of the serving server, and no command undoes that.
"""

import json

from support import Site, check_equal, require_equal

with Site() as site:
    server, _ = site.start_primary_and_devices(7)
    report = site.root / "north.report"
    site.run_command("status", "--data-dir", server.data_directory, "--report", report)

    def get_reporting_server() -> str:
        result = site.capture_command(
            "fleet", "status", "--json", "--fleet-dir", site.root / "fleet", "--reports", report
        )
        return json.loads(result.stdout)[0]["server"]

    require_equal("server in the table", server.name, get_reporting_server())
    fleet_options = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    result = site.capture_command("revoke", server.name, *fleet_options, "--data-dir", server.data_directory)
    require_equal("exit code of revoke", 1, result.returncode)
    check_equal("server in the table after the refused revocation", server.name, get_reporting_server())
