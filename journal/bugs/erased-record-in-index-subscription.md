# An erased record stayed in an index subscription

Case `erased_record_in_index_subscription`, found by the model tester of "Clients' requests checked against every promise".

**Symptom.** A device listed 8 of 12 erased records as `confirmed`, also after a restart.

**Cause.** The server reported a deletion only if the record's earlier state matched the index, and an erased state reads as
missing. The subscription then dated its copy after the marker.

**Fix.** The server reports every record that was erased since the subscriber's position, and the device also compares a
copy's version with the marker. A copy that a device has kept since 0.3.0 stays until the record is read by its id.

**Test.** `an_index_subscription_drops_an_erased_record_before_the_marker_is_read`.
