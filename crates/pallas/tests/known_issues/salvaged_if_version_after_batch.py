"""Expected: a saved conditional write takes effect when it is salvaged, if nobody has changed its record since the
backup from which the site has continued.
In 0.3.0: it gets the outcome `conflict` if its `if_version` is that of a change of a batch other than the last.
"""

import time

from support import Site, check_equal, kill_nodes, poll_value, require_equal

NEW_VALUE = {"count": 2}

with Site(["--seal-interval", "1h"]) as site:
    primary, (author, *_others) = site.start_primary_and_devices(7)
    time.sleep(4)  # A change of the ensemble would seal the writes.
    author.save_write("PUT", "notes/first", {"number": 1})
    older_backup, newer_backup = site.root / "older", site.root / "newer"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", older_backup)
    changes = [{"collection": "stock", "id": key, "op": "put", "value": {"count": 1}} for key in ("first", "last")]
    require_equal(
        "status of the batch", 200, author.send_request("POST", "/v1/batch?wait=saved", {"writes": changes})[0]
    )
    for key in ("stock/first", "stock/last"):
        version = author.retry_get(f"/v1/records/{key}?consistency=confirmed")[1]["version"]
        _, receipt = author.send_request("PUT", f"/v1/records/{key}?if_version={version}&wait=saved", NEW_VALUE)
        require_equal(f"outcome of the conditional write to {key}", "applied", receipt["outcome"])
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", newer_backup)
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(older_backup)]
    spare.start()
    reader, *_other_nodes = site.start_devices(7, "new")
    time.sleep(4)
    require_equal("error of the forced recovery", None, site.force_recovery(spare, 35))
    spare.kill()
    spare.command[-1] = str(newer_backup)
    spare.start()
    require_equal(
        "last record of the batch", NEW_VALUE, poll_value(lambda: reader.read_confirmed("stock/last"), NEW_VALUE, 60)
    )
    check_equal("first record of the batch", NEW_VALUE, reader.read_confirmed("stock/first"))
