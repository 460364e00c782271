# A new credential or an upgrade let a backlog of 0.2.0 restore an erased record

Case `backlog_of_0_2_still_restores_erased_record`, found by a model tester after [the first fix](backlog-of-0-2-restores-erased-record.md).

- **Cause.** The evidence that a backlog precedes a marker was logged under the credential's key, and a server of 0.3.0 logs none.
- **Fix.** It is logged under the store's original id. A marker says whether its server logs that evidence. If not, a write in a connection's
  first backlog precedes the marker if its date does.
- **Tests.** `a_backlog_of_release_0_2_still_precedes_the_marker_under_a_new_credential`,
  `the_clock_decides_whether_a_backlog_of_release_0_2_precedes_a_marker_of_an_earlier_release`.
- **Cost.** As on a server of 0.3.0, an offline write of 0.2.0 is rejected if a slow clock dates it before an erasure by such a server.
- **What remains.** There is no evidence if a spare before 0.4 answers the request for a marker of 0.4, and is replaced during the backlog.
  Copies of a disk image share the store id, so the end of one's backlog counts for both.
