# A server that was off at night never ran a drill

A model tester found it (case `drill_timer_restarts`). No drill ran in four
intervals of serving. Audits and scrubs covered only a part of the site each day.

**Cause.** All three timers started again with each epoch.

**Fix.** A drill is due when the wall clock has passed a multiple of the interval since the presence page was written,
or the site time if the page has no clock. That needs no new format, so it holds at every format level; a drill that an
epoch change interrupts may wait for the next multiple. The first pass of audits and scrubs in an epoch takes 6 h, and
the scrub starts at a random stripe.

**Test.** `a_server_that_restarts_more_often_than_the_drill_interval_runs_drills`,
`a_server_that_runs_eight_hours_a_day_audits_every_device_and_stripe_file`.
