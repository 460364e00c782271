# Succession sends versions, not values

**Departs from the first design's rules R4, S2, S3, S4 and S8.** There, each promise carried the device's newest value,
the certificate held the adopted value with those promises, and each refusal carried the newest certificate.

## Problem

The certificate goes to 600 devices. With 51 named voters, a value has several kilobytes, so 27 promises with values would
make about 100 MB in all: 16 s of the link (computed; it was not built).

## Changes

| Rule | Change | Why it is safe |
|---|---|---|
| S3 | A promise signs only the version of the device's value. The candidate fetches the newest value from one device. | An epoch has one proposer, which gives each value a new counter, so a version identifies a value. Adoption compares only versions. |
| S4 | The certificate holds the adopted value's membership, and names signers by index. | A device's check needs only the genesis hash, the version and the voter sets. |
| R4, S8 | A refusal states the device's highest promised and certified epochs. A server steps down on that statement, without the certificate. | Devices are not malicious, and verify a certificate before they report its epoch. Stepping down can only cost time. |
| S2 | A candidate with the incumbent's own credential is granted after 3 s of silence, not 6 s. Any device's refusal makes a candidate back off, not only a voter's. | The pre-vote only prevents needless elections. Safety rests on promises. |

## A hole in the first argument

"An epoch has one proposer" holds because two quorums of promises intersect. Under a recovery order that excludes a whole
quorum, a certificate needs no promise. In 2 of 20,000 seeds, a second spare certified the epoch of a first one that had
died unseen. Only the signer can prevent that, so `pallas restore sign` records each order and never repeats a generation.

## Evidence

`pallas-sim --seeds 0..8000` found no violation in 48,073 certified epochs. An uncommitted value was adopted in 1,924
seeds, a joint value in 875, a promise overridden in 318, and a server stepped down in 1,829. The mutations
`PromiseEpochTwice`, `AcceptStaleEpoch`, `AcceptOlderValue` and `SmallerVoterQuorum` each fail within the first 11 seeds.
