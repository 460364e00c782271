# Two servers with the same newer seed took over from each other six times

- **Found by** a model tester, with the case `seeded_servers_alternate`. Rule C4 introduced the bug; 0.3.0 passes.
- **Symptom:** the backup's records arrived after 112 s instead of 30 s. Saves continued.
- **Cause:** a standby with a seed took over after 5 s even if the register had the seed's state. Each takeover restarted the
  30 s delay before the salvage of batches.
- **Fix:** for such a state it waits 300 s, unless sealed positions are missing and this process has not served with the state.
- **Cost:** if only the standby's seed has the batches of a recorded state, or its server was deposed, the salvage starts after 300 s.
- **Test:** `a_seeded_standby_uses_the_short_delay_for_known_states_only_once_and_for_missing_ranges`.
