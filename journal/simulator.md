# The simulator, and what it found

The design's pre-vote, certificates, repair, outbox, forced recovery and liveness had only been reasoned through. The
simulator had to test them on the production code, at a cost that allows a million seeds. docs/guarantees.md lists the
defects that it still finds.

## Decisions

**What progress to require.** Healing every device hides the bugs in which a server waits for a device that it does not
need. A fixed count of devices is wrong too, because the sets move. So the simulator computes from the true stores which
devices suffice, for every value that a candidate could adopt, and cuts off the rest. It checks that again twice a second,
because a server may propose a set just before its members are cut off. Bug 2 below shows only with a bare quorum. Within
the fault bound, the computation can only add devices; it can never excuse a stall.

**Rule checks beside the promises.** With 2f spare members, a lowered quorum rarely reaches a client. A monitor therefore
restates each quorum and watches the wire. With it, each of the 21 mutations failed within the first 14 seeds. Before
the check of rule W3 existed, `ReleaseUnsealedWrite` survived a minute of seeds on a loaded machine.

**Real cryptography.** The plan was to cache signature checks. The first version took 65 ms a seed with real Ed25519,
encryption, erasure coding and wire encoding, so no hook was added.

**Faults by phase.** With faults at random times only, 200 seeds never damaged a fragment between its listing and its
fetch, and never saved a write after the successor's certificate. Three in ten faults now wait for a random phase, and a
zombie may keep every device that its successor can do without. Both states then appeared.

**Fuzzing inside the world.** Random bytes almost never pass a decoder and an epoch check. Messages are therefore altered
in flight as typed trees, so that they arrive in the state that expects them.

## Bugs in the product

| | Found by | Cause | Fix |
|---|---|---|---|
| 1 | 3% of seeds, rule S5 | A later generation's trim record replaced the earlier one, so a device called trimmed batches *absent*. | Missing batches of an earlier generation are *unknown*. |
| 2 | 2 of 20,000 seeds, progress | An outdated clone joined on an older connection. The proposer forgot that voter's acceptance and never asked again. | Send the value again. |
| 3 | 1 of 20,000, progress | A failed write of the genesis value was never repeated. | Repeat it after the fault backoff. |
| 4 | 1 of 20,000, progress | A device refused a server's only probe under a revocation that never committed, and was left out when that server won. | Probe unreported devices on winning. |
| 5 | 4 seeds between 200 and 225, livelock | With a drain period of zero, a standby repeated a declined prefetch at once. | Wait at least the retry delay. |
| 6 | fuzzing | An outbox row with an impossible sequence or range made the device panic or loop at every start. | Treat such rows as unreadable. |
| 7 | fuzzing | Positions near 2^64 in a register value overflowed. | Refuse the message when it is decoded. |
| 8 | fuzzing | After a notice with a huge number, a device ignored all later ones and renewed its watch without end. | Take the sealed position from every notice. |
| 9 | fuzzing | A tail index that named 2^64 positions made the device look up each. | Loop over the stored keys. |
| 10 | about 1 in a million, progress | A device that returned after a forced recovery applied its old sealed position to a new extent, which reused that position. It answered *unknown* instead of *absent*. | A trim covers only its own generation. |
| 11 | about 1 in a million, own writes | Salvage logged a write without its predecessor. The returning author took both for included, and read a counter that was one too low. | After a forced recovery, repeat a read until receipts show that it has no gap. |
| 12 | about 1 in a million, exactly once | A large write's outbox entry became unreadable while its chunks were being logged. The server admitted the placeholder too, so the id was logged twice, first as `lost`. | The placeholder waits for the large write, and is then a duplicate. |
| 13 | about 1 in a million, progress | A clone's late inventory replaced that of the clone from which fragments were requested, so the member counted as *unknown*. | Take inventories only from the active connection. |

No seed lost a saved write. Only bug 12 gave a wrong answer within the fault bound. The first run of 1,080,000 seeds had four
failures: bug 10, the second hole below, and one false alarm twice. The next 240,000 found bug 11, and the next million
bug 12. A million fresh seeds then found bug 13, and the same range was run again after its fix.
At about one new bug in a million seeds, a clean million does not show that none is left.

## Holes in the design

**Two orders can certify one epoch** (2 of 20,000 seeds). An order that excludes a whole quorum needs no promise. If its
spare dies before a reachable device has stored the certificate, the next spare requests the same generation and claims
the same epoch. No set of devices can prevent this, because the order exists to do without a quorum. A random epoch
number would avoid the equal versions, but leave two histories in one generation. So the signer must never sign a
generation twice, which `pallas restore sign` and the simulated operator now ensure.

**An order fences nobody** (predicted, then seen in 1 of a million seeds). Five of the seven excluded voters returned
just as the recovered server died, and elected a server of the old generation before it met any other device. This is
not fixed: no message can reach devices that are away, and to them the election is an ordinary one. docs/guarantees.md
states the limit, and the simulator now brings excluded devices back one at a time.

**A forced recovery can lose sealed writes**, if no survivor holds the last committed value. Witnesses cover the loss of
all voters, but not a flood that spares only a team that was away. The simulator requires what was sealed before the team
left.

## False alarms

- A holder that crashed between its fsync and its acknowledgement was not counted, so rule S6 seemed broken. The monitor
  now also counts what a member lists. The first version of that missed such a fragment if it was damaged afterwards, so
  two seeds in a million healed one device too few.
- A device may promise an epoch to the winner after the certificate has overridden its promise to a loser (rule S4). The
  check of rule S3 now applies until the epoch is certified.
- Three armed deaths in a row, each at the first seal after 60 s, used up the progress timeout. It now counts from the
  last death.
