# The sweep erased the photos of an interrupted import

Case `import_attachments_erased`, found by the model tester of "Record store, import and export".

**Symptom.** An import of an old history was interrupted between the chunks and the descriptors. After the sweep and the
resumed import, 13 of 40 photos were missing.

**Cause.** Imported progress records have their original times and names, so any new write under such a name made them
abandoned.

**Fix.** The later write must be of the same store, and each producer of an import has a store tag of its own. Within one
producer, the upload counts only if its last chunk and progress record are one write, which no import makes.

**Test.** `only_a_later_write_of_the_same_store_shows_that_an_upload_is_abandoned`.
