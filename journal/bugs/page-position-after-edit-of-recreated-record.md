# An incomplete page states too late a position

Case `page_position_after_edit_of_recreated_record`. Found by the simulator, in seed 45.

- **Symptom.** An offline index page omitted a record that the device had seen deleted, and had edited after another device created it again. The page was marked incomplete, but stated a position after that creation.
- **Cause.** Only a record with a known state lowered the page's position.
- **Fix.** The position of the known absence lowers it too. The model was left as it is.
- **Test.** `the_quick_set_has_no_violation_and_includes_shortages_of_space`.
