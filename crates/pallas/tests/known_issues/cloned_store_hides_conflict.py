"""Expected: each data directory is a device of its own (docs/device-api.md, Conflicts; API-8).
A copy of a data directory inherits its store tag for ever, so the two overwrite each other with no conflict.
"""

import shutil

from support import Site, check_equal, require_equal

with Site() as site:
    server, (other_device, *_others) = site.start_primary_and_devices(7)
    original, clone = site.create_device("original").start(), site.create_device("clone")
    original.save_write("PUT", "visits/1", {})
    original.kill()
    shutil.copytree(original.data_directory, clone.data_directory)
    shutil.copy(site.get_credential(original), site.get_credential(clone))
    original.start()
    for device in (other_device, clone):
        original.save_write("PUT", f"patients/{device.name}", {"allergy": "penicillin"})
    original.kill()
    clone.start()
    for device, compare in ((other_device, require_equal), (clone, check_equal)):
        write_id = device.save_write("PUT", f"patients/{device.name}", {"allergy": "none"})
        compare(device.name, "overwrote", device.send_request("GET", f"/v1/writes/{write_id}")[1]["outcome"])
