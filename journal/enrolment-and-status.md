# Enrolment and status without an engineer

These choices were made by reasoning and tested for behaviour. None was benchmarked.

## One-time invitations

An administrator prints invitations offline, so no server knows them in advance, and the record of their use must survive a
rebuild.

| Option | Problem |
|---|---|
| A list in the register | 64 bytes per device is 38 kB, sent to up to 51 voters at every seal. |
| A file on the server | A rebuild loses it. |
| Records in the log, read at each connection | The state machine would wait for the record store before it could admit a device. |
| Two log writes whose producer ids are hashes of the keys (chosen) | None: every epoch rebuilds the producer table anyway, so the check is a lookup in memory. |

At first, revoking an administrator revoked every chain that contained their key. One lost laptop would then have blocked a
whole site, with no device left to replace the voters. Without a clock, a certificate cannot show that it predates the
revocation, but the log can. Devices that had joined now stay valid.

## What a phone's status page knows

A spare has no screen and a new address, so staff will look at a phone. The most important message, "bring these devices",
comes from a candidate that has no epoch yet.

Pushing the status in protocol notices would wake 600 idle phones at each change, and could not work before the election.
Instead the page asks the server when it loads, on a stream outside the protocol. That also fixes a wrong answer: an idle
device needs up to half a minute to notice a dead server, and would have shown "Work is being saved" meanwhile.

## A spare that is too old

Negotiating the wire version is not enough. Devices treat fragments as opaque, so old devices would elect an old spare that
then cannot decode a newer server's blocks, and that would keep a newer spare from winning. Each epoch's first commit now
records the history's format version in the register, and a candidate compares it before its claim.
