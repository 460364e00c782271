# An import into another collection loses a photo

A lead of the model tester of the operator's tools, which a site test reproduced.

- **Symptom.** With `--collection`, a history's photo was skipped as erased if the site had erased that id in the exported collection.
- **Cause.** The import renamed the collection in descriptors, but not in the progress records of uploads.
- **Fix.** It renames both.
- **Test.** `an_erasure_in_the_exported_collection_removes_no_attachment_from_its_copy`.
