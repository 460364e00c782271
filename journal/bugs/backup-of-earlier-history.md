# A spare's backup had only its training records

A model tester found `backup_of_earlier_history`. All commands exited 0.

**Cause.** Values are ordered by epoch, and the training run had reached a higher one.

**Fix.** Rule C5: the server moves another history to `other-histories/`, where it can still be exported. A copy that 0.3.0
has left with two histories is reported as incomplete until its server has run again.

**Test.** `seeds::the_seed_and_disk_of_a_training_run_replace_no_write`.
