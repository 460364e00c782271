# The scheduler aborted the server on a fast link

Case `duration_ratio_underflow`, found by a model tester. After about 150,000
transfers on loopback, a drill aborted the server in the conversion of seconds to a duration.

**Cause.** Stored fragments could only lower the ratio of measured to planned airtime. It had no floor, and the
scheduler divided by it.

**Fix.** The ratio of the site and each estimate for a device stay between 1/100 and 100. It has no cost below 5 Gbit/s.

**Test.** `estimates_stay_finite_after_many_turns_that_take_no_time`.
