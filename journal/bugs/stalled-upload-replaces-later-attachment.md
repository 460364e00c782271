# A stalled upload request replaces a later attachment

Case `stalled_upload_replaces_later_attachment`. Found by a model tester of the clients, with `offline_upload_refused_beside_subscription`.

- **Symptom.** With large subscriptions, a stalled request published an upload a second time, and an offline device refused the next part.
- **Cause.** After a seal, only the cache had the progress of an upload, and it had no space.
- **Fix.** The store keeps the progress of its last 128 uploads among its durable rows. It costs one small mirrored row for each chunk.
- **Test.** `an_upload_continues_offline_and_finishes_once_although_the_cache_has_no_space`.
