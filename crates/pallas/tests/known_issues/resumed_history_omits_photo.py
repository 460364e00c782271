"""Expected: a resumed import of a history has the photos of a record that a device has edited meanwhile.
Actual: a photo whose upload had not begun is listed as kept, and is not imported.
"""

import subprocess

from local_site import wait_until
from support import Site, check_equal, generate_text, require_equal

with Site() as site:
    server, (device, *_) = site.start_primary_and_devices(7)
    directory, history = ["--data-dir", str(server.data_directory)], str(site.root / "history.ndjson")
    for index in range(12):
        device.save_write("PUT", f"patients/{index}", {})
    for index in range(12):
        device.save_write("PUT", f"patients/{index}/attachments/photo", generate_text(150_000, index).encode())
    site.run_command("export", *directory, "--collection", "patients", "--history", "--output", history)

    arguments = ["import", *directory, "--collection", "copy", "--chunk-size", "200KB", history]
    with subprocess.Popen([site.binary, *arguments]) as process:
        wait_until(lambda: device.read_confirmed("copy/11") is not None, "the first chunk is committed")
        process.kill()
    require_equal("exit code of the interrupted import", -9, process.returncode)
    device.save_write("PATCH", "copy/11", {"ward": 2})
    site.run_command(*arguments)

    def count_attachments(key: str) -> int:
        return len(device.retry_get(f"/v1/records/{key}/attachments?consistency=confirmed")[1]["items"])

    require_equal("photos of an unedited record", 1, count_attachments("copy/10"))
    check_equal("photos of the edited record", 1, count_attachments("copy/11"))
