# `recover` missed a pending roster, and undid its revocation

**Found by** an independent test of the operator's tools, on real processes with long round trips.

**Symptom.** `recover` adopted the roster in force, and its next roster replaced a pending one that every relay had.

**Cause.** Neighbors offer the pending roster only once the node has the one in force. For that round trip, the node was ready and knew of no later roster.

**Fix.** `recover` also waits for the serial that half of the outbound neighbors name in their status. If they lie, it fails after 30 s, and `--roster` remains.
Members now [refuse](../revocation-log.md) such a roster too.

**Test.** `TestRecoveryAwaitsAPendingRosterThatNeighborsHaveYetToOffer`.
