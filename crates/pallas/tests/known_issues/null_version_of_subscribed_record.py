"""Expected: a write with the `if_version` of the latest read is applied if no other device wrote since.
Since 0d73e29: a pending put of an unread record hides its cached version, so the next edit has no effect.
"""

from support import Site, check_equal, create_subscription, require_equal

with Site() as site:
    server, (device, other_device, *_others) = site.start_primary_and_devices(7)
    comparisons = {"beds/control": require_equal, "beds/1": check_equal}
    for key in comparisons:
        other_device.save_write("PUT", key, {"ward": "A"})
    create_subscription(device, "beds", {"collection": "beds"})
    device.read_confirmed("beds/control")
    server.kill()
    for key in comparisons:
        device.enqueue_write("PUT", key, {"ward": "A"})
        version = device.send_request("GET", f"/v1/records/{key}")[1]["version"] or 0
        write_id = device.enqueue_write("PATCH", f"{key}?if_version={version}", {"patient": "Amina"})
    server.start()
    device.wait_until_saved(write_id)
    print(device.read_pages("/v1/conflicts"))
    for key, compare in comparisons.items():
        compare(key, {"ward": "A", "patient": "Amina"}, device.read_confirmed(key))
