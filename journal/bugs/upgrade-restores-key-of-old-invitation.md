# The upgrade gave a device the key of an old invitation

Case `upgrade_restores_key_of_old_invitation`, found by a model tester before the release of 0.4.0. Three of seven voters had
joined by invitation and later got issued credentials. After their upgrade the site had no quorum.

**Cause.** A store without a member key took that of the last invitation, which an issued credential leaves in the directory.

**Fix.** Under an issued credential, that key is taken only if the stored membership has it as a voter, and lacks the current one.

**Test.** `a_store_without_a_member_key_takes_that_of_an_earlier_invitation_only_if_it_has_used_it_last`.
