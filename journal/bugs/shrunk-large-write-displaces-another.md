# A large write that an erasure had shrunk displaced another

Case `shrunk_large_write_displaces_another`. A model tester of the simulator suspected it by reading, and a unit test reproduced it.

- **Symptom.** After a lack of space had queued such a write again, it replaced the large write in progress, which never entered the log. Beside a bundle, their chunks could interleave.
- **Cause.** The write kept its chunks, but the checks that keep two chunked writes apart go by its size.
- **Fix.** A write that is no longer large enters the batch whole, and its whole grant is released.
- **Test.** `a_large_write_that_an_erasure_has_shrunk_displaces_no_other_after_a_lack_of_space`.
