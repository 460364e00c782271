# A copy of a data directory and its original overwrote each other silently

Case `cloned_store_hides_conflict`, found by a model tester in the fix of [same_name_hides_conflict](same-name-hides-conflict.md).

**Cause.** The copy inherited the store tag, which identifies an author.

**Fix.** The store records its tag with the creation time of its directory, or the inode number where there is none. If that
differs at an opening, it takes a random tag. The cost: the copy's first write over an unread edit from before the copy is
reported as a conflict.

**Test.** `a_copy_of_a_store_is_another_author_across_restarts`.

A disk image keeps both values, and needed [a further fix](disk-image-hides-conflict.md).
