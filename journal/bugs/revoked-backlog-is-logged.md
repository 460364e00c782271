# A revoked device's backlog enters the log

Case `revoked_backlog_is_logged`. Found by a model tester of the core under load.

- **Symptom.** About 700 of 900 writes were logged after `pallas revoke` had returned.
- **Cause.** A revocation emptied the connection's queue, but not the bundles that already held its writes.
- **Fix.** A bundle omits the writes of a revoked connection. One large write whose chunks have started, and the bundles of a connection that closed before the revocation, still complete.
- **Test.** `a_bundle_omits_the_writes_of_a_device_that_was_revoked_meanwhile`.

Omitting the writes of every closed connection was rejected: a phone with short connections might never drain.
