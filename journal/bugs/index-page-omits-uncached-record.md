# An index page left the state of an uncached record open

Found by the model of answers. A later page omitted the record, or a read failed within a complete subscription.

**Cause.** An answer included an own write whose receipt had not arrived, and omitted its record. The device fetched the record only if that
write could have moved it into the page, although without a copy it cannot tell what the record was.

**Fix.** It also fetches a record of which it has no copy.

**Test.** `the_seeds_of_former_wrong_answers_have_no_violation`: seeds 26606, 33087 and 36721 fail without the fix.
