"""Expected: an `if_version` from before a forced recovery does not match another write at the same position.
The same version passes once the app has read the record again.
"""

from support import FAST_SEAL, Site, check_equal, kill_nodes, require_equal

with Site(FAST_SEAL) as site:
    primary, (nurse, writer, *_) = site.start_primary_and_devices(7)
    nurse.save_write("PUT", "patients/first", {})
    site.run_command("backup", "--data-dir", primary.data_directory, "--output", site.root / "backup")
    writer.save_write("PUT", "patients/1", {"ward": 1})
    old_version = nurse.retry_get("/v1/records/patients/1?consistency=confirmed")[1]["version"]
    kill_nodes(*site.nodes)

    spare = site.create_server("spare")
    spare.command += ["--seed-dir", str(site.root / "backup")]
    spare.start()
    doctor, *_ = site.start_devices(7, "new")
    require_equal("state of the spare", "serving", site.recover_server(spare))
    doctor.save_write("PUT", "patients/1", {"ward": 2})
    require_equal("new version", old_version, doctor.retry_get("/v1/records/patients/1")[1]["version"])
    nurse.start()
    require_equal("first record", {}, nurse.read_confirmed("patients/first"))

    receipt = nurse.send_request("PUT", f"/v1/records/patients/1?if_version={old_version}&wait=saved", {"ward": 3})[1]
    check_equal("outcome", "conflict", receipt["outcome"])
    check_equal("record", {"ward": 2}, nurse.read_confirmed("patients/1"))
    receipt = nurse.send_request("PUT", f"/v1/records/patients/1?if_version={old_version}&wait=saved", {"ward": 3})[1]
    check_equal("outcome after a read", "applied", receipt["outcome"])
