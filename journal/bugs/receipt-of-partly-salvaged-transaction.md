# A device took a partly salvaged transaction for a whole one

- **Found by** the simulator, in 1 of 700 seeds with erasures and forced recoveries.
- **Symptom.** The author cached an erased value above its marker, and its next blind `put` of that record hid another device's edit.
- **Cause.** Salvage logs a transaction without its changes to erased records. The author derived the position of each change from the receipt.
- **Fix.** On a site with erasures, the receipt of a transaction from another branch leaves its records unknown, and the device fetches them.
- **Test.** `a_salvaged_batch_does_not_bring_its_erased_record_into_the_cache`.
