"""Expected: the import refuses an NDJSON history with a missing part.
Actual: it notices the gap only if a later part edits a record that the missing part has edited too. Otherwise it exits 0
with a deleted record, an outdated total and a missing record.
"""

from support import Site, check_equal, read_collection, require_equal

with Site() as site:
    server, (device, *_) = site.start_primary_and_devices(7)
    data_options = ["--data-dir", server.data_directory]
    parts = [site.root / f"part-{index}.ndjson" for index in range(3)]
    writes_by_part: list[list[tuple[str, str, object]]] = [
        [("PUT", "stock/soap", {"count": 10}), ("PUT", "stock/recalled", {"count": 3})],
        [
            ("POST", "stock/soap/increment", {"count": -9}),
            ("DELETE", "stock/recalled", None),
            ("PUT", "stock/salt", {}),
        ],
        [("PUT", "stock/gauze", {"count": 5})],
    ]
    position = 0
    for path, writes in zip(parts, writes_by_part, strict=True):
        for method, key, value in writes:
            device.save_write(method, key, value)
        site.run_command("export", *data_options, "--history", "--after", str(position), "--output", path)
        position += len(writes)

    site.run_command("import", *data_options, *parts, "--collection", "control")
    require_equal("records of all parts", read_collection(device, "stock"), read_collection(device, "control"))
    result = site.capture_command("import", *data_options, parts[0], parts[2], "--collection", "copy")
    print(result.stdout, result.stderr, read_collection(device, "copy"))
    check_equal("the import without the middle part fails", True, result.returncode != 0)
