# After a key change by gossip, losing `data_dir` stopped a member for good

**Found by** an independent test of the operator's tools.

**Symptom.** The node exited with "the key in node.key is not a member".

**Cause.** That of [the erased relays](erased-relays-fork-network.md).

**Fix.** The same.

**Test.** `TestKeyChanges/RelayWithoutItsDataKeepsItsRoster`.

**Cost.** None beyond that.
