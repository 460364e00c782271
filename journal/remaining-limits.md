# Limits that no fix can remove, and suspicions that did not reproduce

A model developer examined these for 0.4.0.

| Limit | Why it stays |
|---|---|
| Damage to both copies of the last write before a power loss is reported as `has_interrupted_write`, not as `lost` | The bytes equal those of a write that was never accepted. [All other double damage is logged as `lost`](bugs/double-damage-hides-lost-write.md). If the marker is destroyed too, nothing is left that counts the writes, and `repair_count` reports the damage |
| A row of a full outbox of 0.1.0 keeps one copy until there is space | A second would exceed the cap, and the row had one before |
| An attachment that was accepted offline, and for which the site has no space, delays its device's later writes | Saving those first breaks promise 4, and dropping it breaks promise 5. Giving it the records' space would stop every device instead of one |
| A later part of a history, imported alone, is refused for a record if one of its writes equals one that the site has | The log keeps no exported position, so an overlap cannot be told from a repeated write. The import lists the record, and passing all parts to one command imports it |

| Suspicion | Result |
|---|---|
| A lasting receive error hangs the server | Not reproduced. On a socket whose every receive fails, quinn's loop yields after Tokio's task budget, so timers still run. It does keep one core busy. A socket that pauses was written, and dropped because its test passed without it |
| Bulk writes stall with `--seal-size` above 64 MiB | Not reproduced. A bulk write that waits for its share of the tail requests a seal (`needs_early_seal`). With `--seal-size 1GiB --seal-interval 1h`, 7 real devices saved nine attachments of 10 MB, and the server sealed after about every 35 MB |
| A device reports a repair after ENOSPC | Not reproduced in 9,000 openings with a disk that fills at random: `a_lack_of_space_is_not_taken_for_damage` |
| Erased values in attachment chunks in transit | By reading: an answer with a chunk passes [the same check](bugs/erasure-during-slow-read.md) as any other, and rule E4 empties each later part of an erased upload |
