# The sweep erased a found phone's pending photo

Case `replacement_phone_erases_pending_photo`, found by the model tester of "Upgrades, enrolment and fleet status".

**Symptom.** A phone was lost with a photo partly sent, and its replacement got the same name. After 30 days the server
erased the first chunk, and the found phone's photo was logged as `erased`.

**Cause.** The proof that no rest waits in an outbox was a later write of the author, compared by device name.

**Fix.** The later write must also have the store tag of the upload's producer id. An upload of a 0.3 phone that has
restarted since is now kept, which costs space. A hash of the previous write in each producer id would also tell a copy of a
store from its original; it was built and dropped, because the store tag needs those bytes.

**Test.** `only_a_later_write_of_the_same_store_shows_that_an_upload_is_abandoned`.
