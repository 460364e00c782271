# Small deviations of the HTTP API

Case `api_deviations`, found by a model tester. A confirmed list of a subscription
was local, a non-ASCII Content-Type was dropped, and some paths ignored parameters. In
`online_attachment_larger_than_outbox`, a fast app got 507.

**Cause.** Checks were missing, and a chunk waited for space only behind a saved write.

**Fix.** Such requests get 400, a UTF-8 Content-Type is kept, and a chunk also waits behind pending writes.

**Test.** `a_request_is_refused_rather_than_changed`.
