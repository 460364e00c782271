# A read failed within a complete subscription

Found by the model of answers (seeds 15007 and 880001929 at 1230a16), after the fix of
[not_found_after_own_saved_patch](not-found-after-own-saved-patch.md).

**Cause.** A later page of a first load omitted a record that the device had edited and another had then deleted. The subscription showed it
missing as of its first page, before that edit, so the edit seemed to prove an unknown creation.

**Fix.** A page stores the absence of each record whose own writes it includes.

**Test.** `a_record_that_a_later_page_omits_is_missing_despite_an_own_saved_patch`.

**The check.** The model accepts an error only where no answer is right: the record was created after all that the device knows of it, the
device has the receipt of its edit, and has not replaced it since. Withholding that receipt until the record arrives would avoid the error,
but a refused fetch would then stall all writes of the device.
