# One scheduler for all airtime

0.2.0 pulled from dozens of holders at once, each paced by Cubic. That fills a shared queue, but on Wi-Fi the senders collide:
the pull reached 26 Mbit/s, and the reference was ready after 131 s. In ns-3, one unpaced sender at a time gets 47 Mbit/s.

Each figure is one run of a full-size scenario on an 8-core virtual machine. Unless it says otherwise, the outage was cut to
30 s and the load to 20 requests a second, which takes 2 to 5 s off the time to ready. Each row includes the rows above it.

## Roofline of the reference

| Part | Seconds |
|---|--:|
| 337 MB at 50 Mbit/s | 53.9 |
| Headers, and the retransmission of 2% | 4.5 |
| Election, 420 handshakes, the tail and the manifest, before the first long turn | 3.7 |
| Grants, acknowledgements and heartbeats with their collisions, and the gaps between turns | 10.9 |
| Decoding the last stripes | 1.0 |
| From serving to ready | 2.2 |
| **One run at full load,** before the last row of the next table | **76.2** |

## Steps

| Step | Reference | Adverse |
|---|--:|--:|
| Turns of 80 ms, one at a time | 30 Mbit/s | 42 s until the election |
| [Admitted handshakes](transport.md#admitting-handshakes) | connected after 3.5 s | after 5 to 6 s |
| Turns pause while the access point has a queue | 36 Mbit/s | |
| Stripes ordered by their holders, so that a turn carries up to 2 MB | 78.5 s | |
| A quota of 1.45 equal shares, so fewer devices are probed | 77.9 s | |
| A wider burst window, and acknowledgements only by timer | 73.2 s | about 100 s |
| Lead time steered by the gaps, short trials, and probes granted early | 73.6 s | 94.3 s |

Five cells of 50 Mbit/s took 28 and 32 s before the last row, and 23.4 s with it. The released code took 31.5 s at full load, so that
gain is unconfirmed. `swapped-rates.toml` took 104 to 107 s then, and 120 s later; the cause is unknown.

These later changes were measured only together, and took `adverse` from 101 to 103 s to 89 to 98 s at full load: no change of
voters during the pull, fewer probes, a milder pace for slow devices, and paced recalls after an outage. With them, `night-outage.toml`
fell from 178 s to 119 and 134 s, and the reference with only phones of 0.2.0 from 116 to 106 s.

In three alternating runs of the reference at `--scale 0.15`, 0.2.0 took 28.3 to 30.0 s, and a build before the last row's early
probes 17.3 to 18.1 s. Each ran in its own lab.

## The transport

Only quinn's configuration was built. A congestion controller of our own raises the window while granted messages are
unacknowledged, which also lifts the pacing, since quinn paces one window per round trip. The acknowledgement frequency
extension leaves one acknowledgement in 25 to 50 ms. A burst then runs at 3.7 to 4.0 packets per millisecond, of a possible 4.17.

Driving quinn-proto directly, a patch of quinn, and fragments as datagrams were **not built**. The packet traces show what
they could gain. quinn caps the acknowledgement delay at the round trip, so a turn of 200 ms draws up to eight. Each turn also
leaves one to three retransmissions, which land in the next turn. With hidden stations these destroy whole aggregate frames,
and the pull falls from 41 to 33 Mbit/s.

## The sender limit

Nothing tells the server which device is in which cell, so it tries the neighbouring limit and compares the airtime that is
delivered per second.

- Trials of a fixed 400 ms cost 2 to 3% of a short rebuild in the link model. A trial now ends after 120 ms if its result is clear.
- After a collapse, the old mean of a higher limit looked better than the current one, and the limit climbed in one cell.
  Only a trial raises it now.
- Random senders often share a cell, so five cells settle at 7 to 11 senders and deliver 3 to 4 cells' worth.

## What failed, and wrong guesses

- The collapses looked like collisions between turns. Their cause was the access point: it gets the channel no more often than
  one station, so its queue grew during bursts, small messages timed out, and their retries lengthened the queue.
- Keep-alives, progress notices and ensemble changes reach every device, and each such broadcast stalled the pull. They are now
  rarer during a restore, and heartbeats go between two turns.
- The lead time first rose whenever a turn began later than planned. Overlapping turns are late too, so it rose until all overlapped.
- A probe between two long turns left the link idle for up to 70 ms, because the next grant could only follow it.
