"""Times a ward list, a stock report and writes under a schema through HTTP, and checks every answer.

    PYTHONPATH=crates/pallas/tests/known_issues python3 experiments/device-costs/reports.py target/release/pallas

`RECORD_COUNT` and `NOTE_BYTES` in the environment set the size. `measure.py` explains the hold.
"""

import json
import os
import random
from collections import Counter
from decimal import Decimal
from typing import Any

from measure import BATCH_SIZE, check_code, measure_call

from local_site import Node, wait_until
from support import FAST_SEAL, Site, check_equal, generate_text

RECORD_COUNT = int(os.environ.get("RECORD_COUNT", "200000"))
NOTE_BYTES = int(os.environ.get("NOTE_BYTES", "100"))
DRUGS = [f"drug-{number:02}" for number in range(40)]
LIST_PATH = "/v1/indexes/list/records?type=json&equal=[3,%22open%22]&limit=400"
REPORT_PATH = "/v1/indexes/list/totals?group_by=drug&sum=price"
SCHEMA = {
    "required": ["ward", "drug"],
    "properties": {"ward": {"type": "integer"}, "date": {"format": "date"}, "price": {"multipleOf": 0.01}},
}

Records = dict[str, dict[str, Any]]


def create_records() -> Records:
    rng, notes = random.Random(1), [generate_text(NOTE_BYTES, seed) for seed in range(50)]
    return {
        f"{rng.getrandbits(64):016x}": {
            "ward": rng.randrange(40),
            "status": "open" if rng.random() < 0.03 else "closed",
            "date": f"2026-{rng.randrange(1, 13):02}-{rng.randrange(1, 29):02}",
            "drug": DRUGS[int(rng.paretovariate(0.7)) % len(DRUGS)],
            "price": rng.randrange(10_000) / 100,
            "note": rng.choice(notes),
        }
        for _ in range(RECORD_COUNT)
    }


def measure_list(label: str, device: Node, records: Records) -> None:
    items: list[Any] = []

    def read_pages() -> None:
        after = ""
        while (page := device.retry_get(LIST_PATH + after)[1])["next"]:
            items.extend(page["items"])
            after = f"&after={page['next']}"
        items.extend(page["items"])

    measure_call(label, device, read_pages)
    rows = sorted(
        (value["date"], key) for key, value in records.items() if (value["ward"], value["status"]) == (3, "open")
    )
    assert [item["id"] for item in items] == [key for _, key in rows], "the list is wrong"


def measure_report(label: str, device: Node, records: Records, background_seconds: float = 0) -> None:
    answers: list[Any] = []
    measure_call(label, device, lambda: answers.append(device.retry_get(REPORT_PATH)[1]), background_seconds)
    cents: Counter[str] = Counter()
    for value in records.values():
        cents[value["drug"]] += round(value["price"] * 100)
    actual = {group["key"]: Decimal(str(group["sums"]["price"])) * 100 for group in answers[0]["groups"]}
    assert actual == dict(cents) and answers[0]["complete"], f"the report is wrong: {answers[0]}"


def measure_batch(label: str, device: Node, records: Records, keys: list[str], operation: str) -> None:
    edit = {"status": "open", "price": 1.15}
    for key in keys:
        records[key].update(edit)
    writes = [
        {"collection": "lots", "id": key, "op": operation, "value": records[key] if operation == "put" else edit}
        for key in keys
    ]
    measure_call(label, device, lambda: check_code(device.send_request("POST", "/v1/batch", {"writes": writes})[0]))


def measure_online_calls(site: Site, phone: Node, records: Records) -> None:
    reader = site.create_device("reader").start()
    reader.retry_get(LIST_PATH)
    measure_list("Ward list, online", reader, records)
    for run in range(3):
        measure_report(f"Report, online, run {run}", reader, records)
    phone.send_request("PUT", "/v1/subscriptions/lots", {"collection": "lots"})
    wait_until(lambda: phone.send_request("GET", "/v1/subscriptions/lots")[1]["complete"], "the load ends", 900)


def measure_offline_calls(phone: Node, records: Records) -> None:
    measure_report("First report offline, and the storing of its cells", phone, records, 5)
    for run in range(3):
        phone.kill()
        measure_report(f"First report after start {run}", phone.start(), records)
        measure_report("The next", phone, records)
    measure_list("Ward list, offline", phone, records)
    keys = list(records)
    for count in (BATCH_SIZE // 10, BATCH_SIZE):
        measure_batch(f"{count} patches", phone, records, keys[:count], "patch")
        measure_report("Report beside them", phone, records)
        measure_list("Ward list beside them", phone, records)
    put_keys = keys[: min(BATCH_SIZE, (10 << 20) // NOTE_BYTES)]
    measure_batch(f"{len(put_keys)} puts", phone, records, put_keys, "put")
    check_code(phone.send_request("PUT", "/v1/schemas/lots", SCHEMA)[0])
    measure_batch("The same under a schema", phone, records, put_keys, "put")
    measure_batch("One put under it", phone, records, keys[-1:], "put")
    measure_batch("1000 patches under it", phone, records, keys[-1000:], "patch")


def main() -> None:
    records = create_records()
    with Site(FAST_SEAL) as site:
        server, (writer, *_) = site.start_primary_and_devices(7, "2GB")
        with (site.root / "lots.ndjson").open("w") as file:
            file.writelines(json.dumps({"id": key, **value}) + "\n" for key, value in records.items())
        site.run_command("import", "--data-dir", server.data_directory, site.root / "lots.ndjson")
        index = {"collection": "lots", "field": ["ward", "status", "date"]}
        check_equal("status of the index", 200, writer.send_request("PUT", "/v1/indexes/list?wait=saved", index)[0])
        phone = site.create_device("phone", "2GB").start()
        print("| Request | Hold, ms | Total, ms |\n|---|--:|--:|")
        measure_online_calls(site, phone, records)
        server.kill()
        measure_offline_calls(phone, records)


if __name__ == "__main__":
    main()
