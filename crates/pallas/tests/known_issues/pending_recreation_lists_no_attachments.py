"""Expected: a list of attachments is "incomplete while a pending `put` creates its deleted record again" (device-api.md).
Actual: it can be complete and empty if another device has deleted the record. The list races with the put.
"""

from support import Site, check_equal, require_equal

with Site() as site:
    _server, (other, device, *_) = site.start_primary_and_devices(7)

    def is_list_wrong(key: str, query: str) -> bool:
        other.save_write("PUT", key, {})
        other.save_write("PUT", f"{key}/attachments/photo", b"x")
        other.save_write("DELETE", key, None)
        device.send_request("PUT", f"/v1/records/{key}{query}", {})
        page = device.send_request("GET", f"/v1/records/{key}/attachments")[1]
        return bool(page.get("complete")) and not page["items"]

    require_equal("wrong lists after a saved put", 0, sum(is_list_wrong(f"a/{i}", "?wait=saved") for i in range(30)))
    check_equal("wrong lists after a pending put", 0, sum(is_list_wrong(f"b/{i}", "") for i in range(30)))
