# A standby served without the presence statistics

A model tester found it (case `standby_loses_presence_statistics`). After a
takeover at night, the server knew only the connected tablets.

**Cause.** No restore or prefetch waited for the presence page, its puller was dropped, and the new server stored its
own page over it.

**Fix.** A prefetch waits for the page unless it is blocked. A serving server goes on pulling it, and stores no page
until it is read, 24 h have passed or a recovery order has given it up. The rebuild itself still does not wait.

**Test.** `a_server_whose_disk_lacks_only_the_presence_page_knows_the_absent_phones`.
