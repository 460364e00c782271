# An upgrade changed records that 0.3.0 had salvaged

- **Found by** a model tester, with the case `upgrade_reevaluates_old_salvage`.
- **Symptom:** 30 s after the upgrade of the server, a record was deleted and a rejected decrement was applied.
- **Cause:** each start reads the lost batches again. The sealed writes that 0.3.0 had salvaged have no origins, so the batches were evaluated on a
  log without them, and corrections enforced the wrong outcomes.
- **Fix:** if the register has a finished source of the branch and the log has no origin from a sealed source, a batch's write that is logged already
  stays as it is.
- **Rejected:** keeping the logged outcome whenever earlier origins are missing. Batches that return before their stripes need the evaluation.
- **Test:** `the_batches_that_a_release_without_origins_has_salvaged_stay_as_they_are`.
- **The rest,** which a model found by reading: if the branch had no sealed write, an upgraded server still applied a write that 0.3.0 had listed
  as a conflict, and that staff may have repeated. After a forced recovery, a server now logs one start record ahead of its first write. The batch
  writes before it stay as they are. Its test is `an_upgrade_applies_no_write_that_an_earlier_release_has_logged_as_a_conflict`.
- **Cost:** one position of the log.
