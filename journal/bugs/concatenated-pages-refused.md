# Concatenated CouchDB batches are refused

Case `concatenated_pages_refused`. Found by a model tester of the import.

- **Symptom.** The advised `--rows-member docs` then imported deleted and design documents.
- **Cause.** The fix of `ndjson_taken_for_envelope` took each batch for a possible record.
- **Fix.** A batch has no id, so it is ambiguous only if an option gives it one.
- **Test.** `concatenated_couchdb_batches_give_the_records_of_each`.
