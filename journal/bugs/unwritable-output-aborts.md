# A command aborts if its output cannot be written

Case `unwritable_output_aborts`. Found by a model developer, when a spare aborted on a full disk of the lab.

- **Symptom.** A full disk or a closed pipe aborted any command that printed.
- **Cause.** The standard printing macros panic on an error.
- **Fix.** `output.rs` replaces them. An error on the standard output gives exit code 1, and one on the standard error is ignored.
- **Test.** `command_whose_output_cannot_be_written_exits_with_code_1`.
