"""A record that the unsealed tail has created stays, although the lost batch that created it first conflicts.

With `RECOUNT=0`, that batch does not conflict.
"""

import os
import time

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    flip_bit,
    generate_text,
    kill_nodes,
    list_conflict_ids,
    poll_value,
    require_equal,
    start_nodes,
)

IS_RECOUNTED = os.environ.get("RECOUNT", "1") == "1"
PADDING = {"text": generate_text(20_000, 1)}
SEALED_RECORDS = [("patients", "p-1", {"name": "Ana"}), ("stock", "gauze", {"count": 100}), ("notes", "large", PADDING)]


def read_state(device: Node) -> dict[str, object]:
    values = {key: device.read_confirmed(key) for key in ("patients/p-1", "stock/gauze")}
    return values | {"conflicts": list_conflict_ids(device)}


with Site() as site:
    site.server_options = FAST_SEAL
    primary, old_devices = site.start_primary_and_devices(7)
    first_author, second_author, *_ = old_devices
    writes = [{"collection": name, "id": key, "op": "put", "value": value} for name, key, value in SEALED_RECORDS]
    first_author.wait_until_saved(first_author.send_request("POST", "/v1/batch", {"writes": writes})[1]["write_id"])
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    primary.kill()
    primary.command[primary.command.index("--seal-interval") + 1] = "1m"  # The default.
    primary.start()
    second_author.wait_until_saved(second_author.enqueue_write("PUT", "patients/p-1?if_version=0", {"name": "Ben"}))
    second_author.save_write("POST", "stock/gauze/increment", {"count": -30})
    expected = {"patients/p-1": {"name": "Ana"}, "stock/gauze": {"count": 70}, "conflicts": ["p-1"]}
    require_equal("state before the loss", expected, read_state(first_author))
    backup = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup)
    kill_nodes(*site.nodes)
    flip_bit(max((backup / "stripes").iterdir(), key=lambda path: path.stat().st_size), 100)

    spare, reader = site.continue_from_backup(backup)
    require_equal("stock without the stripe", None, reader.read_confirmed("stock/gauze"))
    require_equal("patient without the stripe", {"name": "Ben"}, reader.read_confirmed("patients/p-1"))
    if IS_RECOUNTED:
        reader.save_write("PUT", "stock/gauze", {"count": 65})
    start_nodes(*old_devices)
    history_path = "/v1/records/notes/large/history"
    is_salvaged = poll_value(lambda: bool(reader.retry_get(history_path)[1].get("items")), True, 90)
    require_equal("the stripe is salvaged", True, is_salvaged)
    time.sleep(10)

    print("state:", read_state(reader))
    check_equal("the patient exists after the salvage", True, reader.read_confirmed("patients/p-1") is not None)
