# Shares of the link for six classes

## Problem

Only the tail of a rebuild outranked other transfers. Subscriptions, attachments and maintenance shared one fixed period, 7 to 25% of the link,
in the order of their polls. A standing queue then reduced every class to one turn a second.

`apps.toml --scale 0.2` showed the result. It saved 215 of 230 writes a second while the link carried only 16 Mbit/s, so a false verdict of hidden
stations was suspected. That guess was wrong: the server made no verdict. The airtime was 100% from the first second, with 3,900 accesses a second,
because subscriptions polled as ordinary reads. One run each, on a shared machine, before subscriptions were pushed:

| Build | Time to saved, p50 | Photo until saved, p50 | Ready | Drain | Settled |
|---|--:|--:|--:|--:|---|
| 0.4.0 | 0.65 s | 28 s | 26.1 s | 86 s | after 194 s |
| With the gate | 0.64 s | 25 s | 28.1 s | 44 s | not within 240 s |

## Choice

- A class yields to the higher ones that wait, down to its minimum share: 10% for succession, reads and backlogs, 8% for subscriptions and
  attachments, and 5% for maintenance. An outranked turn does not wait for an idle link, which it would never find.
- Requests and rounds take no turns. The classes below backlogs therefore share a *spare share*, which grows by 25% of the link a second, and falls
  by a factor of e in 150 ms while packets queue for over 30 ms, or up to 50 ms in a [quiet cell](snapshots.md#a-single-load). In [frames](link-slots.md) it limits every class.
- The minimum shares replace the one turn a second of a standing queue. A backlog's turn is often 3 ms long, so that had been a share of 0.3%.
- Maintenance never takes more than a quarter of an idle link. A seal that has taken 8 s inherits the class of subscriptions.

`link/tests.rs` measures every pair of classes on one modelled cell. A lone class gets over 85%, and a lower class takes 4.5 to 11% from it.

## What failed

- Counting the turns in flight by urgency: saturated subscriptions left maintenance 0% of the link. An outranked class now counts only its own.
- A credit of 16 ms for a late turn: maintenance got 3.2% instead of 5% beside turns of 80 ms.
- Not built: letting an entitled class block the higher ones. One absent device would have idled the link for its timeout.

## Limits

The shares are those of all cells together, and the spare share follows the queue of the site. Polls of devices of 0.4 still count as reads.
