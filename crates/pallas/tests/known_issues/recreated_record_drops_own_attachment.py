"""Expected: a phone with free space lists its own attachment of an existing record offline (READ-4).
Actual: if the attachment precedes the `put` that creates a deleted record again, it leaves the list at the seal.
"""

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, require_equal, update_host


def drain_outbox(phone: Node) -> None:
    update_host(phone, suspended=False)
    wait_until(lambda: phone.get_status()["outbox_writes"] == 0, "the outbox is empty")
    update_host(phone, suspended=True)


def list_attachment_names(phone: Node, key: str) -> list[str] | int:
    code, body = phone.send_request("GET", f"/v1/records/{key}/attachments")
    print("status of the download:", phone.send_request("GET", f"/v1/records/{key}/attachments/photo")[0])
    return [item["name"] for item in body["items"]] if code == 200 else code


with Site(FAST_SEAL) as site:
    site.start_primary_and_devices(7)
    phone = site.create_device("phone").start()
    for key, is_deleted in (("patients/control", False), ("patients/recreated", True)):
        phone.enqueue_write("PUT", key, {})
        if is_deleted:
            phone.enqueue_write("DELETE", key)
        drain_outbox(phone)
        phone.enqueue_write("PUT", f"{key}/attachments/photo", b"{}")
        phone.enqueue_write("PUT", key, {"ward": 1})
        require_equal("pending attachments", ["photo"], list_attachment_names(phone, key))
        drain_outbox(phone)
        check_equal(f"offline attachments of {key}", ["photo"], list_attachment_names(phone, key))
