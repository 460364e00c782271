"""A spare rebuilds on a disk that can hold the current history, but not together with its older copy."""

import os
import random
import subprocess
import sys

from local_site import wait_until
from support import FAST_SEAL, Site, check_equal, get_state, poll_value

PHOTO_BYTES = 8_000_000

if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.environ["HAS_MOUNT_NAMESPACE"] = "1"
    sys.exit(subprocess.call(["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]))

with Site(FAST_SEAL) as site:
    primary, (author, *_) = site.start_primary_and_devices(7)
    spare = site.create_server("spare")
    spare.data_directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", spare.data_directory], check=True)
    author.save_write("PUT", "patients/1/attachments/photo", random.Random(1).randbytes(PHOTO_BYTES))
    wait_until(lambda: author.get_status()["outbox_writes"] == 0, "the first photo is sealed")
    spare.start()
    wait_until(lambda: any(spare.data_directory.glob("values/*-1-*.value")), "the spare has a complete value")
    spare.kill()
    signer = ["--fleet-dir", str(site.root / "fleet"), "--site", "north"]
    site.run_command("erase", "patients", "1", *signer, "--data-dir", primary.data_directory)
    author.save_write("PUT", "patients/2/attachments/photo", random.Random(2).randbytes(PHOTO_BYTES))
    wait_until(lambda: author.get_status()["outbox_writes"] == 0, "the second photo is sealed")
    primary.kill()
    spare.start()
    state = poll_value(lambda: get_state(spare), "serving", 60)
    print(spare.get_status()["fault"])
    spare.kill()
    subprocess.run(["umount", "--lazy", spare.data_directory], check=True)
    check_equal("state of the spare", "serving", state)
