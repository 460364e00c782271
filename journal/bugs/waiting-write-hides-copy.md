# A write that waited on the server could overwrite a copy of its store with no conflict

Found by a model, by reading the fix of [disk-image-hides-conflict.md](disk-image-hides-conflict.md).

**Cause.** The server marked a write as having a shared tag when it was offered. The first write of the second copy could overtake
an unmarked one in a queue, in a bundle or in chunks.

**Fix.** The mark is checked again at admission. A bundle omits an unmarked write, which is then queued. No write overtakes an unmarked
large write with its tag.

**Test.** `a_write_that_waits_when_a_copy_of_its_store_first_writes_hides_no_overwrite`.
