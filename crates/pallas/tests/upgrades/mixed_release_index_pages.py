"""Expected: in any mix of 0.2 and 0.3, paging an index query with `next` returns every record that both releases match, or says `complete: false`.
PALLAS_PREVIOUS is the path of the binary of 0.2.0.
"""

import os
import urllib.parse
from typing import Any

from local_site import Node
from support import FAST_SEAL, Site, check_equal, define_index, require_equal, save_records

LATIN_NAMES = ["Müller", "Mugo", "Muhia", "Mukasa", "Mulenga", "Musa", "Mutua"]
ALL_NAMES = [*LATIN_NAMES, "ሀና", "ሐጎስ", "ኃይሉ", "ለማ", "መሰረት", "ሠላም", "ሰለሞን", "ረታ", "አበበ", "ዓለም", "ከበደ", "ፀሐይ", "ጸጋ"]
QUERIES = [("words/records?prefix=mu&limit=2", LATIN_NAMES), ("folded/records?prefix=&limit=3", ALL_NAMES)]


def list_omitted_names(device: Node, query: str, names: list[str]) -> list[Any]:
    """Return those of `names` that no page of `query` has, if every page says that it is complete."""
    listed_names: list[str] = []
    after = ""
    for _ in range(100):
        code, page = device.retry_get(f"/v1/indexes/{query}{after}")
        assert code == 200, f"GET {query}{after} on {device.name}: {code} {page}"
        listed_names += [item["value"]["name"] for item in page["items"]] if page["complete"] else names
        if page["next"] is None:
            return [name for name in names if name not in listed_names]
        after = "&after=" + urllib.parse.quote(page["next"], safe="")
    raise AssertionError(f"{query} has more than 100 pages")


with Site(FAST_SEAL) as site:
    current_binary, site.binary = site.binary, os.environ["PALLAS_PREVIOUS"]
    server, (writer, previous, *others) = site.start_primary_and_devices(8)
    for text in ("words", "folded"):
        define_index(writer, text, {"collection": "patients", "field": "name", "text": text})
    save_records(writer, {f"patients/p{index}": {"name": name} for index, name in enumerate(ALL_NAMES)})
    for query, names in QUERIES:
        require_equal(f"names omitted from {query} on 0.2.0", [], list_omitted_names(previous, query, names))

    for device, (query, names) in zip(others, QUERIES):
        device.kill()
        device.command[0] = str(current_binary)
        device.start()
        check_equal(f"names omitted from {query} on an upgraded device", [], list_omitted_names(device, query, names))
