# A legal index aborted every server

Case `index_page_aborts_server`, found by a model tester. Fourteen
texts of 15 MB that grow elevenfold when folded aborted the server, each restart and each spare. `index_cursor_too_long`
has the same cause: a page that ended at a text of 35 kB had a cursor too long for a URL.

**Cause.** A row of an index held its whole term, and a page of 256 rows exceeded the 2 GB that LZ4 takes.

**Fix.** A row and a cursor hold the first 30,000 bytes of a term. A query checks each candidate against its record, so
conditions stay exact. Candidates of a block that are too large for one page are not prefetched. The cost is that texts
with the same first 30,000 bytes are ordered by id, and that a server builds its index runs again once.

**Test.** `long_texts_have_bounded_rows_and_match_by_their_whole_value`.

**Rejected.** A limit of 1 kB would make releases disagree on the order of ordinary long texts.
