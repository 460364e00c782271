# A blocked spare asks for devices by hash

Case `blocked_spare_names_hashes`. Found by the model tester of the core. Fixed in part.

- **Symptom.** The page asked staff for "holder 059ee18b9c310f4c".
- **Cause.** The register value names only voters and ensemble members. Other names are in the presence page, behind the missing root.
- **Fix.** The request lists only names, and says that it cannot name them all and which devices to try. Test: `a_spare_that_cannot_name_its_holders_does_not_ask_for_new_devices`.
- **Open.** Those holders still have no name: `a_spare_that_lacks_the_root_names_its_holders`. Devices of 0.2 and 0.3 decode the value, so it can get no field for them. Voters would have to store the names in a record of their own, which was not tried.
