# Salvaged writes lose their stripes before they are sealed again

Case: `salvaged_writes_lose_their_stripes`. Found by a model tester.

- **Symptom:** The server and its ensemble were destroyed 5 s after a salvage. 20 sealed writes were gone, although every holder of their stripes was connected.
- **Cause:** The register dropped a source's manifest once its writes were saved. After an erasure, that also released its fragments for deletion.
- **Fix:** The server requests a seal, and finishes the source only once the committed sealed position covers the log as it was at the end of the pass.
- **Test:** `a_source_of_salvage_stays_listed_until_its_writes_are_sealed_again`.
- **Cost:** One seal for each source. `is_salvaged` follows that seal.
