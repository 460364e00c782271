# Recovered batches stay in extents

**Departs from the first design's rules S6 and D2**, which placed all recovered batches as a *recovery stripe*, named
that stripe in the register, and dropped the old extents. Also adds to rule S5 the reuse of the server's own batches.

## Problem

A batch that a spare keeps may have only k holders. Once the spare serves it, it must survive like a saved one.

## Options

| Option | Cost |
|---|---|
| Recovery stripe | The whole tail crosses the link again, with a stripe's fourfold redundancy. A full tail is 16 MiB raw, or about 6.5 MB at 700 bytes a write, so this takes 26 MB and 4.2 s of a 5 s budget (computed; it was not built). It also needs a second format for recovery, and a third kind of listed stripe. |
| Rewrite only what lacks holders (chosen) | Nothing in the usual case: with 600 devices and two members destroyed, the spare recovered 988 batches, rewrote none, and committed the restore point 83 ms later. |

From the first batch with fewer than k + 2f *present* answers, the batches are saved unchanged on a new ensemble. One
commit closes the old extents before that batch, and opens the new extent at it.

## Why it is safe

- A batch that stays has k + 2f holders, each of which has just read its fragment back. That is the bound of rule T5 for
  a stripe. Its extent is closed, so no successor can cut it; a successor waits for it.
- A rewritten batch has w holders before the value is proposed. Whoever adopts that value, committed or not, finds at
  most n − w + f *absent* answers for it, one fewer than a cut needs.
- Until the proposal, no value lists the new extent. If the spare dies then, the old extents are intact, because nothing
  is deleted before the epoch's first commit.
- A local batch counts only if a hash chain connects it to the recorded end of a closed extent, or if it belongs to the
  open extent's epoch. That epoch created one batch for each position, so keeping it is the same as decoding it.

The price: until the next seal, the recovered tail depends on the old ensemble and not on a wide stripe.

## Evidence

`pallas-sim --seeds 0..8000` found no violation. A tail was rewritten in 6,516 seeds, a closed extent recovered in 4,940,
and a local batch reused in 3,360. The server died during the rewrite in 650, and during the commit in 723. With the
rewrite disabled (mutation `NoTailRewrite`), seed 7 fails.

## The margin during a long restore

A saved batch may stay on k holders until its seal, and a blocked restore never seals. Rewriting such batches at once would put up to a
minute of writes on the link in every rebuild with an absent member. The server instead waits until the restore is blocked, or has
taken 150 s, and then saves the whole tail in a new extent. It does so again whenever the holders leave. The copy uses no recovery
reserve, and starts only if the members have four times its size free, so it cannot take the room of the seal.
