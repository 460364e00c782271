# On full devices, the copy of a dead spare blocked the next forced recovery

A model developer found it by reading rule S6.

- **Symptom.** A spare died under its order, after copying the tail. The next stayed `restoring` for lack of space.
- **Cause.** The copy belonged to the first order's branch, which no other may delete.
- **Fix.** A full device replaces its fragment of the same batch, by hash, if it is of a branch that the adopted value skips. A spare without space
  sends its first copy to the holders of such fragments.
- **Tests.** `the_copy_of_a_spare_that_died_under_an_order_does_not_block_the_next`, `a_large_copy_of_the_tail_takes_the_space_of_that_of_a_dead_spare`.
- **Rejected.** Deleting by position from the server would work with phones of 0.3, but the first branch may have saved other batches there.
- **Cost.** If the first spare did commit, on devices that are now away, the salvage of its tail starts after a gap. Phones before 0.4 still need space.
