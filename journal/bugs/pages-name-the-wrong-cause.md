# The pages name the wrong cause

Found in a browser by the model tester of the clinic example. There was no script.

| Symptom | Cause | Fix |
|---|---|---|
| "Work is not being saved", with advice about the router, while only one device's write waited for space | Any shortage was an outage | While small writes fit, the headline is "The devices of the site are full" |
| "The server does not answer" during an import | A device gave up its query after 2 s on the full link, and the status had no field for imports | It waits up to 8 s while packets arrive. A headline names the import |
| A green headline above "The server needs 3 more devices" | The state changes only after the quorum's timeout | A serving server that needs devices reports an outage |

Tests: `the_first_headline_names_an_import_or_a_shortage_that_only_some_writes_wait_for`,
`a_server_that_needs_devices_does_not_say_that_work_is_saved`. The longer timeout has none.
