# An online index query ignored the device's pending definition

- **Found by:** a model tester, with `index_query_ignores_pending_definition`.
- **Symptom:** just after `PUT /indexes/NAME`, a query answered 404, or listed the records of the previous definition as complete.
- **Cause:** a query names only its index, and the device adopted whichever definition the server had used.
- **Fix:** if a pending write changes that definition, a read that is not `confirmed` uses a complete local copy, or answers `index_building`.
  A pending repetition of the saved definition changes nothing. If the definition is already saved, the query is repeated.
- **Wrong guess:** that only pending writes matter. A second model tester saw the receipt overtake a large answer in 12 of 60 queries.
- **Test:** `an_index_query_does_not_use_a_definition_that_a_pending_write_replaces`, and the next one.
