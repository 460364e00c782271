# A rebuild's progress and time left

In one run of 0.2.0 at 10 Mbit/s, the bar stayed at 99% for about 30 s. That run was not reproduced, but two causes were:
the unsealed batches were not counted, and surplus fragments counted as progress.

The figures are from single lab runs: 40 devices, 10 Mbit/s, 2% loss, the server and two ensemble members destroyed
after 50 s, and the spare's status polled twice a second. `field` has 17 MB of stripes and 3 to 4 MB of batches;
`attachments` has 18 MB, and 7 MB or more. The error is that of the time left, in about 16 evenly spaced samples, while
more than 5 s remain.

| Estimate | `field` | `attachments` |
|---|---|---|
| Stripes only (queue medium; five times the writes in `attachments`) | +20 to +280% | +100 to +480%; 16% after half of the time |
| With the batches, and the rate of the last 10 s instead of 20 | -38 to +5%; 99% for 3 s | not measured |
| And what the puller lacks, instead of the size less what it received. **Chosen**; two runs | -21 to +25% | -54 to +22% |
| And a rate without surplus fragments, on an early airtime scheduler | 0 to +87% | -36 to +77% |

The last option looked more exact and was worse: the surplus was a third of the traffic at first and little later, so the
link's rate predicts better. It also showed 37% and then 5%, because the batches arrived before the manifest. The bar now
stays at 0 until the manifest is read.

The chosen estimate misses 30% while a large tail is arriving. Inventories name positions and no sizes, so the tail is
extrapolated from its first batches (4.2 MB of 9.8), and batches arrived twice as fast as the stripes after them. Once the
tail was in, the error was -27 to +22%.
