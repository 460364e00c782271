# The pull scheduler

All runs use `scenarios/restore/`. The [airtime scheduler](../docs/architecture.md#turns) has since replaced the window. Each
figure is one run, on a host that other jobs shared.

## Pull or push

| Restore | Time to ready | Link bytes | Peak memory of the spare |
|---|--:|--:|--:|
| Pull k fragments of each stripe | 19.8 s, 19.9 s | 106 MB | 0.6 GB |
| Every holder sends everything | 70.6 s | 395 MB | 1.1 GB |

Congestion control keeps the link full under the stampede, so it does not collapse. It loses because nearly all n
fragments cross the link before the last stripe has its k. The experiment ran with 150 devices only.

## Slow stations

The scheduler first gave every holder an equal share of bytes. With 30 of 150 devices at 2 Mbit/s, that took 111.5 s
instead of 19.9 s. Latency should not identify them, because all packets wait in one queue, so each response is now
charged the gap since the previous one, and the holder with the smallest sum is asked next.

The expectation was about 22 s. The result is 77.5 to 81.9 s, with `plain` unchanged. The likely reason is that a slow
response arrives in several flights, so most of its airtime is charged to the fast responses between them. The cure is in
[airtime-costs.md](airtime-costs.md).

## Power loss halfway

Stripe files were not fsynced, on the argument that they can be pulled again. A spare that lost power after 12 s then
moved 107 MB, as much as an empty one. They are fsynced now.
