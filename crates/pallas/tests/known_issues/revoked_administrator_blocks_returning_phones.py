"""Expected: devices that joined before their administrator was revoked keep working. When they return after a
forced recovery, their outboxes are logged.
In 0.3.0: if they joined after the backup, the recovered log lacks their enrolments, while the order carries the
revocation. Their invitations count as unused and void, so the server blocks them, even once salvage has restored those.
"""

import json
import time

from local_site import Node
from support import FAST_SEAL, Site, check_equal, kill_nodes, poll_value, require_equal, start_nodes

EXPECTED = {"saved": {"number": 2}, "pending": {"number": 3}, "is_blocked": False}


def invite_phones(site: Site, count: int) -> list[Node]:
    credential, names = site.root / "admin.credential", [f"phone-{index}" for index in range(count)]
    signer = ["--fleet-dir", str(site.root / "fleet"), "--site", "north"]
    site.run_command("credential", "issue", *signer, "--role", "administrator", "--name", "ana", "--output", credential)
    device_list = site.write_file("phones.csv", "\n".join(["name", *names, ""]))
    result = site.capture_command(
        "invite", device_list, "--credential", credential, "--output", site.root / "sheet.html", "--json"
    )
    phones = [site.create_device(name) for name in names]
    for phone, row in zip(phones, json.loads(result.stdout), strict=True):
        site.get_credential(phone).write_text(row["invitation"])
    return phones


def recover_and_return(site: Site, revokes_administrator: bool) -> dict[str, object]:
    """Return the state of a phone's writes after the recovery from a backup that predates its enrolment."""
    primary, tablets = site.start_primary_and_devices(7)
    data_option = ["--data-dir", str(primary.data_directory)]
    tablets[0].save_write("PUT", "patients/first", {"number": 1})
    site.run_command("backup", *data_option, "--output", site.root / "backup")
    phones = invite_phones(site, 7)
    start_nodes(*phones)
    for phone in phones:
        phone.save_write("PUT", f"visits/{phone.name}", {"number": 1})
    if revokes_administrator:
        site.run_command("revoke", "ana", "--fleet-dir", site.root / "fleet", "--site", "north", *data_option)
    phones[0].save_write("PUT", "patients/saved", {"number": 2})
    time.sleep(0.5)  # The server's status may lag behind the receipt.
    primary.wait_until_sealed()
    time.sleep(6)  # The author drops the sealed writes from its outbox.
    kill_nodes(primary, *tablets)
    phones[0].enqueue_write("PUT", "patients/pending", {"number": 3})
    kill_nodes(*phones)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "backup")]
    spare.start()
    reader, *_ = site.start_devices(7, "new")
    require_equal("state after the forced recovery", "serving", site.recover_server(spare))
    start_nodes(*phones)

    def get_result() -> dict[str, object]:
        values = {name: reader.read_confirmed(f"patients/{name}") for name in ("saved", "pending")}
        return {**values, "is_blocked": phones[0].get_status()["is_revoked"]}

    poll_value(get_result, EXPECTED, 40)
    print("branches:", spare.get_status()["branches"])
    return get_result()


def main() -> None:
    with Site(FAST_SEAL) as control_site, Site(FAST_SEAL) as site:
        require_equal("without the revocation", EXPECTED, recover_and_return(control_site, False))
        kill_nodes(*control_site.nodes)
        check_equal("with the administrator revoked", EXPECTED, recover_and_return(site, True))


main()
