# A refused attachment filled the outbox

Case `refused_attachment_fills_outbox`, found by a model tester. Later writes got
507.

**Cause.** An abort only appended a deletion.

**Fix.** It also replaces each unsent chunk with that deletion.

**Test.** `a_refused_attachment_frees_the_outbox`.
