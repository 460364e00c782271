# A device read without its own saved write after an hour

- **Found by** a model, by reading. It was a documented limit.
- **Symptom:** after a forced recovery, a rejoined device answered `restoring` for an hour, and then without its write, although the holders could
  still return.
- **Cause:** a timeout decided that the write was lost.
- **Fix:** the device asks each minute whether a salvage is pending, and counts the hour only while none is. One is pending while an excluded device
  has neither connected nor been revoked, or while unrevoked devices can complete a stripe of a source. So a revocation decides, and no clock.
- **Tests:** `no_read_lacks_a_saved_write_whose_salvage_takes_over_an_hour` and
  `a_salvage_is_pending_until_the_excluded_devices_have_returned_or_are_revoked`.
- **Cost:** if the holders are destroyed, that device's reads of the record, and its lists of the collection, fail until an hour after their
  revocation. After the first hour it asks for receipts every 10 s. A holder that the recovered site has never known cannot be revoked by name, so it
  does not count.
