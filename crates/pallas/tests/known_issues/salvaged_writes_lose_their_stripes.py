"""Expected: if the server and all charging tablets are destroyed while phones are online, no sealed write is lost, nor
any write whose author survives.
In 0.3.0: the register forgets the manifest of another branch as soon as its writes are saved again, up to a minute
before they are sealed again. If the tablets are destroyed in that time, 20 writes that were sealed are lost for ever,
although their author and every holder of their stripes are connected.
"""

import time

from local_site import Node, wait_until
from support import (
    FAST_SEAL,
    SEVEN_VOTERS,
    Site,
    check_equal,
    count_readable,
    get_state,
    kill_nodes,
    poll_value,
    require_equal,
    save_records,
    start_nodes,
    update_host,
)

RECORDS = {f"patients/{index}": {"bed": index} for index in range(20)}


def recover_with_devices(site: Site, name: str, devices: list[Node]) -> Node:
    """Start a spare, and force its recovery once all of `devices` are connected."""
    spare = site.start_server(name)
    for device in devices:
        update_host(device, suspended=True)
        update_host(device, suspended=False)
    wait_until(lambda: spare.get_status()["connected_device_count"] == len(devices), "all devices are connected")
    require_equal(f"error of the forced recovery of {name}", None, site.force_recovery(spare, timeout=40))
    return spare


def count_surviving_records(site: Site, is_salvage_sealed: bool) -> int:
    primary, phones = site.start_primary_and_devices(7)
    tablets = site.start_devices(12, "tablet")
    wait_until(lambda: all(get_state(tablet) == "online" for tablet in tablets), "the tablets are online")
    phones[0].save_write("PUT", "stock/gauze", {"count": 1})
    primary.wait_until_sealed()
    time.sleep(1)
    kill_nodes(*tablets)
    save_records(phones[0], RECORDS)
    primary.wait_until_sealed()
    wait_until(lambda: phones[0].get_status()["outbox_writes"] == 0, "the author releases its sealed writes")
    kill_nodes(primary, *phones)

    site.server_options = FAST_SEAL if is_salvage_sealed else []
    for tablet in tablets:
        update_host(tablet.start(), charging=True)
    spare = recover_with_devices(site, "spare", tablets)
    start_nodes(*phones)
    require_equal("salvaged records", 20, poll_value(lambda: count_readable(tablets[0], RECORDS), 20, 30))
    if is_salvage_sealed:
        spare.wait_until_sealed()
    time.sleep(5)
    kill_nodes(spare, *tablets)

    recover_with_devices(site, "second-spare", phones)
    return poll_value(lambda: count_readable(phones[1], RECORDS), 20, 45)


with Site(SEVEN_VOTERS + FAST_SEAL) as control_site, Site(SEVEN_VOTERS + FAST_SEAL) as site:
    require_equal("records if the tablets fail after the next seal", 20, count_surviving_records(control_site, True))
    kill_nodes(*control_site.nodes)
    check_equal("records if the tablets fail 5 s after the salvage", 20, count_surviving_records(site, False))
