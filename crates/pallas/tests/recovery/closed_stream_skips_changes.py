"""Expected: changes that resume from before a forced recovery are refused, by a cursor or a plain position, because the
new branch has other writes at those positions. The cursors and positions of the new branch work.
"""

import json
import urllib.request
from typing import Any

from local_site import OPENER, Node
from support import FAST_SEAL, Site, check_equal, kill_nodes, require_equal


def read_first_event(device: Node, last_event_id: str, prefix: str) -> dict[str, str]:
    token = (device.data_directory / "http-token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Last-Event-ID": last_event_id}
    url = f"http://{device.http_address}/v1/changes/stream?collection=notes&prefix={prefix}"
    event: dict[str, str] = {}
    with OPENER.open(urllib.request.Request(url, headers=headers), timeout=60) as response:
        while not {"event", "id", "data"} <= event.keys():
            name, _, value = next(response).decode().partition(":")
            event[name] = value.strip()
    return event


def read_first_id(device: Node, last_event_id: str) -> str:
    return str(json.loads(read_first_event(device, last_event_id, "ward")["data"])["id"])


def list_change_ids(device: Node, position: int | None) -> list[str]:
    """Page through the changes by plain numbers. Omit the note of the old branch, which salvage logs at any time."""
    ids: list[str] = []
    while position is not None:
        status, page = device.retry_get(f"/v1/changes?collection=notes&prefix=ward&limit=1&after={position}")
        require_equal(f"status of the page after {position}", 200, status)
        ids += [item["id"] for item in page["items"] if item["id"] != "ward-1"]
        position = page["next"]
    return ids


def list_notes(device: Node) -> Any:
    return device.send_request("GET", "/v1/records/notes?consistency=confirmed")[1]


with Site(FAST_SEAL) as site:
    primary, (reader, writer, *_) = site.start_primary_and_devices(7)
    writer.save_write("PUT", "patients/first", {})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    for index in range(30):
        writer.save_write("PUT", f"patients/old-{index}", {})
    writer.save_write("PUT", "notes/ward-1", {})
    old_event = read_first_event(reader, "0", "ward")
    old_cursors = [old_event["id"], json.loads(old_event["data"])["cursor"], list_notes(reader)["cursor"]]
    kill_nodes(*site.nodes)

    spare, doctor = site.continue_from_backup(site.root / "backup")
    doctor.save_write("PUT", "notes/ward-2", {})
    for index in range(40):
        doctor.save_write("PUT", f"patients/new-{index}", {})
    doctor.save_write("PUT", "notes/ward-3", {})
    reader.start()
    require_equal("last note", {}, reader.read_confirmed("notes/ward-3"))

    new_event = read_first_event(reader, "0", "ward")
    for cursor in old_cursors:
        check_equal(f"event after {cursor}", "error", read_first_event(reader, cursor, "ward")["event"])
        check_equal(f"page after {cursor}", 400, reader.send_request("GET", f"/v1/changes?after={cursor}")[0])

    change = json.loads(new_event["data"])
    for cursor in (new_event["id"], change["cursor"]):
        check_equal(f"change after {cursor}", "ward-3", read_first_id(reader, cursor))
    new_ids = ["ward-2", "ward-3"]
    check_equal("changes after a shown position", new_ids, list_change_ids(reader, change["position"]))
    old_position = old_event["id"]
    check_equal("page on a new device", 400, doctor.send_request("GET", f"/v1/changes?after={old_position}")[0])

    # An app of the old branch may have the same number as this list.
    page = list_notes(reader)
    doctor.save_write("PUT", "notes/ward-4", {})
    check_equal("first change after a list's position", "ward-2", read_first_id(reader, str(page["position"])))
    check_equal("changes after a list's position", [*new_ids, "ward-4"], list_change_ids(reader, page["position"]))

    # No device has shown such a position in the old branch.
    for _batch_index in range(3):
        changes = [{"op": "put", "collection": "patients", "id": str(index), "value": {}} for index in range(500)]
        doctor.wait_until_saved(doctor.send_request("POST", "/v1/batch", {"writes": changes})[1]["write_id"])
    late_page = list_notes(reader)
    doctor.save_write("PUT", "notes/ward-5", {})
    check_equal("changes after a late position", ["ward-5"], list_change_ids(reader, late_page["position"]))
    reader.kill()
    reader.start()
    check_equal("change after a restart", "ward-4", read_first_id(reader, page["cursor"]))
