# A blocked spare asked for a renamed device by its former name

A model tester found it (`blocked_spare_uses_former_names`).

- **Symptom.** A voter gets a credential named `pharmacy`. Later, a spare asks staff for `device-0`.
- **Cause.** Names entered the register only with a new voter set or ensemble, and a new credential changes neither.
- **Fix.** After a member connects, a serving server commits the names that differ, as a voter change with the same members. A single commit broke rule R3 in the simulator.
- **Test.** `a_blocked_spare_asks_for_a_renamed_voter_by_its_new_name`.
- **Rejected.** Names from the presence page: a blocked spare may lack it.
- **Cost.** Two commits and one announcement for each renaming.
