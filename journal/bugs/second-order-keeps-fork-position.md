# A second forced recovery that cuts the tail loses saved writes

Found by the simulator.

- **Symptom:** Writes that the second order had cut were never salvaged, although devices held them.
- **Cause:** The states that the first order had recorded kept their fork positions, so the cut writes counted as shared.
- **Fix:** An order lowers the fork position, and extends the missing ranges, of each recorded or inherited state.
- **Test:** `a_second_order_that_cuts_the_tail_lowers_the_fork_position_of_a_recorded_state`.
