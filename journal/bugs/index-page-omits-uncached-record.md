# An index page left the state of an uncached record open

Found by the model of answers. A later page omitted the record, or a read failed within a complete subscription.

**Cause.** An answer included an own write whose receipt had not arrived, and omitted its record. The device fetched the record only if that
write could have moved it into the page, although without a copy it cannot tell what the record was.

**Fix.** It also fetches a record of which it has no copy.

**Test.** `a_page_fetches_an_uncached_record_whose_included_write_lacks_its_receipt`.
