# A text with half an emoji was never indexed

Case `index_omits_unpaired_surrogate`, found by a model tester. JavaScript's `slice` and `JSON.stringify` produce such texts.

**Cause.** The text was parsed as a Rust string, which cannot hold an unpaired surrogate, and an error meant "no term". Such a
name of a nested member hid its siblings too.

**Fix.** Texts, operands and member names are parsed as bytes, and the surrogate is indexed as replacement characters. Refusing
the write would not have found the saved records. Servers rebuild their index runs at the upgrade anyway. A server before 0.4
sends no update of such a record, so a subscription on it does not hold one.

**Tests.** `an_unpaired_surrogate_hides_no_text_and_no_member` and
`an_index_subscription_on_release_0_3_does_not_vouch_for_a_text_with_an_unpaired_surrogate`.
