# A relay with a lost host's longer roster served a revoked desk

**Found by** a review of [the earlier fix](longer-lost-roster-strands-relay.md), and then shown on real processes.

**Symptom.** While the join service was unreachable, a revoked desk read new tips through that relay.

**Cause.** The relay knew that its roster was obsolete, but still took it as the list of who may read.

**Fix.** While a roster that it must refuse is in force at most outbound neighbors, a node answers no request for a message. It still receives.

**Test.** `TestNodeServesNoMessageWhileAConflictingRosterIsInForce`.

**Cost.** Until it reopens, the relay counts against the fault bound as a neighbor that withholds. [A restart opens a window](restarted-relay-serves-revoked-desk.md).
