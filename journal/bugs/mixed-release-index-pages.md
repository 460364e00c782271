# Paging an index of a 0.2.0 server dropped records

Case `mixed_release_index_pages`, found by a model tester. `prefix=mu` omitted
Müller, and each page was `complete`.

**Cause.** The server cut the pages by its terms, and the device selected their records by its own.

**Fix** (rule U3). On such a server the device keeps the server's records and order, and places only those whose terms its own
writes change. If that overfills the page, no cursor could continue it, so the page says `complete: false`.

**Test.** `a_page_of_release_0_2_keeps_its_records_and_order_under_own_writes`.

**Not fixable here.** A device of 0.2.0 makes the same mistake on a newer server, in its own program. It stores nothing
wrong, and `consistency=confirmed` avoids it.
