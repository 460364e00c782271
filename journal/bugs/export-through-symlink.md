# An export through a link is public and not atomic

Case `export_through_symlink`. Found by the model tester of records and imports.

- **Symptom.** The file was world-readable, and a failure truncated the previous one.
- **Cause.** A link was written in place.
- **Fix.** The link's target is replaced by a private temporary file.
- **Test.** `an_export_through_a_link_is_private_and_atomic`.
