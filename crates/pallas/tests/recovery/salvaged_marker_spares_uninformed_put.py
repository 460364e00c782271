"""A marker of a lost stripe erases the `put` of an offline phone that did not know of it.

With `PHONE_FIRST=0`, that phone returns after the salvage.
"""

import os
import time

from local_site import Node
from support import (
    FAST_SEAL,
    Site,
    check_equal,
    flip_bit,
    kill_nodes,
    poll_value,
    require_equal,
    start_nodes,
    update_host,
)

IS_PHONE_FIRST = os.environ.get("PHONE_FIRST", "1") == "1"
PHOTO_COUNT = 25  # Their digests make the stripe of the marker the largest.
ERASED_VALUE = {"name": "Ana", "diagnosis": "tuberculosis"}


def count_markers(device: Node) -> int:
    _, page = device.retry_get("/v1/changes?collection=_erasures")
    return sum(item["op"] == "put" for item in page["items"])


with Site(FAST_SEAL) as site:
    primary, (phone, *old_devices) = site.start_primary_and_devices(8)
    old_devices[0].save_write("PUT", "patients/p-1", ERASED_VALUE)
    for index in range(PHOTO_COUNT):
        old_devices[0].save_write("PUT", f"patients/p-1/attachments/{index}", b"photo")
        time.sleep(0.4)  # Spreads the photos over several stripes.
    require_equal("record on the phone", ERASED_VALUE, phone.read_confirmed("patients/p-1"))
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    update_host(phone, suspended=True)
    write_id = phone.enqueue_write("PUT", "patients/p-1", ERASED_VALUE | {"ward": "3"})
    phone.kill()

    signer = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    site.run_command("erase", "patients", "p-1", *signer, "--data-dir", primary.data_directory)
    time.sleep(0.5)
    primary.wait_until_sealed()
    backup = site.root / "backup"
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", backup)
    kill_nodes(*site.nodes)
    flip_bit(max((backup / "stripes").iterdir(), key=lambda path: path.stat().st_size), 100)

    spare, reader = site.continue_from_backup(backup)
    require_equal("markers without the stripe", 0, count_markers(reader))
    if IS_PHONE_FIRST:
        phone.start().wait_until_saved(write_id)
    start_nodes(*old_devices)
    is_salvaged = poll_value(lambda: count_markers(reader) > 0, True, 90)
    require_equal("the marker is salvaged", True, is_salvaged)
    if not IS_PHONE_FIRST:
        phone.start().wait_until_saved(write_id)
    check_code = poll_value(lambda: site.capture_command("check", "--data-dir", spare.data_directory).returncode, 0, 90)
    require_equal("exit code of check", 0, check_code)

    value = poll_value(lambda: reader.read_confirmed("patients/p-1"), None, 20)
    print("markers:", [item["value"] for item in reader.read_pages("/v1/records/_erasures")])
    print("conflicts:", [(item["id"], item["outcome"]) for item in reader.read_pages("/v1/conflicts")])
    check_equal("erased record after the salvage", None, value)
