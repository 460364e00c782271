# Fragments as timed bursts

0.5 has [a later form](link-bursts.md) of this design. This one is part of [a patch of 0.3.0](../experiments/timed-bursts/run), which also has the scripts named here.

## Problem

With [turns over QUIC streams](airtime-scheduler.md), the reference lost 10.9 s to acknowledgements, retransmissions and gaps between
turns, and took 139.5 s with hidden groups. A hidden station cannot send beside a burst: its lone frames are dropped, and its aggregates
wait for the end, destroying one frame of the burst at each attempt. So each turn's retransmissions slowed the next turn.

## Options

| Transport | Result |
|---|---|
| quinn, configured | The state before. It remains for phones of 0.2.0, background pulls, and paths that drop large packets. |
| Datagrams under the connection's keys (chosen) | Below. |
| quinn-proto driven directly; a patched quinn | Not built. Either could delay acknowledgements, but QUIC repeats what it has not seen acknowledged, so the sender still could not be silenced. |
| Parity packets in place of a second turn | Not built. By calculation, covering 97% of the turns wastes 2 to 6% of their airtime; a turn for the lost ranges costs about 1%. |

A request carries its start time on the device's clock, which the server derives from the least delayed packet. It also carries it as a
delay, which bounds the error. Grants therefore go out early, and short turns follow each other without a round trip between them.

## Steps

Single runs on three cores of a busy machine: 167 devices, 121 MB stored, 30 writes and reads a second, the links of `reference.toml`.
Each row includes those above it. The roofline is 47.1 Mbit/s.

| Step | Serving, s | With three hidden groups | Their steady pull, Mbit/s |
|---|--:|--:|--:|
| Streams | 29.7 | | |
| Timed bursts | 25.6 | collapsed repeatedly | 25 |
| A pause for displaced bursts, a limit on unfinished ones, and the bound on the clock's error | | 32.7 | 35 |
| An adaptive guard time, and fragments named by 8 bytes | | 32.3 | 35 |
| Prompt acknowledgements of notices; voters probe together with their answer | | 31.9 | 35 |
| The pause for heartbeats starts when the link is idle | | 33.8 | 34 |
| The answers to heartbeats are spaced | | 31.2 | 38 |

With 417 devices, the pull alternates between 45 and 41 Mbit/s: every other second has the pause for 63 heartbeats and 42 progress
notices. The notices replace the keep-alives of all other devices, which had been stretched to 75 s and so hid a restart of the server.

## Full size

On one machine, the reference took 73.3 s over streams (one run), and 68.5 to 69.6 s with bursts and [the lazy ingest](lazy-ingest.md).
These scenarios were last run over streams, once each:

| Scenario | Ready, s | Drain, s |
|---|--:|--:|
| `adverse` with `link.rts=true` | 89.5 | 38 |
| `reference` and `adverse` on a shared queue (0.2.0: 63.9 and 72.2 s) | 73.7; 79.6 | 20; 28 |
| `adverse` with three hidden groups | 14% restored after 160 | |
| `pockets` | 74.1 | 4 |
| `poor-wifi/night-outage` | 134.2 | not settled after 130 |
| `poor-wifi/swapped-rates` | 120.2 | 22 |

## What failed, and wrong guesses

- Start times by the device's clock alone were up to 180 ms early, because all its packets so far had waited for the channel.
- Without a limit on unfinished bursts, 30 probes of hidden stations jammed each other for a second.
- Sending heartbeats to the farthest devices first shortened the pause, but made all answers arrive at once. Half were retried.
- Progress was measured in offsets, so packets that a shared queue had dropped counted as delivered, and the sender limit rose to 17.
- Ending a burst whose last packet was lost recorded a late arrival, and the next turn of that device was planned at 86 ms for one packet.

## What remains

With hidden groups, the guard time takes about 7% of the airtime, displaced turns and retried heartbeats about 10%, and the handshakes
and probes of the first seconds still collide. The tail is still read over streams, in turns of 9 kB while devices connect.
