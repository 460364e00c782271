"""Sources that return together need no command. If the tail returns before its stripe, `restore adopt` repairs it."""

import json
import shutil
import time

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    generate_text,
    kill_nodes,
    list_conflict_ids,
    poll_value,
    require_equal,
    start_nodes,
)

PADDING = {"text": generate_text(20_000, 1)}  # Makes its stripe the largest.
SEALED_RECORDS = [("patients", "p-1", {"name": "Ana"}), ("stock", "gauze", {"count": 100}), ("notes", "large", PADDING)]
EXPECTED = {"patients/p-1": {"name": "Ana", "ward": 3}, "stock/gauze": {"count": 70}, "conflicts": []}


def read_state(device: Node) -> dict[str, object]:
    values = {key: device.read_confirmed(key) for key in ("patients/p-1", "stock/gauze")}
    return values | {"conflicts": list_conflict_ids(device)}


def adopt_branch(site: Site, server: Node, *options: str) -> list[str]:
    result = site.capture_command("restore", "adopt", "--data-dir", server.data_directory, "--json", *options)
    return [key["id"] for key in json.loads(result.stdout)["adopted_keys"]]


def run_recovery(is_tail_first: bool) -> None:
    with Site(FAST_SEAL) as site:
        primary, (editor, author, *others) = site.start_primary_and_devices(7)
        author.save_write("PUT", "notes/first", {})
        site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
        writes = [{"collection": name, "id": key, "op": "put", "value": value} for name, key, value in SEALED_RECORDS]
        author.wait_until_saved(author.send_request("POST", "/v1/batch", {"writes": writes})[1]["write_id"])
        time.sleep(0.5)  # The server's status may lag behind the receipt.
        primary.wait_until_sealed()
        primary.kill()
        primary.command[primary.command.index("--seal-interval") + 1] = "1m"  # The default.
        primary.start()
        editor.save_write("PATCH", "patients/p-1", {"ward": 3})
        editor.save_write("POST", "stock/gauze/increment", {"count": -30})
        site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "newer")
        kill_nodes(*site.nodes)

        spare, reader = site.continue_from_backup(site.root / "backup")
        if is_tail_first:
            damaged = shutil.copytree(site.root / "newer", site.root / "damaged")
            max((damaged / "stripes").iterdir(), key=lambda path: path.stat().st_size).unlink()
            spare.kill()
            spare.command[-1] = str(damaged)
            spare.start()
            require_equal("early conflicts", 2, poll_value(lambda: len(list_conflict_ids(reader)), 2, 90))
        start_nodes(editor, author, *others)
        if is_tail_first:
            expected_ids = ["p-1", "gauze"]
            require_equal("dry run", expected_ids, poll_value(lambda: adopt_branch(site, spare), expected_ids, 90))
            require_equal("stock after the dry run", {"count": 100}, reader.read_confirmed("stock/gauze"))
            require_equal("adopted records", expected_ids, adopt_branch(site, spare, "--apply"))
        check_equal("state", EXPECTED, poll_value(lambda: read_state(reader), EXPECTED, 90))
        check_equal("a further dry run", [], adopt_branch(site, spare))


run_recovery(is_tail_first=False)
run_recovery(is_tail_first=True)
