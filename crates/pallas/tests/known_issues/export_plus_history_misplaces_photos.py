"""Expected: an export and the history after it import to the site's state, with its attachments.
Actual: an export has no trace of a deleted record. The photo of a record that is restored later is lost, and a late photo of
a deleted record becomes visible, both with exit code 0. An upload that spans the export makes the import fail.
"""

from pathlib import Path

from support import Site, check_equal, require_equal

CHUNK = bytes(256 << 10)

with Site() as site:
    server, (device, reader, *_) = site.start_primary_and_devices(7)
    directory = ["--data-dir", server.data_directory]

    def list_names(key: str) -> list[str]:
        return [
            item["name"]
            for item in reader.retry_get(f"/v1/records/{key}/attachments?consistency=confirmed")[1]["items"]
        ]

    def export_collection(collection: str, name: str, *options: str) -> tuple[Path, str]:
        path = site.root / f"{collection}-{name}.ndjson"
        result = site.capture_command("export", *directory, "--collection", collection, "--output", path, *options)
        assert result.returncode == 0, result.stderr
        return path, result.stderr.split()[-1].rstrip(".")

    def import_files(collection: str, *paths: Path) -> int:
        result = site.capture_command("import", *directory, "--collection", collection, *paths)
        print(result.stdout, result.stderr)
        return result.returncode

    for key in ("patients/restored", "patients/deleted"):
        device.save_write("PUT", key, {"name": "Ana"})
    device.save_write("PUT", "patients/restored/attachments/photo", b"photo")
    for key in ("patients/restored", "patients/deleted"):
        device.save_write("DELETE", key)
    records, position = export_collection("patients", "records")
    device.save_write("PUT", "patients/restored", {"name": "Ana"})
    device.save_write("PUT", "patients/deleted/attachments/photo", b"late photo")
    later = export_collection("patients", "later", "--history", "--after", position)[0]
    require_equal(
        "exit code for the whole history",
        0,
        import_files("control", export_collection("patients", "all", "--history")[0]),
    )
    require_equal("exit code for the export and the later history", 0, import_files("copy", records, later))
    for record_id in ("restored", "deleted"):
        expected = list_names(f"patients/{record_id}")
        require_equal(
            f"attachments of {record_id} from the whole history", expected, list_names(f"control/{record_id}")
        )
        check_equal(f"attachments of {record_id}", expected, list_names(f"copy/{record_id}"))

    device.save_write("PUT", "scans/a", {})
    uploads = "/v1/records/scans/a/attachments/scan/uploads"
    upload = f"{uploads}/{device.send_request('POST', uploads, b'')[1]['upload_id']}"
    assert device.send_request("PUT", f"{upload}?offset=0&more=true", CHUNK * 2)[0] < 300
    device.save_write("PUT", "scans/b", {})
    records, position = export_collection("scans", "records")
    assert device.send_request("PUT", f"{upload}?offset={2 * len(CHUNK)}&wait=saved", CHUNK)[0] == 200
    later = export_collection("scans", "later", "--history", "--after", position)[0]
    check_equal("exit code if an upload spans the export", 0, import_files("scans_copy", records, later))
