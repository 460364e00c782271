"""Expected: a device that rejoins from a fork answers `restoring` to each read that would miss one of its own saved
writes.
In 0.3.0: that covers only writes that have left the outbox. For a saved write that the fork had not sealed, a
confirmed read answers 404 until the device has uploaded it again.

CONTROL=1 lets the fork seal the writes first.
"""

import os
import time

from support import (
    FAST_SEAL,
    SEVEN_VOTERS,
    Site,
    check_equal,
    generate_text,
    get_state,
    kill_nodes,
    require_equal,
    start_nodes,
    wait_until,
)

IS_CONTROL = bool(os.environ.get("CONTROL"))

with Site(SEVEN_VOTERS + (FAST_SEAL if IS_CONTROL else [])) as site:
    primary, tablets = site.start_primary_and_devices(7)
    author, phones = tablets[0], site.start_devices(7, "phone")
    wait_until(lambda: all(get_state(phone) == "online" for phone in phones), "the phones are online")
    time.sleep(2)
    kill_nodes(primary, *tablets, *phones)

    spare = site.start_server("spare")
    start_nodes(*phones)
    require_equal("state of the spare after the forced recovery", "serving", site.recover_server(spare))
    kill_nodes(spare, *phones)

    start_nodes(primary, *tablets)
    for index in range(10):
        author.save_write("PUT", f"scans/{index}", {"image": generate_text(200_000, index)})
    author.save_write("PUT", "patients/amina", {"allergy": "penicillin"})
    if IS_CONTROL:
        primary.wait_until_sealed()
        time.sleep(4)
    kill_nodes(primary, *tablets)

    start_nodes(spare, *phones)
    phones[0].save_write("PUT", "patients/bakari", {})
    start_nodes(*reversed(tablets))
    code, body = author.retry_get("/v1/records/patients/amina?consistency=confirmed")
    check_equal(f"first answer other than 503 for the device's own saved write, {body}", 200, code)
    wait_until(lambda: author.read_confirmed("patients/amina"), "the write is in the log again")
