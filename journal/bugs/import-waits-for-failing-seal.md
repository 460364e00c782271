# An import that waited for a failing seal held all writes

Case `import_waits_for_failing_seal`. Found by the model tester of records and imports, by reading.

- **Symptom.** No write was saved for as long as the seal failed, even after the import's client had gone.
- **Cause.** An import holds admission until the tail is sealed, and only a committed seal answered its request.
- **Fix.** A seal that fails again 20 s or more after its first failure fails the import, which names the cause. A single failure does not, because a device that leaves can cause one.
- **Test.** `an_import_does_not_hold_admission_for_a_seal_that_keeps_failing`.

The simulator's model of the client did not end its session after this new refusal, as the real client does. Seed 911000023 with `--floods --second-addresses` showed that at commit 9818612.
