# Discarded batches replaced saved ones in a backup

Case `discarded_batches_replace_backup`. Found by a model tester.

- **Symptom.** A backup of the stopped former primary deleted its successor's unsealed writes from the directory, with exit code 0.
- **Cause.** Without the key, the batches that the successor had discarded counted towards `last_batch`, by which one state supersedes another.
- **Fix.** A state whose writes are not counted supersedes only a state whose last batch it contains or has sealed. That also holds if both have the same file name.
- **Test.** `uncounted_batches_replace_only_the_same_batches`.
- **Rejected.** Not counting the batches of an earlier epoch. Those of a restarted server are saved, and a standby's value would then supersede them.
- **Cost.** The backup keeps both states until the log passes the discarded batches.
