# A snapshot without a valid roster undid a revocation

**Found by** an independent test of the operator's fixes, by reading.

**Symptom.** With a damaged `roster.bin` and no data directory, the service signed rosters on its own, and the network took one that listed
a revoked desk.

**Cause.** `checkRegistryIsCurrent` took a missing roster for a network that had not started.

**Fix.** Only the serial 0 means that. Otherwise the service publishes nothing and names `recover --roster`, which now also succeeds with a
roster of its own.

**Test.** `TestRegistryThatHasLostItsRosterPublishesNothingAlone`.

**Cost.** A current registry that has lost both copies needs a member's roster too.
