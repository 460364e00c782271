# `check` passed while a seed's writes were not salvaged

- **Found by** a model tester, with the case `check_passes_before_seed_tail_is_salvaged`.
- **Symptom:** `check` said Ready 10 s after a start with a newer seed. The operator removed the seed, the server died, and five saved records were gone.
- **Cause:** batches wait 30 s for the outboxes, and readiness knew nothing of a salvage.
- **Fix:** the verdict is "at risk" while the seed is being verified or recorded, while batches wait, and while a source can be read.
- **Test:** `the_check_passes_only_once_the_batches_of_a_newer_seed_are_salvaged`.
- **Cost:** a site that has given up batches is "at risk" for 30 s after each start of its server, which reads them again.
