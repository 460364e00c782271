# Released member keys orphaned saved batches

**Found by** a model tester, on the real programs.

**Symptom.** Seven tablets got new credentials, and seven new phones got the former ones. The server died before the next
seal. The spare waited for ever beside 14 intact devices.

**Cause.** A store released a shared member key as soon as it was no voter, although an extent still named it. The extent
reader matched by key, so it asked the empty phones and never the tablets.

**Fix.** Only a serving server requests the release, once no voter set, extent or nomination names the member. It makes the
key's owner the eligible store and requests a seal, so that this happens soon. The reader asks every store that has the key
or the store id of a recorded member, which also covers released copies and the extents of other branches.

**Wrong guess.** Matching by store id alone seemed enough. But such a store's *absent* does not count, so an open extent
whose members had released their keys could not be fenced.

**Tests.** `server/tests/shared_keys.rs`.

**Cost.** A store with a shared key is ineligible until one more seal has committed.
