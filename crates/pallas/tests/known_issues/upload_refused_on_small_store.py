"""Expected: an online device accepts an attachment that exceeds its storage cap, because each seal frees the sealed chunks.
Actual: with a cap of 4 MB, the upload gets 507 midway, although the outbox is empty and the site has space.
"""

import contextlib
import http.client
import random

from local_site import Node, wait_until
from support import FAST_SEAL, SEVEN_VOTERS, Site, check_equal, require_equal


def upload_attachment(device: Node, name: str, byte_count: int) -> int:
    """Upload `byte_count` incompressible bytes as the attachment `name`, and return the HTTP status."""
    headers = {"Authorization": "Bearer " + (device.data_directory / "http-token").read_text().strip()}
    content = random.Random(name).randbytes(byte_count)
    with contextlib.closing(http.client.HTTPConnection(device.http_address, timeout=120)) as connection:
        # After a refusal, the device closes the connection without reading the rest of the body.
        with contextlib.suppress(ConnectionError):
            connection.request("PUT", f"/v1/records/scans/a/attachments/{name}", content, headers)
        return connection.getresponse().status


with Site(FAST_SEAL + SEVEN_VOTERS) as site:
    site.start_primary_and_devices(9)
    (author,) = site.start_devices(1, "author", "4MB")
    wait_until(lambda: author.get_status()["has_quorum"], "the author has a quorum")
    require_equal("status of 1 MB", 202, upload_attachment(author, "small", 1_000_000))
    check_equal("status of 5 MB", 202, upload_attachment(author, "large", 5_000_000))
