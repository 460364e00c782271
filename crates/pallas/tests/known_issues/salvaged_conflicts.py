"""Expected: the salvage of a fork keeps its list of conflicts for records that the other branch never wrote: an open
conflict stays listed, and a resolved one stays resolved.
In 0.2.0: the list is inverted. The `overwrote` write becomes `applied`, so nobody is told of the value that it
replaced, and the resolved conflict is open again.
"""

import time

from support import (
    FAST_SEAL,
    SEVEN_VOTERS,
    Site,
    check_within,
    count_readable,
    get_state,
    kill_nodes,
    list_conflict_ids,
    poll_value,
    require_equal,
    save_records,
    start_nodes,
    wait_until,
)

LAST_FORK_WRITE = {"notes/last": {"number": 1}}

with Site(SEVEN_VOTERS + FAST_SEAL) as site:
    primary, voters = site.start_primary_and_devices(7)
    phones = site.start_devices(7, "phone")
    wait_until(lambda: all(get_state(phone) == "online" for phone in phones), "the phones are online")
    save_records(voters[0], {"notes/base": {"number": 0}})
    primary.wait_until_sealed()
    time.sleep(2)
    kill_nodes(primary, *voters, *phones)

    spare = site.start_server("spare")
    start_nodes(*phones)
    require_equal("state of the spare after the forced recovery", "serving", site.recover_server(spare))
    save_records(phones[0], {"notes/new": {"number": 2}})
    spare.wait_until_sealed()
    kill_nodes(spare, *phones)

    start_nodes(primary, *voters)
    first, second = voters[:2]
    save_records(first, {"patients/open": {"allergy": "penicillin"}, "patients/resolved": {"ward": 1}})
    save_records(second, {"patients/open": {"allergy": "none"}})
    _, receipt = second.send_request("PUT", "/v1/records/patients/resolved?if_version=0&wait=saved", {"ward": 2})
    second.send_request("POST", f"/v1/conflicts/{receipt['position']}/resolve?wait=saved")
    require_equal("conflicts before the rejoin", ["open"], list_conflict_ids(second))
    save_records(first, LAST_FORK_WRITE)
    primary.wait_until_sealed()
    time.sleep(4)  # The authors drop the sealed writes from their outboxes.

    start_nodes(spare, *phones)
    reader = phones[1]
    require_equal(
        "salvaged last write of the fork", 1, poll_value(lambda: count_readable(reader, LAST_FORK_WRITE), 1, 45)
    )
    check_within("the open conflict is listed", True, lambda: "open" in list_conflict_ids(reader), 5)
    check_within("the resolved conflict is listed", False, lambda: "resolved" in list_conflict_ids(reader), 5)
