# A key whose revocation was merged became a member again

**Found by** an independent test of the operator's tools.

**Symptom.** A desk had run `join` before a snapshot, and the lost host admitted and revoked it. After the merge at the restored host, its node started, and the same key was listed and read tips.

**Cause.** The merge kept the desk's join and invitations, whose use ends a revocation.

**Fix.** A merge cancels those of each desk that it adds, revokes or leaves `unconfirmed`. If the other roster has evicted some of its revocations, it cancels those of all desks that this roster lacks, and names them.

**Test.** `TestMergeCancelsTheJoinOfADeskThatTheOtherCopyHasRevoked`.
