"""Expected: a write that removes "something of another device that its author had not seen" is `overwrote`.
Actual: a record's deletion is `applied` although it hides another device's unseen, saved attachment.
"""

from typing import Any

from local_site import Node
from support import Site, check_equal, list_conflict_ids, require_equal, update_host


def delete_offline(phone: Node, other: Node, record_id: str, suffix: str, value: Any) -> tuple[str, bool]:
    """Return the outcome of a deletion that follows an unseen put of `value`, and whether it is a listed conflict."""
    key = f"patients/{record_id}"
    other.save_write("PUT", key, {})
    phone.read_confirmed(key)
    require_equal("attachments that the phone has seen", [], phone.read_pages(f"/v1/records/{key}/attachments"))
    update_host(phone, suspended=True)
    write_id = phone.enqueue_write("DELETE", key)
    other.save_write("PUT", key + suffix, value)
    update_host(phone, suspended=False)
    phone.wait_until_saved(write_id)
    print("status of the photo:", other.retry_get(f"/v1/records/{key}/attachments/photo")[0])
    return phone.send_request("GET", f"/v1/writes/{write_id}")[1]["outcome"], record_id in list_conflict_ids(other)


with Site() as site:
    _, devices = site.start_primary_and_devices(7)
    phone, expected = site.create_device("phone").start(), ("overwrote", True)
    require_equal("after an unseen edit", expected, delete_offline(phone, devices[0], "1", "", {"ward": 1}))
    check_equal("after an unseen photo", expected, delete_offline(phone, devices[0], "2", "/attachments/photo", b"{}"))
