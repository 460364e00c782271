# Compressing single writes, batches and seals

## Problem

A write crosses the link once from its device and several times more as fragments of its batch. Would a stronger
compressor than zstd -3 pay for itself on so little data?

## Options

Bytes per write of the default profile, which has 1,817 in the trace, from `measure_segment batches`. CPU time per write is
in parentheses, in microseconds of an AMD EPYC core.

| Writes | zstd -3 | zstd -9 | zstd -3 with a trained 64 KiB dictionary | Segment block |
|---|---|---|---|---|
| 1 | 1,074 (30) | 1,055 (89) | 490 (17) | 1,074 (6,544) |
| 8 | 701 (15) | 682 (64) | 439 (13) | 683 (3,190) |
| 64 | 486 (8) | 463 (35) | 411 (11) | 316 (991) |
| 256 | 390 (7) | 361 (29) | 367 (9) | 208 (622) |
| 18,000 (a minute at peak) | 192 (7) | 160 (23) | 195 (7) | 54 (101) |

## Decision

Messages and batches keep zstd -3, and seals use segment blocks.

- A segment block would add 25 to 160 ms to the time to save a batch of 8 to 256 writes.
- A trained dictionary halves a single write, but gains little on the full batches of a drain, which is when the link is the
  limit. Tail recovery would also have to recover the dictionary first. It is the option to build if steady load ever fills
  the link. [small-messages.md](small-messages.md) has what was built then.

## Compressing a batch against its predecessors

Only servers read batches, so such a context would show nothing to a device, and a seal would delete it with the tail. Bytes per write
for 64 batches of 12 trace lines, with the `zstd` command:

| Context | Bytes | Of the reference's 9.5 Mbit/s, it would save |
|---|--:|--:|
| None, level 3 (today) | 613 | |
| None, level 15 | 569 | 0.3 |
| Chains of 4 batches, level 6 | 450 | 1.2 |
| Chains of 16 | 347 | 1.9 |
| Chains of 64 | 262 | 2.5 |

It is not built. A batch would be readable only with all earlier ones of its chain. The first batches of a lost branch have their
predecessors in the main log, which may be sealed by then, so salvage would lose saved writes that it restores today.
