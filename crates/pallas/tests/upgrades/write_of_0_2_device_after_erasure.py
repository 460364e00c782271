"""Expected: a write to an erased id takes effect if its device has been online since the erasure, also on a
device of 0.2.0.

Needs PALLAS_PREVIOUS.
"""

import os
import time

from local_site import Node
from support import FAST_SEAL, Site, check_equal, require_equal, wait_until

NEW_VALUE = {"name": "Bea"}


def register_again(site: Site, server: Node, writer: Node, phone: Node, record_id: str, restarts_app: bool) -> object:
    """Return the confirmed value after `phone` has put NEW_VALUE under an id that was erased while it was online."""
    key = f"patients/{record_id}"
    writer.save_write("PUT", key, {"name": "Ana"})
    require_equal("value before the erasure", {"name": "Ana"}, phone.read_confirmed(key))
    signer = ["--fleet-dir", str(site.root / "fleet"), "--site", "north"]
    site.run_command("erase", "patients", record_id, *signer, "--data-dir", server.data_directory)
    time.sleep(5)
    phone.save_write("PUT", f"visits/{record_id}", {"is_online_after_erasure": True})
    time.sleep(5)  # The write is sealed, and leaves the outbox.
    if restarts_app:
        phone.kill()
        phone.start()
        wait_until(lambda: phone.get_status().get("has_quorum"), f"{phone.name} has a quorum")
    time.sleep(5)
    print(phone.name, phone.send_request("PUT", f"/v1/records/{key}?wait=saved", NEW_VALUE))
    return writer.read_confirmed(key)


def main() -> None:
    with Site(FAST_SEAL) as site:
        server, (writer, new_phone, *_) = site.start_primary_and_devices(7)
        old_phone = site.create_device("old-phone")
        old_phone.command[0] = os.environ["PALLAS_PREVIOUS"]
        old_phone.start()
        require_equal("current device, restart", NEW_VALUE, register_again(site, server, writer, new_phone, "a", True))
        require_equal("0.2.0, no restart", NEW_VALUE, register_again(site, server, writer, old_phone, "b", False))
        check_equal("0.2.0, restart", NEW_VALUE, register_again(site, server, writer, old_phone, "c", True))
        print("conflicts:", writer.read_pages("/v1/conflicts"))


main()
