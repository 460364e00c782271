# Polling hidden stations

Polling is not in the product. It is `experiments/hidden-stations` in [a patch of 0.3.0](../experiments/timed-bursts/run). [Its results](#results) say what it still lacks. [Time slots](uplink-slots.md) were tried again later, for small sites.

## Problem

With stations that do not sense each other, [the pace](overload.md) did not prevent a collapse. In `write-path/hidden-slow.toml`, eight phones
at 1 Mbit/s saved about a tenth of their writes, with the cell 95% busy. A trace of the lab's medium showed why:

- A packet at 1 Mbit/s lasts 12 ms, which exceeds a radio's longest backoff. Two hidden senders therefore collide in all seven attempts.
- Any hidden packet destroys it, and is itself repeated until it has destroyed the next attempts too.
- A radio repeats an aggregate frame for 500 ms, and a retry with its probes is one.
- All stations defer to a long packet of the access point, and then start together.

## Options

Most were first compared in a throwaway simulation: the lab's cell, the real exchange and a simplified service, one run each. *Small* is
`hidden-slow.toml`. *Large* has 420 devices, a fifth of them slow, in three hidden groups.

| Option | Small: phones' median time to saved | Large: slow devices' writes a second |
|---|--:|--:|
| The pace alone | 14.8 s | 0 of about 60 |
| The pace also follows the collisions; retries without probes | | 1 of 60 |
| That, one turn at a time, and for *Small* a round every 300 ms | 5.8 s | 3 of 60 |
| Slow stations split packets into pieces of 1.7 ms | 8.6 s | |
| Time slots: frames of 64 ms, with a contention phase for short packets and granted windows | 7.2 s | 5 of 60 |
| **Polling** | 0.4 s | 25 to 31 of 40 |

Time slots were also built in full. `hidden-slow.toml` did not settle, and `overload-hidden.toml` still saved almost nothing during its overload. They have no feedback: one collision of a long packet lasts 80 ms, which
spoils the following windows, whose packets then do the same. Assuming 1 Mbit/s for unmeasured devices made 420 fast ones wait for seconds.

Polls go out in groups, and the next group waits for the responses to the last. What each later change removed:

| Change | Cause |
|---|---|
| A group's timeout grows with its missing responses | With a fixed 15 ms, *Large* saved 86 writes a second at a load of 900; with this and shorter groups, about 300 |
| A slow device has a group to itself, and time for seven attempts | The next group destroyed its repetitions: 1 of 49 attempts succeeded |
| Long packets to slow devices wait for the end of a group | They made ten responses start at once |
| Link probes are short and rare | Repeated probes of 12.6 kB were most of what the phones had to send |
| A device's cost is the median of five samples, bounded by its quickest response | On a busy host, a quarter of a phone's samples looked fast. The delay of responses alone made 7 of 12 tablets look slow |

Polling costs latency, since a cycle over 420 devices takes over a second. So it starts only when the uplink loses clearly more than the downlink.

## Results

Release builds ran alternately, three times each: `experiments/wifi-service/run` with a live phase of at most 75 s. Many runs of
600 devices hit the time limit of 100 s before their report, often because the restart after the preload took over a minute.

| Case | Without polling | With polling |
|---|---|---|
| `slow-drain`: ready | Never, within 30 s | 21.1, 16.8 and 15.7 s |
| `slow-drain`: 3,000 queued writes | Not drained 30 s after the spare's start | The same |
| `hidden-overload` | Not settled in two runs | Settled in one of two |
| `hidden-drain` | Not settled in three runs | Not settled in two |
| `adverse-drain`, which has no hidden stations | Settled 47 s after the spare's start, in one run | **Polling started in two runs, which did not settle.** The third settled after 50 s |

On a busy machine, `hidden-slow.toml` with 200 kB of history settled in both runs of an unoptimized build with all the changes above; the second had a larger backlog and 45 s to settle. On an overloaded one, seeds
5, 6, 9211 and 20096 of `random.toml` had not settled when they ended or were stopped, and the last two saved almost nothing in some runs.
Such a build takes up to 20 s to encode a bundle, but another cause is not ruled out.

Before polling can be adopted, those seeds must settle, and its trigger must tell hidden stations from a crowded cell.

## Devices of 0.2.0

They cannot be polled. A QUIC receive window of 300 or 900 bytes, opened for one phone at a time, does shorten their packets. The cell still collapsed,
because their handshake packets of 1,200 bytes then took 19 to 30% of the airtime, and almost none arrived. This remains open.
