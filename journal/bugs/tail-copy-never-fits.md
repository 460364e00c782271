# A restore waits for a copy of the tail that never fits

Case `tail_copy_never_fits`. Found by a model developer, by reading rule S6.

- **Symptom.** On full devices, a server stayed `restoring` although it could have continued.
- **Cause.** Under an order, every saved batch without k + 2f holders was copied. And a server that began a copy from its own disk ignored the holders that arrived later.
- **Fix.** Without space, a saved batch stays in its extent until the first seal. The arrival of a possible holder repeats S5.
- **Test.** `saved_batches_stay_in_their_extent_if_the_survivors_lack_space_for_a_copy` and `a_copy_that_lacks_space_is_abandoned_once_the_holders_return`.
