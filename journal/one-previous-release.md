# Talk to one previous release, and only read older data

**Problem.** 0.4.0 talked to three releases and wrote three format levels. Eleven feature gates and about 1,100 lines
existed only so that programs of 0.2 and 0.3 could take part, in exactly the files that every new feature edits. 17 of the
40 failures of `random.toml` had nodes of 0.2. The simulator drew only 0.2 and the current release, so it never ran the
mix that sites really have.

## Refusing an old node

| Option | Result |
|---|---|
| Raise the protocol version, or drop the old ALPN names | The handshake fails before the certificates, so the status has an address and no name. The phone dials for ever |
| **Complete the handshake, and leave the connection unused** | The status and `check` name the phone while it is there. It keeps its outbox, because it gets no probe. One map in the server, and one condition in the device |

`check` adds the names itself. A new `Advice` would have been the natural place, but a phone of 0.4 decodes the server's
status, and an unknown variant would have broken its page. New fields are harmless.

## A site of level 2 or 3

Refusing it would strand a site whose only server has died. A separate commit would leave a time in which the server had to write the
old level. So the epoch's first commit, which precedes every new batch and stripe, raises the level to 4. That excludes
only servers which no upgraded phone would answer. A server of 0.4 can stay at level 2 or 3 beside new phones, because a
level never concerned devices.

## Pending writes of 0.2

They have no record of the erasures that their device knew. 0.4 inferred that from the order of a connection's requests,
and logged the evidence for its successors, in 380 lines. Now the device gives such a write, once, the marker that its cache
had applied at the upgrade. That is right for a phone that was offline during the erasure, and for one that wrote after it. It
is wrong if the phone applied the marker in the middle of an upload that never ended before the upgrade. A rule on the
server alone cannot tell the first two cases apart: both writes have an old version and a later date.

## Level 5 and phones of 0.4

A phone of 0.4 decodes the register value as a fixed type. A value of level 5 ends with sections that devices store
undecoded, so this is the last time that a new setting needs new voters.

- Requiring that the present voters be upgraded was rejected: of 51 voters, some always lag. The upgrade replaces them, and
  needs 7 upgraded devices.
- The ensemble is restricted too, because its members store a value before they delete batches (D2).
- A branch of level 5 used to raise the level in the proposal that recorded it. With voters of 0.4 that proposal could never
  commit, so it now waits for the same replacement.
- An absent device may fill up a voter set, so the presence page lists those that are not known to be upgraded.

That went too far. Phones of 0.4 were no witnesses either, so a site of 7 upgraded tablets and 12 old phones kept its value only
on the tablets. On real processes, a forced recovery without them returned to the last value of level 4, and lost 950 of 1,330
sealed writes. A site left at level 4 lost none. Nothing writes a section yet, so sections now start above level 5, and any phone is a witness again. The rule for
voters and the ensemble stayed, although level 5 alone no longer needs it: with it, they can all store a later level's sections.

Most unit tests of the device had been running against a model of a 0.2 server, because that was the default of their fixture.
Three of them needed other steps once they met turns and shared positions.
