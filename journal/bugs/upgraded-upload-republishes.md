# After an upgrade, a repeated request published an old upload again

Case `upgraded_upload_republishes`, found by a model tester. It replaced a newer photo.

**Cause.** The progress record of 0.3.0 does not name the write that has finished the upload.

**Fix.** The repetition is refused as finished. An upload whose size is a multiple of 256 KiB does not show that it is finished.

**Test.** `an_upload_that_release_0_3_has_finished_is_not_published_again`.
