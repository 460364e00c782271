# Upgrading a site one node at a time

## Problem

0.2.0 raised the protocol version. With 4 of 8 phones upgraded, neither group was a quorum and nothing was saved. A spare
that was upgraded first could not rebuild, while `pallas check` said Ready.

## Negotiation

| Option | Cost | Result |
|---|---|---|
| Protocol version 3 beside 2 | A second copy of the messages | Rejected |
| A field in `Probe` and `DeviceReport` | None | Impossible: 0.2.0 rejects trailing bytes and closes the connection |
| A greeting on a stream that 0.2.0 ignores | Two packets a connection, and a period in which the features are unknown | Rejected |
| ALPN `pallas/2+0.3` before `pallas/2` | 13 bytes in a ClientHello that is padded anyway | Chosen |

ALPN selects one name, not a set, so features are grouped by release. That also leaves two combinations to test instead of
a power of two. A node cannot tell that its peer is newer than itself.

## Stored formats

0.2.0 already refuses an epoch if the membership's format version exceeds its own, but every server overwrote that field
with its own version. The field is now the site's format level, and only a command raises it.

- Devices decode the register value, so it keeps its shape. All else that they hold is ciphertext, so no level excludes a device.
- The first design gave every new site the new level. A site that starts with a new server and old phones probably has an
  old spare too, so a new site now takes the level of its oldest node.
- A forced recovery can adopt an older value and continue it with newer local batches, and a salvaged branch can have a
  higher level. Both therefore take the highest level seen.

## Seeing an old spare

Servers never connect to each other. A spare that is too old stays connected to the devices but stops probing, so it
vanishes from their reports of standbys after 6 s. New voters report every connected server with its release, and
readiness fails on one that is too old. With only voters of 0.2.0, or with the spare switched off, the server cannot know;
`pallas check` therefore always prints the release that a spare needs.

## Tests

The golden bytes were written by the code of 0.2.0. The simulator runs today's code on both sides, with the features
switched off, so only the tests with the real 0.2.0 program show that it tolerates the new handshake.
