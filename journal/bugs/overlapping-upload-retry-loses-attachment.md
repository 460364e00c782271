# A retry beside an abandoned request lost the attachment

Case `overlapping_upload_retry_loses_attachment`, found by a model tester. Its
descriptor was a conflict.

**Cause.** The slower request set the progress back.

**Fix.** A part that the upload already has changes nothing.

**Test.** `an_overlapping_request_does_not_set_an_upload_back`.
