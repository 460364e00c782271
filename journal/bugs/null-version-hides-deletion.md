# A read under a pending batch let the next write undo a deletion

- **Found by:** a model tester, in the fix for conditional patches. No release had it.
- **Cause:** a batch's patch of an unread record lowered the shown version to 0, and an author who has read nothing misses no removal.
- **Fix:** only a version that was read lowers the shown one. For an unread record, the original bug therefore stays a known issue.
- **Test:** `a_pending_batch_does_not_hide_the_version_of_an_unread_record`.
