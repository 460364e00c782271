"""Expected: a role that may write a collection can upload its attachments, also in resumable parts.
In 0.3.0: each part first reads the upload's progress as an ordinary record. A role that may not read the collection starts an
upload with status 200, and gets 403 for every part.
"""

from support import Site, check_equal, require_equal


def upload_in_parts(site: Site, name: str, readable_collections: str) -> str:
    """Return the outcome or error code of a resumable upload by a new device that may write `surveys`."""
    device = site.create_device(name)
    site.get_credential(device).unlink()
    site.run_command(
        "credential",
        "issue",
        "--fleet-dir",
        site.root / "fleet",
        "--site",
        "north",
        "--role",
        "device",
        "--name",
        name,
        "--read",
        readable_collections,
        "--write",
        "surveys",
        "--output",
        site.get_credential(device),
    )
    path = f"/v1/records/surveys/{name}/attachments/photo/uploads"
    upload_id = device.start().send_request("POST", path, b"")[1]["upload_id"]
    _, body = device.send_request("PUT", f"{path}/{upload_id}?offset=0&wait=saved", b"photo")
    return body.get("outcome") or body.get("error")


with Site() as site:
    site.start_primary_and_devices(7)
    require_equal("upload of a role that reads and writes", "applied", upload_in_parts(site, "supervisor", "surveys"))
    check_equal("upload of a role that only writes", "applied", upload_in_parts(site, "enumerator", ""))
