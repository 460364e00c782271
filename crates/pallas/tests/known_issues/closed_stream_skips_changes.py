"""Expected: a change stream that resumes after a forced recovery delivers each write that it has not seen, or an error.
Actual: its position is taken for one of the new branch, so the earlier writes of that branch are skipped in silence.
"""

import json
import urllib.request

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


with Site(FAST_SEAL) as site:
    primary, (reader, writer, *_) = site.start_primary_and_devices(7)
    writer.save_write("PUT", "patients/first", {})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    for index in range(30):
        writer.save_write("PUT", f"patients/old-{index}", {})
    writer.save_write("PUT", "notes/ward-1", {})
    last_event_id = read_first_event(reader, "0", "ward")["id"]
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "backup")]
    spare.start()
    doctor, *_ = site.start_devices(7, "new")
    require_equal("state of the spare", "serving", site.recover_server(spare))
    doctor.save_write("PUT", "notes/ward-2", {})
    for index in range(40):
        doctor.save_write("PUT", f"patients/new-{index}", {})
    doctor.save_write("PUT", "notes/ward-3", {})
    reader.start()
    require_equal("last note", {}, reader.read_confirmed("notes/ward-3"))

    event = read_first_event(reader, last_event_id, "ward")
    if event["event"] != "error":
        check_equal("first change after the resumption", "ward-2", json.loads(event["data"])["id"])
