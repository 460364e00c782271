# Deferred attachments

5 GB of photos need over 13 minutes on a 50 Mbit/s link, whatever the codec does. A clinic needs its records first.

Chunks of attachments have stripes of their own, and a manifest page says how many of a segment's stripes those are. With
`--defer-attachments` the restore skips them, and maintenance pulls them while the server serves. A read that needs one is answered
`restoring`, and moves that stripe and the next seven to the front. No unverified byte is served.

It is off by default. Promise 3 names every stripe: with the flag, a server can accept writes before it learns that a photo's holders are absent.

Large values of ordinary records are never deferred, because a patch or an index may need them to apply a write.
