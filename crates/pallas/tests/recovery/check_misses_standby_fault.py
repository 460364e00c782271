"""Expected: the server lists no standby whose disk cannot hold the history, and `check` names it."""

import os
import random
import subprocess
import sys

from local_site import wait_until
from support import FAST_SEAL, Site, check_equal, get_state

if "PALLAS_IN_NAMESPACE" not in os.environ:
    os.environ["PALLAS_IN_NAMESPACE"] = "1"
    sys.exit(subprocess.call(["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]))

with Site(FAST_SEAL) as site:
    primary, (author, *_) = site.start_primary_and_devices(9)
    author.save_write("PUT", "patients/1/attachments/photo", random.Random(1).randbytes(3_000_000))
    primary.wait_until_sealed()
    standby = site.create_server("reserve")
    standby.data_directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", standby.data_directory], check=True)
    try:
        standby.start()
        wait_until(lambda: get_state(standby) == "standby", "the spare is a standby")
        wait_until(lambda: standby.get_status()["fault"] is not None, "the standby has a fault")
        wait_until(lambda: "reserve" in primary.get_status()["spare_faults"], "the server knows of the fault")
        result = site.capture_command("check", "--data-dir", primary.data_directory)
        check_equal("standbys", [], primary.get_status()["standbys"])
        check_equal("the check names the standby", True, "reserve" in result.stdout)
    finally:
        subprocess.run(["umount", "--lazy", standby.data_directory], check=True)
