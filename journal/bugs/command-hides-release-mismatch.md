# A command blamed a running server of another release

Found by a model tester, and reproduced with `restore request` against 0.3.0.

- **Symptom.** The command said that the server did not answer, and advised repeating it.
- **Cause.** Each release has its own version of the admin messages, and a server closes the connection on any other.
- **Fix.** The message names that cause, the program's release and both remedies. The command still needs a server of its release.
- **Test.** `a_command_says_that_it_needs_a_server_of_its_release`.
