# An older deletion hid an attachment that a server had listed

Cases `confirmed_attachment_is_missing_offline` and `slow_link_hides_attachments`, found by a model tester.

- **Symptom.** A device had deleted a record, and another had created it again with a scan. After a confirmed download, the scan was 404
  offline. With a round trip of 0.7 s, it was 404 online too, and a confirmed, complete list omitted it.
- **Cause.** The driver read the record again only after the answer, and not at all for a confirmed read. That second read could fall back to the cached deletion.
- **Fix.** A listed descriptor proves an older deletion outdated, so rule W5 applies: the read fetches the record before it stores or returns the
  answer. A delayed answer that shows the record missing is repeated, and a deletion in a history page has the record fetched if a cached descriptor is newer.
- **Tests.** `a_listed_attachment_outdates_an_older_deletion`, `an_older_deletion_hides_no_own_attachment_in_a_servers_answer`,
  `a_delayed_or_logged_deletion_hides_no_newer_attachment`.
- **Not used.** Making the record unknown at the descriptor's position. A prefix subscription would then show it as missing at that position.
- **Cost.** One more round trip for such a read, now also if it is confirmed.
