# Below format level 4, an overwrite that was salvaged out of order was not listed

- **Found by** a model developer.
- **Symptom:** the overwritten value was in no conflict.
- **Cause:** a copy of an overwrite needs `Authorization::Salvaged`, which older servers cannot decode. Salvage still resolved the late write's conflict.
- **Fix:** below level 4, the overwritten value is listed as a `conflict`, as 0.3.0 listed the late write.
- **Rejected:** to put the old value and overwrite it in a second write. Reads in between would be wrong.
- **Test:** `an_overwrite_that_returns_out_of_order_is_listed_below_format_level_4`.
- **Cost:** both values are shown, but with another outcome than in the branch.
