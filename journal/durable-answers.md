# Answers after a power loss

The counts are those of [a patch of 0.3.0](../experiments/timed-bursts/run). The product has its design, except that a receipt takes an fsync too,
and that an unchanged record is still rewritten.

Changes to the cache took no fsync, so after a power loss an offline read could return a value older than one already shown.
While the older value can still be served, at least one bit must be durable before the newer one is shown.

| Option | Verdict |
|---|---|
| An fsync for each change of the cache | One per read and per poll of a subscription |
| Empty the cache after an unclean stop | A phone whose battery dies in an outage loses its ward's records |
| **An fsync before an answer, only if an unsynced change supersedes a stored value** | Chosen |

A first copy, an unchanged record, the result of own writes, and updates that nobody reads take none. A change by another device, an
eviction and a rejected write take one, shared by all changes until then. In exchange, an unchanged record is no longer rewritten for its
new position: a repeated list of 100 records wrote 100 rows, and now writes none.

A phone outside the ensemble read, patched and read again one of 20 records, 40 times, while another device made 10 patches. These are
the store's own counts, from three alternating runs:

| | Fsyncs, 0.2.0 | Now | Flash bytes, 0.2.0 | Now |
|---|--:|--:|--:|--:|
| Without lists | 80 to 82 | 86 | 401 to 414 kB | 406 kB |
| With 20 lists | 84 | 90 | 856 kB | 426 kB |

A first copy can still be lost, as in an eviction: a read of it fails, and a partial page omits it. The model of answers has a third
run in which each restart is a power loss.

## Large answers on a slow link

In six simulator seeds an app asked for the whole log twice a second, and each answer took 2.7 s. Up to 60 were queued, so the
small fetches that an answer needs timed out behind them, for ever.

| Option | Verdict |
|---|---|
| Defer a repeated query once its predecessor has timed out | Was in place. It starts after 30 s, and then releases all at once |
| Coalesce equal queries | Misses queries that differ |
| **After a large, slow answer, send one query at a time, newest first, and widen with each quick answer** | Chosen. Fetches are exempt |
