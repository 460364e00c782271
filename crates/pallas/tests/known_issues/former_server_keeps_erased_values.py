"""Expected: a connected standby drops its copy of an erased record and attachment.
In 0.3.0: a server that has handed over its epoch and become a standby deletes their stripes, but keeps their files under
`records/`, because its record store still has the segments of its last epoch installed.
"""

import random
import signal
import time

from local_site import Node
from support import FAST_SEAL, Site, check_within, generate_text, get_state, poll_value, require_equal, wait_until

VALUE_BYTES = 2_000_000


def measure_bytes(server: Node) -> int:
    """Return the size of the stripes and the record store. The batch log is the subject of another case."""
    while True:
        try:
            paths = [path for name in ("records", "stripes") for path in (server.data_directory / name).rglob("*")]
            return sum(path.stat().st_size for path in paths if path.is_file())
        except FileNotFoundError:
            continue  # The server deleted a file during the listing.


def wait_for_prefetch(server: Node, standby: Node) -> None:
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    server.wait_until_sealed()
    position = server.get_status()["sealed_position"]
    wait_until(
        lambda: (standby.get_status().get("prefetch") or {}).get("position", 0) >= position, "the standby is current"
    )


def main() -> None:
    with Site(FAST_SEAL) as site:
        primary, devices = site.start_primary_and_devices(7)
        spare = site.start_server("spare")
        devices[0].save_write("PUT", "patients/kept", {"name": "Bea"})
        devices[0].save_write("PUT", "patients/p1", {"notes": generate_text(VALUE_BYTES, 1)})
        devices[0].save_write("PUT", "patients/p1/attachments/face", random.Random(1).randbytes(VALUE_BYTES))
        wait_for_prefetch(primary, spare)
        primary.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: get_state(spare) == "serving", "the spare takes over")
        primary.process.send_signal(signal.SIGCONT)
        control = site.start_server("control")
        wait_until(lambda: get_state(primary) == "standby", "the former server is a standby", 120)
        for standby in (primary, control):
            wait_for_prefetch(spare, standby)
            require_equal(f"{standby.name} has the values", True, measure_bytes(standby) > 2 * VALUE_BYTES)
        signer = ["--fleet-dir", str(site.root / "fleet"), "--site", "north"]
        site.run_command("erase", "patients", "p1", *signer, "--data-dir", spare.data_directory)
        for standby in (primary, control):
            wait_for_prefetch(spare, standby)

        def is_freed(server: Node) -> bool:
            return measure_bytes(server) < VALUE_BYTES // 4

        are_others_freed = poll_value(lambda: is_freed(spare) and is_freed(control), True, 20)
        require_equal("the server and a standby that never served have deleted the values", True, are_others_freed)
        check_within("the former server has deleted the values", True, lambda: is_freed(primary), 25)
        print({server.name: measure_bytes(server) for server in (spare, control, primary)})


main()
