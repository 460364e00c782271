# `site init` accepts a former spare's directory

Case `site_init_on_successor`. Found by the model tester of upgrades, enrolment and fleet status.

- **Symptom.** The server then exited at every start.
- **Cause.** Only the genesis file was checked, which a spare lacks.
- **Fix.** Any value, stripe or batch refuses the command. That also covers a first server whose genesis file is lost or damaged.
- **Test.** `site_init_refuses_the_directory_of_a_former_spare`.
