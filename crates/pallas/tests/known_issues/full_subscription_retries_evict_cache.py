"""Expected: a subscription over the cap leaves later reads cached, so a put after a read is applied.
Since 0d73e29: it reloads without new space. Each attempt evicts the cache with its read marks.
"""

import time

from support import Site, check_equal, generate_text, require_equal, wait_until

PATH = "/v1/subscriptions/scans"
RECORD_COUNT = 150

with Site() as site:
    server, (writer, *_others) = site.start_primary_and_devices(7)
    control, device = site.start_devices(2, prefix="small", storage_cap="4MB")
    for index in range(RECORD_COUNT):
        writer.save_write("PUT", f"scans/{index}", {"text": generate_text(30_000, index)})
    for node in (control, device):
        writer.save_write("PUT", f"patients/{node.name}", {"name": "Amina"})
    device.send_request("PUT", PATH, {"collection": "scans"})
    wait_until(lambda: "storage_full" in str(device.send_request("GET", PATH)), "the subscription does not fit")
    time.sleep(40)
    for node in (control, device):
        require_equal("read", 200, node.retry_get(f"/v1/records/patients/{node.name}")[0])
    time.sleep(40)
    for node, compare in ((control, require_equal), (device, check_equal)):
        write_id = node.save_write("PUT", f"patients/{node.name}", {"name": "Amina Diallo"})
        compare("put after a read", "applied", node.send_request("GET", f"/v1/writes/{write_id}")[1]["outcome"])
