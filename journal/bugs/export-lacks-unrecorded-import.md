# An offline export silently lacked an import

Case `export_lacks_unrecorded_import`. A model tester suspected it by reading, and a site test reproduced it.

- **Symptom.** If the server could not write the value file of an import, the import was saved on the devices, but `export --offline` exited 0 without it.
- **Cause.** The server goes on after that failure, because the older value and the batch log have every write. An import has no batches.
- **Fix.** If the unwritten value seals writes that the disk lacks, the high-water mark requires that value, before the import is answered. The mark is overwritten in place, which a full disk allows. An export or a backup then refuses the copy until a later value is stored.
- **Test.** `an_offline_export_notices_an_import_whose_value_file_could_not_be_written`.

If the mark cannot be written either, the disk can record nothing, and the server logs an error.
