# Sleeping phones and dead sockets

A phone in a pocket is frozen and deaf to broadcasts, and its sockets die at each reconnection. Release 0.1.0 told its host nothing
and never rebound. Rejected options were estimated, not built.

| Decision | Rejected |
|---|---|
| Holders wake every 60 s, and every 10 s early in an outage | 15 minutes would wake 7% of the phones during a rebuild |
| A suspended device says so in its report, and is kept out of the sets | Inferring it from short sessions fails for phones that stayed awake through a rebuild, and then leave together |
| A searching device broadcasts a probe. If none arrives, the server sweeps its subnet | 400 phones that each sweep a /22 would cost minutes of airtime in ARP requests |
| The socket is replaced under the QUIC endpoint, on the same port | Restarting the endpoint drops every connection, and the old one holds the port while it drains |

## Results

On one build and history, the reference served after 61.4 s, the sleeping variant after 61.8 s, and with no phone waking at all after
64.4 s. We had expected the wake-ups to decide the time. They gain at most 3 s here, because the 94 devices that stay awake hold k
fragments of every stripe. A site in which only the tablets stay awake was not measured.

Time to saved doubles, from 66 to 139 ms. The slow fsyncs and the power-save delay were not measured apart.

## What failed

- The first version rebound only while it received nothing. A socket with an outdated network mark still receives beacons, so it
  dialled for ever. A failed send now also rebinds.
- The lab gave the writes of a sleeping group to the next awake device. One absent phone then had 25,000 pending writes, and the run
  did not end. The load now maps onto the awake devices. Those runs served after 65.5 and 66.2 s, against 66.6 and 66.7 s.
