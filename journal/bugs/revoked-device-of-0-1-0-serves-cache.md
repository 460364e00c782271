# A revoked device of 0.1.0 served its cache after an offline upgrade

Case `revoked_device_of_0_1_0_serves_cache`, found by a model tester.

**Cause.** Release 0.1.0 kept the revocation only in the register, which was consulted only after an input from the network.

**Fix.** Loading the store consults it too, and deletes the cache.

**Test.** `a_store_in_which_only_the_register_has_the_revocation_opens_as_revoked`.
