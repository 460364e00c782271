"""Expected: `if_version=0` disregards an own creation that was included in a read of `version: null`.
Since 0d73e29: any later read or list of the record makes the patch a conflict with no effect. 0.3.0 applies it.
"""

from support import Site, check_equal, require_equal

with Site() as site:
    server, (device, *_others) = site.start_primary_and_devices(7)
    server.kill()
    for collection in ("control", "patients"):
        write_id = device.enqueue_write("PUT", f"{collection}/1", {"name": "Amina"})
        require_equal("version", None, device.send_request("GET", f"/v1/records/{collection}/1")[1]["version"])
    server.start()
    device.wait_until_saved(write_id)
    device.read_pages("/v1/records/patients")

    for collection, compare in (("control", require_equal), ("patients", check_equal)):
        write_id = device.enqueue_write("PATCH", f"{collection}/1?if_version=0", {"allergy": "penicillin"})
        device.wait_until_saved(write_id)
        compare(f"{collection}: outcome", "applied", device.send_request("GET", f"/v1/writes/{write_id}")[1]["outcome"])
        expected = {"name": "Amina", "allergy": "penicillin"}
        compare(f"{collection}: record", expected, device.read_confirmed(f"{collection}/1"))
