"""Expected: the documented undo of a bulk delete restores every deleted record.
In 0.3.0: a record whose id once belonged to an erased record is skipped as "erased", although it was created later.
"""

import time

from support import Site, check_equal, require_equal

with Site() as site:
    server, (device, *_others) = site.start_primary_and_devices(7)
    server_options = ["--data-dir", server.data_directory]
    device.save_write("PUT", "beds/reused", {"name": "former patient"})
    signer = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    result = site.capture_command("erase", "beds", "reused", *signer, *server_options)
    require_equal(f"exit code of erase ({result.stderr})", 0, result.returncode)
    time.sleep(3)
    for record_id in ("reused", "fresh"):
        device.read_confirmed(f"beds/{record_id}")
        time.sleep(1)
        device.save_write("PUT", f"beds/{record_id}", {"name": "new patient"})
        require_equal("new record", {"name": "new patient"}, device.read_confirmed(f"beds/{record_id}"))
    as_of = str(device.retry_get("/v1/records/beds?consistency=confirmed")[1]["position"])
    for record_id in ("reused", "fresh"):
        device.save_write("DELETE", f"beds/{record_id}")
    export_path = site.root / "before.ndjson"
    site.run_command("export", *server_options, "--collection", "beds", "--as-of", as_of, "--output", export_path)
    print(site.capture_command("import", *server_options, "--only-missing", export_path).stdout)
    require_equal("restored record with a fresh id", {"name": "new patient"}, device.read_confirmed("beds/fresh"))
    check_equal("restored record with a reused id", {"name": "new patient"}, device.read_confirmed("beds/reused"))
