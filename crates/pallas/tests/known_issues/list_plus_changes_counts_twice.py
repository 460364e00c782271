"""Expected: a list plus the changes after its `position` gives a current view.
In 0.3.0: a local list includes the device's own saved increment, with `pending: false` and with a `position` and a
`version` from before it. The change feed then delivers that increment again, so the view counts it twice.
"""

from typing import Any

from local_site import Node
from support import Site, check_equal, create_subscription, require_equal

CYCLE_COUNT = 20


def compute_view_count(device: Node) -> Any:
    """List `stock`, and add each increment after both the position and the version. None if the record is pending."""
    page = device.send_request("GET", "/v1/records/stock?subscription=stock")[1]
    (record,) = page["items"]
    if record["pending"]:
        return None
    changes = device.retry_get(f"/v1/changes?collection=stock&after={page['position']}")[1]["items"]
    deltas = [change["value"]["count"] for change in changes if change["position"] > record["version"]]
    return record["value"]["count"] + sum(deltas)


def count_wrong_views(device: Node, author: Any, reader: Any) -> Any:
    wrong_count = 0
    for _ in range(CYCLE_COUNT):
        author.save_write("POST", "stock/gauze/increment", {"count": -1})
        wrong_count += compute_view_count(device) not in (None, reader.read_confirmed("stock/gauze")["count"])
    return wrong_count


with Site() as site:
    _, (device, other, reader, *_others) = site.start_primary_and_devices()
    other.save_write("PUT", "stock/gauze", {"count": 100})
    create_subscription(device, "stock", {"collection": "stock"})
    require_equal("wrong views after increments of another device", 0, count_wrong_views(device, other, reader))
    check_equal("wrong views after own saved increments", 0, count_wrong_views(device, device, reader))
