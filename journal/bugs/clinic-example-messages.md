# The clinic example misleads its users

The rows of the table "The clinic example and the pages". Found by a model tester, in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A conflict without values could be dismissed | Every row had the button | No button without both values | `unread_conflicts_survive_a_double_tap_and_a_reload_during_an_outage` |
| A conflict named only a namesake | No card number | It is shown | `restricted_roles_get_their_lists_and_conflicts_with_card_numbers` |
| The documented roles got empty lists, and rows that they could not clear | The lists needed indexes that such a role may not define, and the refusals were listed | The register needs no index, the search says what to do, and only the app's collections are reviewed | The same |
| Cards with other column names were blank | Only `name` was read | The card shows its members and the needed columns | `an_imported_card_keeps_its_date_and_names_its_missing_columns` |
| A date moved to the day before | Midnight in UTC was shown in local time | A date is shown as a date | The same |
| A double tap on −1 counted twice, and a lost answer left it unknown | No guard and no idempotency key | A tapped button is guarded, and the write is retried under one key | `a_decrement_counts_once_after_a_double_tap_and_after_a_restart_of_the_device` |
| A late error appeared on another card | Errors went to the open dialog | It names its entry, in the header | `a_late_failure_names_its_own_card` |
