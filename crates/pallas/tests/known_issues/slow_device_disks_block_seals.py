"""Expected: a site that saves writes also seals them (rule T5), so that outboxes and the tail do not fill its devices.
In 0.3.0: while each fsync takes 2 s on three of seven devices, writes are saved but no seal succeeds. The server
discards each acknowledgement of a fragment that takes over 3 s, and reports a lack of space.

Needs `cc`: a preloaded library delays fsync and fdatasync while the file named by DELAY_FLAG_PATH exists.
"""

import subprocess

from support import FAST_SEAL, Site, check_within, require_equal, start_nodes, try_save

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay_call(void) {
    if (access(getenv("DELAY_FLAG_PATH"), F_OK) == 0) sleep(2);
}

int fsync(int descriptor) { delay_call(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { delay_call(); return syscall(SYS_fdatasync, descriptor); }
"""

with Site(FAST_SEAL) as site:
    library_path, source_path = site.root / "delay.so", site.write_file("delay.c", LIBRARY_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    primary, flag_path = site.start_server("primary", initialize=True), site.root / "delay.flag"
    devices = [site.create_device(f"device-{index}") for index in range(7)]
    for device in devices[:3]:
        device.command = ["env", f"LD_PRELOAD={library_path}", f"DELAY_FLAG_PATH={flag_path}", *device.command]
    start_nodes(*devices)
    author = devices[-1]
    author.save_write("PUT", "visits/0", {})
    primary.wait_until_sealed()
    require_equal("sealed position without the delay", 1, primary.get_status()["sealed_position"])

    def write_and_check_seal() -> bool:
        author.enqueue_write("PUT", "visits/2", {})
        return bool(primary.get_status()["sealed_position"] > 1)

    flag_path.touch()
    require_equal("write with the delay", "saved", try_save(author, "visits/1", {}, 60))
    check_within("a seal with the delay", True, write_and_check_seal, 120)
    status = primary.get_status()
    print(f"saved position: {status['saved_position']}, last error: {status['archive']['last_error']}")
