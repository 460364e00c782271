# The checks of 0.4.0

Each check names its commit, and does not cover later ones.

## Cost of the fixes

    pallas lab run scenarios/reference.toml --output out --seed SEED --set workload.seed=1 --preload-cache cache

Release builds of 0.3.0 and of d0afe5b ran the reference at full size, without the events after the rebuild. They alternated on an otherwise
idle machine with 32 cores, and each preloaded its own site. No run had a violation.

| Seed | Ready, s: 0.3.0 | 0.4.0 | Drain, s: 0.3.0 | 0.4.0 |
|---|--:|--:|--:|--:|
| 4301 | 72.9 | 75.0 | 16.5 | 20.2 |
| 4302 | 73.0 | 74.0 | 17.5 | 16.3 |
| 4303 | 73.6 | 74.0 | 17.1 | 17.8 |

Both stored 337.5 MB, and their times to saved differ by less than those of two seeds.

## Machine faults

`machine-faults.toml` ran on one overloaded machine with an unoptimized build of f16683d. The lab's `power_loss` replaced the machines' faults: 32 times, one
server, ten devices or all nodes lost power for 2 to 20 s. The site reached epoch 44 under about 60,000 writes, with no violation.

## Simulator

Seeds 920000000 to 920007799 ran on d0afe5b. Blocks of 150 took turns at no option, `--floods`, `--erasures`, both, and `--second-addresses`.
Only 920000465 failed, with both. Its returned phones kept their older register value under rule D3, so none knew of the last seal.
fece578 fixes that. The seed no longer has that schedule, so only the tests of that commit show it.
