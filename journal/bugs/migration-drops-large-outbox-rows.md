# The migration of a damaged store dropped large pending writes

Case `migration_drops_large_outbox_rows`, a documented limit that a model developer had recorded.

- **Symptom.** After damage to the header or a tree of a store of 0.1.0, intact outbox rows of 4 kB or more were lost.
- **Cause.** The search for rows that SQLite cannot reach did not follow overflow pages.
- **Fix.** It follows them through the database and each generation of the write-ahead log, and the row's cipher and checksum decide. It now runs last, so that a damaged version from SQLite cannot replace what it has found.
- **Test.** `a_damaged_version_1_store_keeps_large_outbox_rows_that_sqlite_cannot_reach`.
