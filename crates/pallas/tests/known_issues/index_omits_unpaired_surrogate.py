"""Expected: a search finds every saved record that has the word, or else the write is refused.
In 0.3.0: a text with half an emoji, as JavaScript's `slice` and `JSON.stringify` produce it, is saved but never indexed.
"""

from support import Site, check_equal, define_index, require_equal

with Site() as site:
    server, (device, *_others) = site.start_primary_and_devices(7)
    define_index(device, "notes", {"collection": "patients", "field": "note", "text": "words"})
    device.save_write("PUT", "patients/whole", {"note": "penicillin allergy \U0001f6a8"})
    code, _ = device.send_request(
        "PUT", "/v1/records/patients/truncated?wait=saved", {"note": "penicillin allergy \ud83d"}
    )
    _, page = device.retry_get("/v1/indexes/notes/records?equal=penicillin&consistency=confirmed")
    found_ids = [item["id"] for item in page["items"]]
    require_equal("the text with a whole emoji is found", True, "whole" in found_ids)
    check_equal("the truncated text is found or was refused", True, "truncated" in found_ids or code == 400)
