# `check` passed while a seed's writes waited behind a missing stripe

- **Found by** a model tester.
- **Symptom:** the operator was told that the seed may go, an hour before its intact later writes were salvaged.
- **Cause:** a source counted as pending only if it would be read within 5 s.
- **Fix:** it counts if it will be read without a further stripe.
- **Test:** `recovery/check_passes_while_writes_await_gap.py`.
- **Cost:** `check` says "at risk" during that hour.
