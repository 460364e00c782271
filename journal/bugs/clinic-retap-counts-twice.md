# The clinic example could count a decrement twice after `storage_failed`

- **Found by** a model tester, as a lead.
- **Symptom.** The page showed −1 as failed, although the write may take effect. A second tap had a new idempotency key.
- **Cause.** `sendRequest` treated only a missing response as an unknown outcome.
- **Fix.** `storage_failed` is one too, so a decrement is retried under its key, and a closed form keeps its submission.
- **Test.** `a_decrement_is_retried_under_its_key_after_storage_failed`. It injects the response into the page.
