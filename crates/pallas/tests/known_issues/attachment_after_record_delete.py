"""Expected: while a record is deleted, its attachments are neither listed nor exported, and
`erase --deleted-attachments` removes them.
In 0.3.0: a photo that was taken offline before the delete, and saved after it, is listed, exported and never erased.
"""

import base64
from typing import Any

from support import Site, check_equal, require_equal, update_host

with Site() as site:
    server, (camera, other, *_others) = site.start_primary_and_devices()
    data_option = ["--data-dir", server.data_directory]

    def list_names(key: Any) -> Any:
        return [item["name"] for item in other.read_pages(f"/v1/records/{key}/attachments")]

    def is_exported(photo: Any, *options: Any) -> Any:
        return base64.b64encode(photo).decode() in site.capture_command("export", *data_option, *options).stdout

    for key in ("patients/early", "patients/late"):
        other.save_write("PUT", key, {"name": "Ana"})
    camera.save_write("PUT", "patients/early/attachments/face", b"early photo")
    update_host(camera, suspended=True)
    write_id = camera.enqueue_write("PUT", "patients/late/attachments/face", b"late photo")
    for key in ("patients/early", "patients/late"):
        other.save_write("DELETE", key)
    update_host(camera, suspended=False)
    camera.wait_until_saved(write_id)

    require_equal("record", None, other.read_confirmed("patients/late"))
    require_equal(
        "photo saved before the delete", ([], False), (list_names("patients/early"), is_exported(b"early photo"))
    )
    check_equal("attachments of the deleted record", [], list_names("patients/late"))
    check_equal("photo is in the export of records", False, is_exported(b"late photo"))

    signer = ["--fleet-dir", site.root / "fleet", "--site", "north"]
    site.run_command("erase", "--deleted-attachments", "--older-than", "0s", *signer, *data_option)
    require_equal("early photo is in the history after the erasure", False, is_exported(b"early photo", "--history"))
    check_equal("late photo is in the history after the erasure", False, is_exported(b"late photo", "--history"))
