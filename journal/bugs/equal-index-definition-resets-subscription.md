# Declaring an equal index reset its subscriptions

Case `equal_index_definition_resets_subscription`, found by a model tester. Every
subscriber loaded all records again, and failed offline meanwhile.

**Cause.** The subscription compared the definition's version.

**Fix.** It compares the definition.

**Test.** `an_equal_index_definition_leaves_its_subscription_complete`.
