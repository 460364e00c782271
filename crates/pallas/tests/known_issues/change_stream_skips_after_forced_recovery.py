"""Expected: an open change stream delivers each saved write, or ends with an error.
In 0.3.0: after a forced recovery it stays open at its old position, and silently skips the new writes below it.
"""

import contextlib
import http.client
import json
import signal
import threading
import time

from local_site import Node
from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, require_equal, update_host, wait_until


def follow_changes(device: Node, record_ids: list[str]) -> None:
    """Append the record id of each event of the change stream to `record_ids`, until the stream ends."""
    token = (device.data_directory / "http-token").read_text().strip()
    connection = http.client.HTTPConnection(device.http_address)
    connection.request("GET", "/v1/changes/stream?collection=patients", headers={"Authorization": f"Bearer {token}"})
    with contextlib.suppress(OSError, http.client.HTTPException):
        for line in connection.getresponse():
            if line.startswith(b"data:"):
                record_ids.append(json.loads(line[5:]).get("id", "error"))


def start_stream(device: Node) -> tuple[threading.Thread, list[str]]:
    record_ids: list[str] = []
    thread = threading.Thread(target=follow_changes, args=(device, record_ids), daemon=True)
    thread.start()
    return thread, record_ids


def count_new_ids(record_ids: list[str]) -> int:
    return len({record_id for record_id in list(record_ids) if record_id.startswith("new-")})


with Site(FAST_SEAL) as site:
    primary, (author, *others, observer) = site.start_primary_and_devices(8)
    stream_thread, streamed_ids = start_stream(observer)
    author.save_write("PUT", "patients/first", {})
    backup_directory = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup_directory)
    for index in range(40):
        author.save_write("PUT", f"patients/old-{index}", {})
    wait_until(lambda: "old-39" in streamed_ids, "the stream has the last write")
    update_host(observer, suspended=True)
    kill_nodes(primary, author, *others)
    observer.process.send_signal(signal.SIGSTOP)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(backup_directory)]
    spare.start()
    new_author, *_other_nodes = site.start_devices(7, "new")
    require_equal("state of the spare", "serving", site.recover_server(spare))
    for index in range(20):
        new_author.save_write("PUT", f"patients/new-{index}", {})
    observer.process.send_signal(signal.SIGCONT)
    update_host(observer, suspended=False)
    wait_until(lambda: observer.get_status().get("epoch") == spare.get_status()["epoch"], "the observer rejoins", 90)
    for index in range(20, 60):
        new_author.save_write("PUT", f"patients/new-{index}", {})
    _, control_ids = start_stream(observer)
    require_equal("new writes in a new stream", 60, poll_value(lambda: count_new_ids(control_ids), 60, 60))
    time.sleep(5)
    print(f"the open stream has {count_new_ids(streamed_ids)} of 60 new writes")
    is_complete_or_ended = count_new_ids(streamed_ids) == 60 or not stream_thread.is_alive()
    check_equal("the open stream has every new write, or has ended", True, is_complete_or_ended)
