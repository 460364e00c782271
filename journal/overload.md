# Overload of a cell

On Wi-Fi, more senders cause more collisions, and their retries cause more still. The server therefore measures the link's
queue, and tells each device how long to wait between exchanges. Requests combine meanwhile, and writes beyond the credit
move to [turns](backlog-drain.md).

Each figure is one run with 420 devices, unless noted. A load of n means n writes and n reads a second. No run changed its epoch.

| Cell | Load | Result |
|---|---|---|
| Uniform, 0.2.0 | 600, then 1,800 | Writes take 55 s and 49 s in the median, and still 23 s when the load has been normal for 10 s. |
| Uniform | 600, then 1,800 | Writes take 0.35 s at 600. The backlog is gone about 12 s after the overload. |
| `overload-slow.toml` | 400, then 1,200 | About 715 writes a second are saved at 1,200, and 6% of the reads fail. 10 s afterwards, about 96% of the writes are saved. |
| `overload-hidden.toml` | 120, then 450 | **Collapses:** almost nothing is saved at 450, and the quorum is lost. It recovers 10 to 25 s afterwards. |
| Hidden and slow stations | 50 | **Collapses.** |
| 20 devices in three hidden groups, 8 of them at 6 Mbit/s | 40 | The slow ones save in 89 ms in the median; with 0.2.0, in 13 s. |
| The same at 1 Mbit/s | 40 | **30% of the writes stay unsaved**, as with 0.2.0. |

Hidden stations collide for the whole length of a transmission, so one slow station jams the others. The collapse is faster
than the pace arrives, and the keep-alives, probes and handshakes of 420 devices then sustain it. It did not end at all until
the server withheld its probes and advice, and the devices most of their keep-alives.

What did not work:

- A device that slows down on its own at the first delay, with a pace that grows quickly: the pace stays at its maximum.
- One pace for all devices. The slow ones use most of the airtime, so the interval is proportional to a device's cost.
- For seeds 5, 6, 8 and 9211 of `random.toml`, whose phones save almost nothing: a pace of up to 1 s or 3 s, or more frequent
  turns. A packet at 1 Mbit/s lasts 12 ms, so the other stations would probably have to pause for its turn.
- A credit of one write. A turn for the second costs more channel accesses than it saves.
